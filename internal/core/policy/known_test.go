package policy

import "testing"

// These show open bugs. Each passes while its bug shows, and fails once that is gone.

// After a restart only the ports say who opened a connection, and here they mislead.
func TestKnownACallerOnALowPortIsTakenForTheCalled(t *testing.T) {
	s := newSite(t, "archive")
	segment := s.tcp("laptop", 9000, "archive", 40000, flagACK)
	s.want("", "laptop", segment)
	if s.rules("north", "device:archive -> any tcp"); s.check("laptop", segment) != "" {
		t.Error("fixed: the forbidden connection ends")
	}
	s.rules("north", "device:laptop -> any tcp")
	if s.restart(); s.check("laptop", segment) == "" {
		t.Error("fixed: the allowed connection goes on")
	}
}
