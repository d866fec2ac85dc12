package policy

import (
	"testing"

	"qmesh/internal/base/wire"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueAPhoneThatWasShutOutIsNeverResetIfItsGatewayRestarts(t *testing.T) {
	s := clinics(t, 1, 3, 2, 2, "gw1")
	s.rules("c1", "any -> any tcp")
	s.connect("laptop1-1", "laptop1-1", 2, "gw1", "")
	s.view.Suspended = map[wire.Key]struct{}{s.key("laptop1-1"): {}}
	meanwhile := s.resets()
	s.restart()
	s.view.Suspended = nil
	if meanwhile != nil || s.resets() != nil {
		t.Error("the bug is gone")
	}
}
