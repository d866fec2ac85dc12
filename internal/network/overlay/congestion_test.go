package overlay

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/load"
	"qmesh/internal/network/timing"
)

// impair has a hub's uplink delay what it sends, and lose two datagrams in three, as an order passes.
func impair(t *testing.T, queue time.Duration, lossy bool) (w *world, hub *device) {
	w = settled(t, 4, slices.Repeat([]int{1}, 80)...)
	hub, sent := w.devices[0], 0
	w.queues = map[*device]time.Duration{hub: queue}
	w.drops = func(from, _ *device, _ Send) bool {
		if from == hub {
			sent++
		}
		return lossy && from == hub && sent%3 != 0
	}
	hub.sign()
	w.pass(2 * time.Second)
	return w, hub
}

func TestNeitherLossNorDelayAloneIsCongestion(t *testing.T) {
	t.Parallel()
	for queue, lossy := range map[time.Duration]bool{0: true, 200 * time.Millisecond: false} {
		if _, hub := impair(t, queue, lossy); len(hub.told.Budgets) > 0 {
			t.Errorf("with a queue of %v the hub has a budget", queue)
		}
	}
}

func TestCallersKeepToACongestedHubsBudgetUntilItEases(t *testing.T) {
	t.Parallel()
	w, hub := impair(t, 200*time.Millisecond, true)
	w.pass(20 * time.Second)
	warned := func(d *device) bool { return d.told.Budgets[hub.key] > 0 }
	if hub.told.Budgets[hub.key] != datagram.WorstCongestion.Budget() || !slices.ContainsFunc(w.devices[4:], warned) {
		t.Fatalf("the hub has the budgets %v, or no caller knows", hub.told.Budgets)
	}
	w.queues, w.drops = nil, nil
	w.pass(6 * load.GaugeFor)
	if slices.ContainsFunc(w.devices, func(d *device) bool { return warned(d) && slices.Contains(d.told.Sources, hub.key) }) {
		t.Error("its callers were not told that it has eased")
	}
	if w.pass(time.Duration(datagram.WorstCongestion)*2*load.EaseAfter - 4*load.GaugeFor); slices.ContainsFunc(w.devices, warned) {
		t.Error("a budget has outlasted the congestion")
	}
}

func TestAWideHubKeepsToAQuarterOfItsUplinkAndTellsItsCallers(t *testing.T) {
	t.Parallel()
	w, hub := impair(t, 200*time.Millisecond, true)
	hub.ev.Around.Uplinks = map[wire.Key]directory.Kbits{hub.key: 100_000}
	if w.pass(20 * time.Second); hub.told.Budgets[hub.key]/100_000 != 31 {
		t.Errorf("it has the budgets %v", hub.told.Budgets)
	}
	if !slices.ContainsFunc(w.devices[4:], func(d *device) bool { return d.told.Budgets[hub.key] == datagram.Congestion(1).Budget() }) {
		t.Error("no caller knows")
	}
}

// Its timers and its answers are late, as if it were short of processor time, and none is lost.
func TestALateHubMakesFewChecksAndKeepsItsCallers(t *testing.T) {
	w, all := roamers(t, 1, 600)
	hub := w.devices[0]
	hub.lateBy, w.queues = 2*timing.Stall, map[*device]time.Duration{hub: 700 * time.Millisecond}
	hub.sign()
	if asks := w.count(2*time.Second, func(from, _ *device, s Send) bool { return from == hub && s.Message.Kind == Ask }); asks > len(all) {
		t.Errorf("it made %d checks in 2 s, with %d callers", asks, len(all))
	}
	w.pass(2 * time.Second)
	if told := len(lists.Filter(all, func(d *device) bool { return d.told.Budgets[hub.key] > 0 })); told < len(all)*9/10 || len(hub.told.Budgets) > 0 {
		t.Fatalf("%d callers know that it is late, and its own budgets are %v", told, hub.told.Budgets)
	}
	w.queues[hub] = 8 * time.Second
	for _, d := range all {
		d.keepBusy()
	}
	if w.pass(4 * time.Second); len(lists.Filter(all, func(d *device) bool { return d.peers.Find(hub.key).Silent() })) > len(all)/10 {
		t.Error("they have given it up")
	}
	hub.lateBy, w.queues = 0, nil
	if w.pass(20 * time.Second); slices.ContainsFunc(all, func(d *device) bool { return len(d.told.Budgets) > 0 }) {
		t.Error("its word has outlasted its lateness")
	}
}

