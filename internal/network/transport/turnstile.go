package transport

import (
	"sync"
	"time"

	"qmesh/internal/network/packet"
)

// The node serves one caller at a time, in the order in which they came. Tunnels, links and TCP connections each bring
// callers, so on a machine that is short of processor time an order would wait behind all of those, at each of its steps.

// turnstiles let one caller for each of the port's queues wait for the node, and one for all other work.
type turnstiles [queues + 1]sync.Mutex

// Probes grow with the tunnels, so they do not share the leases' turnstile.
const otherWork, tunnelWork = queues, int(packet.SetupLane)

// stepIn gives the node one event by way of a turnstile, and carries out its effects.
func (m *Mux) stepIn(turnstile int, event func(now time.Duration)) {
	m.lock(turnstile)
	m.stepAndUnlock(event)
}

func (m *Mux) lock(turnstile int) {
	m.turnstiles[turnstile].Lock()
	m.mu.Lock()
	m.turnstiles[turnstile].Unlock()
}

func (m *Mux) step(event func(now time.Duration)) { m.stepIn(otherWork, event) }

// stepFor is step for the work of sending or receiving a packet.
func (m *Mux) stepFor(pkt *packet.Packet, event func(now time.Duration)) {
	switch {
	case pkt.IsRemoval():
		m.stepIn(RemovalQueue, event)
	case pkt.Type == packet.Link:
		m.stepIn(linkQueue, event)
	case pkt.Type == packet.Message && pkt.Channel == packet.Probes:
		m.stepIn(tunnelWork, event)
	default:
		m.stepIn(int(pkt.Lane()), event)
	}
}
