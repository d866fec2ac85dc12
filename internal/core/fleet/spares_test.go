package fleet

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

func TestASpareAnswersForItsSiteOnlyOnceItHasMetIt(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	asker, old := w.gateways[0], w.gateways[3]
	signer := wire.KeyFromSeed(wire.Digest("test/1", "spare"))
	spare := &device{key: signer.Public(), signer: signer, site: old.site, around: Surroundings{Nearby: []wire.Key{asker.key, w.laptops[6].key}}}
	w.apply(roster.Change{Format: 2})
	w.apply(roster.Change{
		Remove: []wire.Key{old.key}, Replaces: old.key, AddVouchers: []wire.Key{spare.key},
		Add: []roster.Member{{Key: spare.key, Tunnel: wire.TunnelKey(spare.key), Name: "spare", Networks: []string{old.site}}},
	})
	w.restart(spare)
	w.gateways[3], w.byKey[spare.key] = spare, spare
	w.gateways[1].around.Nearby = []wire.Key{w.laptops[2].key, w.laptops[3].key}
	away := func() int {
		w.run(longestRound)
		keys := []wire.Key{w.gateways[1].key, spare.key}
		_, effects := asker.Away(w.now, w.viewOf(asker), keys)
		w.carry(asker, effects)
		still, _ := asker.Away(w.now, w.viewOf(asker), keys)
		return len(still)
	}
	if n := away(); n != 1 {
		t.Fatalf("with the spare on the bench, %d are away", n)
	}
	spare.around.Nearby = []wire.Key{w.laptops[6].key, w.laptops[7].key}
	w.run(longestRound)
	spare.around.Nearby = nil // it is night
	if w.reboot(spare, time.Second); away() != 0 {
		t.Fatal("the spare has met its site, and is away")
	}
}

func TestAnyVoucherThatHasNotMetItsSiteSaysSo(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	asker, keys := w.gateways[0], []wire.Key{w.gateways[3].key}
	unasked, effects := asker.Away(w.now, w.viewOf(asker), keys)
	w.carry(asker, effects)
	if away, _ := asker.Away(w.now, w.viewOf(asker), keys); len(unasked) != 0 || len(away) != 1 {
		t.Errorf("%d are away before it answers, and %d after", len(unasked), len(away))
	}
}

func TestASiteThatFilesRenewHasNotLapsed(t *testing.T) {
	t.Parallel()
	w := settled(t, 4)
	clinic, courier, others := w.gateways[3], w.gateways[0], w.gateways[:3]
	w.apply(roster.Change{Lease: 20 * time.Minute})
	w.run(promise)
	clinic.off = true
	w.run(15 * time.Minute)
	courier.Carry([]Errand{{For: clinic.key, Began: w.now}})
	w.run(time.Minute)
	courier.Carry(nil)
	w.reboot(others[1], time.Second)
	w.run(14 * time.Minute)
	for _, g := range others {
		if site := w.seen(g, clinic); site.Health != Dark || site.LeaseLeft < 5*time.Minute-2*time.Second {
			t.Errorf("%s says %+v", g.site, site)
		}
	}
	w.run(6 * time.Minute)
	if site := w.seen(courier, clinic); site.Health != Lapsed {
		t.Errorf("after those leases too: %+v", site)
	}
}

// withSpare returns a world in which a site has just gone dark, and has got a new gateway that is not there.
func withSpare(t *testing.T, replaces bool, computers int) (w *world, old, spare *device) {
	w = settled(t, 7)
	old = w.gateways[6]
	for i := range computers {
		key := wire.KeyFromSeed(wire.Digest("test/1", i)).Public()
		w.apply(roster.Change{Add: []roster.Member{{Key: key, Tunnel: wire.TunnelKey(key), Name: fmt.Sprint("pc", i), Networks: []string{old.site}}}})
		old.around.Nearby = append(old.around.Nearby, key)
	}
	w.run(promise)
	signer := wire.KeyFromSeed(wire.Digest("test/1", "spare"))
	spare = &device{key: signer.Public(), signer: signer, site: old.site, around: Surroundings{Hubs: w.hubs}}
	c := roster.Change{AddVouchers: []wire.Key{spare.key}, Add: []roster.Member{{Key: spare.key, Tunnel: wire.TunnelKey(spare.key), Name: "spare", Networks: []string{old.site}}}}
	if replaces {
		c.Remove, c.Replaces = []wire.Key{old.key}, old.key
	}
	w.apply(roster.Change{Format: 2})
	w.apply(c)
	w.restart(spare)
	w.gateways, w.byKey[spare.key], old.off = append(w.gateways, spare), spare, true
	return w, old, spare
}

// It looks just like a gateway that has replaced another in a data centre.
func TestKnownIssueAGatewayAloneOnABenchHidesItsDarkSite(t *testing.T) {
	t.Parallel()
	w, old, _ := withSpare(t, true, household)
	w.run(2 * promise)
	w.want(w.gateways[:6], old, OK)
}

