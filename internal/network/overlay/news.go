package overlay

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/timing"
)

// An order travels in single datagrams, because a stream waits a round trip or more for a lost packet.
// It is pushed once, and checks then show who missed it.

// After visitAfter answers with one digest that is not this device's, datagrams have done what they can.
const visitAfter = 3

// A Digest stands for the keys that a device has barred, whether by an order or in its log: their number, and a
// sum of them. It is 0 from a peer that does not say. The top bit is set so that it sorts after a check's first half.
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
}

// news is what a device has to tell.
type news struct {
	// orders holds the newest, oldest first. The last came at spreadAt.
	orders   []*order
	spreadAt time.Duration
	// visitAt is the earliest that a difference may cause another link.
	visitAt time.Duration

	// ofRoster and ofView are the digests of summed and of digested.
	ofRoster, ofView Digest
	summed           *roster.Roster
	digested         *view.View
}

// digest is worked out when first needed after a change, off an order's path.
func (n *Node) digest() Digest {
	v := n.view
	if v.Roster != n.summed {
		n.summed, n.ofRoster = v.Roster, 1<<63
		for removed := range v.Roster.AllRemoved() {
			n.ofRoster = n.ofRoster.add(removed.Key)
		}
	}
	if v != n.digested {
		n.digested, n.ofView = v, n.ofRoster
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
func (n *Node) Spread(now time.Duration, body []byte, from wire.Key, old bool) {
	n.begin(now)
	n.orders, n.spreadAt = append(n.orders[max(0, len(n.orders)-maxNames+1):], &order{name: nameOf(body), body: body, at: now}), now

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

// resend repeats the newest order with an ask, since a spare copy costs less than the wait for a repair.
func (n *Node) resend(p *peer) {
	if unseen := n.spreadAt > p.answerTo && p.digest != n.digest(); unseen && n.now-n.spreadAt < timing.Early && n.view.Known(p.key) {
		n.send(p.key, Message{Kind: Offer, Order: n.orders[len(n.orders)-1].body}, Direct)
	}
}

// trade tells a member whose digest differs of the recent orders, unless it has barred more.
func (n *Node) trade(to wire.Key, theirs Digest) {
	if len(n.orders) == 0 || theirs == 0 || theirs == n.digest() || theirs.beyond(n.digest()) > 0 || !n.view.Known(to) {
		return
	}
	p, orders := n.peer(to), n.orders
	if n.now-p.tradedAt < timing.Prompt { // or a replayed ask would draw fifteen times its size
		return
	}
	p.tradedAt = n.now
	n.send(to, Message{Kind: Offer, Order: orders[len(orders)-1].body}, Routed)
	n.nameRecent(to, orders[:len(orders)-1], n.digest().beyond(theirs)+1)
}

// nameRecent names the recent orders, and at least so many of the newest.
func (n *Node) nameRecent(to wire.Key, orders []*order, least int) {
	var names []Name
	for i, o := range orders {
		if n.now-o.at < timing.Recent || i >= len(orders)-least {
			names = append(names, o.name)
		}
	}
	if len(names) > 0 && n.view.Known(to) {
		n.send(to, Message{Kind: Have, Names: names}, Routed)
	}
}

// compare follows an answer. While the digests differ it asks again, and in the end it links, so that the
// replicas trade what is too old for datagrams, or signed by admins that one of them has not heard of.
func (n *Node) compare(p *peer, theirs Digest) {
	if theirs == 0 && n.now-n.spreadAt < timing.HangUp {
		n.nameRecent(p.key, n.orders, 0)
	}
	if theirs != p.digest || theirs == n.digest() {
		p.repeats = 0
	}
	p.digest = theirs
	if theirs == 0 || theirs == n.digest() {
		return
	}
	n.trade(p.key, theirs)
	p.repeats++
	switch mayVisit := n.now >= n.visitAt && n.now > p.visitUntil+timing.Forget; {
	case p.repeats <= visitAfter:
		n.recheck(p, n.now+timing.Round<<(p.repeats-1)/2)
	case mayVisit && !p.linked():
		p.visitUntil, n.visitAt = n.now+timing.Forget, n.now+timing.FirstPass
		n.rechoose()
	}
}

// offered takes a Have or a Want.
func (n *Node) offered(from wire.Key, m Message) {
	find := func(name Name) *order {
		if i := slices.IndexFunc(n.orders, func(o *order) bool { return o.name == name }); i >= 0 {
			return n.orders[i]
		}
		return nil
	}
	switch m.Kind {
	case Have:
		if lacked := slices.DeleteFunc(slices.Clone(m.Names), func(name Name) bool { return find(name) != nil }); len(lacked) > 0 {
			n.send(from, Message{Kind: Want, Names: lacked}, Routed)
		}
	case Want:
		for _, o := range n.orders {
			if slices.Contains(m.Names, o.name) {
				n.send(from, Message{Kind: Offer, Order: o.body}, Routed)
			}
		}
	}
}
