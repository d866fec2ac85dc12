package tunnel

import (
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

const (
	// An initiation to a daemon is repeated until it is answered, or patience runs out and another is made.
	firstRepeat = 700 * time.Millisecond // just over a satellite's round trip
	laterRepeat = time.Second
	patience    = 15 * time.Second
	// maxUnanswered bounds the daemons that have never answered, and are being asked. Any others are invited to ask us.
	maxUnanswered = 16
	// maxInvited is the higher bound for peers that have invited us, and so are up. Past it they
	// invite again later, so that a starved CPU finishes handshakes rather than restart them.
	maxInvited = 128
)

// asking is an initiation that awaits its response.
type asking struct {
	*wg.Initiator
	index uint32
	note  note
	// secrets are those that it offers, which the view may have let go by the time the response comes.
	secrets               []view.Secret
	began, repeatAt, ends time.Duration
	// counted is set if it is one of Tunnel.unanswered, and done once it has made a session.
	counted, done bool
}

// want has a worker call connect, at most once a second.
func (t *Tunnel) want(p *peer, now time.Duration) {
	if now >= p.nextWanted.get() {
		p.nextWanted.set(now + laterRepeat)
		select {
		case t.wanted <- p:
		default: // the next packet or sweep asks again
		}
	}
}

// connect sends p's held packets on, and starts a handshake if it needs one.
func (t *Tunnel) connect(p *peer) {
	t.act(p, func(now time.Duration) {
		s := p.live(now)
		if s != nil {
			t.gate.release(p)
		}
		stranger := !p.phone && !p.met.Load() && p.unproven.Load() == nil && p.asking == nil
		switch {
		case stranger && t.unanswered.Load() >= maxUnanswered:
			t.invite(p, now)
		case s == nil || s.needsRenewal(now, wg.RekeyAfterTime):
			t.renew(p, now)
		}
	})
}

// renew asks for a session, unless one only waits for the peer's first packet. Then it asks for that, once it is overdue.
func (t *Tunnel) renew(p *peer, now time.Duration) {
	if !p.awaited(now) {
		t.ask(p, now, maxUnanswered)
	} else if now-p.unproven.Load().made >= checkAfter {
		t.invite(p, now)
	}
}

// invite asks a daemon to start a handshake, or to use the one that it has made.
func (t *Tunnel) invite(p *peer, now time.Duration) {
	if now >= p.nextInvite {
		p.nextInvite = now + t.spacing()
		t.post(p, note{Kind: check})
	}
}

// ask starts a handshake, unless one is under way. It counts as unanswered unless limit others do.
func (t *Tunnel) ask(p *peer, now time.Duration, limit int32) {
	if p.asking != nil || p.remote.Load() == nil || t.refuses(p.key) != "" {
		return
	}
	a := &asking{index: t.peers.newIndex(p), began: now}
	p.asking, p.stamp = a, wg.NextStamp(p.stamp)
	var message []byte
	a.Initiator, message = p.identity.Initiate(p.tunnel, a.index, p.stamp, wg.HardwareAES && !p.phone)
	if p.jar.Sign(message); p.phone {
		a.ends = now + wg.RekeyTimeout
		a.repeatAt = a.ends
		t.transmit(p, message)
		return
	}
	if a.counted = !p.usable(now) && t.unanswered.Load() < limit; a.counted {
		t.unanswered.Add(1)
	}
	a.secrets, a.repeatAt, a.ends = t.cfg.View().Secrets, now+firstRepeat, now+patience
	a.note = note{Kind: initiation, Sent: now, Packet: message, Stamp: t.cfg.Clock.Now().Wall.UnixNano(), Epochs: epochs(a.secrets), Newest: newest(a.secrets)}
	t.post(p, a.note)
}

// askAgain repeats an initiation to a daemon, unless the last copy may still be in a queue. Repeats back off, unless packets keep coming.
func (t *Tunnel) askAgain(p *peer, now time.Duration) {
	a := p.asking
	a.repeatAt = now + laterRepeat
	if quiet := now - max(a.began, p.used.get()); now-a.note.Sent >= max(quiet/2, t.spacing()) {
		a.note.Sent = now
		t.post(p, a.note)
	}
}

func (t *Tunnel) stopAsking(p *peer) {
	a := p.asking
	if a == nil {
		return
	}
	p.asking, a.Initiator, a.secrets = nil, nil, nil
	if a.counted {
		t.unanswered.Add(-1)
	}
	if !a.done {
		t.peers.freeIndex(a.index)
	}
}

// replied takes a daemon's response or challenge to our initiation.
func (t *Tunnel) replied(p *peer, v *view.View, n note, now time.Duration) {
	a := p.asking
	if a == nil || a.note.Stamp != n.Stamp {
		return
	}
	if n.Kind == challenge {
		a.note.Nonce = n.Nonce
		t.askAgain(p, now)
		return
	}
	if keys, ok := a.Finish(n.Packet, presharedKey(shared(a.secrets, n.Epochs), v.Self, p.key)); ok {
		t.lag.add(now-n.Sent, now)
		t.forgetLapse(p, n)
		t.finish(p, keys, n.Life, now)
	}
}

// finish starts the session that we asked for. The keepalive lets the peer use it too.
func (t *Tunnel) finish(p *peer, keys *wg.Session, life uint64, now time.Duration) {
	s := t.peers.file(&session{Session: keys, peer: p, with: life, ours: true, made: now, began: p.asking.began})
	p.asking.done = true
	t.stopAsking(p)
	t.adopt(p, s)
	t.keepalive(p, now)
	t.vetIfSuspect(p, now)
}

// checked starts a handshake if a daemon is sending on a session that we lack, or invites us to.
func (t *Tunnel) checked(m *roster.Member, n note) {
	room := t.unanswered.Load() < t.invitable()
	if !room && t.peers.find(m.Key) == nil {
		return
	}
	p := t.ensure(m)
	t.act(p, func(now time.Duration) {
		if t.peers.findByIndex(n.Index).peer == p && (p.usable(now) || p.awaited(now)) {
			return
		}
		if s := p.live(now); s != nil {
			t.keepalive(p, now) // it may only have missed the first packet of our newer session
			if s.with == n.Life || s.ours && now-s.made < wg.RekeyTimeout {
				return
			}
		}
		if answered := p.awaited(now) && p.unproven.Load().with == n.Life; room && !answered {
			t.ask(p, now, maxInvited)
		}
	})
}
