package overlay

import (
	"bytes"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// A check is one datagram and its answer, and needs no link. It shows that a peer is there, whether
// it can count on hearing of orders, and whether the two have barred the same keys.

// listen notes that a peer is down.
func (n *Node) listen(p *peer) {
	if !p.Expire(n.now) {
		return
	}
	if p.role == source && n.onRing() {
		n.census()
	}
	n.rechoose()
}

// check asks a peer if that is due, and sees to the next Tick that it needs.
func (n *Node) check(p *peer) {
	upToDate := p.digest == n.digest() && p.answerTo >= n.changedAt
	if p.due <= n.now && p.repeats > 0 && upToDate {
		p.due = pace.Never
	}
	// While nothing is amiss it is enough that an order could get through, and a ping costs a third of a check.
	routine := upToDate && p.due > n.now && p.tries == 0 && p.State == timing.Up && p.linked() && n.busy() && !among(n.around.Nearby, p.key)
	switch {
	case n.nextAsk(p) > n.now:
	case routine:
		n.await(p)
		n.out.Ping = append(n.out.Ping, p.key)
	default:
		n.ask(p, n.wayTo(p))
	}
	n.wake(n.nextAsk(p))
	if p.State == timing.Suspect {
		n.wake(p.Since + timing.DownAfter)
	}
}

// nextAsk is the whole schedule of checks, but for a sweep's.
func (n *Node) nextAsk(p *peer) time.Duration {
	at := pace.Never
	switch engaged := p.linked() || p.role != unwanted; {
	case engaged && p.tries == 0 && p.State == timing.Suspect: // after a ping
		at = p.askedAt + p.Timeout()
	case engaged && p.tries > 0:
		at = p.askedAt + n.retryAfter(p)
	case engaged && n.busy() && p == n.first():
		at = max(p.Heard, p.askedAt) + timing.BusyCheck
	case p.linked() && p.role < lead: // the other end minds this link
		at = max(p.Heard, p.askedAt) + 2*timing.IdleCheck
	case engaged:
		at = max(p.Heard, p.askedAt) + timing.IdleCheck
		if !p.linked() && p.Heard == longAgo {
			at = p.askedAt + timing.Prompt
		}
	case n.watches(p) && p.tries == 1:
		at = p.askedAt + timing.RetryFirst
	case n.watches(p):
		at = p.askedAt + watchGap(n.unanswered(p))
	}
	return min(at, p.due)
}

func (n *Node) retryAfter(p *peer) time.Duration {
	switch {
	case !p.down() && n.far(p) && n.owes(p):
		return min(timing.Resend*time.Duration(p.tries), 3*timing.Resend)
	case !p.down() && n.busy() && p.tries < 4:
		return p.Timeout()
	case !p.down():
		return p.Timeout() * time.Duration(p.tries)
	}
	longest := timing.RetryLongest
	switch {
	case p.best && (n.lost || !n.member() || among(n.around.Nearby, p.key)):
		longest = timing.RetryEager
	case n.watches(p):
		longest = watchGap(n.unanswered(p))
	}
	return min(max(n.unanswered(p)/2, timing.RetryFirst), longest)
}

func (n *Node) wayTo(p *peer) Way {
	engaged := p.linked() || p.role != unwanted
	switch {
	case engaged && p.down() && (!n.reachable[p.key] || p.best && p.tries%seekEvery == 0):
		return Seek
	case !n.reachable[p.key]:
		return Routed
	case n.isolated || n.stuck(p) || p.down() && n.now-n.recoveredAt > timing.DownAfter:
		return Race
	case engaged:
		return Routed
	}
	return Direct
}

// seekEvery is how seldom a route is sought to a reachable voucher that is down, in case a relay can reach it.
const seekEvery = 8

// prompt has a peer asked soon. It is safe to call on a peer's word.
func (n *Node) prompt(p *peer) {
	p.due, p.repeats = min(p.due, p.askedAt+timing.Prompt), 0
	n.wake(p.due)
}

func (n *Node) ask(p *peer, way Way) {
	if p.tries > 0 && !p.down() && n.far(p) && n.owes(p) {
		n.resend(p)
	}
	n.await(p)
	p.tries, p.due = p.tries+1, pace.Never
	m := n.report(Ask, p.key, p.nonceAt(n.now))
	if p.answerTo < n.changedAt && p.linked() {
		m.Flags |= Changed
	}
	if n.busy() && p == n.first() && !n.voucher {
		m.Flags |= Busy
	}
	n.send(p.key, m, way)
}

// await starts the wait for a sign of life.
func (n *Node) await(p *peer) {
	if p.role >= lead && n.owedSince == pace.Never {
		n.owedSince, n.owedTimeout = n.now, p.Timeout()
		n.wake(n.now + n.owedTimeout)
	}
	p.Probe(n.now)
	p.askedAt = n.now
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
	if m.Digest = n.digest(); n.lost {
		m.Flags |= Lost
	}
	if len(n.sources) > 0 && n.sources[0] != p {
		m.Flags |= Spare
	}
	if kind == Answer && m.Flags&Linked != 0 {
		m.Silent = n.silentSet
	}
	return m
}

// asked answers. An ask may be a replay, so it only prompts one in return, or costs a datagram.
func (n *Node) asked(from wire.Key, m Message) {
	n.send(from, n.report(Answer, from, m.Nonce), Routed)
	n.trade(from, m.Digest)
	if m.Flags&Busy != 0 && among(n.around.Nearby, from) && n.view.Known(from) {
		n.hurry()
	}
	p := n.byKey[from]
	if p == nil {
		return
	}
	p.digest, p.flags = m.Digest, p.flags&^Spare|m.Flags&Spare
	if p.down() || m.Flags&Changed != 0 || p.linked() && m.Flags&Linked == 0 {
		n.prompt(p)
	} else if p.role >= lead && m.Digest != 0 && m.Digest.beyond(n.digest()) > 0 && p.due == pace.Never {
		p.due, p.repeats = n.now+timing.Round, 1 // in case the order does not follow
		n.wake(p.due)
	}
}

func (n *Node) answered(from wire.Key, m Message) {
	p := n.byKey[from]
	if p == nil || p.askedAt == longAgo {
		return
	}
	askedAt := p.askedAt - time.Duration(p.nonceAt(p.askedAt)-m.Nonce)*time.Millisecond
	if askedAt < p.answerTo+time.Millisecond || n.now-askedAt > timing.HangUp {
		return
	}
	if p.measure(n.now - askedAt); n.isolated || p.flags&Lost != m.Flags&Lost || !bytes.Equal(p.hints, m.Silent) {
		n.rechoose()
	}
	if m.Flags&^p.flags&Lost != 0 && n.onRing() && n.reachable[from] && p.linked() {
		n.census()
	}
	if p.flags&^m.Flags&Lost != 0 && p.role == source {
		n.recover()
	}
	n.hear(p)
	p.tries, p.answerTo, p.flags, p.hints = 0, askedAt, m.Flags, m.Silent
	if p.linked() && askedAt < max(n.changedAt, n.spreadAt) {
		n.prompt(p)
	}
	if p.linked() && m.Flags&Linked == 0 && askedAt-p.linkedAt > timing.DownAfter { // it has restarted
		n.hangUp(p)
	}
	n.compare(p, m.Digest)
	n.wake(n.nextAsk(p))
}

// hear notes a sign of life.
func (n *Node) hear(p *peer) {
	if !n.alive(p) {
		n.rechoose()
	}
	if p.down() && n.reachable[p.key] {
		n.recover()
	}
	p.Answer(n.now)
}

// recover follows a sign that the uplink is back. The best are asked again, and a device that is no border node waits for those that are.
func (n *Node) recover() {
	if n.now-n.recoveredAt < timing.DownAfter {
		return
	}
	for _, p := range n.peers {
		if p.best && p.down() {
			n.prompt(p)
		}
	}
	if !n.border && !n.isolated && n.now-n.recoveredAt > timing.SharedPass {
		n.sweepAt = max(n.sweepAt, n.now+timing.Meet)
	}
	n.recoveredAt = n.now
}

// meet follows a key's arrival on the LAN. A voucher that has just started asks each, which ends
// the link that the neighbour still believes in.
func (n *Node) meet(key wire.Key) {
	p := n.byKey[key]
	greets := n.view.IsVoucher(n.view.Self) && n.now-n.started < timing.Startup && n.view.Known(key)
	returned, newcomer := p != nil && p.down(), p == nil && key != n.view.Self
	if returned || newcomer && greets {
		n.prompt(n.peer(key))
	}
}
