package overlay

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/roster"
	"qmesh/internal/timing"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// An order travels in single datagrams, because a stream waits a round trip or more for a lost packet.
// It is pushed once, and checks then show who missed it.

const (
	// handoffs is how many vouchers the first one asks for help.
	handoffs = 2
	// maxResent is how many orders go with one ask.
	maxResent = 4
	// After visitAfter answers with one digest that is not this device's, datagrams have done what they can.
	visitAfter = 3
)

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
	name   Name
	body   []byte
	at     time.Duration
	fanned bool
}

// news is what a device has to tell.
type news struct {
	// orders holds the newest, oldest first. The last came at spreadAt.
	orders   []*order
	spreadAt time.Duration
	// handed names the last few that came as a Handoff before they were verified.
	handed []Name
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

// Spread passes on an order or a proof that from brought, or that began here if from is this device.
// The view must already show it. An old one, which the vouchers have had, goes only to neighbours.
func (n *Node) Spread(now time.Duration, body []byte, from wire.Key, old bool) {
	n.begin(now)
	v, sender := n.view, n.byKey[from]
	o := &order{name: nameOf(body), body: body, at: now}
	n.orders, n.spreadAt = append(n.orders[max(0, len(n.orders)-maxNames+1):], o), now

	fromVoucher := from != v.Self && v.IsVoucher(from)
	if !fromVoucher && (sender == nil || sender.role != source) {
		n.hurry() // the busy devices of every other site may be waiting for this one
	}
	switch {
	case n.voucher && !fromVoucher && !old:
		n.fanOut(o, handoffs, from)
	case n.voucher && slices.Contains(n.handed, o.name):
		n.fanOut(o, 0, from)
	}
	// Unless it comes from a device's own voucher, the usual way has not reached here.
	usual := fromVoucher && sender != nil && sender == n.first() && !n.far(sender) && (n.neighbours == 0 || among(n.around.Nearby, from))
	flood := !n.voucher && !usual
	for _, p := range n.peers {
		if !p.neighbour() || !v.Known(p.key) {
			continue
		}
		voucher, far := v.IsVoucher(p.key), n.far(p)
		ward, served := !voucher && p.flags&Spare == 0, voucher && o.fanned
		fed := n.voucher && (far || ward) && !served
		if (flood || fed) && p.key != from {
			n.send(p.key, Message{Kind: Offer, Order: body}, Routed)
		}
		at := now + timing.Quiet
		if !far { // a near one that is silent is more often busy than deaf
			at = max(now+timing.Round/2, p.askedAt+timing.Round)
		}
		p.due, p.repeats = min(p.due, at), 1
		n.wake(p.due)
	}
}

// fanOut sends to every voucher once, and asks some to do the same. Checks repair what is lost,
// since repeating this could fill a clinic's uplink.
func (n *Node) fanOut(o *order, helpers int, from wire.Key) {
	o.fanned = true
	sent := []wire.Key{n.view.Self, from}
	for _, p := range n.peers {
		if helpers > 0 && p.liveLink() && n.view.IsVoucher(p.key) && n.far(p) {
			n.send(p.key, Message{Kind: Handoff, Order: o.body}, Routed)
			sent, helpers = append(sent, p.key), helpers-1
		}
	}
	for _, key := range n.view.Roster.Authority().Vouchers {
		if !slices.Contains(sent, key) {
			n.send(key, Message{Kind: Offer, Order: o.body}, Routed)
		}
	}
}

// owes reports whether a neighbour has not answered since the last order, and has not shown that it holds it.
func (n *Node) owes(p *peer) bool {
	return len(n.orders) > 0 && p.neighbour() && p.answerTo < n.spreadAt && n.now-n.spreadAt < timing.HangUp && p.digest != n.digest()
}

// resend repeats the newest orders blindly, since far away a spare copy costs less than the wait for a repair.
func (n *Node) resend(p *peer) {
	for _, o := range n.orders[max(0, len(n.orders)-maxResent):] {
		if o.at > p.answerTo && n.view.Known(p.key) {
			n.send(p.key, Message{Kind: Offer, Order: o.body}, Routed)
		}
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
	if p.tradedAt = n.now; !p.linked() || n.far(p) {
		n.send(to, Message{Kind: Offer, Order: orders[len(orders)-1].body}, Routed)
		orders = orders[:len(orders)-1]
	}
	n.nameRecent(to, orders, n.digest().beyond(theirs)+1)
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
	if theirs != p.digest {
		p.repeats = min(p.repeats, 1)
	}
	if p.digest = theirs; theirs == 0 || theirs == n.digest() {
		if n.stuck(p) {
			n.wake(n.now)
		}
		p.stuckAt = longAgo
		return
	}
	n.trade(p.key, theirs)
	if p.repeats++; p.repeats <= visitAfter {
		p.due = min(p.due, n.now+timing.Round<<(p.repeats-1)/2)
	} else if p.repeats == visitAfter+1 {
		p.stuckAt = n.now
		if !p.linked() && n.now >= n.visitAt {
			p.visitUntil, n.visitAt = n.now+timing.Forget, n.now+timing.DownAfter
		}
		n.rechoose()
	}
}

// stuck reports whether orders do not pass between this device and a peer that answers, as when a relay drops them.
// It does not last, since two honest devices can differ for good.
func (n *Node) stuck(p *peer) bool { return n.now-p.stuckAt < timing.Forget }

// unsound reports whether a peer that answers is no way to the rest of the mesh.
func (n *Node) unsound(p *peer) bool { return p.flags&Lost != 0 || n.stuck(p) }

// offered takes an Offer, a Handoff, a Have or a Want.
func (n *Node) offered(from wire.Key, m Message) {
	find := func(name Name) *order {
		if i := slices.IndexFunc(n.orders, func(o *order) bool { return o.name == name }); i >= 0 {
			return n.orders[i]
		}
		return nil
	}
	switch m.Kind {
	case Handoff:
		name := nameOf(m.Order)
		if o := find(name); o == nil {
			n.handed = append(n.handed[max(0, len(n.handed)-maxNames+1):], name)
		} else if n.voucher && !o.fanned {
			n.fanOut(o, 0, from)
		}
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
