// Package peers records what a device has asked and heard of other keys. Any part of the overlay may read that.
// What only one part needs to know of a peer goes in a column of that part's own.
package peers

import (
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/timing"
)

// A Role says why this device wants a peer.
type Role uint8

// The roles.
const (
	Unwanted Role = iota
	// PassedOver would be chosen if it answered.
	PassedOver
	// Reserve is a gateway that the tiers above follow. It is checked now and then, and keeps no note of this device.
	Reserve
	// Transient is linked to for the sake of what it may hold, and is not counted on.
	Transient
	// Source is checked, and passes orders on to this device.
	Source
)

// A Want is what the last choice made of a peer. Only package choice changes it.
type Want struct {
	// WantedAt is when it was last not Linkable.
	WantedAt time.Duration
	Role     Role
	// Best is set if no other candidate would be preferred, and Linkable if a link to it is wanted.
	Best, Linkable bool
	// Needed is set if that link cannot wait, since the hub of the device's only other one may be lying.
	Needed bool
	// Bridge is set if it is wanted only as the other end of a tunnel.
	Bridge bool
}

// Said is what a peer's checks have said of it.
type Said struct {
	Digest datagram.Digest
	// Silent holds the hubs that it names.
	Silent datagram.HubSet
	// These are its flags. Older is set if it reads fewer formats than this device.
	Lost, Lacking, NoGateway, Older bool
	// Acquainted is set if its last check took this device for a member. Only then do asks tell it of congestion.
	Acquainted bool
}

// A Link is the state of the connection to a peer.
type Link uint8

// The states.
const (
	Unlinked Link = iota
	Dialling
	Outbound
	Inbound
)

// A peer is late, and then silent, once it has left an ask unanswered for so many timeouts.
const LateAfter, SilentAfter = 2, 4

// A Peer is what a device knows of another key.
//
//	answering --asked--> owing --2 timeouts--> late --4 timeouts--> silent
//	    ^------------------+---------------------+--------------------+   any answer
type Peer struct {
	Key wire.Key
	Want
	Said Said
	RTT  timing.RTT
	// Salt is drawn at random, to spread over time what a whole site would do at once.
	Salt uint32
	Slot column.Slot

	link                Link
	silent, unlessEqual bool
	// tries counts the asks since it was heard. The first left at owedSince and the newest at askedAt.
	tries                     int32
	heard, owedSince, askedAt time.Duration
	// answerTo is when the newest ask that it has answered left.
	answerTo time.Duration
	// due is when to ask outside the usual pace, or pace.Never. With unlessEqual, equal digests call that off.
	due time.Duration
	// heldUntil is the soonest that it may be asked.
	heldUntil time.Duration
	// followedAt is when it last said that this device is one of its sources, and usedAt when some part last had a use for it.
	linkedAt, followedAt, usedAt time.Duration

	// While it is resting, no tick before restsUntil tends it.
	agenda             *agenda
	restsUntil         time.Duration
	resting, forgotten bool
}

// Heard is when it last was, or event.LongAgo.
func (p *Peer) Heard() time.Duration { return p.heard }

// AskedAt is when the newest ask left, or event.LongAgo.
func (p *Peer) AskedAt() time.Duration { return p.askedAt }

// OwedSince is when the first ask left, of those since it was heard.
func (p *Peer) OwedSince() time.Duration { return p.owedSince }

// AnswerTo is when the newest ask that it has answered left.
func (p *Peer) AnswerTo() time.Duration { return p.answerTo }

// Due is when to ask it outside the usual pace, or pace.Never.
func (p *Peer) Due() time.Duration { return p.due }

// HeldUntil is the soonest that a hub has room to ask it.
func (p *Peer) HeldUntil() time.Duration { return p.heldUntil }

// LastSign is when it last answered, or said that it follows this device.
func (p *Peer) LastSign() time.Duration { return max(p.heard, p.followedAt) }

// Silent reports whether it has been given up on.
func (p *Peer) Silent() bool { return p.silent }

// Answering reports whether it has been heard, and has not fallen silent since.
func (p *Peer) Answering() bool { return p.heard != event.LongAgo && !p.silent }

// Unanswered reports whether it has been asked since it was heard.
func (p *Peer) Unanswered() bool { return p.tries > 0 }

// Owing reports whether it has yet to answer an ask, and still has time to.
func (p *Peer) Owing() bool { return p.tries > 0 && !p.silent }

// Link is the state of its link, which was made at LinkedAt.
func (p *Peer) Link() Link { return p.link }

// LinkedAt is when the last link was made.
func (p *Peer) LinkedAt() time.Duration { return p.linkedAt }

// Linked reports whether a link is up.
func (p *Peer) Linked() bool { return p.link >= Outbound }

// Share returns a part of a time that is its own, and differs from peer to peer.
func (p *Peer) Share(of time.Duration) time.Duration { return of * time.Duration(p.Salt%1024) / 1024 }

// Nonce is that of the newest ask. It lets an answer show which ask it is for, so that a replay of it proves nothing.
func (p *Peer) Nonce() uint32 { return p.Salt + uint32(p.askedAt/time.Millisecond) }

// Hear notes a sign of life.
func (p *Peer) Hear(now time.Duration) { p.heard, p.silent, p.tries = now, false, 0 }

// GiveUp makes it silent.
func (p *Peer) GiveUp() { p.silent = true }

// Pardon forgets the asks that it has left unanswered.
func (p *Peer) Pardon() { p.silent, p.tries = false, 0 }

// Follow notes that it counts on this device for news.
func (p *Peer) Follow(now time.Duration) { p.followedAt = now }

// SetLink notes a change of its link.
func (p *Peer) SetLink(now time.Duration, l Link) {
	if p.link = l; p.Linked() {
		p.linkedAt = now
	}
	if l == Unlinked {
		p.followedAt = event.LongAgo
	}
}

// AskBy has it asked by a time, whatever its digest.
func (p *Peer) AskBy(at time.Duration) {
	p.due, p.unlessEqual = min(p.due, at), false
	p.rouse()
}

// RecheckDue reports whether it is time for an ask that equal digests call off.
func (p *Peer) RecheckDue(now time.Duration) bool { return p.unlessEqual && p.due <= now }

// CallOff cancels that ask.
func (p *Peer) CallOff() { p.due = pace.Never }

// Use keeps it from being forgotten until timing.Forget after a time.
func (p *Peer) Use(until time.Duration) { p.usedAt = max(p.usedAt, until) }

// Keys lists those of the peers that match.
func Keys(peers []*Peer, match func(*Peer) bool) (keys []wire.Key) {
	for _, p := range peers {
		if match(p) {
			keys = append(keys, p.Key)
		}
	}
	return keys
}

// Count counts the peers that match.
func Count(peers []*Peer, match func(*Peer) bool) (n int) {
	for _, p := range peers {
		if match(p) {
			n++
		}
	}
	return n
}

// Most reports whether more than half of some peers match.
func Most(peers []*Peer, match func(*Peer) bool) bool { return 2*Count(peers, match) > len(peers) }
