package route_test

import (
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// flow sends ten packets a second, with a keepalive back now and then. It returns a function that gives the longest silence since its last call.
func (w *world) flow(from, to *device) (silence func() time.Duration) {
	var data string
	var longest time.Duration
	last := w.Now()
	w.every(100*time.Millisecond, func() { data = from.tunnel(to, 100) })
	w.every(10*time.Second, func() { to.tunnel(from, 32) })
	w.every(hop, func() {
		if longest = max(longest, w.Now()-last); to.inbox[data] == from.key {
			delete(to.inbox, data)
			last = w.Now()
		}
	})
	return func() (was time.Duration) { was, longest = longest, 0; return was }
}

func TestAFlowBySatelliteOutlivesTwoOfThreeHubs(t *testing.T) {
	satellite := hard
	satellite.Delay = 300 * time.Millisecond
	specs := []spec{{0, true}, {1, true}, {2, true}, {site: 3}, {site: 4}}
	eachSeed(t, []simnet.Uplink{public, public, public, satellite, hard}, specs, func(t *testing.T, w *world) {
		a, b := w.devices[3], w.devices[4]
		for _, hub := range w.devices[:3] {
			w.link(a, hub)
			w.link(b, hub)
		}
		w.wait(10 * time.Second)
		silence := w.flow(a, b)
		w.wait(time.Minute)
		silence()
		relay, other := w.device(a.routeTo(b).Relay), w.devices[0]
		if other == relay {
			other = w.devices[1]
		}
		relay.host.Stop()
		other.host.Stop()
		w.wait(time.Minute)
		if got := silence(); got > 3*time.Second {
			t.Errorf("it was silent for %v", got)
		}
	})
}

func TestAFlowLeavesARemovedBorderOfTheOtherSiteAtOnce(t *testing.T) {
	specs := []spec{{0, true}, {site: 1}, {site: 2}, {site: 2}, {site: 2}, {site: 2}}
	eachSeed(t, []simnet.Uplink{public, hard, hard}, specs, func(t *testing.T, w *world) {
		hub, caller, box, borders := w.devices[0], w.devices[1], w.devices[2], w.devices[3:]
		w.link(caller, hub)
		for _, border := range borders {
			w.link(border, hub)
			w.link(box, border)
		}
		w.wait(10 * time.Second)
		silence, barred := w.flow(caller, box), map[wire.Key]struct{}{}
		w.wait(20 * time.Second)
		silence()
		for _, border := range borders[:2] {
			barred[border.key] = struct{}{}
			for _, d := range w.devices {
				d.cfg.View().Barred = barred
			}
			w.wait(5 * time.Second)
		}
		if got := silence(); got > 250*time.Millisecond { // the port, which this test lacks, sends again what was on its way
			t.Errorf("it was silent for %v", got)
		}
	})
}

func TestAFlowComesBackFromASlowRelay(t *testing.T) {
	far := simnet.Uplink{Delay: 300 * time.Millisecond}
	eachSeed(t, []simnet.Uplink{public, far, hard, hard}, []spec{{0, true}, {1, true}, {site: 2}, {site: 3}}, func(_ *testing.T, w *world) {
		near, slow, a, b := w.devices[0], w.devices[1], w.devices[2], w.devices[3]
		for _, hub := range w.devices[:2] {
			w.link(a, hub)
			w.link(b, hub)
		}
		w.flow(a, b)
		w.wait(2 * time.Minute)
		near.deaf = func(route.Hop, packet.Packet) bool { return true }
		w.until("it takes the slow relay", func() bool { return a.routeTo(b).Relay == slow.key })
		near.deaf = nil
		w.until("it comes back", func() bool { return a.routeTo(b).Relay == near.key })
	})
}

func TestAFlowThatHasEndedCostsNoProbes(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, _ func() *device) {
		for range 100 {
			a.tunnel(b, 100)
			w.wait(100 * time.Millisecond)
		}
		w.wait(5 * time.Second)
		a.sent, b.sent = nil, nil
		if w.wait(5 * time.Minute); a.count(packet.Probes)+b.count(packet.Probes)+a.count(packet.Lookups) > 0 {
			t.Error("they kept a spare way ready")
		}
	})
}

// Its peer's tunnel may have lost its way back, which only a probe can mend.
func TestChecksDoNotStandInForAFlowsReplies(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, hard, hard}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		a, b := w.devices[1], w.devices[2]
		w.link(a, w.devices[0])
		w.link(b, w.devices[0])
		for range 140 { // until tries for a direct path are rare
			a.tunnel(b, 100)
			b.tunnel(a, 100)
			w.wait(time.Second / 2)
		}
		a.sent = nil
		for range 2 {
			a.tunnel(b, 100)
			b.send(a, packet.Urgent, []byte("check"))
			w.wait(time.Second / 2)
		}
		if a.count(packet.Probes) == 0 {
			t.Error("it did not doubt its path")
		}
	})
}

// No record gives the address that a punch once found.
func TestAFlowWhoseOnlyRelayDiesReturnsToItsFormerDirectPath(t *testing.T) {
	eachSeed(t, []simnet.Uplink{public, easy, easy}, []spec{{0, true}, {site: 1}, {site: 2}}, func(t *testing.T, w *world) {
		hub, a, b := w.devices[0], w.devices[1], w.devices[2]
		w.link(a, hub)
		w.link(b, hub)
		w.settle(a, b, route.Direct)
		silence := w.flow(a, b)
		cut := w.Cut([]*simnet.Host{a.host}, []*simnet.Host{b.host})
		w.wait(12 * time.Second)
		silence()
		cut.Heal()
		hub.host.Stop()
		w.wait(15 * time.Second)
		if got := silence(); got > 3*time.Second {
			t.Errorf("it was silent for %v", got)
		}
	})
}
