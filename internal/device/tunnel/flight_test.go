package tunnel

import (
	"testing"
	"time"

	"qmesh/internal/base/batch"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

func TestNoBatchOutlastsABarALapseOrASleep(t *testing.T) {
	for name, c := range map[string]struct {
		happen func(w *world, judge, peer *node)
		passes bool
	}{
		"a bar":            {happen: func(_ *world, judge, peer *node) { judge.quietly(bar(peer)) }},
		"a shorter lease":  {happen: func(_ *world, judge, _ *node) { judge.quietly(leaseUntil(1)) }},
		"the lease's end":  {happen: func(*world, *node, *node) { time.Sleep(time.Minute) }},
		"a sleep":          {happen: func(w *world, _, peer *node) { sleepBeside(w, peer) }},
		"any other change": {happen: func(_ *world, judge, _ *node) { judge.quietly(leaseUntil(time.Hour)) }, passes: true},
	} {
		for _, direction := range []string{"leaving", "arriving", "half written"} {
			simulateCase(t, name+", "+direction, func(t *testing.T) {
				w := newWorld(t, "gateway", "a", "b")
				a, b := w.up("a"), w.up("b")
				stream(a, b)
				before, order, judge, peer := b.got(a), &b.inbound, b, a
				if direction == "leaving" {
					order, judge, peer = &a.outbound, a, b
				}
				judge.quietly(leaseUntil(w.Now().Boot + time.Minute))
				if direction == "half written" {
					b.host.written = func() { c.happen(w, b, a) }
					b.admit(b.peers.find(a.member.Key), [][]byte{room(a, b), room(a, b)}, 0)
					before++
				} else {
					ahead := order.Take(batch.AllFlows)
					a.send(b)
					time.Sleep(time.Second)
					c.happen(w, judge, peer)
					order.Finish(ahead, batch.AllFlows, func() {})
				}
				time.Sleep(time.Second)
				if passed := b.got(a) > before; passed != c.passes {
					t.Errorf("the packet passed: %v", passed)
				}
			})
		}
	}
}

// sleepBeside has every device sleep, and only one sync again.
func sleepBeside(w *world, synced *node) {
	w.slept.Store(int64(view.WakeGap))
	synced.quietly(func(v *view.View) { v.Slept = view.WakeGap })
}

func room(from, to *node) []byte {
	return append(make([]byte, headroom), datagram(from.member.Addr, to.member.Addr)...)
}

func TestDaemonsAgreeOnAES(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		if !passes(a, b) || !passes(b, a) || a.peers.find(b.member.Key).current.Load().AES != wg.HardwareAES {
			t.Error("the session does not follow the hardware")
		}
	})
}

func TestARestartedServerAnswersTheFirstStrayPacket(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "client", "server")
		client, server := w.up("client"), w.up("server")
		stream(client, server)
		time.Sleep(20 * time.Second)
		server.Close()
		server = w.up("server")
		client.send(server)
		time.Sleep(5 * w.delay)
		if !passes(client, server) {
			t.Error("the second packet was lost")
		}
	})
}
