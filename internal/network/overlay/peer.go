package overlay

import (
	"math"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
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
	// standby is a gateway that the tiers above follow. It is checked now and then, and keeps no note of this device.
	standby
	// guest is linked to for the sake of what it may hold, and is not counted on.
	guest
	// source is checked, and passes orders on to this device.
	source
)

// A peer is what a Node knows of another key.
//
//	answering --asked--> owing --2 timeouts--> late --4 timeouts--> silent
//	    ^------------------+---------------------+--------------------+   any answer
type peer struct {
	key  wire.Key
	role role
	// best is set if no other candidate would be preferred, and linkable if a link to it is wanted, since wantedAt.
	best, linkable bool
	wantedAt       time.Duration
	// visitUntil ends a link that the user or a lasting difference called for.
	visitUntil time.Duration
	// bridge is set if it is wanted only as the other end of a tunnel, which it is until bridgeUntil.
	bridge      bool
	bridgeUntil time.Duration
	// followedAt is when it last said that this device is one of its sources.
	followedAt time.Duration

	link     linkState
	linkedAt time.Duration
	dials    timing.Backoff

	rtt    timing.RTT
	heard  time.Duration
	silent bool
	// tries counts the asks since it was heard. The first left at owedSince and the newest at askedAt.
	tries              int
	owedSince, askedAt time.Duration
	// answerTo is when the newest ask that it has answered left.
	answerTo time.Duration
	salt     uint32
	// due is when to ask outside the usual pace, or pace.Never. With unlessEqual, equal digests call that off.
	due         time.Duration
	unlessEqual bool
	// doubted is set on a hub that is to be asked once, and named while another hub says that it is silent.
	doubted, named      bool
	namedAt, namedUntil time.Duration
	// Until staleUntil, a neighbour that names it may just not have heard that it is back.
	staleUntil time.Duration
	// looks counts those by a device that is one of many, and dialAt is when TCP follows the last, or pace.Never.
	looks      int
	dialAt     time.Duration
	door       door
	saysClosed closedList

	// These are from its checks. repeats counts the answers in a row with one digest that is not this device's.
	lost, lacking, noGateway bool
	digest                   Digest
	names                    []byte
	repeats                  int
	tradedAt, behindAt       time.Duration
	// differsAt is when the first of those answers came.
	differsAt time.Duration
	congestion
	// surplus is set if this hub had no room when it began to follow. fullUntil is set if it still says so of this device at leaveAt.
	surplus            bool
	leaveAt, fullUntil time.Duration
	// older is set if it reads fewer formats than this device.
	older bool
}

const lateAfter, silentAfter = 2, 4

func (p *peer) linked() bool { return p.link >= outbound }

// answering reports whether the peer has been heard, and has not fallen silent since.
func (p *peer) answering() bool { return p.heard != longAgo && !p.silent }

// owing reports whether the peer has yet to answer an ask, and still has time to.
func (p *peer) owing() bool { return p.tries > 0 && !p.silent }

// follows reports whether the peer counts on this device for news.
func (n *Node) follows(p *peer) bool {
	return !p.silent && (p.link == inbound || n.now-p.followedAt < timing.Idle)
}

// neighbour reports whether orders are pushed to the peer.
func (n *Node) neighbour(p *peer) bool { return p.linked() || p.role >= guest || n.follows(p) }

func (n *Node) timeout(p *peer) time.Duration {
	switch {
	case n.spares(p) && p.heard != longAgo: // so it is silent once it has missed two checks
		return n.standbyCheck() / 3
	case p.rtt != 0:
		return p.rtt.Timeout()
	case n.near(p.key):
		return n.nearRTT.Timeout()
	}
	return n.farRTT.Timeout()
}

// owes reports whether the peer has left an ask unanswered for so many timeouts, and if it may yet, wakes then.
func (n *Node) owes(p *peer, timeouts int) bool {
	return p.tries > 0 && n.due(p.owedSince+time.Duration(timeouts)*n.timeout(p))
}

