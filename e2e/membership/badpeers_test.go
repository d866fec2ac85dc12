package membership

import (
	"slices"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// tricks counts how often a misbehaving device has played a trick on another.
func tricks(l *labtest.Lab, by string, trick scenario.Verb, on string) int {
	return len(slices.DeleteFunc(rig.EventsOfKind(l, by, device.Tricked), func(e record.Event) bool { return e.Text != string(trick) || e.Peer != on }))
}

func refused(s api.Status, reason wire.Refusal) uint64 { return s.Counters.Refusals[string(reason)] }

// A device that is 5,000 entries behind first reaches only three bad peers.
func TestForgedAndStaleCheckpointsAndStallingPeersOnlyCostTime(t *testing.T) {
	l := labtest.Start(t, `{seed: 46, lease: 2m, history: {entries: 5200, authority: 20},
		sites: [{name: clinic, count: 9, devices: 2}, {name: home, devices: 4}],
		devices: [{on: home-1, behind: 5000, off: true}, {on: home-2, behind: 5100, off: true}]}`)
	const away, stale, staller, forger = "home-1", "home-2", "home-3", "home-gateway"
	l.Remove("clinic9-1")
	l.Settle()
	head := l.Status("clinic1-1").Head
	l.Fault(scenario.Forge, forger)
	l.Fault(scenario.Stall, staller)
	l.Fault(scenario.Stale, stale)
	l.Do(scenario.Step{Do: scenario.Partition, On: scenario.Selector{away}, From: scenario.Selector{"clinic*"}})
	l.Fault(scenario.Partition, "home") // so that no honest peer is relayed
	l.Fault(scenario.Start, away, stale)
	for _, peer := range []string{stale, staller, forger} {
		l.Run(away, "peer", l.Endpoint(peer))
	}
	const forgeries = 9
	l.Wait("each peer has played its trick", 40*time.Second, func() bool {
		return tricks(l, forger, scenario.Forge, away) >= 2*forgeries && tricks(l, stale, scenario.Stale, away) >= 2 && tricks(l, staller, scenario.Stall, away) >= 1
	})
	l.WaitStatus("it has refused them by name", 10*time.Second, func(s api.Status) bool {
		return refused(s, wire.ErrForged)+refused(s, wire.ErrUnderSigned)+refused(s, chain.ErrMissing) >= 2*forgeries && refused(s, wire.ErrOlder) >= 2
	}, away)
	s := l.Status(away)
	t.Logf("refusals: %v", s.Counters.Refusals)
	if s.Position != 200 || !leaseLapsed(s) {
		t.Fatalf("bad peers took it to position %d, with a %s lease", s.Position, s.Lease)
	}
	for _, peer := range []string{forger, stale} {
		if !slices.ContainsFunc(rig.EventsOfKind(l, away, record.Kind(view.Refused)), func(e record.Event) bool { return e.Peer == peer }) {
			t.Errorf("`qmesh watch` did not name %s", peer)
		}
	}

	// The three carry on.
	l.Fault(scenario.Heal)
	healed := time.Now()
	l.WaitStatus("it catches up", 30*time.Second, func(s api.Status) bool { return s.Head == head && rig.LeaseValid(s) }, away)
	t.Logf("it had the head and a lease %v after it could reach an honest peer", time.Since(healed))
	if accepted := rig.EventsOfKind(l, away, record.Accepted); slices.ContainsFunc(accepted, func(e record.Event) bool { return e.Hash != head.String() }) {
		t.Errorf("it accepted more than the true head: %+v", accepted)
	}
	if position := l.Status(stale).Position; position != 100 {
		t.Errorf("the stale peer is at position %d", position)
	}
	l.Finish(check.OneChain)
}

// A gateway keeps the grants that it has passed on, and hands them out again in
// a site that is cut off. Each sleep stands for the time that it skips.
func TestReplayedGrantsProlongNoLease(t *testing.T) {
	l := labtest.Start(t, `{seed: 47, lease: 2m, sites: [{name: clinic, count: 7, devices: 4}]}`)
	const gateway, rebooted = "clinic1-gateway", "clinic1-3"
	laptops := l.Select("clinic1", "!"+gateway)
	l.Fault(scenario.Replay, gateway)
	for _, laptop := range laptops {
		l.Wait("the gateway has all three grants of a renewal", 20*time.Second, func() bool { return tricks(l, gateway, scenario.Replay, laptop) >= 6 })
	}
	l.Fault(scenario.Partition, "clinic1")
	cut := time.Now()
	// arrives waits for a burst of the replays, which the device refuses for a reason.
	arrives := func(reason wire.Refusal, laptop string) {
		before := refused(l.Status(laptop), reason)
		l.WaitStatus("replays are refused as "+string(reason), 20*time.Second, func(s api.Status) bool { return refused(s, reason) >= before+2 }, laptop)
	}

	rig.SleepFor(l, time.Minute, "clinic1")
	l.Fault(scenario.Resume, "clinic1")
	l.Fault(scenario.Reboot, rebooted)
	arrives(wire.ErrForged, "clinic1-1")
	arrives(wire.ErrReplayed, rebooted)
	rig.WantTunnel(t, l, "clinic1-1", rebooted)
	for _, laptop := range laptops {
		if most, left := time.Minute-time.Since(cut), l.Status(laptop).LeaseLeft; left > most.Seconds() {
			t.Errorf("%s has %.1f s left, and was cut off with %v at most", laptop, left, most)
		}
	}

	rig.SleepFor(l, time.Minute, "clinic1")
	l.Fault(scenario.Resume, "clinic1")
	woke := record.Now()
	arrives(wire.ErrOlder, "clinic1-1")
	arrives(wire.ErrForged, rebooted)
	l.WaitStatus("the site lapses", 10*time.Second, rig.Warns("has lapsed"), laptops...)
	rig.WantNoTunnel(t, l, "clinic1-1", "clinic1-2")
	rig.WantTunnel(t, l, "clinic1-1", gateway)
	for _, laptop := range laptops {
		if leased := rig.EventsOfKind(l, laptop, record.Leased); leased[len(leased)-1].At > woke {
			t.Errorf("%s was leased again", laptop)
		}
	}
	l.Fault(scenario.Heal)
	l.WaitStatus("fresh grants count among the replays", 15*time.Second, rig.LeaseValid, "clinic1")
	l.Finish(check.Stable)
}

// The gateway says "wait" to every request, and so does one of the other six vouchers.
func TestAGatewayThatFalselySaysWaitCostsSeconds(t *testing.T) {
	l := labtest.Start(t, `{seed: 48, lease: 2m, sites: [{name: clinic, count: 6, devices: 2}, {name: ward, devices: 13}]}`)
	const gateway, sleeper = "ward-gateway", "ward-7"
	laptops := l.Select("ward", "!"+gateway)
	l.Fault(scenario.Stall, gateway, "clinic6-gateway")
	recovers := func(what string, on ...string) {
		began := time.Now()
		l.WaitStatus(what, 10*time.Second, rig.LeaseValid, on...)
		t.Logf("%s after %v", what, time.Since(began))
	}

	rig.SleepFor(l, 3*time.Minute, sleeper)
	l.Fault(scenario.Resume, sleeper)
	recovers("a laptop that slept past its lease is leased", sleeper)

	l.Fault(scenario.Partition, "ward")
	rig.SleepFor(l, 3*time.Minute, laptops...)
	before := tricks(l, gateway, device.SaidWait, sleeper)
	l.Fault(scenario.Resume, laptops...)
	l.WaitStatus("the site lapses", 10*time.Second, rig.Warns("has lapsed"), laptops...)
	if tricks(l, gateway, device.SaidWait, sleeper) == before {
		t.Fatal("the gateway never said to wait")
	}
	l.Fault(scenario.Heal)
	recovers("the whole site is leased", laptops...)
	rig.WantTunnel(t, l, "ward-1", sleeper)
	l.Finish(check.Stable)
}
