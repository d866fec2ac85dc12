package overlay

import (
	"testing"
	"time"
)

// A connected device waits longer than the Promise, since a faster search would take over 5,000 entries in its site's NAT.
// The test passes for as long as it is late, so that whoever mends it takes it out of the known issues.
func TestKnownIssueOneWayAmongTooManyPairsIsFoundLate(t *testing.T) {
	if (loneWay{hubs: 30, devices: 70}).inTime(t) {
		t.Error("the order came in time")
	}
}

// The server would answer anyone, but advertises no address and has no tunnel in use. Only one laptop can reach it.
func TestKnownIssueNobodyLooksForACutOffDeviceThatIsNoHub(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, 1, 1, 1, 1, 5, 1)
	laptop, server := w.plain(4), w.sites[5][0]
	w.drops = func(from, to *device, _ Send) bool {
		return from == server && to != laptop || to == server && from != laptop
	}
	order := w.sites[0][0].sign()
	if w.pass(2 * Promise); server.v.IsBarred(order) {
		t.Fatal("the order came")
	}
	laptop.keepTunnels(server)
	w.wantBarred(order, 5*time.Second)
}
