package tunnel

import (
	"testing"
	"time"

	"qmesh/internal/base/batch"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

func TestNoBatchOutlastsABar(t *testing.T) {
	for name, c := range map[string]struct {
		change func(peer *node) func(*view.View)
		passes bool
	}{
		"a bar":            {change: bar},
		"a lapse":          {change: func(*node) func(*view.View) { return leaseUntil(1) }},
		"any other change": {change: func(*node) func(*view.View) { return leaseUntil(time.Hour) }, passes: true},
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
				if direction == "half written" {
					b.host.written = func() { b.quietly(c.change(a)) }
					b.admit(b.peers.find(a.member.Key), [][]byte{room(a, b), room(a, b)}, 0)
					before++
				} else {
					ahead := order.Take(batch.AllFlows)
					a.send(b)
					time.Sleep(time.Second)
					judge.quietly(c.change(peer))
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
