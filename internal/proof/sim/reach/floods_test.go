package reach

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/core/chain"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/proof/sim/simnet"
)

// floodHubs sends each hub a large datagram again and again, which its daemon never sees.
func floodHubs(from *Seat, every time.Duration) {
	for _, hub := range from.world.hubs {
		from.Host.Send(hub.Host.Endpoint(simnet.Port+1), nil, 1200)
	}
	from.Net.After(every, func() { floodHubs(from, every) })
}

// barredPastAFlood offers every hub's downlink five times what it carries, and has each admin
// sign at a site of their own. It reports whether the key is barred everywhere within 30 s.
func barredPastAFlood(draw uint64) bool {
	w, vans := drawThinRelays(6, draw)
	floodHubs(vans[5], 2*ms)
	w.pass(15 * time.Second)
	stolen := w.stolen[:1]
	for i, admin := range w.org.Admins[:w.roster.Authority().K] {
		d := vans[i].device.(*stack)
		must(d.replica.Import(d.clock(), chain.Bundle{Orders: []chain.Order{w.org.Order(stolen, admin)}}.Encode()))
		d.serveReplica()
		d.settle()
	}
	began := w.net.Now()
	for slices.ContainsFunc(w.seats, func(s *Seat) bool { return s != vans[5] && !s.device.(*stack).view.IsBarred(stolen[0]) }) {
		if w.pass(time.Second); w.net.Now()-began > 30*time.Second {
			return false
		}
	}
	return true
}

func TestSignaturesMeetAtHubsThatAreAllFlooded(t *testing.T) {
	t.Parallel()
	if !barredPastAFlood(0) {
		t.Fatal("the key was not barred everywhere in 30 s")
	}
}

// Nine datagrams in ten are lost, so one draw shows little. About one in forty misses.
func TestSignaturesMeetPastAFloodInMostDraws(t *testing.T) {
	t.Parallel()
	if missed := slices.DeleteFunc([]uint64{1, 2, 3, 4, 5, 6, 7, 8}, barredPastAFlood); len(missed) > 2 {
		t.Errorf("the draws %v took over 30 s", missed)
	}
}

// One device sends over twice what its hub can carry, and never hears of a ration. Another sends 80 kB a second through the same hub.
func TestASenderThatIgnoresItsRationIsCutOffAndCostsTheOthersNone(t *testing.T) {
	t.Parallel()
	w, vans := thinRelays(4)
	hub, thief := w.hubs[0], vans[0]
	for _, other := range w.hubs[1:] {
		other.Host.Stop()
	}
	hub.device.(*stack).meddle = func(_ *stack, e *route.Effects) {
		e.Sends = slices.DeleteFunc(e.Sends, func(s route.Send) bool {
			m, _ := probe.Decode(s.Packet.Body)
			return s.Packet.Channel == packet.Probes && s.Packet.To == thief.Key && m.Ration > 0
		})
	}
	w.pass(30 * time.Second)
	var stolen, honest int
	pour(vans[2], vans[3], report, 15*ms)
	countData(vans[3], &honest)
	w.pass(5 * time.Second)
	pour(thief, vans[1], report, 4*ms)
	countData(vans[1], &stolen)
	w.pass(20 * time.Second)
	stolen, honest = 0, 0
	rationed := 0
	for range 60 {
		if w.pass(time.Second); hub.device.(*stack).chosen.Ration > 0 {
			rationed++
		}
	}
	t.Logf("%d of its bytes arrived and %d of the other's, and there was a ration for %d s", stolen, honest, rationed)
	if stolen > 0 || honest == 0 || rationed > 0 {
		t.Fail()
	}
}
