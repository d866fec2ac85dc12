package session

import (
	"time"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
)

// A peer that has restarted loses what is sent on its old sessions. The next packet of a sparse flow may be far off,
// and so may TCP's next repeat. So the last packet goes again on the new session. See journal/restarting-a-server.md.

// sparseGap is the least pause before a packet that is kept. A denser flow needs no help.
const sparseGap = 200 * time.Millisecond

// A lastPacket left at some time, on a session.
type lastPacket struct {
	Staged
	at time.Duration
	on *Session
}

// Keep is shown a packet that is about to leave on s, before Sending is. If it has been staged, it is the first of those.
func (s *Session) Keep(pass *policy.Pass, packet []byte, staged []Staged, now time.Duration) {
	switch p := s.peer; {
	case p.phone || now-p.used.get() < sparseGap:
	case len(staged) > 0:
		p.last.Store(&lastPacket{staged[0], now, s})
	default:
		p.last.Store(&lastPacket{NewStaged(pass, packet), now, s})
	}
}

// forgetLast follows an answer on s. Few packets find one kept, so they need not write.
func (s *Session) forgetLast() {
	if last := s.peer.last.Load(); last != nil && last.on == s {
		s.peer.last.CompareAndSwap(last, nil)
	}
}

// started is envelope.Response.Started, for a peer that reads it.
func (p *Peer) started(now time.Duration) time.Duration {
	if now < giveUpAfter && p.Offers(envelope.Resends) {
		return now
	}
	return 0
}

// stageLast follows a handshake that gives a peer's life and uptime. Only a packet that left after its start is sure to be lost, and no other may arrive twice.
func (p *Peer) stageLast(life uint64, uptime, now time.Duration) {
	last := p.last.Swap(nil)
	if restarted := last != nil && last.on.with != life && uptime < giveUpAfter; restarted && now-last.at < uptime {
		p.table.peers.stage(p, last.Staged)
	}
}
