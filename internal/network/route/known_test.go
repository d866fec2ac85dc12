package route_test

import (
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

// These tests pass for as long as their faults show, so that whoever mends one takes it out of the known issues.

// Routes cannot tell a tunnel's fresh packets from old ones, and take either for a sign of life.
func TestKnownIssueARelayThatReplaysIsNotReplaced(t *testing.T) {
	twoHubs(t, func(t *testing.T, w *world, a, b *device, relay func() *device) {
		bad := relay()
		var replay func()
		a.deaf = func(from route.Hop, pkt packet.Packet) bool {
			if pkt.Type == packet.Tunnel {
				replay = func() { a.take(from, pkt) }
			}
			return false
		}
		b.tunnel(a, 50)
		w.until("the relay has a packet to replay", func() bool { return replay != nil })
		w.every(time.Second, replay)
		bad.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Type == packet.Tunnel }
		var data string
		w.every(100*time.Millisecond, func() { data = a.tunnel(b, 100) })
		if w.wait(time.Minute); b.inbox[data] == a.key {
			t.Error("the relay was replaced")
		}
	})
}

func TestKnownIssueADirectPathThatPassesOnlyProbesIsKept(t *testing.T) {
	w := newWorld(t, 0, []simnet.Uplink{public, public, public}, []spec{{0, true}, {site: 1}, {site: 2}})
	hub, a, b := w.devices[0], w.devices[1], w.devices[2]
	w.link(a, hub)
	w.link(b, hub)
	w.settle(a, b, route.Direct)
	b.deaf = func(_ route.Hop, pkt packet.Packet) bool { return pkt.Type == packet.Tunnel && len(pkt.Relays) == 0 }
	var data string
	w.every(100*time.Millisecond, func() { data = a.tunnel(b, 100) })
	if w.wait(time.Minute); b.inbox[data] == a.key {
		t.Error("the tunnel went round by the hub")
	}
}
