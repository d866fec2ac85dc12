package search

import (
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// A flow that gets no replies is acknowledged by its receiver, with a keepalive in each timing.Ack. That is one
// datagram where a question takes two, and it waits in no queue of probes. See journal/busy-servers.md.

// ackSlack allows for a packet that arrives sooner after the last than it left.
const ackSlack = 100 * time.Millisecond

// acks is how a flow's acknowledgements stand. The zero value expects none.
type acks struct {
	// A packet that leaves from drawAt on must draw one, and once one has left that is due at dueAt.
	drawAt, dueAt time.Duration
	// timed is set while a timer waits for dueAt, and overdue once that is known to have passed.
	timed, overdue bool
	// grace is how long a crowded peer was last given to begin acknowledging again.
	grace time.Duration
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
	r.setAcks(p, t, acks{drawAt: now - time.Duration(p.RTT) + timing.Ack + ackSlack})
}

// acksAfterSearch stops expecting them of a peer that has answered a probe and owes one, unless it may only be late.
// Each probe makes such a peer later still, so it gets longer each time. One that has asked who this device is may have thousands to recall.
func (r *Searcher) acksAfterSearch(p *peers.Peer, t *tunnel) acks {
	const longestGrace = 2 * timing.FarTurn
	switch {
	case t.acks.drawAt != 0 && r.ev.Within(timing.Early, t.askedAt):
		return acks{drawAt: r.ev.Now + longestGrace, grace: longestGrace}
	case !t.acks.overdue:
		return t.acks
	case r.needs.Crowd.Besets(p):
		grace := min(max(2*t.acks.grace, timing.Ack), longestGrace)
		return acks{drawAt: r.ev.Now + grace, grace: grace}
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

// sendUnderAcks follows a packet of such a flow, which comes some time after the last. In a dense flow a later packet
// finds the acknowledgement overdue. A sparse one sets a timer, and keeps the packet for the next path.
func (r *Searcher) sendUnderAcks(p *peers.Peer, t *tunnel, pkt packet.Packet, gap time.Duration) {
	switch a, now := &t.acks, r.ev.Now; {
	case a.dueAt != 0 && now > a.dueAt:
		r.missAck(p, t)
	case a.dueAt == 0 && now >= a.drawAt:
		a.dueAt = now + r.needs.Timeouts.Patience(p) + r.needs.Crowd.FarTurn(p)/4
		if a.timed = gap > timing.BusyCheck; a.timed {
			r.needs.Held.Hold(p, pkt, p.Path)
			r.peers.SetBusy(p, a.dueAt)
		}
	}
}

// AwaitsAck reports whether such a timer is set.
func (r *Searcher) AwaitsAck(p *peers.Peer) bool { return r.tunnels.Read(p.Slot).acks.timed }

func (r *Searcher) missAck(p *peers.Peer, t *tunnel) {
	if t.acks.overdue, t.acks.timed = true, false; !r.Busy(p) {
		r.restart(p, 0).cause = missedAck
	}
}

// setAcks ends the wait for one.
func (r *Searcher) setAcks(p *peers.Peer, t *tunnel, next acks) {
	if t.acks.timed && t.search == nil {
		r.needs.Held.Drop(p)
	}
	t.acks = next
}
