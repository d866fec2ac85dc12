package session

import (
	"crypto/rand"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/wg"
)

// answered is the last initiation that we accepted from a peer.
type answered struct {
	// inner is WireGuard's own stamp.
	inner wg.Stamp
	at    time.Duration
	// The rest is for daemons.
	stamp int64
	reply *envelope.Handshake
	nonce [16]byte // of our challenge, or zero
}

// crossed is the last of a peer's initiations that gave way to one of ours.
type crossed struct {
	stamp int64
	ours  *initiating
}

// consumeInitiation responds to a daemon's initiation.
func (p *Peer) consumeInitiation(v *view.View, n envelope.Initiation, now time.Duration) {
	// If both ends ask at once, the lower key's handshake wins.
	if p.initiating != nil && v.Self.Compare(p.key) < 0 {
		p.crossed = crossed{n.Stamp, p.initiating}
		p.retransmitOnRequest(now)
		return
	}
	last := &p.answered
	switch beaten := p.crossed.ours != nil && p.crossed.stamp == n.Stamp && p.crossed.ours.done; {
	case beaten:
		return
	case last.reply != nil && n.Stamp == last.stamp:
		last.reply.Sent = n.Sent
		p.post(envelope.Response{Handshake: p.dated(*last.reply), Started: p.started(now)})
		return
	}
	r, ok := p.identity.Read(n.Packet)
	if !ok || r.Peer != p.tunnel {
		p.table.cfg.Dropped(wire.ErrForged, 1)
		return
	}
	// A stamp that is not new means a replay, or a clock that went back. Only the live peer can echo a nonce.
	old := last.reply != nil && n.Stamp < last.stamp || !r.Stamp.After(last.inner)
	if echoed := last.nonce != [16]byte{} && n.Nonce == last.nonce; old && !echoed {
		if last.nonce == [16]byte{} {
			rand.Read(last.nonce[:])
		}
		p.post(envelope.Challenge{Stamp: n.Stamp, Nonce: last.nonce})
		return
	}
	p.stopInitiating()
	p.stageLast(n.Life, n.Sent, now)
	p.forgetLapse(n.Handshake)
	p.features.Store(n.Features)
	secret := shared(v.Secrets, n.Epochs)
	reply := envelope.Handshake{Stamp: n.Stamp, Sent: n.Sent, Epochs: epochs(secret), NewestEpoch: newest(v.Secrets), Features: p.table.features()}
	reply.Packet = p.respond(r, presharedKey(secret, v.Self, p.key), n.Life, now)
	last.stamp, last.reply = n.Stamp, &reply
	p.post(envelope.Response{Handshake: p.dated(reply), Started: p.started(now)})
}

// respond makes a session that awaits the peer's first packet, and returns the response.
func (p *Peer) respond(r *wg.Responder, psk [32]byte, life uint64, now time.Duration) []byte {
	t := p.table
	keys, message := r.Respond(t.peers.newIndex(p), psk, wg.HardwareAES && !p.phone)
	s := t.peers.file(&Session{Session: keys, peer: p, with: life, made: now, began: now})
	t.peers.end(p.unproven.Swap(s))
	p.answered = answered{inner: r.Stamp, at: now}
	return p.jar.Sign(message)
}
