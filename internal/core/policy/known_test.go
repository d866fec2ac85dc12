package policy

import "testing"

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueARuleThatHasEndedMakesAPlainAddressAmbiguous(t *testing.T) {
	s := clinics(t, 1, 0, 2, 0, "records")
	s.view.Origin = noon.UnixMilli()
	destination := func(port uint16) string { return s.destination(s.udp("records", port, "192.168.7.9", 104)) }
	s.rules("c1", toTheBox)
	if got := destination(1); got != "gw1" {
		t.Fatalf("with one rule it gives %s", got)
	}
	s.rules("c0", toTheBox+" until 2027-03-01T11:00Z")
	if got := destination(2); got != string(ErrAmbiguous) {
		t.Errorf("it gives %s now, so turn this test round and take the issue off the list", got)
	}
}