// peer returns the peer with a key, made if need be.
func (n *Node) peer(key wire.Key) *peer {
	p := n.byKey[key]
	if p == nil {
		p = &peer{key: key, salt: n.cfg.Rand.Uint32(), due: pace.Never, dialAt: pace.Never, door: untriedDoor, behindAt: longAgo, bridgeUntil: longAgo}
		p.heard, p.askedAt, p.answerTo, p.tradedAt, p.followedAt, p.visitUntil = longAgo, longAgo, longAgo, longAgo, longAgo, longAgo
		i, _ := slices.BinarySearchFunc(n.peers, key, func(p *peer, key wire.Key) int { return p.key.Compare(key) })
		n.peers, n.byKey[key] = slices.Insert(n.peers, i, p), p
	}
	return p
}

// forget drops a peer that nothing has had to do with for a while.
func (n *Node) forget(p *peer) bool {
	lately := n.now-max(p.askedAt, p.tradedAt, p.followedAt, p.visitUntil, p.bridgeUntil) < timing.Forget
	if lately || p.link != unlinked || p.role != unwanted || n.isHub[p.key] {
		return false
	}
	delete(n.byKey, p.key)
	return true
}

// LinkUp reports a new link, which replaces any other to that peer.
func (n *Node) LinkUp(now time.Duration, key wire.Key, dialled bool) {
	n.begin(now)
	p := n.peer(key)
	p.link, p.linkedAt = inbound, now
	if dialled {
		p.link = outbound
	}
	n.hear(p)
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
		p.dials = timing.Backoff{}
	}
	p.link, p.followedAt = unlinked, longAgo
	if p.role >= guest && !p.silent { // it is asked before it is dialled again
		n.ask(p, Direct)
	}
	n.rechoose()
}

// Heard reports a message on the peer's link.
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

// tend dials a peer that is wanted and answers. It hangs up on one that has long been silent, or has been replaced.
func (n *Node) tend(p *peer) {
	// A device that waits to be admitted may be ignored until it has a link.
	switch there := p.answering() && p.tries == 0 || !n.member() && n.isHub[p.key]; {
	case p.linked():
		replaced := p.link == outbound && !p.linkable && !p.silent && n.settled()
		dead := p.silent && n.due(p.owedSince+n.hangUpAfter(p))
		if replaced || dead || n.view.IsBarred(p.key) {
			n.hangUp(p)
		}
	case p.linkable && p.link == unlinked && there && n.hasRoomForLink(p):
		if n.due(max(p.wantedAt+n.steadyAfter(p), p.dials.At)) && p.dials.Take(n.now, timing.Round, timing.Forget) {
			p.link, n.out.Dial = dialling, append(n.out.Dial, p.key)
		}
	}
}

// steadyAfter is how long a choice must stand before it is worth a handshake. Checks carry orders meanwhile.
// Whatever depends on a device's rank on its LAN changes as its neighbours start. When an uplink returns, every device that was
// looking finds the hubs at once, and it takes a few seconds to hear that the borders have too.
func (n *Node) steadyAfter(p *peer) time.Duration {
	if n.alarm == enlisted && !n.near(p.key) {
		return timing.Rejoin
	}
	spare := p.role == source && !n.near(p.key) && slices.ContainsFunc(n.sources, func(o *peer) bool { return o.link != unlinked })
	if spare && !n.hub() && n.inLargeMesh() { // all may have started at once, and leases need no link
		return timing.Steady + time.Duration(n.view.Roster.Len())*timing.SpareLink*time.Duration(p.salt%1024)/1024
	}
	if n.member() && n.now < n.movedAt+timing.Steady && n.mayLackHubs() && n.isHub[p.key] {
		return timing.Steady
	}
	byRank := !n.voucher && n.neighbours > 0 && !slices.Contains(n.gateways, p.key)
	if p.role == guest || p.best && !byRank {
		return 0
	}
	return timing.Steady
}

// mayLackHubs reports whether a device of a large mesh knows no more hubs than its invitation names.
func (n *Node) mayLackHubs() bool {
	return len(n.targets) <= len(n.cfg.Contacts) && len(n.view.Roster.Authority().Vouchers) > 4*pace.Few
}

func (n *Node) hangUp(p *peer) {
	n.out.HangUp = append(n.out.HangUp, p.key)
	n.unlink(p)
}

func keysOf(peers []*peer, match func(*peer) bool) (keys []wire.Key) {
	for _, p := range peers {
		if match(p) {
			keys = append(keys, p.key)
		}
	}
	return keys
}

func count(peers []*peer, match func(*peer) bool) (n int) {
	for _, p := range peers {
		if match(p) {
			n++
		}
	}
	return n
}
