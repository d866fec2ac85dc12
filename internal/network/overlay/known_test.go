package overlay

import (
	"testing"
)

// A connected device waits longer than the Promise, since a faster search would take over 5,000 entries in its site's NAT.
// The test passes for as long as it is late, so that whoever mends it takes it out of the known issues.
func TestKnownIssueOneWayAmongTooManyPairsIsFoundLate(t *testing.T) {
	if (loneWay{hubs: 30, devices: 70, onlyTCP: true}).inTime(t) {
		t.Error("the order came in time")
	}
}
