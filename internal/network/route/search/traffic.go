package search

import (
	"cmp"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

// Send puts a tunnel's packet on a peer's path, and has that checked if it is in doubt.
func (r *Searcher) Send(p *peers.Peer, pkt packet.Packet) {
	ev, t, data := r.ev, r.tunnels.Edit(p.Slot), !pkt.Keepalive()
	gap := ev.Now - p.DataAt
	p.SentAt, p.UsedAt = ev.Now, ev.Now
	if data && pkt.Type == packet.Tunnel {
		p.SendsData(ev.Now)
	}
	r.LeaveBarred(p)
	switch {
	case !data:
	case r.expectsAcks(p, t):
		r.sendUnderAcks(p, t, pkt, gap)
	case !r.trusts(p, t):
		t.unanswered++
	}
	stale, message := data && ev.Now-p.Heard > timing.Idle, pkt.Type == packet.Message
	r.checkIfDue(p, t, stale, gap)
	r.needs.Sender.On(p, p.Path, pkt)
	if t.search != nil && !p.Lost && r.needsSpare(p, t) {
		r.needs.Spares.copy(p, t.search, pkt)
	}
	left := p.Path
	if reply := message && ev.Within(timing.MinTimeout, p.BackAt); reply && p.Back != p.Path {
		r.needs.Sender.On(p, p.Back, pkt)
		left = cmp.Or(left, p.Back)
	}
	switch {
	case t.search == nil:
	case message, stale, r.Searching(p), p.Path.None(): // it may well be lost
		r.needs.Held.Hold(p, pkt, left)
	}
}

// trusts reports whether a tunnel that gets no replies has been checked lately, which is less often the more peers either end has.
// A flow counts from the question, so that a satellite's round trip does not add to the wait.
func (r *Searcher) trusts(p *peers.Peer, t *tunnel) bool {
	if !t.oneWay {
		return false
	}
	since, pause := p.Heard, time.Second
	if r.peers.Flows(p) {
		since, pause = p.Confirmed, timing.BusyCheck
	}
	ownPace := min(pause+time.Duration(r.peers.Len())*2*timing.Grain, timing.Idle/2)
	return r.ev.Within(max(ownPace, r.needs.Crowd.Turn(p)), since)
}

// checkIfDue starts a search if a peer's path is in doubt. A relayed flow is checked sooner, as it has spare ways.
// A sparse flow has waited already, in the gap since its last packet.
func (r *Searcher) checkIfDue(p *peers.Peer, t *tunnel, stale bool, gap time.Duration) {
	switch flowing := t.unanswered > 0 && r.peers.Flows(p); {
	case !p.Works(), flowing && t.oneWay: // no reply is on its way
		r.seek(p, 0)
	case flowing && t.unanswered > 1 && gap > timing.BusyCheck:
		r.seek(p, max(r.needs.Timeouts.Patience(p)-gap, 0))
	case flowing && p.Path.Relayed() && t.unanswered > 1:
		r.seek(p, r.needs.Timeouts.Patience(p))
	case stale, t.unanswered >= DoubtAfter:
		r.seek(p, r.needs.Timeouts.Of(p))
	}
}

// needsSpare reports whether a peer's path is gone or in doubt. The first round of a one-way flow is only routine.
func (r *Searcher) needsSpare(p *peers.Peer, t *tunnel) bool {
	switch {
	case p.Path.None(), r.Unreached(p):
		return true
	case r.isGentle(p):
		return false
	}
	return t.search.cause != 0 || r.Searching(p) && !t.oneWay
}

// Heard follows a packet that shows that a peer's path works. It calls off a search that has yet to begin.
func (r *Searcher) Heard(p *peers.Peer, tunnelData bool) {
	t := r.tunnels.Find(p.Slot)
	if t == nil {
		return
	}
	t.unanswered, t.oneWay = 0, t.oneWay && !tunnelData
	if tunnelData {
		r.setAcks(p, t, acks{})
	}
	if s := t.search; s != nil && s.rounds == 0 && s.cause == 0 && p.Works() {
		t.search = nil
		r.needs.Held.Drop(p)
	}
}
