package session

import (
	"time"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/timing"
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

// initiating is an initiation that awaits its response.
type initiating struct {
	*wg.Initiator
	// others are the same call to a phone under this gateway's other keys.
	others map[*wg.Identity]*wg.Initiator
	index  uint32
	sent   envelope.Initiation
	// secrets are those that it offers, which the view may have let go by the time the response comes.
	secrets               []view.Secret
	began, repeatAt, ends time.Duration
	// counted is set if it is one of Table.unanswered, and done once it has made a session.
	counted, done bool
	// solicited is set if the peer has asked for a handshake since the last copy left. It is up, so no turn need be waited for.
	solicited bool
	// recalled is set if the peer has lost our session. It then asks again at each packet, if it must.
	recalled bool
}

// request has a worker call connect, at most once a second.
func (p *Peer) request(now time.Duration) {
	if now >= p.nextWanted.get() {
		p.nextWanted.set(now + laterRepeat)
		p.table.wanted.join(p.key, p)
	}
}

// connect sends p's staged packets on, and starts a handshake if it needs one.
func (p *Peer) connect() {
	p.act(func(now time.Duration) {
		s := p.Current(now)
		if s != nil {
			p.flush()
		}
		stranger := !p.phone && !p.met.Load() && p.unproven.Load() == nil && p.initiating == nil
		switch {
		case stranger && p.table.unanswered.Load() >= maxUnanswered:
			p.invite(now)
		case s == nil || s.needsRenewal(now, wg.RekeyAfterTime):
			p.renew(now)
		}
	})
}

// renew asks for a session, unless one only waits for the peer's first packet. Then it asks for that, once it is overdue.
func (p *Peer) renew(now time.Duration) {
	if !p.awaited(now) {
		p.initiate(now, maxUnanswered)
	} else if now-p.unproven.Load().made >= checkAfter {
		p.invite(now)
	}
}

// invite asks a daemon to start a handshake, or to use the one that it has made.
func (p *Peer) invite(now time.Duration) { p.inviteAfter(p.table.spacing(), now) }

// inviteAfter does that unless it has within some time.
func (p *Peer) inviteAfter(gap, now time.Duration) {
	if p.invitedAt == 0 || now-p.invitedAt >= gap {
		p.invitedAt = now
		p.postCheck(0)
	}
}

// initiate starts a handshake, unless one is under way. It counts as unanswered unless limit others do.
func (p *Peer) initiate(now time.Duration, limit int32) {
	t := p.table
	if p.initiating != nil || p.remote.Load() == nil || t.cfg.Refuses(p.key) != "" {
		return
	}
	a := &initiating{index: t.peers.newIndex(p), began: now}
	p.initiating, p.stamp = a, wg.NextStamp(p.stamp)
	if p.phone {
		p.stamp = t.cfg.Stamps.Next()
	}
	var message []byte
	a.Initiator, message = p.identity.Initiate(p.tunnel, a.index, p.stamp, wg.HardwareAES && !p.phone)
	if p.jar.Sign(message); p.phone {
		a.ends = now + wg.RekeyTimeout
		a.repeatAt = a.ends
		p.call(message)
		return
	}
	if a.counted = !p.usable(now) && t.unanswered.Load() < limit; a.counted {
		t.unanswered.Add(1)
	}
	a.secrets, a.repeatAt, a.ends = t.cfg.View().Secrets, now+firstRepeat, now+patience
	a.sent.Handshake = p.dated(envelope.Handshake{
		Packet: message, Stamp: t.cfg.Clock.Now().Wall.UnixNano(), Sent: now,
		Epochs: epochs(a.secrets), NewestEpoch: newest(a.secrets), Features: t.features(),
	})
	p.post(a.sent)
}

// retransmit repeats an initiation to a daemon, unless the last copy may still be in a queue. Repeats back off, unless packets keep coming for a peer that has no crowd.
func (p *Peer) retransmit(now time.Duration) {
	a := p.initiating
	a.repeatAt = now + laterRepeat
	turn := p.table.cfg.Mux.Turn(p.key)
	crowded := min(3*(a.sent.Sent-a.began), turn)
	if a.recalled {
		crowded = max(crowded, min(4*turn, 2*timing.FarTurn))
	}
	if a.solicited {
		crowded = min(crowded, laterRepeat)
	}
	if quiet := now - max(a.began, p.used.get()); now-a.sent.Sent >= max(quiet/2, p.table.spacing(), crowded) {
		p.repeat(now)
	}
}

func (p *Peer) repeat(now time.Duration) {
	a := p.initiating
	a.repeatAt, a.sent.Sent, a.solicited = now+laterRepeat, now, false
	a.sent.Handshake = p.dated(a.sent.Handshake)
	p.post(a.sent)
}

// repeatOnRequest is for a sign that the peer has not read the last copy, or that its response was lost.
func (p *Peer) repeatOnRequest(now time.Duration) {
	a := p.initiating
	if a.solicited = true; now-a.sent.Sent >= max(recallGap/2, p.table.turnaround()) {
		p.repeat(now)
	}
}

// retransmitOnRequest is retransmit for a peer that has just asked for a handshake.
func (p *Peer) retransmitOnRequest(now time.Duration) {
	p.initiating.solicited = true
	p.retransmit(now)
}

func (p *Peer) stopInitiating() {
	a := p.initiating
	if a == nil {
		return
	}
	p.initiating, a.Initiator, a.secrets = nil, nil, nil
	if a.counted {
		p.table.unanswered.Add(-1)
	}
	if !a.done {
		p.table.peers.freeIndex(a.index)
	}
}

// consumeChallenge repeats our initiation with the nonce that a daemon asks for.
func (p *Peer) consumeChallenge(n envelope.Challenge, now time.Duration) {
	if a := p.initiating; a != nil && a.sent.Stamp == n.Stamp {
		a.sent.Nonce = n.Nonce
		p.retransmitOnRequest(now)
	}
}

// consumeResponse takes a daemon's response to our initiation.
func (p *Peer) consumeResponse(v *view.View, n envelope.Response, now time.Duration) {
	a := p.initiating
	if a == nil || a.sent.Stamp != n.Stamp {
		return
	}
	if keys, ok := a.Finish(n.Packet, presharedKey(shared(a.secrets, n.Epochs), v.Self, p.key)); ok {
		p.table.rtt.add(now-n.Sent, now)
		p.stageLast(n.Life, n.Started, now)
		p.forgetLapse(n.Handshake)
		p.features.Store(n.Features)
		p.finish(keys, n.Life, now)
	}
}

// finish starts the session that we asked for. The keepalive lets the peer use it too.
func (p *Peer) finish(keys *wg.Session, life uint64, now time.Duration) {
	s := p.table.peers.file(&Session{Session: keys, peer: p, with: life, ours: true, made: now, began: p.initiating.began})
	p.initiating.done = true
	p.stopInitiating()
	p.adopt(s)
	p.keepalive(now)
	p.probeIfSuspect(now)
}

// consumeCheck starts a handshake if a daemon is sending on a session that we lack, or invites us to.
func (t *Table) consumeCheck(m *roster.Member, n envelope.Check) {
	room, invites := t.unanswered.Load() < t.invitable(), n.Session == 0
	if !room && invites && t.peers.find(m.Key) == nil || t.initiations.has(m.Key) {
		return
	}
	p := t.Peer(m)
	p.act(func(now time.Duration) {
		if t.peers.findByIndex(n.Session).peer == p && (p.usable(now) || p.awaited(now)) {
			return
		}
		if s := p.Current(now); s != nil && (s.with == n.Life || s.ours && now-s.made < wg.RekeyTimeout) {
			p.keepalive(now) // it may only have missed the first packet of our newer session
			return
		}
		if p.initiating != nil {
			p.initiating.solicited = true
		}
		switch answered := p.awaited(now) && p.unproven.Load().with == n.Life; {
		case answered:
		case invites && p.initiating != nil:
			p.repeatOnRequest(now)
		case room && (invites || !p.invited(now)):
			if p.initiate(now, maxInvited); p.initiating != nil {
				p.initiating.recalled = invites && p.usable(now)
			}
		case !invites && p.initiating == nil: // as after a restart among thousands
			p.invite(now)
		}
	})
}
