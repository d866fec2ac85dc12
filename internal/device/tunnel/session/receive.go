package session

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/network/packet"
)

// A received is a message as it arrived: from a known sender, but perhaps replayed.
type received struct {
	from wire.Key
	envelope.Message
}

// post is for use inside act.
func (p *Peer) post(n envelope.Message) {
	if t := p.table; t.cfg.Refuses(p.key) == "" {
		p.outbox = append(p.outbox, func() { t.cfg.Mux.Send(p.key, packet.Handshakes, n.Encode()) })
	}
}

// postCheck names a session of p's that has been silent, or with 0 none.
func (p *Peer) postCheck(session uint32) { p.post(envelope.Check{Session: session, Life: p.life}) }

// dated brings what a handshake says of its sender up to date, for each copy that leaves.
func (p *Peer) dated(h envelope.Handshake) envelope.Handshake {
	h.Life, h.Reopened = p.life, p.table.reopened(p.key)
	return h
}

// Receive queues a daemon's message about a session. It runs on the Mux's reader.
func (t *Table) Receive(from wire.Key, n envelope.Message) wire.Refusal {
	queue, wantsSession := t.replies, false
	switch n.(type) {
	case envelope.Initiation:
		queue, wantsSession = nil, true
	case envelope.Check:
		queue, wantsSession = t.checks, true
	case envelope.Declined:
		queue = t.checks
	}
	if refusal := t.cfg.Refuses(from); refusal != "" {
		if refusal == policy.ErrLapsed && wantsSession {
			t.decline(from, nil)
		}
		return refusal
	}
	if queue == nil {
		t.initiations.join(from, &received{from, n})
		return ""
	}
	select {
	case queue <- &received{from, n}:
		return ""
	default:
		return ErrQueueFull
	}
}

// read takes a message from its queue.
func (t *Table) read(l *received) {
	v := t.cfg.View()
	m, ok := v.Member(l.from)
	if !ok || m.Phone() {
		t.cfg.Dropped(wire.ErrMalformed, 1)
		return
	}
	switch n := l.Message.(type) {
	case envelope.Initiation:
		t.wantSecret(v, l.from, n.NewestEpoch)
		p := t.Peer(m)
		p.act(func(now time.Duration) { p.consumeInitiation(v, n, now) })
	case envelope.Response:
		t.wantSecret(v, l.from, n.NewestEpoch)
		if p := t.peers.find(m.Key); p != nil {
			p.act(func(now time.Duration) { p.consumeResponse(v, n, now) })
		}
	case envelope.Challenge:
		if p := t.peers.find(m.Key); p != nil {
			p.act(func(now time.Duration) { p.consumeChallenge(n, now) })
		}
	case envelope.Check:
		t.consumeCheck(m, n)
	case envelope.Declined:
		t.readDeclined(l.from, n.SYN)
	}
}

// wantSecret asks a peer for its newest group secret, if this device lacks that.
func (t *Table) wantSecret(v *view.View, peer wire.Key, epoch uint64) {
	if epoch > newest(v.Secrets) && t.cfg.WantSecret != nil {
		t.cfg.WantSecret(peer)
	}
}
