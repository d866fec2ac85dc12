package search

import (
	"time"

	"qmesh/internal/network/column"
	"qmesh/internal/network/route/dial"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// A relay is probed once nothing has come by it for relayQuiet, and a flow's packet has had replyWithin to draw a reply.
const relayQuiet, replyWithin = 600 * time.Millisecond, 200 * time.Millisecond

// A probe may be lost. So a relay is asked again and again, until it has had leastWait to answer.
// A connection turns loss into delay, so one has longer.
const leastWait, leastStreamWait = 300 * time.Millisecond, 450 * time.Millisecond

// Relays checks each relay that flows leave by, once for all of them, and has them all search if it is silent.
// Whatever comes by a relay answers for it, so one that carries many flows is never asked. See journal/busy-servers.md.
type Relays struct {
	*Searcher
	dialer *dial.Dialer
	checks *column.Column[relayState]
}

// A relayCheck waits for a relay to be heard.
type relayCheck struct {
	// step is 0 between checks. The next is due at next.
	step relayStep
	next time.Duration
	// owedAt is when the first packet left, of those since the relay was heard, and to is the peer that it was for.
	owedAt time.Duration
	to     *peers.Peer
	// askedAt is when it was first asked. bypassed is set if that peer's replies were then taking another way.
	askedAt  time.Duration
	bypassed bool
}

// A relayState is that, and what earlier checks have shown.
type relayState struct {
	relayCheck
	// Until bypassedUntil, replies by any way answer for the relay. Until lateUntil it is left to each flow's own checks, as it has only been late.
	bypassedUntil, lateUntil time.Duration
}

type relayStep uint8

const (
	waiting relayStep = iota + 1
	asked
	// left keeps the flows that have yet to find another way from starting afresh.
	left
)

// NewRelays returns one that is checking none.
func NewRelays(r *Searcher, dialer *dial.Dialer) *Relays {
	return &Relays{Searcher: r, dialer: dialer, checks: column.New(&r.peers.Slots, relayState{})}
}

// Sent follows a packet or a probe of a flow whose path has relays. A connection's
// silence says little, so a relay behind one is checked only once a flow is in doubt.
func (r *Relays) Sent(p *peers.Peer) {
	relay, now := r.peers.FirstHop(p), r.ev.Now
	if relay == p || !relay.Path.Direct() || r.peers.IsStreamed(p) && !r.Searching(p) {
		return
	}
	if c := r.checks.Edit(relay.Slot); r.settle(relay, c) && now >= c.lateUntil {
		c.relayCheck = relayCheck{step: waiting, owedAt: now, to: p}
		if c.next = max(now+replyWithin, r.heard(relay, c)+relayQuiet); r.peers.IsStreamed(p) {
			c.next = max(now, r.heard(relay, c)+relayQuiet)
		}
		r.peers.SetBusy(relay, c.next)
	}
}

// heard is when a relay was last seen to work.
func (r *Relays) heard(relay *peers.Peer, c *relayState) time.Duration {
	if c.step == waiting && r.ev.Now < c.bypassedUntil {
		return max(relay.Heard, c.to.Heard)
	}
	return relay.Heard
}

// settle ends a check if its relay has been heard, and reports whether none is under way.
func (r *Relays) settle(relay *peers.Peer, c *relayState) bool {
	if c.step != 0 && r.heard(relay, c) > c.owedAt {
		switch {
		case c.step == left:
			c.lateUntil = r.ev.Now + timing.IdleCheck
		case c.bypassed:
			c.bypassedUntil = r.ev.Now + timing.IdleCheck
		}
		c.relayCheck = relayCheck{}
	}
	return c.step == 0
}

// Busy reports whether a relay is being checked.
func (r *Relays) Busy(relay *peers.Peer) bool { return r.checks.Read(relay.Slot).step != 0 }

// Tend takes the next step of that, if it is due.
func (r *Relays) Tend(relay *peers.Peer) {
	if !r.Busy(relay) {
		return
	}
	switch c := r.checks.Edit(relay.Slot); {
	case r.settle(relay, c), !r.ev.Due(c.next):
	case c.step == waiting:
		c.step, c.askedAt, c.bypassed = asked, r.ev.Now, c.to.Heard > relay.Heard
		r.dialer.Await(relay)
		fallthrough
	case c.step == asked && r.ev.Within(waitFor(relay), c.askedAt):
		c.next = r.ev.Now + r.needs.Timeouts.Patience(relay) + timing.Grain
		r.needs.Prober.Ask(relay)
		r.ev.Wake(c.next)
	case c.step == asked:
		c.step, c.next = left, r.ev.Now+timing.Early
		r.ev.Wake(c.next)
		if r.leave(relay); relay.Path.Stream != 0 { // a NAT may have forgotten it, and the links tend only their own
			r.dialer.Dial(relay, nil, timing.Dial)
		}
	default:
		*c = relayState{}
	}
}

func waitFor(relay *peers.Peer) time.Duration {
	if relay.Path.Stream != 0 {
		return leastStreamWait
	}
	return leastWait
}

// leave has each flow through a relay search, and send by its spare ways what may have been lost.
func (r *Relays) leave(relay *peers.Peer) {
	lost := r.ev.Now - relay.Heard + time.Duration(relay.RTT)
	for _, p := range r.peers.Sorted(func(p *peers.Peer) bool { return p != relay && r.peers.FirstHop(p) == relay && r.peers.Flows(p) }) {
		if !r.Unreached(p) || r.isGentle(p) {
			r.restart(p, 0).cause = silentRelay
			r.Searcher.Tend(p)
		}
		r.ev.Out.Resends = append(r.ev.Out.Resends, event.Resend{Key: p.Key, Within: min(lost, timing.Queued)})
	}
}
