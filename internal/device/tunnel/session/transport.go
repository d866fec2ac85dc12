package session

import (
	"cmp"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/shaper"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// This file is all that a packet meets on its way through a session. Any number of threads may run it at once.

// Find returns the session that a transport message names, or nil.
func (t *Table) Find(index uint32) *Session { return t.peers.findByIndex(index).session }

// Decrypt opens a transport message of a run into buf. s is what Find returned for it.
func (t *Table) Decrypt(s *Session, buf, message []byte, run *packet.Run, now time.Duration) ([]byte, wire.Refusal) {
	if s == nil || now >= s.ends() {
		if len(message) > wg.Overhead {
			t.Recall(run.From.Key)
		}
		if t.cfg.HasPhones() && t.lookups.Allow() {
			_ = t.ReceiveBare(message[:wg.Overhead], run.From) // it is dropped either way
		}
		return nil, ErrNoSession
	}
	opened, ok := s.Open(buf, message)
	if !ok {
		return nil, wire.ErrForged
	}
	if run.TOS.ECN() != packet.NotECT && !s.peer.mergeECN(opened[ippacket.Headroom:], run.TOS) {
		return nil, ErrCongested
	}
	return opened, ""
}

// Accept takes what Decrypt opened, and returns the packets in the messages that are new. The gate has yet to judge them.
func (s *Session) Accept(opened [][]byte, from packet.Remote, now time.Duration) [][]byte {
	p := s.peer
	fresh := s.Fresh(opened)
	if p.table.cfg.Dropped(wire.ErrReplayed, len(opened)-len(fresh)); len(fresh) == 0 {
		return nil
	}
	bufs := fresh[:0]
	for _, buf := range fresh {
		if len(buf) > ippacket.Headroom {
			bufs = append(bufs, unpadded(buf))
		}
	}
	// Daemons roam beneath the Mux.
	if p.phone && *p.remote.Load() != from && now >= p.settledAt.get() {
		if p.remote.Store(&packet.Remote{Key: from.Key, Addr: from.Addr}); s.ours {
			p.act(func(time.Duration) { p.saveEndpoint(from) })
		}
	}
	p.Shaped.Received(shaper.Size(bufs))
	s.heard(now, len(bufs) > 0)
	return bufs
}

// unpadded leaves a packet with a wrong length for the gate to refuse.
func unpadded(buf []byte) []byte {
	if len(buf) < ippacket.Headroom+header.IPv4MinimumSize {
		return buf
	}
	return buf[:min(len(buf), ippacket.Headroom+int(header.IPv4(buf[ippacket.Headroom:]).TotalLength()))]
}

// PeerKey returns the member at the other end.
func (s *Session) PeerKey() wire.Key { return s.peer.key }

// Admitted records that the gate has passed a packet that arrived on s.
func (s *Session) Admitted(now time.Duration) { s.peer.used.set(now) }

// Send transmits messages that s has sealed. tos is that of the packets in them.
func (s *Session) Send(tos packet.TOS, messages [][]byte) {
	if !s.peer.Offers(envelope.ReadsECN) { // RFC 6040's compatibility mode
		tos = tos.DSCP()
	}
	s.peer.table.cfg.Mux.SendTunnel(*s.peer.remote.Load(), tos, messages...)
}

// Sending notes packets that are about to leave on s.
func (s *Session) Sending(now time.Duration) {
	p := s.peer
	p.used.set(now)
	p.keepaliveAt.set(0)
	p.ackAt.set(0)
	p.schedule(&p.silentAt, now+p.answerWithin())
	if due := p.nextCheck.get(); due == 0 {
		p.nextCheck.set(now + checkAfter)
	} else if now >= due && !p.phone && now >= due+p.table.cfg.Mux.Turn(p.key) {
		p.act(func(now time.Duration) { p.sendCheck(s, now) })
	}
	if s.needsRenewal(now, wg.RekeyAfterTime) {
		p.request(now)
	}
}

// heard notes messages on s that are authentic and new.
func (s *Session) heard(now time.Duration, data bool) {
	p := s.peer
	if p.unproven.Load() == s {
		p.act(func(time.Duration) {
			if p.unproven.Load() == s {
				p.adopt(s)
			}
		})
	}
	p.answers()
	s.forgetLast()
	p.probeAnswered(s)
	if now >= s.sampleAt.get() {
		p.act(s.sampleLoss)
	}
	switch {
	case data && p.owesAck(now):
		p.act(p.keepalive)
	case data:
		p.schedule(&p.keepaliveAt, now+wg.KeepaliveTimeout)
	case p.Offers(envelope.Acks):
		p.table.cfg.Mux.Acknowledged(p.key)
	}
	if cmp.Or(p.current.Load(), s).needsRenewal(now, lastCall) {
		p.request(now)
	}
}

// owesAck follows a daemon's data, and reports whether that has kept coming with no reply. A keepalive then says that it
// arrives, and spares this device its sender's questions. A crowd on the LAN asks less often than that.
func (p *Peer) owesAck(now time.Duration) bool {
	due := p.ackAt.get()
	if due == 0 {
		p.ackAt.set(now + timing.Ack/2)
	}
	return due != 0 && now >= due && !p.phone && p.table.cfg.Mux.Turn(p.key) <= timing.FarTurn
}
