package overlay

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// One half of a check is enough to draw the orders that its sender lacks. On a full uplink
// most datagrams are lost, so every further step of an exchange would multiply the wait.

const (
	// One repair sends at most repairBytes beyond its first order.
	repairBytes = 16 << 10
	// guesses is how many orders it sends if the digest does not show which are missing.
	guesses = 4
	// After visitAfter answers with one digest that is not this device's, datagrams have done what they can.
	visitAfter = 3
	// An order against over manyKeys leaves their list to a link. Its receiver stays behind until that has come, and quick repeats would crowd it out.
	manyKeys = 128
)

// dropEnded forgets the suspensions that have ended. A peer that missed one would obey it until the links brought its withdrawal.
func (n *Node) dropEnded() {
	released := func(key wire.Key) bool {
		_, suspended := n.view.Suspended[key]
		return !suspended && !n.view.IsBarred(key)
	}
	n.orders = slices.DeleteFunc(n.orders, func(o *order) bool { return slices.ContainsFunc(o.suspends, released) })
}

// resend repeats orders with an ask, since a spare copy costs less than the wait for a repair.
func (n *Node) resend(p *peer) {
	unseen := len(n.orders) > 0 && n.spreadAt > p.answerTo && p.digest != n.digest()
	switch {
	case n.uplink.level > 0 || p.level > 0: // there it would not
	case n.chases(p):
		n.trade(p.key, p.digest)
	case unseen && n.now-n.spreadAt < timing.Early && n.view.Known(p.key):
		n.send(p.key, Message{Kind: Offer, Order: n.orders[len(n.orders)-1].body}, Direct)
	}
}

// chases reports whether this is a hub, and a peer off site has lately shown that it lacks an order. It may not get another check through.
func (n *Node) chases(p *peer) bool {
	return n.now-p.behindAt < timing.IdleCheck && n.digest().beyond(p.digest) > 0
}

// mayHaveMissedOrder reports whether this is a hub, and a caller has yet to show that it holds a new order. The caller's other
// hubs may be dead, so this one goes on asking until the caller would have asked by itself. With little room it leaves that to its polls.
func (n *Node) mayHaveMissedOrder(p *peer) bool {
	if n.now-n.spreadAt >= timing.IdleCheck || !n.hub() || n.uplink.level > tight {
		return false
	}
	return p.digest != n.digest() && n.calls(p) && n.view.Known(p.key)
}

// chase follows an ask, and has a hub repeat what it has just traded. p may be nil.
func (n *Node) chase(p *peer, theirs Digest) {
	traded := p != nil && p.tradedAt == n.now
	if traded && n.hub() && !n.near(p.key) {
		p.digest, p.behindAt, n.uplink.chasedAt = theirs, n.now, n.now
		n.recheck(p, n.now+n.timeout(p))
	}
}

// trade sends a member whose digest differs the orders that it seems to lack, unless it has barred more. It names any that do not fit.
func (n *Node) trade(to wire.Key, theirs Digest) {
	behind := theirs != 0 && theirs != n.digest() && theirs.beyond(n.digest()) <= 0
	if !behind || len(n.orders) == 0 || !n.view.Known(to) {
		return
	}
	p := n.peer(to)
	if n.now-p.tradedAt < timing.Prompt { // or every replay of an ask would draw them
		return
	}
	if n.uplink.level > 0 && n.now-p.tradedAt < gaugeFor { // the last copies may still be in the queue
		return
	}
	if n.digest().beyond(theirs) > manyKeys && n.now-p.tradedAt < timing.FirstPass && p.tradedAt > n.spreadAt {
		return
	}
	p.tradedAt = n.now
	orders, most := n.lacked(theirs)
	var names []Name
	for i, room := 0, repairBytes+len(orders[0].body); i < len(orders); i++ {
		if o := orders[i]; i < most && len(o.body) <= room {
			room -= len(o.body)
			n.Sent(n.now, to, len(o.body))
			n.send(to, Message{Kind: Offer, Order: o.body}, Routed)
		} else {
			names = append(names, o.name)
		}
	}
	if len(names) > 0 {
		n.send(to, Message{Kind: Have, Names: names}, Routed)
	}
}

// lacked returns the orders that a peer with a digest may lack, and how many of them to send. If this device has had that digest, they are
// all those since. If not they are the recent ones, the newest first and the rest in a new order each time, so that every one gets its turn.
func (n *Node) lacked(theirs Digest) (orders []*order, most int) {
	if i := slices.IndexFunc(n.orders, func(o *order) bool { return o.before == theirs }); i >= 0 {
		return n.orders[i:], len(n.orders)
	}
	least := n.digest().beyond(theirs) + 2
	for _, o := range slices.Backward(n.orders) {
		if len(orders) < least || n.now-o.at < timing.Recent {
			orders = append(orders, o)
		}
	}
	older := orders[1:]
	n.cfg.Rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	return orders, guesses
}

// compare follows an answer. While the digests differ it asks again, and in the end it links, so that the
// replicas trade what is too old for datagrams, or signed by admins that one of them has not heard of.
func (n *Node) compare(p *peer, theirs Digest) {
	if theirs != p.digest || theirs == n.digest() {
		p.repeats = 0
	}
	if p.repeats == 0 {
		p.differsAt = n.now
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
	case mayVisit && !p.linked() && !n.awaitsList(p):
		p.visitUntil, n.visitAt = n.now+timing.Forget, n.now+timing.FirstPass
		n.rechoose()
	}
}

// awaitsList reports whether a hub and a caller differ by a long list that the caller's own links should bring. More handshakes would crowd it out.
func (n *Node) awaitsList(p *peer) bool {
	if n.hub() {
		return !n.isHub[p.key] && n.digest().beyond(p.digest) > manyKeys
	}
	hasIt := func(hub *peer) bool { return hub.linked() && hub.digest == p.digest }
	return n.isHub[p.key] && p.digest.beyond(n.digest()) > manyKeys && n.now-p.differsAt < timing.Pass && slices.ContainsFunc(n.targets, hasIt)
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
