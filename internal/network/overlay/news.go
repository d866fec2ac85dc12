package overlay

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/timing"
)

// An order travels in single datagrams, because a stream waits a round trip or more for a lost packet.
// It is pushed once, and checks then show who missed it.

// A Digest stands for the keys that a device has barred, whether by an order or in its log: their number, and a
// sum of them. Its top bit is set, so it is 0 only from a peer that takes this device for a stranger.
type Digest uint64

const sumBits = 47

func (d Digest) add(key wire.Key) Digest {
	const mask = 1<<sumBits - 1
	return 1<<63 | (d>>sumBits+1)<<sumBits | (d+Digest(binary.BigEndian.Uint64(key[8:])))&mask
}

// beyond returns how many more keys d stands for than other.
func (d Digest) beyond(other Digest) int { return int(int16(d>>sumBits - other>>sumBits)) }

// mix alters the sum and not the number, so that suspensions never make a device seem to have barred more.
func (d Digest) mix(key wire.Key) Digest {
	const mask = 1<<sumBits - 1
	return d&^mask | (d+Digest(binary.BigEndian.Uint64(key[16:])))&mask
}

type order struct {
	name Name
	body []byte
	at   time.Duration
	// before is the last digest that this device had worked out when the order came.
	before Digest
	// suspends is nil unless that is all that the order does.
	suspends []wire.Key
}

// news is what a device has to tell.
type news struct {
	// orders holds the newest, oldest first. The last came at spreadAt.
	orders   []*order
	spreadAt time.Duration
	// visitAt is the earliest that a difference may cause another link.
	visitAt time.Duration

	// ofView is the digest of digested.
	ofView   Digest
	digested *view.View
}

// digest is worked out when first needed after a change, off an order's path.
func (n *Node) digest() Digest {
	v := n.view
	if v != n.digested {
		logged := v.Roster.Removals()
		n.digested, n.ofView = v, Digest(1<<63|logged.Count<<sumBits|logged.Sum%(1<<sumBits))
		for key := range v.Barred { // in any order, since it is a sum
			if _, logged := v.Roster.Removed(key); !logged {
				n.ofView = n.ofView.add(key)
			}
		}
		for key := range v.Suspended {
			n.ofView = n.ofView.mix(key)
		}
		if v.Frozen { // so that a proof is repaired as an order is
			n.ofView = n.ofView.add(wire.Key{})
		}
	}
	return n.ofView
}

// Abreast reports whether the device is seen to hear of removals: it is in touch, some source has
// answered its last check, and none has barred more than it has, or suspended other keys.
func (n *Node) Abreast(now time.Duration) bool {
	n.begin(now)
	answered := func(p *peer) bool { return p.answering() && !n.owes(p, 1) }
	ahead := func(p *peer) bool { return p.answering() && p.digest != n.digest() && p.digest.beyond(n.digest()) >= 0 }
	return n.inTouch() && slices.ContainsFunc(n.sources, answered) && !slices.ContainsFunc(n.sources, ahead)
}

// Spread passes on an order or a proof that from brought, or that began here if from is this device. The view must already
// show it. It rises to the hubs on every link, each hub that gets it from below tells all the others, and it falls on every link
// from there, crossing at the borders. Checks follow. An old order, which the hubs have had, goes only to neighbours.
// One that only suspends some keys is repeated for as long as they all stay suspended.
func (n *Node) Spread(now time.Duration, body []byte, from wire.Key, old bool, suspends ...wire.Key) {
	n.begin(now)
	n.orders, n.spreadAt = append(n.orders[max(0, len(n.orders)-maxNames+1):], &order{name: nameOf(body), body: body, at: now, before: n.ofView, suspends: suspends}), now

	sender := n.byKey[from]
	n.untold = len(n.partners)
	n.cameByTunnel = among(n.partners, from) && !n.isHub[from] && (sender == nil || !n.neighbour(sender))

	rising := n.rises(from)
	up := keysOf(n.peers, func(p *peer) bool {
		if p.role == standby {
			return !n.near(from)
		}
		return p.role >= guest && (rising || n.crossesBorder(from, p.key))
	})
	var across []wire.Key
	if rising && n.hub() && !old {
		across = keysOf(n.targets, func(*peer) bool { return true })
	}
	toldByGateway := !n.voucher && slices.Contains(n.gateways, from) && n.neighbours <= allTold
	down := keysOf(n.peers, func(p *peer) bool {
		hasIt := !rising && n.isHub[p.key] || toldByGateway && n.near(p.key)
		return !hasIt && (n.follows(p) || rising && p.linked())
	})
	n.offer(body, from, up, across, down)
	if from == n.view.Self || n.near(from) { // no other path is as short, and of 139 datagrams one is usually lost
		n.offer(body, from, across)
	}
	n.offer(body, from, lists.Without(n.beyondFollowers(), down))
	for _, p := range n.peers {
		if n.neighbour(p) && n.view.Known(p.key) {
			n.recheck(p, now+n.afterOrder(p))
		}
	}
	n.flood.wanted = true
	n.beginFlood()
}

// rises reports whether an order from a peer has yet to reach the hubs. A hub tells its own sources
// first, and they repeat its work, so that it does not matter how thin its uplink is.
func (n *Node) rises(from wire.Key) bool {
	p := n.byKey[from]
	follower := p != nil && n.follows(p)
	switch {
	case from == n.view.Self, follower && n.hub():
		return true
	case n.isHub[from]:
		return false
	case n.voucher:
		return true
	}
	sourceOnLAN := p != nil && p.role >= guest && !follower && n.near(from)
	return !sourceOnLAN && !slices.Contains(n.gateways, from)
}

// crossesBorder reports whether a border passes a falling order from one of its sources to another. What its hub brings goes to the
// lower borders and the gateway, and so falls over the whole LAN. What a lower border brings goes to its hub, in case it began there.
func (n *Node) crossesBorder(from, to wire.Key) bool {
	return !n.voucher && !slices.Contains(n.gateways, from) && n.near(from) != n.near(to)
}

// offer sends an order to each member in some groups once, in that order.
func (n *Node) offer(body []byte, from wire.Key, groups ...[]wire.Key) {
	told := map[wire.Key]bool{from: true}
	for _, key := range slices.Concat(groups...) {
		if !told[key] && n.view.Known(key) {
			told[key] = true
			n.send(key, Message{Kind: Offer, Order: body}, Routed)
		}
	}
}

// afterOrder is how long after an order a neighbour is checked.
func (n *Node) afterOrder(p *peer) time.Duration {
	wait := timing.AfterOrder
	if n.near(p.key) {
		wait = timing.Round
	}
	if p.role < guest { // its own check should come first
		wait = 2*wait + time.Duration(p.rtt)
	}
	return wait
}
