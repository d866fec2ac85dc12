package fleet

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// These are expected to fail: each passes while its bug shows.

// The answer to a knock could be a replay, so it does not count for a gateway that has given a pulse.
func TestKnownIssueAGatewayThatGoesBackAReleaseShowsAsDark(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d := w.gateways[9]
	d.old = true
	w.run(2 * promise)
	w.want(w.gateways, d, Dark, "site-dark site9")
}

// One collector's word could be a liar's.
func TestKnownIssueASiteThatReachesOneCollectorShowsAsDark(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d, hub := w.gateways[9], w.gateways[0]
	w.drops = func(from, to *device, _ []byte) bool { return from == d && to != hub || to == d && from != hub }
	w.run(2 * promise)
	w.want(w.gateways[1:9], d, Dark, "site-dark site9")
}

// Only a voucher is told how the sites are doing.
func TestKnownIssueAFormerVoucherEndsNoneOfItsAlarms(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d, former := w.gateways[9], w.gateways[8]
	d.off = true
	w.run(promise)
	w.want(w.gateways[:9], d, Dark, "site-dark site9")
	w.apply(roster.Change{DropVouchers: []wire.Key{former.key}})
	d.off = false
	w.run(2 * promise)
	w.want(w.gateways[:8], d, OK, "site-back site9")
	if len(former.alerts) > 0 {
		t.Errorf("the bug is gone: it says %q", former.alerts)
	}
}

// A laptop that is by itself does not speak for its site.
func TestKnownIssueAnAlarmOutlastsTheGatewayOfASiteThatNobodySpeaksFor(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	d := w.gateways[9]
	d.off = true
	w.run(promise)
	w.want(w.gateways[:9], d, Dark, "site-dark site9")
	w.apply(roster.Change{Remove: []wire.Key{d.key}})
	w.laptops[18].off = false
	w.run(2 * promise)
	w.want(w.gateways[:9], d, "")
}
