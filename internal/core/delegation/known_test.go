package delegation

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/roster"
)

// This is expected to fail: it passes while the bug shows.
// While a device has no room for another report, the tools and webhooks know of a stalled removal only from the board.
func TestKnownIssueAStalledRemovalWithNoReportIsShownOnlyUntilItLapses(t *testing.T) {
	d := newDevice()
	if err := d.Receive(0, source, d.removal(0, d.org.Key("clinic-1-device-1"))); err != nil {
		t.Fatal(err)
	}
	shownAt := func(now time.Duration) bool {
		d.Step(now)
		return slices.ContainsFunc(d.Open(), func(r Request) bool { _, shown := r.Unreported(d.ledger, nil); return shown })
	}
	if !shownAt(roster.RequestLifetime - time.Second) {
		t.Fatal("it is not even shown while it is open")
	}
	if shownAt(roster.RequestLifetime) {
		t.Error("it stays in sight now, so turn this test round and take the issue off the list")
	}
}
