package tunnel

import (
	"bytes"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/repair"
	"qmesh/internal/device/tunnel/session"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/network/packet"
)

// This file and protecting.go are the sender's half of package repair. Only a message that has left is kept, and the gate judges its packet again before each repeat.

const (
	// queuedRequests bounds the requests that wait for serveRepeats.
	queuedRequests = 256
	sweepKeptEvery = time.Second
)

type repeating struct {
	kept     repair.Store[*session.Peer, *sent]
	requests chan request
	// protectors maps a *session.Peer that has asked for parity to its *protector.
	protectors sync.Map
}

// A sent is a message as it left, and the packet in it as the gate saw that.
type sent struct {
	message []byte
	packet  session.Staged
	session *session.Session
	tos     packet.TOS
}

// A request with no peer only wakes serveRepeats.
type request struct {
	peer *session.Peer
	envelope.Missed
}

// offers reports whether to offer repairs of the packets for p that begin with this one.
func (t *Tunnel) offers(p *session.Peer, ip []byte, now time.Duration) bool {
	return p.Offers(envelope.Repairs) && p.Repair.Covers(now, ip) && !t.cfg.Uplink.Off && !t.cfg.Mux.Way(p.Remote()).Local
}

// sendKept sends a stretch's messages, and keeps those whose packets it is given.
func (t *Tunnel) sendKept(s stretch, messages [][]byte, packets []session.Staged) {
	now, kept := t.sessions.Uptime(), make([]*sent, 0, len(messages))
	for i, c := range packets {
		if c.Packet != nil {
			kept = append(kept, &sent{bytes.Clone(messages[i]), c, s.session, s.tos})
		}
	}
	s.session.Send(s.tos, messages)
	for _, m := range kept {
		if repair.Repeatable(m.packet.Packet) && t.repeating.kept.Keep(now, s.peer, repair.IDOf(m.message), len(m.message)+len(m.packet.Packet), m) {
			t.queueRequest(request{})
		}
	}
	t.protect(s.peer, kept, now)
}

// takeRequest runs on the Mux's reader, so it only queues.
func (t *Tunnel) takeRequest(from wire.Key, m envelope.Missed) wire.Refusal {
	if refusal := t.filter.Refuses(from); refusal != "" {
		return refusal
	}
	if p := t.sessions.Known(from); p != nil && !t.queueRequest(request{p, m}) {
		return session.ErrQueueFull
	}
	return ""
}

func (t *Tunnel) queueRequest(r request) bool {
	select {
	case t.repeating.requests <- r:
		return true
	default:
		return false
	}
}

// serveRepeats answers requests, and forgets old messages. It wakes only while some are kept.
func (t *Tunnel) serveRepeats() {
	var sweep <-chan time.Time
	for {
		select {
		case <-t.ctx.Done():
			return
		case r := <-t.repeating.requests:
			if r.peer != nil {
				r.peer.Repair.Requested()
				t.repeat(r)
				t.requestParity(r)
			}
		case <-sweep:
			sweep = nil
		}
		if sweep == nil && t.repeating.kept.Sweep(t.sessions.Uptime()) {
			sweep = time.After(sweepKeptEvery)
		}
	}
}

func (t *Tunnel) repeat(r request) {
	ids, now := make([]repair.ID, len(r.Counters)), t.sessions.Uptime()
	for i, counter := range r.Counters {
		ids[i] = repair.ID{Session: r.Session, Counter: counter}
	}
	for _, m := range t.repeating.kept.Repeat(now, r.peer, ids) {
		if refusal := t.judgeAgain(m.packet); refusal != "" {
			t.counts.drop(refusal, 1)
			continue
		}
		t.counts.repeated.Add(1)
		t.sendRepairs(m.session, m.tos, [][]byte{m.message})
	}
}

// sendRepairs goes ahead of the shaper's queue, since the peer is waiting, and charges the shaper for that.
func (t *Tunnel) sendRepairs(s *session.Session, tos packet.TOS, messages [][]byte) {
	t.shaping.Charge(t.sessions.Uptime(), &s.Peer().Shaped, shaper.Size(messages))
	s.Send(tos, messages)
}

func (t *Tunnel) judgeAgain(c session.Staged) wire.Refusal {
	pass := t.filter.Pass()
	if c.Expired(pass.Now()) {
		return session.ErrNoSession
	}
	return pass.Check(c.Packet, session.CheckedBefore).Refusal
}
