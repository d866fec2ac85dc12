package overlay

import (
	"bytes"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/timing"
)

// A check is one datagram and its answer, and needs no link. It shows that a peer is there, whether
// it can count on hearing of orders, and whether the two have barred the same keys.

// listen notes that a peer has fallen silent. When a source is only slow, the others are asked too.
func (n *Node) listen(p *peer) {
	if p.silent {
		return
	}
	if p.role == source && n.owes(p, 1) {
		for _, other := range n.sources {
			if other.askedAt < p.owedSince {
				n.prompt(other)
			}
		}
	}
	if n.owes(p, silentAfter) && !n.isTight(p) {
		p.silent = true
		if p.role == source && n.hub() {
			n.doubtAll()
		}
		n.rechoose()
	}
}

// check asks a peer if that is due.
func (n *Node) check(p *peer) {
	if p.unlessEqual && p.due <= n.now && p.digest == n.digest() {
		p.due = pace.Never
	}
	if n.due(p.dialAt) { // the same ask, so that the next look is not put off
		p.dialAt = pace.Never
		n.send(p.key, n.report(Ask, p.key, p.nonceAt(p.askedAt)), n.allowed(p, Wide))
	}
	if n.due(n.nextAsk(p)) {
		way := Direct
		switch late := n.owes(p, lateAfter); {
		case n.byTunnel(p):
			way = Routed
		case late && p.role != unwanted && !n.spares(p):
			way = Wide
		}
		n.ask(p, way)
		n.wake(n.nextAsk(p))
	}
}

// nextAsk is the whole schedule of checks, but for looking.
func (n *Node) nextAsk(p *peer) time.Duration {
	at := pace.Never
	switch {
	case p.owing() && n.insistsOn(p):
		at = p.askedAt + n.timeout(p)
	case p.role != unwanted && n.spares(p): // at a phase of its own, since a whole site may have started at once
		at = p.askedAt + n.standbyCheck() - (p.askedAt+time.Duration(p.salt)*time.Millisecond)%n.standbyCheck()
	case p.role == passedOver && n.isHub[p.key] && !n.near(p.key): // looking finds it sooner, if it is needed
		at = p.askedAt + timing.Upgrade
	case p.role == passedOver:
		at = p.askedAt + min(max((n.now-p.owedSince)/4, time.Second), timing.IdleCheck)
	case n.busy() && p == n.first():
		at = p.askedAt + timing.BusyCheck
	case p.role != unwanted:
		at = p.askedAt + timing.IdleCheck
	case len(n.far) > 0 && !n.voucher && n.near(p.key) && n.follows(p): // a border must take on the share of one that has gone
		at = max(p.followedAt, p.heard, p.askedAt) + timing.IdleCheck + timing.Round
	case p.silent && n.mayHaveMissedOrder(p):
		at = p.askedAt + max(n.timeout(p), timing.Round, (p.askedAt-p.owedSince)/4)
	case p.linked() && !p.silent: // the other end minds this link
		at = max(p.heard, p.followedAt, p.askedAt) + timing.Idle
	}
	return min(at, p.due)
}

// insistsOn reports whether an ask is repeated until it is answered, or the peer is silent.
// A hub whose last answer differed may have no other way to hear of an order.
func (n *Node) insistsOn(p *peer) bool {
	if n.spares(p) {
		return p.heard == longAgo
	}
	if n.neighbour(p) || n.chases(p) {
		return true
	}
	return n.isHub[p.key] && (n.hub() || p.repeats > 0)
}

// prompt has a peer asked soon. It is safe to call on a peer's word.
func (n *Node) prompt(p *peer) {
	p.due, p.unlessEqual = min(p.due, p.askedAt+timing.Prompt), false
	n.wake(p.due)
}

// recheck has a peer asked at a time, unless its digest has come to equal this device's by then.
func (n *Node) recheck(p *peer, at time.Duration) {
	p.due, p.unlessEqual = min(p.due, at), p.unlessEqual || p.due == pace.Never
	n.wake(p.due)
}

func (n *Node) ask(p *peer, way Way) {
	if overdue := p.tries > 0 || p.role < guest && n.follows(p); overdue && !p.silent {
		n.resend(p)
	}
	if p.tries == 0 {
		p.owedSince = n.now
		n.wake(n.now + n.timeout(p))
	}
	p.tries, p.askedAt, p.due, p.doubted = p.tries+1, n.now, pace.Never, false
	m := n.report(Ask, p.key, p.nonceAt(n.now))
	if p.role == source {
		m.Flags |= Source
	}
	if p.role == source && n.busy() && !n.voucher {
		m.Flags |= Busy
	}
	n.gaugeAsk(p.key)
	way = n.allowed(p, way)
	if way == Wide {
		n.noteDial(p)
	}
	n.send(p.key, m, way)
}

// allowed spares a hub that has no room for handshakes.
func (n *Node) allowed(p *peer, way Way) Way {
	if way == Wide && n.isTight(p) && n.footing != stranded { // which may have no UDP, and a connection that has stalled
		return Direct
	}
	return way
}

