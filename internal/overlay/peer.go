package overlay

import (
	"math"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// longAgo is before any reading of the clock.
const longAgo = time.Duration(math.MinInt64 / 2)

type linkState uint8

const (
	unlinked linkState = iota
	dialling
	outbound
	inbound
)

// A role says why this device wants a peer.
type role uint8

const (
	unwanted role = iota
	// passedOver would be chosen if it answered.
	passedOver
	// guest is linked to for the sake of what it may hold, and is not counted on.
	guest
	// lead stands in while a source is missing.
	lead
	// source is one of this device's routes to the vouchers.
	source
)

// A peer is what a Node knows of another key.
type peer struct {
	key  wire.Key
	role role
	// best is set if no other candidate would be preferred. chosenAt is when role last rose above passedOver.
	best     bool
	chosenAt time.Duration
	// hinted is set while a linked voucher says that this one is silent.
	hinted bool
	// visitUntil ends a link that the user or a lasting difference called for.
	visitUntil time.Duration

	link     linkState
	linkedAt time.Duration
	dials    pace.Retry

	timing.Presence
	leastRTT time.Duration
	// tries counts the asks since the last answer. The newest left at askedAt, and the newest that was answered at answerTo.
	tries             int
	askedAt, answerTo time.Duration
	salt              uint32
	// due is when to ask outside the usual pace, or pace.Never.
	due time.Duration

	// These are from its checks. repeats counts the answers in a row with one digest that is not this device's.
	flags   Flags
	digest  Digest
	hints   []byte
	repeats int
	// tradedAt is when it was last told of orders, and stuckAt when that had last failed to make the digests equal.
	stuckAt, tradedAt time.Duration
}

func (p *peer) linked() bool { return p.link >= outbound }

// neighbour reports whether orders are pushed to the peer.
func (p *peer) neighbour() bool { return p.linked() || p.role == lead }

// failing reports whether to look for another: it is silent, or answers and takes no link.
func (p *peer) failing() bool { return p.down() || !p.linked() && p.dials.Tries() > 2 }

func (p *peer) down() bool { return p.State == timing.Down }

// liveLink reports whether p is linked, and not known to be down.
func (p *peer) liveLink() bool { return p.linked() && !p.down() }

// unanswered returns for how long the peer has owed an answer and given no sign of life.
func (n *Node) unanswered(p *peer) time.Duration {
	if p.State < timing.Suspect {
		return 0
	}
	return n.now - p.Since
}

func (n *Node) alive(p *peer) bool {
	return !p.down() && (p.linked() || n.now-p.Heard < timing.IdleCheck)
}

func (n *Node) far(p *peer) bool { return p.leastRTT > timing.Far && !among(n.around.Nearby, p.key) }

// peer returns the peer with a key, made if need be.
func (n *Node) peer(key wire.Key) *peer {
	p := n.byKey[key]
	if p == nil {
		p = &peer{key: key, salt: n.cfg.Rand.Uint32(), due: pace.Never, askedAt: longAgo, stuckAt: longAgo, tradedAt: longAgo, answerTo: longAgo}
		p.Heard = longAgo
		i, _ := slices.BinarySearchFunc(n.peers, key, func(p *peer, key wire.Key) int { return p.key.Compare(key) })
		n.peers, n.byKey[key] = slices.Insert(n.peers, i, p), p
	}
	return p
}

// forget drops a peer that nothing has had to do with for a while.
func (n *Node) forget(p *peer) bool {
	inUse := p.link != unlinked || p.role != unwanted || p.hinted || n.looking || n.now-max(p.askedAt, p.tradedAt) < timing.Forget
	if inUse || n.now < p.visitUntil {
		return false
	}
	delete(n.byKey, p.key)
	return true
}

// LinkUp reports a new link, which replaces any other to that peer. Its handshake measured rtt.
func (n *Node) LinkUp(now time.Duration, key wire.Key, dialled bool, rtt time.Duration) {
	n.begin(now)
	p := n.peer(key)
	if p.link, p.linkedAt = inbound, now; dialled {
		p.link = outbound
	}
	p.measure(rtt)
	n.hear(p)
	n.prompt(p)
	n.rechoose()
}

// LinkDown reports that a link has ended, or that a dial has failed and left none.
func (n *Node) LinkDown(now time.Duration, key wire.Key) {
	n.begin(now)
	if p := n.byKey[key]; p != nil && p.link != unlinked {
		n.unlink(p)
	}
}

func (n *Node) unlink(p *peer) {
	if p.linked() && n.now-p.linkedAt > timing.IdleCheck {
		p.dials.Reset()
	}
	p.link, p.Heard = unlinked, longAgo // so that it is asked before it is dialled
	n.rechoose()
}

// Heard reports a sign of life that is not a check, such as a message on the peer's link.
func (n *Node) Heard(now time.Duration, key wire.Key) {
	n.begin(now)
	if p := n.byKey[key]; p != nil {
		n.hear(p)
	}
}

// Invite links to a peer for a while, whether or not it is a known member.
func (n *Node) Invite(now time.Duration, key wire.Key) {
	n.begin(now)
	p := n.peer(key)
	p.visitUntil = now + timing.Linger
	n.prompt(p)
	n.rechoose()
}

// tend dials a peer that is wanted and answers, and hangs up on one that is dead or has been replaced.
func (n *Node) tend(p *peer) {
	wanted := p.role > passedOver
	switch {
	case p.linked():
		replaced := p.link == outbound && p.role == unwanted && n.settled()
		if replaced || n.view.IsBarred(p.key) || n.unanswered(p) > timing.HangUp {
			n.hangUp(p)
		}
	case wanted && p.link == unlinked && n.alive(p):
		// A better one may be about to answer, as when an uplink returns.
		at := p.chosenAt
		if !p.best {
			at += timing.SecondBest
		}
		if n.now >= at && p.dials.Try(n.now, timing.Forget) {
			p.link, n.out.Dial = dialling, append(n.out.Dial, p.key)
		} else {
			n.wake(max(at, p.dials.Next(timing.Forget)))
		}
	}
}

func (n *Node) hangUp(p *peer) {
	n.out.HangUp = append(n.out.HangUp, p.key)
	n.unlink(p)
}

func (p *peer) measure(rtt time.Duration) {
	rtt = max(rtt, time.Microsecond)
	if p.leastRTT == 0 || rtt < p.leastRTT {
		p.leastRTT = rtt
	}
	p.RTT = max(rtt, p.RTT-(p.RTT-rtt)/4) // quick to rise, so that a queue is not taken for a fault
}
