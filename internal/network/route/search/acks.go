package search

import (
	"time"

	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// A flow that gets no replies is acknowledged by its receiver, with a keepalive in each timing.Ack. That is one
// datagram where a question takes two, and it waits in no queue of probes. See journal/busy-servers.md.

// ackSlack allows for a packet that arrives sooner after the last than it left.
const ackSlack = 100 * time.Millisecond

// acks is how a flow's acknowledgements stand. The zero value expects none.
type acks struct {
	// A packet that leaves from drawAt on must draw one, and the first such left at drawnAt.
	drawAt, drawnAt time.Duration
	// overdue is set once that has waited too long.
	overdue bool
}

// Acknowledged follows a keepalive that the tunnel has found to be authentic and new, from a peer that acknowledges flows.
func (r *Searcher) Acknowledged(p *peers.Peer) {
	t, now := r.tunnels.Edit(p.Slot), r.ev.Now
	if r.wasOnlyLate(p, t) {
		t.search, p.Lost = nil, false
		p.Confirmed = max(p.Confirmed, now-p.Took) // or a relay's answer, which is as late, would move the tunnel
		r.needs.Held.Drop(p)
		r.peers.Touch(p)
	}
	p.RTT.Measure(p.Took) // no probe is coming to forget a late one
	t.acks = acks{drawAt: now - time.Duration(p.RTT) + timing.Ack + ackSlack}
}

// acksAfterSearch stops expecting them of a peer that has answered a probe and owes one, unless it may only be late.
func (r *Searcher) acksAfterSearch(p *peers.Peer, t *tunnel) acks {
	switch {
	case !t.acks.overdue:
		return t.acks
	case r.needs.Crowd.Besets(p):
		return acks{drawAt: r.ev.Now + timing.Ack}
	}
	return acks{}
}

// wasOnlyLate reports whether an acknowledgement answers a search. It does if no copy by a spare way can have drawn it.
func (r *Searcher) wasOnlyLate(p *peers.Peer, t *tunnel) bool {
	return t.search != nil && t.search.cause == missedAck && p.Path.UDP()
}

// expectsAcks reports whether a peer's flow is checked that way.
func (r *Searcher) expectsAcks(p *peers.Peer, t *tunnel) bool {
	return t.acks.drawAt != 0 && r.peers.Flows(p)
}

// missesAck follows a packet of such a flow, and reports whether an acknowledgement is overdue.
func (r *Searcher) missesAck(p *peers.Peer, t *tunnel) bool {
	if t.acks.drawnAt == 0 && r.ev.Now >= t.acks.drawAt {
		t.acks.drawnAt = r.ev.Now
	}
	t.acks.overdue = t.acks.drawnAt != 0 && r.ev.Now-t.acks.drawnAt > r.needs.Timeouts.Patience(p)+r.needs.Crowd.FarTurn(p)/4
	return t.acks.overdue
}