// nonceAt lets an answer show which ask it is for, so that a replay of it proves nothing.
func (p *peer) nonceAt(t time.Duration) uint32 { return p.salt + uint32(t/time.Millisecond) }

// report makes this device's half of a check. A stranger learns only that it is there.
func (n *Node) report(kind Kind, to wire.Key, nonce uint32) Message {
	m, p := Message{Kind: kind, Nonce: nonce}, n.byKey[to]
	if p != nil && p.linked() {
		m.Flags |= Linked
	}
	if !n.view.Known(to) {
		return m
	}
	m.Digest, m.Format = n.digest(), roster.MaxFormat
	n.tellLoad(&m, to)
	if n.lost {
		m.Flags |= Lost
	}
	if n.lacking && !n.voucher && n.near(to) {
		m.Flags |= Lacking
	}
	if n.noGateway && n.near(to) {
		m.Flags |= NoGateway
	}
	if p != nil && n.tellsNames(p) {
		m.Silent = n.silentHubs
	}
	return m
}

// tellsNames reports whether a peer is told which hubs are silent. A device that is no border
// only repeats what its sources say, which would come back to them as a second witness.
func (n *Node) tellsNames(p *peer) bool {
	if !n.border {
		return n.near(p.key) && n.follows(p)
	}
	return (n.hub() || n.near(p.key)) && n.neighbour(p)
}

// asked answers. An ask may be a replay, so it can add to what this device does, and never excuses any of it.
func (n *Node) asked(from wire.Key, m Message) {
	p := n.byKey[from]
	if m.Flags&Source != 0 && n.view.Known(from) {
		p = n.peer(from)
		if !n.follows(p) {
			n.welcome(p)
			n.rechoose()
		}
		p.followedAt = n.now
	}
	n.trade(from, m.Digest) // first, since a full queue has room for one datagram at a time
	answer := n.report(Answer, from, m.Nonce)
	if n.findingOut() { // the neighbour knows better
		answer.Flags |= m.Flags & Lost
	}
	n.send(from, answer, Routed)
	n.chase(n.byKey[from], m.Digest)
	if p == nil {
		return
	}
	if len(n.closedHubs) > 0 {
		n.tellClosed(p)
	}
	if m.Flags&Busy != 0 && n.near(from) {
		n.hurry()
	}
	restarted := p.linked() && m.Flags&Linked == 0 && n.now-p.linkedAt > timing.Early
	changed := p.lost != (m.Flags&Lost != 0) || p.noGateway != (m.Flags&NoGateway != 0) || !bytes.Equal(p.names, m.Silent)
	if p.silent || restarted || changed && p.role == source {
		n.prompt(p)
	}
	if p.role != source {
		n.takeNames(p, m.Silent)
	}
	if m.Congestion >= p.level {
		n.takeCongestion(p, m.Congestion)
	}
	p.digest = m.Digest
	n.takeLack(p, m.Flags)
	if m.Digest != 0 && m.Digest.beyond(n.digest()) > 0 && p.role == source { // in case the order does not follow
		n.recheck(p, n.now+timing.Round)
	}
}

func (n *Node) answered(from wire.Key, m Message) {
	p := n.byKey[from]
	if p == nil || p.askedAt == longAgo {
		return
	}
	askedAt := p.askedAt - time.Duration(p.nonceAt(p.askedAt)-m.Nonce)*time.Millisecond
	if askedAt < p.answerTo+time.Millisecond || n.now-askedAt > timing.AnswerWithin {
		return
	}
	p.rtt.Measure(n.now - askedAt)
	if n.near(from) {
		n.nearRTT = p.rtt
	} else {
		n.farRTT += (p.rtt - n.farRTT) / 2
		n.uplink.answered(n.now - askedAt)
	}
	if lost := m.Flags&Lost != 0; lost != p.lost || n.footing != served || n.lost {
		p.lost = lost
		n.rechoose()
	}
	p.answerTo = askedAt
	n.hear(p)
	n.takeNames(p, m.Silent)
	n.takeLack(p, m.Flags)
	n.takeTiers(p, m)
	n.takeFull(p, m.Full)
	n.takeCongestion(p, m.Congestion)
	if restarted := m.Flags&Linked == 0 && askedAt-p.linkedAt > timing.Early; restarted && p.linked() {
		n.hangUp(p)
	}
	n.compare(p, m.Digest)
	if p.linkable && p.link == unlinked {
		n.wake(n.now)
	}
	n.wake(n.nextAsk(p))
}

// hear notes a sign of life.
func (n *Node) hear(p *peer) {
	if !p.answering() {
		n.rechoose()
	}
	if p.silent && n.isHub[p.key] && !n.near(p.key) {
		n.recover()
	}
	p.heard, p.silent, p.tries, p.dialAt, p.door = n.now, false, 0, pace.Never, untriedDoor
}
