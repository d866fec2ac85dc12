package policy_test

import (
	"net/netip"
	"testing"
)

// This is expected to fail: it passes while the bug shows. Format 4 keeps no trace of the handover once it forgets the place.
func TestKnownIssueLaterRemovalsReopenHalfAHandoverInFormat4(t *testing.T) {
	org, _ := halfAHandover(4, netip.MustParsePrefix("192.168.7.0/24"))
	if forgetPlaces(org); len(org.Head.Roster.Closed()) > 0 {
		t.Error("the bug is gone")
	}
}