func TestAGatewayOfLoneLaptopsIsAtItsSiteBesideAnotherVoucher(t *testing.T) {
	t.Parallel()
	w, old, heir := withSpare(t, true, 0)
	heir.around.Nearby = []wire.Key{w.gateways[0].key}
	w.run(2 * promise)
	w.want(w.gateways[:6], old, OK)
}

func TestAGatewayOnTheBenchDoesNotHideItsDarkSite(t *testing.T) {
	t.Parallel()
	for _, replaces := range []bool{false, true} {
		w, old, spare := withSpare(t, replaces, household)
		others := w.gateways[:6]
		spare.around.Nearby = []wire.Key{others[0].key}
		w.run(2 * promise)
		w.want(others, old, Dark, "site-dark site6")

		spare.around.Nearby = []wire.Key{w.laptops[12].key, w.laptops[13].key}
		w.run(promise)
		w.want(others, old, map[bool]Health{false: Degraded, true: OK}[replaces], "site-back site6")
	}
}

func TestNewComputersOnTheBenchDoNotHideTheirDarkSiteEvenAfterARestart(t *testing.T) {
	t.Parallel()
	for _, replaces := range []bool{false, true} {
		w, old, spare := withSpare(t, replaces, household)
		others, pcs := w.gateways[:6], old.around.Nearby
		spare.around.Nearby, spare.around.Peers = append([]wire.Key{others[0].key}, pcs[:2]...), pcs[:2]
		w.run(2 * promise)
		w.want(others, old, Dark, "site-dark site6")

		for _, g := range others {
			w.reboot(g, time.Second)
		}
		w.run(2 * promise)
		for _, g := range others {
			if site := w.seen(g, old); site.Health != Dark {
				t.Errorf("after its restart, %s says %+v", g.site, site)
			}
		}

		spare.around.Nearby = append([]wire.Key{others[0].key}, pcs...) // two sites may share a building
		w.run(promise)
		if site := w.seen(others[0], old); site.Health == Dark || site.Up <= household {
			t.Errorf("among most of its site's computers: %+v", site)
		}
	}
}

func TestASecondGatewayThatItsSiteHasCalledDoesNotHideThatItIsDark(t *testing.T) {
	t.Parallel()
	w, old, spare := withSpare(t, false, household)
	others := w.gateways[:6]
	old.off, spare.around.Nearby, spare.around.Peers = false, []wire.Key{others[0].key}, old.around.Nearby
	w.run(promise)
	w.want(others, old, OK)
	old.off, spare.around.Peers = true, old.around.Nearby[:1] // which is at home
	w.run(2 * promise)
	w.want(others, old, Dark, "site-dark site6")
}

func TestAVoucherThatMissedTheCourierHearsOfItsFilesFromTheCollectors(t *testing.T) {
	t.Parallel()
	w := settled(t, 7)
	clinic, courier, absent := w.gateways[6], w.gateways[0], w.gateways[5]
	w.apply(roster.Change{Lease: 20 * time.Minute})
	w.run(promise)
	clinic.off = true
	w.run(15 * time.Minute)
	w.drops = func(from, to *device, _ []byte) bool { return from == courier && to == absent }
	courier.Carry([]Errand{{For: clinic.key, Began: w.now}})
	w.run(time.Minute)
	courier.off = true
	w.run(14 * time.Minute)
	if site := w.seen(absent, clinic); site.Health != Dark {
		t.Errorf("it says %+v", site)
	}
	w.run(6 * time.Minute)
	if site := w.seen(absent, clinic); site.Health != Lapsed {
		t.Errorf("after those leases too: %+v", site)
	}
}

func TestTwoComputersAnswerForASpareOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	w, _, standby := pairedWorld(t) // which is off, and so does not say where it is
	asker, pcs := w.gateways[0], []*device{w.laptops[13]}
	key := wire.KeyFromSeed(wire.Digest("test/1", "pc")).Public()
	w.apply(roster.Change{Add: []roster.Member{{Key: key, Tunnel: wire.TunnelKey(key), Name: "pc", Networks: []string{standby.site}}}})
	w.byKey[key] = &device{key: key, site: standby.site}
	w.restart(w.byKey[key])
	pcs, w.laptops = append(pcs, w.byKey[key]), append(w.laptops, w.byKey[key])
	for i, pc := range pcs {
		pc.off, pc.around.Nearby = false, []wire.Key{standby.key}
		w.run(longestRound)
		keys := []wire.Key{standby.key, pcs[0].key, pcs[1].key}
		_, effects := asker.Away(w.now, w.viewOf(asker), keys)
		w.carry(asker, effects)
		if away, _ := asker.Away(w.now, w.viewOf(asker), keys); len(away) != 1-i {
			t.Errorf("with %d beside it, %d are away", i+1, len(away))
		}
	}
}
