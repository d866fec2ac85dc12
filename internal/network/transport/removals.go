package transport

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// Whatever looks like a removal shares a reader with the orders, and so may wait for no lock that other work holds.
// That reader opens members' messages, and delivers those that are removals. It leaves the rest as errands.

// leftovers are those errands.
type leftovers struct {
	// relayed holds what may be removals for other devices. others holds long checks, and strangers' packets.
	relayed, others errands
}

// receiveRemoval takes a sealed packet that looks like one. It was parsed from data, which is only lent.
func (m *Mux) receiveRemoval(pkt packet.Packet, data []byte, from route.Hop) {
	switch v := m.config.View(); {
	case !pkt.Arrived():
		own := packet.Parse(bytes.Clone(data), nil)
		m.errand(&m.leftovers.relayed, idOfHop(from), len(data), func() { m.take(own, from) })
	case !v.Known(pkt.From) && !v.IsBarred(pkt.From): // the node says whether a stranger is worth a key
		own := packet.Parse(bytes.Clone(data), nil)
		m.leave(from, len(data), func() {
			if m.open(&own, from) {
				m.take(own, from)
			}
		})
	case !m.open(&pkt, from):
	case pkt.IsRemoval():
		m.deliver(&pkt)
		m.leave(from, 0, func() { m.showRemoval(pkt, from) })
	default:
		m.leave(from, len(data), func() { m.take(pkt, from) })
	}
}

func looksLikeRemoval(data []byte) bool {
	pkt := packet.Parse(data, make([]packet.Header, 0, packet.MaxRelays))
	return pkt.IsRemoval()
}

func (m *Mux) leave(from route.Hop, size int, work func()) {
	m.errand(&m.leftovers.others, idOfHop(from), size, work)
}

// showRemoval lets the node see the route of one that has been delivered, if the node is free.
func (m *Mux) showRemoval(pkt packet.Packet, from route.Hop) {
	pkt.Sample, pkt.Body = true, nil
	m.sample(new(atomic.Int64), true, func(now time.Duration) { m.node.Receive(now, from, pkt) })
}

func idOfHop(hop route.Hop) packet.ID { return packet.ID(maphash.Comparable(sumSeed, hop)) }
