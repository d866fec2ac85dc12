package fleet

import (
	"net/netip"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func (w *world) apply(c roster.Change) {
	w.Helper()
	var problems []error
	if w.roster, problems = w.roster.Apply(c); len(problems) > 0 {
		w.Fatal(problems)
	}
}

// stoodIn has a laptop speak for the last site during a short outage, an hour ago.
func stoodIn(t *testing.T) (w *world, gateway, laptop *device) {
	w = settled(t, 10)
	gateway, laptop = w.gateways[9], w.laptops[18]
	gateway.off, laptop.off = true, false
	laptop.around.Sources, laptop.around.Nearby = w.hubs[:1], []wire.Key{w.laptops[19].key}
	w.run(promise)
	gateway.off, laptop.off = false, true
	w.run(time.Hour)
	w.want(w.gateways, gateway, OK)
	return w, gateway, laptop
}

func TestASiteThatChangesItsSpeakerIsNotDark(t *testing.T) {
	t.Parallel()
	for _, seated := range []bool{true, false} {
		w, old, laptop := stoodIn(t)
		c := roster.Change{Remove: []wire.Key{old.key}}
		if seated {
			c.AddVouchers = []wire.Key{laptop.key}
		}
		w.apply(c)
		old.off = true
		w.run(2 * longestRound)
		w.restart(laptop)
		laptop.off = false
		w.run(2 * promise)
		w.want(w.gateways, old, OK)
	}
}

func TestASiteWhoseNewGatewayNeverSpeaksIsDarkSinceTheOldOneDid(t *testing.T) {
	t.Parallel()
	w, old, laptop := stoodIn(t)
	w.apply(roster.Change{Remove: []wire.Key{old.key}, AddVouchers: []wire.Key{laptop.key}})
	old.off = true
	w.run(promise)
	w.want(w.gateways, old, Dark, "site-dark site9")
	if left := w.seen(w.gateways[0], old).LeaseLeft; left < w.roster.Authority().Lease-2*promise {
		t.Errorf("its leases are said to end within %v", left)
	}
}

func TestAVoucherThatMissedAChangeOfGatewayTakesNoStaleWordOfAStandIn(t *testing.T) {
	t.Parallel()
	w, old, laptop := stoodIn(t)
	w.apply(roster.Change{Remove: []wire.Key{old.key}, AddVouchers: []wire.Key{laptop.key}})
	old.off = true
	back := w.gateways[8]
	w.restart(back)
	w.run(4 * longestRound)
	if seen := w.seen(back, old); seen.Health != Degraded {
		t.Errorf("before the new gateway is overdue, its site is %+v", seen)
	}
	w.run(2 * promise)
	if seen := w.seen(back, old); seen.Health != Dark || seen.LeaseLeft < w.roster.Authority().Lease-4*promise {
		t.Errorf("afterwards it is %+v", seen)
	}
}

func TestALapsedSiteStaysSoWhenItsGatewayIsReplaced(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	w.setLease(10 * time.Minute)
	old := w.gateways[3]
	w.run(promise)
	old.off = true
	w.run(15 * time.Minute)
	w.want(w.gateways, old, Lapsed, "site-dark site3")
	w.apply(roster.Change{Remove: []wire.Key{old.key}, AddVouchers: []wire.Key{w.laptops[6].key}})
	w.run(longestRound)
	w.want(w.gateways, old, Lapsed)
	for _, g := range w.gateways[:3] {
		m, _ := g.Remember()
		w.restart(g)
		g.Recall(w.now, w.viewOf(g), m, time.Second)
	}
	w.run(promise)
	w.want(w.gateways, old, Lapsed, "site-dark site3")
}

func TestALapsedSiteStaysSoWhenItsGatewayIsRemovedAndLaterReplaced(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	w.setLease(10 * time.Minute)
	old := w.gateways[3]
	w.run(promise)
	old.off = true
	w.run(15 * time.Minute)
	w.apply(roster.Change{Remove: []wire.Key{old.key}})
	w.run(promise)
	g := w.gateways[0]
	m, _ := g.Remember()
	w.restart(g)
	g.Recall(w.now, w.viewOf(g), m, time.Second)
	w.apply(roster.Change{AddVouchers: []wire.Key{w.laptops[6].key}})
	w.run(longestRound)
	for _, g := range w.gateways[:3] {
		if seen := w.seen(g, old); seen.Health != Lapsed {
			t.Errorf("it is %+v", seen)
		}
	}
}

func TestANetworkThatLosesItsOnlySpeakerHasNoHealth(t *testing.T) {
	t.Parallel()
	w := settled(t, 10)
	old := w.gateways[9]
	w.apply(roster.Change{Remove: []wire.Key{old.key}})
	old.off = true
	w.run(2 * promise)
	w.want(w.gateways, old, "")
}

func pairedWorld(t *testing.T) (w *world, gateway, standby *device) {
	w = newWorld(t, 7)
	gateway, standby, lan := w.gateways[6], w.laptops[12], []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}
	for _, c := range []roster.Change{
		{Format: roster.LatestFormat},
		{Edit: []roster.MemberEdit{{Key: gateway.key, AddRoutes: lan}}},
		{Edit: []roster.MemberEdit{{Key: standby.key, AddRoutes: lan, Standby: &roster.Pairing{Gateway: gateway.key, Shared: []netip.Addr{lan[0].Addr().Next()}}}}},
	} {
		var problems []error
		if w.roster, problems = w.roster.Apply(c); len(problems) > 0 {
			t.Fatal(problems)
		}
	}
	return w, gateway, standby
}

func TestAStandbyThatNeverSpokeIsNotCalledSilentAfterAnOutage(t *testing.T) {
	t.Parallel()
	w, gateway, standby := pairedWorld(t)
	pc := w.laptops[13]
	w.run(3 * time.Minute)
	gateway.off, pc.off, pc.around.Sources, pc.around.Nearby = true, false, w.hubs[:1], []wire.Key{standby.key}
	w.run(3 * time.Minute)
	w.want(w.gateways, gateway, Degraded)
	gateway.off, pc.around.Sources = false, nil
	w.run(3 * time.Minute)
	w.want(w.gateways, gateway, OK)
}

func TestAStandbyThatIsNoVoucherSpeaksForItsSite(t *testing.T) {
	t.Parallel()
	w, gateway, standby := pairedWorld(t)
	standby.off = false
	w.run(3 * time.Minute)
	w.want(w.gateways, gateway, OK)
	standby.off = true
	w.run(3 * time.Minute)
	w.want(w.gateways, gateway, Degraded)
	standby.off, gateway.off = false, true
	w.run(3 * time.Minute)
	w.want(w.gateways, gateway, Degraded)
}
