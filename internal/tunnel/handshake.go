package tunnel

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"time"

	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/roster"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// An initiation is repeated until it is answered, or WireGuard makes another.
const (
	firstRepeat = 700 * time.Millisecond // just over a satellite's round trip
	laterRepeat = time.Second
	// askingFor lasts until the next sweep can start afresh.
	askingFor = patience + sweepEvery + time.Second
	// checkAfter is how long packets go unanswered before the peer is asked if it has restarted.
	checkAfter = time.Second
)

// asking is an initiation that awaits its response.
type asking struct {
	note note
	// secrets are those that it offers, which the view may have let go by the time the response comes.
	secrets []view.Secret
	began   time.Duration
	repeat  *time.Timer
	// replied is set once WireGuard has been given a response, and proven once a packet has used it.
	replied, proven bool
}

// answered is the last initiation that we accepted from a peer.
type answered struct {
	stamp int64
	reply note
	nonce [16]byte // of our challenge, or zero
}

// crossed is the last of a peer's initiations that gave way to one of ours.
type crossed struct {
	stamp int64
	ours  *asking
}

// ask sends the initiation that WireGuard has made for p.
func (t *Tunnel) ask(p *peer, packet []byte) {
	secrets := t.cfg.View().Secrets
	a := &asking{secrets: secrets, began: t.uptime(), note: note{
		Kind: initiation, Sent: t.uptime(), Packet: bytes.Clone(packet), Stamp: t.cfg.Clock.Now().Wall.UnixNano(), Epochs: epochs(secrets), Newest: newest(secrets),
	}}
	first := a.note
	p.mu.Lock()
	p.asking = a
	a.repeat = time.AfterFunc(firstRepeat, func() { t.askAgain(p, a) })
	p.mu.Unlock()
	t.post(p, first)
}

// askAgain hushes WireGuard, and repeats the initiation unless the last copy may still be in a queue.
func (t *Tunnel) askAgain(p *peer, a *asking) {
	now := t.uptime()
	p.mu.Lock()
	current := p.asking == a && now-a.began < askingFor && t.ctx.Err() == nil
	if current {
		a.repeat.Reset(laterRepeat)
	}
	// Repeats back off, unless packets keep coming.
	quiet := now - max(a.began, p.used.get())
	due := now-a.note.Sent >= max(quiet/2, t.spacing())
	if due {
		a.note.Sent = now
	}
	n, waiting := a.note, !a.replied
	p.mu.Unlock()
	if current && waiting && now-a.began <= patience-device.RekeyTimeout {
		p.hush()
	}
	if current && due && t.refuses(p.key) == "" {
		t.post(p, n)
	}
}

func (p *peer) stopAsking() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.asking != nil {
		p.asking.repeat.Stop()
		p.asking = nil
	}
}

func (p *peer) stillAsking(now time.Duration) *asking {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.asking == nil || now-p.asking.began >= askingFor {
		return nil
	}
	return p.asking
}

// beat reports whether the initiation with a stamp gave way to a handshake that has since completed.
func (p *peer) beat(stamp int64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.crossed.ours != nil && p.crossed.stamp == stamp && p.crossed.ours.proven
}

// prove marks a session as working, once a packet has used it.
func (t *Tunnel) prove(p *peer, s *session) {
	if !p.unproven.CompareAndSwap(s, nil) {
		return
	}
	p.current.Store(s)
	if s.ours != nil {
		p.mu.Lock()
		s.ours.proven = true
		if p.asking == s.ours {
			p.asking.repeat.Stop()
			p.asking = nil
		}
		p.mu.Unlock()
	}
	t.counts.handshakes.Add(1)
	p.answers()
	t.gate.release(p)
}

// read runs on the control goroutine.
func (t *Tunnel) read(l *letter) {
	n, v := l.note, t.cfg.View()
	m, ok := v.Member(l.from)
	if !ok || m.Phone() {
		t.counts.drop(wire.ErrMalformed, 1)
		return
	}
	if n.Newest > newest(v.Secrets) && t.cfg.WantSecret != nil {
		t.cfg.WantSecret(l.from)
	}
	switch n.Kind {
	case initiation:
		t.answer(v, m, n)
	case check:
		t.checked(m, n)
	case declined:
		t.readDeclined(l)
	default:
		t.replied(v, m, n)
	}
}

