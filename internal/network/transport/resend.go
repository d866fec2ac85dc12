package transport

import (
	"bytes"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// Nothing is taken from a removed relay, not even other members' packets. So their senders keep the last few, and send them another way.

// A batch of over mostKeptBatch packets is part of a bulk transfer, which repairs its own losses.
const keptPackets, mostKeptBatch = 128, 4

// recent holds the tunnel packets that last left for a relay.
type recent struct {
	mu sync.Mutex
	// ring is oldest first from next.
	ring []sentPacket
	next int
}

type sentPacket struct {
	to   wire.Key
	at   time.Duration
	view *view.View
	body []byte
}

func (r *recent) keep(now time.Duration, v *view.View, to wire.Key, bodies [][]byte) {
	if len(bodies) > mostKeptBatch {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ring == nil {
		r.ring = make([]sentPacket, keptPackets)
	}
	for _, body := range bodies {
		r.ring[r.next] = sentPacket{to, now, v, append(r.ring[r.next].body[:0], body...)}
		r.next = (r.next + 1) % keptPackets
	}
}

// expire frees the ring once all that it holds is old.
func (r *recent) expire(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ring != nil && now-r.ring[(r.next+keptPackets-1)%keptPackets].at > timing.MaxTimeout {
		r.ring = nil
	}
}

func (r *recent) since(at time.Duration, to wire.Key) (found []sentPacket) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i := range r.ring {
		if p := r.ring[(r.next+i)%keptPackets]; p.to == to && p.at >= at {
			p.body = bytes.Clone(p.body)
			found = append(found, p)
		}
	}
	return found
}

// resend leaves out what was sent under a lease that has since ended.
func (m *Mux) resend(r route.Resend) {
	for _, p := range m.recent.since(m.now()-r.Within, r.Key) {
		if p.view.Leased(m.config.Clock.Now()) {
			m.stepIn(int(packet.DataLane), func(now time.Duration) {
				m.node.SendPacket(now, r.Key, packet.Packet{Type: packet.Tunnel, Body: p.body})
			})
		}
	}
}
