package send

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
)

// A relay searches for nothing. It hands a packet to the next device if that is at hand. If not, a hub
// sends it to a hub that the device links to, and any other relay sends it one step nearer the hubs.
// Each adds a header that names where the packet came from, so the receiver can reply the same way.

// Forward passes on another member's packet, which it cannot read. trail holds the headers of the relays behind from.
func (s *Sender) Forward(pkt packet.Packet, from *peers.Peer, trail []packet.Header) {
	if !s.ev.View.Known(from.Key) {
		s.ev.Drop(wire.ErrStranger)
		return
	}
	pkt.Relays = slices.Concat(pkt.Relays[:1], []packet.Header{{Kind: packet.Forwarded, Key: from.Key}}, trail, pkt.Relays[1:])
	s.pass(pkt, from, s.ev.Rand.IntN(1<<16))
}

// pass moves a packet towards the device that its first header names, and never back to from. turn picks among equal ways.
func (s *Sender) pass(pkt packet.Packet, from *peers.Peer, turn int) {
	switch key := s.named(pkt.Relays[0]); {
	case s.ev.View.IsBarred(key):
		s.ev.Drop(wire.ErrBarred)
	case pkt.Relays[0].Kind == packet.Introduce && !s.ev.View.Known(key):
		s.ev.Drop(wire.ErrStranger)
	case s.step(pkt, key, from, turn, false), s.step(pkt, key, from, turn, true):
	default:
		s.ev.Drop(event.ErrNoRoute)
	}
}

// step reports whether it has given a packet for a key to the best of the next devices that are in doubt, or of those that are not.
func (s *Sender) step(pkt packet.Packet, key wire.Key, from *peers.Peer, turn int, doubted bool) bool {
	give := func(to wire.Key, pkt packet.Packet) bool {
		switch next := s.peers.Get(to); {
		case next == nil, next == from, len(pkt.Relays) > packet.MaxRelays:
			return false
		default:
			return s.timeouts.Doubts(next) == doubted && s.hand(next, pkt)
		}
	}
	if hub, ok := s.ways.Shortcut(key); ok && give(hub, pkt) {
		return true
	}
	inner := pkt
	if inner.Relays = pkt.Relays[1:]; s.ev.View.Known(key) && give(key, inner) {
		return true
	}
	for _, steps := range s.ways.StepsTo(key) {
		for i := range steps {
			if step := steps[(turn+i)%len(steps)]; step != key && give(step, pkt) {
				return true
			}
		}
	}
	return false
}

// named returns the key that a header stands for, or just its ID if this device has had no dealings with it and it is no voucher.
func (s *Sender) named(h packet.Header) wire.Key {
	id := packet.IDOf(h.Key)
	if p := s.peers.ByID(id); p != nil && h.Kind != packet.Introduce {
		return p.Key
	}
	vouchers := s.ev.View.Roster.Authority().Vouchers
	if i, _ := slices.BinarySearchFunc(vouchers, h.Key, wire.Key.Compare); i < len(vouchers) && packet.IDOf(vouchers[i]) == id {
		return vouchers[i]
	}
	return h.Key
}
