package session

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A stock WireGuard phone sends its handshake messages bare, and anyone can send such a thing.

const (
	// With loadedAt of them waiting, and for loadedFor after, a sender must show that it receives at its address.
	loadedAt  = queuedControl / 8
	loadedFor = time.Second
)

// A bare message is a handshake's that came in no envelope, or the start of one on an unknown session.
type bare struct {
	message []byte
	from    packet.Remote
}

// ReceiveBare queues a phone's handshake message. It runs on the Mux's reader.
func (t *Table) ReceiveBare(message []byte, from packet.Remote) wire.Refusal {
	if !t.cfg.HasPhones() {
		return ErrNoSession
	}
	select {
	case t.bare <- &bare{bytes.Clone(message), from}:
		return ""
	default:
		return ErrQueueFull
	}
}

func (t *Table) readBare(b *bare) wire.Refusal {
	kind := wg.KindOf(b.message)
	if kind == wg.Transport {
		t.callLostPhone(wg.Receiver(b.message), b.from)
		return ""
	}
	if kind == wg.CookieReply {
		if p := t.peers.findByIndex(wg.Receiver(b.message)).peer; p == nil || !p.phone || !p.jar.Take(b.message) {
			return wire.ErrForged
		}
		return ""
	}
	// A phone knows only the key of the gateway that enrolled it. An old key opens no tunnel to a daemon.
	i := slices.IndexFunc(t.identities(), func(id *wg.Identity) bool { return id.Addressed(b.message) })
	switch {
	case i < 0:
		return wire.ErrForged
	case t.loaded() && !t.provesAddress(t.identities()[i], b):
		return wire.ErrRateLimited
	case kind == wg.Initiation:
		return t.consumePhoneInitiation(t.identities()[i], b)
	}
	return t.consumePhoneResponse(t.identities()[i], b)
}

func (t *Table) loaded() bool {
	now := t.Uptime()
	if len(t.bare) >= loadedAt {
		t.loadedUntil.set(now + loadedFor)
	}
	return now < t.loadedUntil.get()
}

// provesAddress sends a cookie to a sender that lacks one. With one, each address gets a share of the handshakes.
func (t *Table) provesAddress(id *wg.Identity, b *bare) bool {
	source, _ := b.from.Addr.AppendBinary(b.from.Key[:]) // never fails
	if reply := id.Challenge(b.message, source); reply != nil {
		t.cfg.Mux.SendTunnel(b.from, 0, reply)
		return false
	}
	if b.from.Addr.IsValid() {
		return t.shares.Allow(b.from.Addr.Addr())
	}
	return t.shares.Allow(netip.AddrFrom16([16]byte(b.from.Key[:])))
}

func (t *Table) consumePhoneInitiation(id *wg.Identity, b *bare) (refusal wire.Refusal) {
	r, ok := id.Read(b.message)
	if !ok {
		return wire.ErrForged
	}
	m, ok := t.cfg.View().Roster.ByTunnel(r.Peer)
	if !ok || !m.Phone() || filter.Final(t.cfg.Refuses(m.Key)) {
		return ErrNoSession
	}
	p := t.Peer(m)
	p.act(func(now time.Duration) {
		last := p.answered
		if tooSoon := last.inner != (wg.Stamp{}) && now-last.at <= wg.InitiationGap; tooSoon || !r.Stamp.After(last.inner) {
			refusal = wire.ErrReplayed
			return
		}
		p.stopInitiating()
		p.identity = id
		p.remote.Store(&b.from)
		p.transmit(p.respond(r, [32]byte{}, 0, now))
	})
	return refusal
}

func (t *Table) consumePhoneResponse(id *wg.Identity, b *bare) wire.Refusal {
	p, refusal := t.peers.findByIndex(wg.Receiver(b.message)).peer, ErrNoSession
	if p == nil || !p.phone {
		return refusal
	}
	p.act(func(now time.Duration) {
		if p.initiating == nil {
			p.takeSecondAnswer(b.message, now)
			return
		}
		refusal = wire.ErrForged
		if keys, ok := cmp.Or(p.initiating.others[id], p.initiating.Initiator).Finish(b.message, [32]byte{}); ok {
			refusal, p.identity = "", id
			p.settle(now)
			p.remote.Store(&b.from)
			p.saveEndpoint(b.from)
			p.finish(keys, 0, now)
		}
	})
	return refusal
}

// mayShake reports whether messages that hold no packet may go to p. A phone keeps its
// session through a lapse, because its app is slow to make another.
func (p *Peer) mayShake() bool {
	refusal := p.table.cfg.Refuses(p.key)
	return refusal == "" || p.phone && !filter.Final(refusal)
}
