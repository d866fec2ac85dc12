package transport

import (
	"sync"
	"time"

	"qmesh/internal/network/packet"
)

// The node serves one caller at a time, in the order in which they came. Tunnels bring a caller for each of their timers and
// TCP connections, so on a machine that is short of processor time an order would wait behind all of those, at each of its steps.

// turnstiles let one caller in each lane wait for the node on behalf of tunnels. Whatever may carry a removal goes past them.
type turnstiles [packet.Lanes]sync.Mutex

// stepIn is step for tunnels' work.
func (m *Mux) stepIn(lane packet.Lane, event func(now time.Duration)) {
	m.turnstiles[lane].Lock()
	m.mu.Lock()
	m.turnstiles[lane].Unlock()
	m.stepAndUnlock(event)
}

// stepFor is step for the work of sending or receiving a packet.
func (m *Mux) stepFor(pkt *packet.Packet, event func(now time.Duration)) {
	if mayCarryRemoval(pkt) {
		m.step(event)
	} else {
		m.stepIn(pkt.Lane(), event)
	}
}

// mayCarryRemoval reports whether a packet is one of those that bring orders, and the signatures that make them.
func mayCarryRemoval(pkt *packet.Packet) bool {
	return pkt.Lane() == packet.OrderLane || pkt.Type == packet.Link || pkt.Type == packet.Message && pkt.Channel == packet.Replica
}
