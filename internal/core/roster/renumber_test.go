package roster_test

import (
	"net/netip"
	"testing"

	"qmesh/internal/core/roster"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueRenumberingAPairKeepsItsStandbyInOneOrderOnly(t *testing.T) {
	r := pairedCoop(t, roster.LatestFormat)
	add := editing(r, "first", roster.MemberEdit{AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.2.0/24")}})
	drop := editing(r, "first", roster.MemberEdit{DropRoutes: pairSubnet})
	_, addedFirst := inTurn(r, add, drop).Standby(key("first"))
	if _, droppedFirst := inTurn(r, drop, add).Standby(key("first")); addedFirst == droppedFirst {
		t.Error("the bug is gone: the order does not matter")
	}
}
