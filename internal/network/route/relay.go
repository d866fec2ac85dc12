package route

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// A relay searches for nothing. It hands a packet to the next device if that is at hand. If not, a hub
// sends it to a hub that the device links to, and any other relay sends it one step nearer the hubs.
// Each adds a header that names where the packet came from, so the receiver can reply the same way.

// forward passes on another member's packet, which it cannot read. trail holds the headers of the relays behind from.
func (n *Node) forward(pkt packet.Packet, from *peer, trail []packet.Header) {
	if !n.view.Known(from.key) {
		n.drop(wire.ErrStranger)
		return
	}
	pkt.Relays = slices.Concat(pkt.Relays[:1], []packet.Header{{Kind: packet.Forwarded, Key: from.key}}, trail, pkt.Relays[1:])
	n.pass(pkt, from, n.cfg.Rand.IntN(1<<16))
}

// pass moves a packet towards the device that its first header names, and never back to from. turn picks among equal ways.
func (n *Node) pass(pkt packet.Packet, from *peer, turn int) {
	key, inner := n.named(pkt.Relays[0]), pkt
	inner.Relays = pkt.Relays[1:]
	known := n.view.Known(key)
	switch {
	case n.view.IsBarred(key):
		n.drop(wire.ErrBarred)
		return
	case !known && pkt.Relays[0].Kind == packet.Introduce:
		n.drop(wire.ErrStranger)
		return
	}
	for _, doubted := range []bool{false, true} {
		give := func(to wire.Key, pkt packet.Packet) bool {
			next := n.peer(to)
			fit := next != nil && next != from && len(pkt.Relays) <= packet.MaxRelays
			return fit && n.doubts(next) == doubted && n.hand(next, pkt)
		}
		if n.prefersNewWay(key) && give(n.self.newWay, pkt) || known && give(key, inner) {
			return
		}
		for _, steps := range n.stepsTo(key) {
			for i := range steps {
				if step := steps[(turn+i)%len(steps)]; step != key && give(step, pkt) {
					return
				}
			}
		}
	}
	n.drop(ErrNoRoute)
}

// prefersNewWay reports whether a packet for a key should go by the hub that this device has just reached by TCP.
func (n *Node) prefersNewWay(key wire.Key) bool {
	if !n.hasNewWay() || n.isHub() || n.site.Near(n.self.newWay) {
		return false
	}
	return key != n.self.newWay && n.view.IsVoucher(key) && !n.site.Near(key)
}

// stepsTo lists the devices that are nearer to a key than this one, in groups of equals, the best first.
func (n *Node) stepsTo(key wire.Key) [][]wire.Key {
	switch {
	case !n.isHub():
		return [][]wire.Key{n.bridges(n.exits(), key), n.exits(), n.borders()}
	case n.dir.Open(key):
		return [][]wire.Key{n.bridges(n.exits(), key), n.bridges(n.dir.Reachable(), key), n.exits()}
	}
	homes := n.homes(key)
	if len(homes) == 0 || slices.ContainsFunc(homes, n.sharesFamily) {
		return [][]wire.Key{homes}
	}
	return [][]wire.Key{n.bridges(n.dir.Reachable(), homes[0]), homes}
}

// named returns the key that a header stands for, or just its ID if this device has had no dealings with it and it is no voucher.
func (n *Node) named(h packet.Header) wire.Key {
	id := packet.IDOf(h.Key)
	if p := n.peers[id]; p != nil && h.Kind != packet.Introduce {
		return p.key
	}
	vouchers := n.view.Roster.Authority().Vouchers
	if i, _ := slices.BinarySearchFunc(vouchers, h.Key, wire.Key.Compare); i < len(vouchers) && packet.IDOf(vouchers[i]) == id {
		return vouchers[i]
	}
	return h.Key
}

// exits lists the next steps towards the hubs: this device's own links off site, or else its gateway and its site's borders.
func (n *Node) exits() []wire.Key {
	if far := lists.Filter(n.links.Sources, func(key wire.Key) bool { return !n.site.Near(key) }); len(far) > 0 {
		return far
	}
	return n.borders()
}
