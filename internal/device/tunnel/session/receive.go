package session

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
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
	t := p.table
	if t.cfg.Refuses(p.key) == "" {
		n.Life, n.Reopened = p.life, t.reopened(p.key)
		p.outbox = append(p.outbox, func() { t.cfg.Mux.Send(p.key, packet.Handshakes, n.Encode()) })
	}
}

// Receive queues a daemon's message about a session. It runs on the Mux's reader.
func (t *Table) Receive(from wire.Key, n envelope.Message) wire.Refusal {
	refusal := t.cfg.Refuses(from)
	if refusal == policy.ErrLapsed && (n.Kind == envelope.Initiation || n.Kind == envelope.Check) {
		t.decline(from, nil)
	}
	if refusal != "" {
		return refusal
	}
	queue := t.replies
	switch n.Kind {
	case envelope.Initiation:
		queue = t.initiations
	case envelope.Check, envelope.Declined:
		queue = t.checks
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
	n, v := l.Message, t.cfg.View()
	m, ok := v.Member(l.from)
	if !ok || m.Phone() {
		t.cfg.Dropped(wire.ErrMalformed, 1)
		return
	}
	if n.Newest > newest(v.Secrets) && t.cfg.WantSecret != nil {
		t.cfg.WantSecret(l.from)
	}
	switch n.Kind {
	case envelope.Initiation:
		p := t.Peer(m)
		p.act(func(now time.Duration) { p.consumeInitiation(v, n, now) })
	case envelope.Check:
		t.consumeCheck(m, n)
	case envelope.Declined:
		t.readDeclined(l)
	default:
		if p := t.peers.find(m.Key); p != nil {
			p.act(func(now time.Duration) { p.consumeResponse(v, n, now) })
		}
	}
}