func TestAHubThatOftenWaitsForAProcessorSetsABudgetOnlyInASmallMesh(t *testing.T) {
	t.Parallel()
	w, hub := impair(t, 200*time.Millisecond, true)
	hub.lateBy = timing.Stall / 2
	if w.pass(20 * time.Second); len(hub.told.Budgets) == 0 {
		t.Error("it has no budget in a small mesh")
	}
	hub.v.Roster = roaming(t, len(w.sites), 0, timing.LargeMesh, func(*device, *Surroundings) {}).roster
	if w.pass(20 * time.Second); len(hub.told.Budgets) > 0 {
		t.Errorf("it has the budgets %v", hub.told.Budgets)
	}
}

// A congested hub is not given up on for some seconds, however long it has owed an answer.
func TestABusyDeviceChecksItsNextHubWhileACongestedOneIsMute(t *testing.T) {
	w, all := roamers(t, 4, 1)
	roamer := all[0]
	first, next := w.byKey[roamer.place.Far[0].Key], w.byKey[roamer.place.Far[1].Key]
	w.forge = func(from *device, m *Message) {
		if from == first {
			m.Congestion = datagram.WorstCongestion
		}
	}
	roamer.keepBusy()
	w.pass(2 * time.Second)
	first.off = true
	w.pass(3 * time.Second)
	asks := w.count(4*time.Second, func(from, to *device, s Send) bool { return from == roamer && to == next && s.Message.Kind == Ask })
	if asks < int(4*time.Second/timing.BusyCheck) {
		t.Errorf("it made %d checks", asks)
	}
	if w.pass(timing.Unacked - 6*time.Second); !roamer.peers.Find(first.key).Silent() {
		t.Error("it has not given the first up")
	}
}

// Its callers all hold the order, and their answers take a second, as if they waited in its socket.
func TestAHubThatIsBehindWithItsAnswersRepeatsFewChecks(t *testing.T) {
	w, all := roamers(t, 1, 600)
	hub := w.devices[0]
	hub.sign()
	w.pass(timing.Idle)
	w.queues = map[*device]time.Duration{hub: time.Second}
	for i, d := range all {
		p := hub.peers.Find(d.key)
		p.RTT = timing.RTT(rtt)
		w.After(time.Duration(i)*5*time.Millisecond, func() {
			hub.do(func(now time.Duration) { p.AskBy(now); hub.Tick(now) })
		})
	}
	w.pass(1500 * time.Millisecond)
	asks := w.count(3*time.Second, func(from, _ *device, s Send) bool { return from == hub && s.Message.Kind == Ask })
	if asks > len(all)*3/2 {
		t.Errorf("it made %d checks in 3 s, with %d callers", asks, len(all))
	}
}

// The one link that is left may lead to a liar, and no check tells of a proposal.
func TestAGatewayKeepsMLinksToHubsThatWereCongested(t *testing.T) {
	t.Parallel()
	w := settled(t, 4, slices.Repeat([]int{1}, 5)...)
	gateway := w.devices[4]
	hubs := gateway.hubsOf()
	w.forge = func(_ *device, m *Message) { m.Congestion = 1 }
	w.pass(2 * timing.IdleCheck)
	for _, hub := range hubs[1:] {
		delete(hub.links, gateway.key)
		delete(gateway.links, hub.key)
		hub.do(func(now time.Duration) { hub.LinkDown(now, gateway.key) })
		gateway.do(func(now time.Duration) { gateway.LinkDown(now, hub.key) })
	}
	w.pass(5 * time.Second)
	gateway.wantLinks(hubs...)
}