// answer responds to an initiation. It drives WireGuard directly, so that
// nothing can change the preshared key between the choice and its use.
func (t *Tunnel) answer(v *view.View, m *roster.Member, n note) {
	p := t.open(m)
	if p == nil {
		return
	}
	// If both ends ask at once, each would cancel the other's handshake for 5 s. The lower key's wins.
	if a := p.stillAsking(t.uptime()); a != nil && v.Self.Compare(m.Key) < 0 {
		p.crossed = crossed{n.Stamp, a}
		t.askAgain(p, a)
		return
	}
	switch last := &p.answered; {
	case p.beat(n.Stamp):
		return
	case last.reply.Kind == 0 || n.Stamp > last.stamp:
	case n.Stamp == last.stamp:
		last.reply.Sent = n.Sent
		t.post(p, last.reply)
		return
	case last.nonce == [16]byte{} || n.Nonce != last.nonce:
		// Either a replay or a clock that went back. Only the live peer can echo a nonce.
		if last.nonce == [16]byte{} {
			rand.Read(last.nonce[:])
		}
		t.post(p, note{Kind: challenge, Stamp: n.Stamp, Nonce: last.nonce})
		return
	default:
		// WireGuard forgets a peer's latest timestamp only with the peer.
		held := t.peers.release(p)
		t.drop(p)
		if p = t.open(m); p == nil {
			return
		}
		t.gate.resubmit(held...)
	}

	p.responding.Lock()
	defer p.responding.Unlock()
	var msg device.MessageInitiation
	secret := shared(v.Secrets, n.Epochs)
	if _, err := binary.Decode(n.Packet, binary.LittleEndian, &msg); err != nil || t.wg.ConsumeMessageInitiation(&msg) != p.wg {
		t.counts.drop(wire.ErrForged, 1)
		return
	}
	p.stopAsking()
	t.forgetLapse(p, n)
	t.useSecret(v, p, secret)
	if p.wg.SendHandshakeResponse() != nil {
		return
	}
	p.mu.Lock()
	reply := note{Kind: response, Packet: p.response, Stamp: n.Stamp, Sent: n.Sent, Epochs: epochs(secret), Newest: newest(v.Secrets)}
	p.mu.Unlock()
	p.answered = answered{stamp: n.Stamp, reply: reply}
	t.peers.expect(p, &session{local: field(reply.Packet, 1), remote: msg.Sender, with: n.Life, began: t.uptime()})
	t.post(p, reply)
}

// replied takes a response or a challenge to our initiation.
func (t *Tunnel) replied(v *view.View, m *roster.Member, n note) {
	p := t.peers.find(m.Key)
	if p == nil {
		return
	}
	a := p.stillAsking(t.uptime())
	if a == nil || a.note.Stamp != n.Stamp {
		return
	}
	if n.Kind == challenge {
		p.mu.Lock()
		a.note.Nonce = n.Nonce
		p.mu.Unlock()
		t.askAgain(p, a)
		return
	}
	p.mu.Lock()
	first := !a.replied
	a.replied = true
	p.mu.Unlock()
	if first {
		t.lag.add(t.uptime()-n.Sent, t.uptime())
	}
	// A copy goes to WireGuard too, which may have been too busy for the first.
	if s := p.unproven.Load(); first || s != nil && s.remote != field(n.Packet, 1) {
		t.forgetLapse(p, n)
		t.useSecret(v, p, shared(a.secrets, n.Epochs))
		t.peers.expect(p, &session{local: field(n.Packet, 2), remote: field(n.Packet, 1), with: n.Life, ours: a, began: a.began})
	}
	p.flushStaged(t.uptime())
	t.bind.deliver(p, n.Packet)
}

func (t *Tunnel) useSecret(v *view.View, p *peer, secret []view.Secret) {
	psk := presharedKey(secret, v.Self, p.key)
	if psk != p.psk && t.set(p, fmt.Sprintf("preshared_key=%x\n", psk[:])) {
		p.psk = psk
	}
}

// checked starts a handshake if the peer is sending on a session that we lack,
// which WireGuard alone would notice only after 15 s.
func (t *Tunnel) checked(m *roster.Member, n note) {
	now := t.uptime()
	if p := t.peers.find(m.Key); p != nil {
		if t.peers.findByIndex(n.Index) == p && (p.usable(now) || p.awaited(now)) {
			return
		}
		if s := p.live(now); s != nil {
			p.wg.SendKeepalive() // it may only have missed the first packet of our newer session
			if s.with == n.Life {
				return
			}
		}
	}
	if t.unanswered() >= t.invitable() {
		return
	}
	if p := t.open(m); p != nil && !p.awaitedFrom(n.Life, now) {
		t.initiate(p, maxInvited)
	}
}

// sending notes a batch of transport packets on its way to a daemon.
func (t *Tunnel) sending(p *peer, packets [][]byte) {
	index := field(packets[0], 1)
	if s := p.unproven.Load(); s != nil && s.remote == index {
		t.prove(p, s)
	}
	if s := p.current.Load(); s != nil && s.remote == index {
		s.used.Store(true)
	}
	if len(packets[0]) == device.MessageKeepaliveSize {
		return
	}
	now := t.uptime()
	if due := p.nextCheck.get(); due == 0 {
		p.nextCheck.set(now + checkAfter)
	} else if now >= due {
		t.doubt(p, index)
	}
}

// doubt asks p whether it still has a session.
func (t *Tunnel) doubt(p *peer, index uint32) {
	p.nextCheck.set(t.uptime() + max(checkAfter, t.spacing()))
	p.doubted.Store(true)
	t.post(p, note{Kind: check, Index: index})
}

func (p *peer) answers() {
	p.nextCheck.set(0)
	p.doubted.Store(false)
}

// heard notes a packet that names one of p's sessions. It is not authenticated
// yet, so it only ever decides when to send, never what may pass.
func (t *Tunnel) heard(p *peer, index uint32) {
	p.answers()
	now := t.uptime()
	p.flushStaged(now)
	if s := p.unproven.Load(); s != nil && s.local == index {
		if !p.phone && !p.usable(now) {
			p.hush() // held packets may reach WireGuard just before this one has given it the key
		}
		t.prove(p, s)
	}
}
