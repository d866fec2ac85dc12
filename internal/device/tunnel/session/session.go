package session

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

const (
	// usableFor ends a little before the peer rejects a session.
	usableFor = wg.RejectAfterTime - 2*time.Second
	// lastCall is the age at which a packet that arrives makes the initiator rekey. One that leaves does so sooner.
	lastCall = wg.RejectAfterTime - wg.KeepaliveTimeout - wg.RekeyTimeout
	// Daemons rekey up to rekeySpread early, or the sessions that a server made after a restart would all end together, for ever.
	rekeySpread = 30 * time.Second
)

// A Session is a handshake's outcome. It never changes.
type Session struct {
	*wg.Session
	peer *Peer
	// with is the peer's life when it was made.
	with uint64
	// ours is set if we asked for it, and so are the end that renews it.
	ours bool
	// made is when this end got its keys, and began the earliest that the other can have.
	made, began time.Duration
	lossSample
}

func (s *Session) ends() time.Duration { return s.made + wg.RejectAfterTime }

// awaitsPeer reports whether we have just asked for it, and nothing has come on it. The first packet starts its sample.
func (s *Session) awaitsPeer(now time.Duration) bool {
	return s.ours && s.sampleAt.get() == 0 && now-s.made < patience
}

func (s *Session) needsRenewal(now, age time.Duration) bool {
	return s.ours && now-s.made >= age-s.peer.early
}

// earliness is a pair's share of rekeySpread. Each pair thus has a period of its own.
func earliness(a, b wire.Key) time.Duration {
	return rekeySpread * time.Duration(uint16(packet.IDOf(a)^packet.IDOf(b))) >> 16
}

// Current returns the session that packets can be sent on, or nil.
func (p *Peer) Current(now time.Duration) *Session {
	if s := p.current.Load(); s != nil && now < s.began+usableFor {
		return s
	}
	return nil
}

func (p *Peer) usable(now time.Duration) bool { return p.Current(now) != nil }

// awaited reports whether we have answered a daemon's initiation, and its first packet may yet come.
func (p *Peer) awaited(now time.Duration) bool {
	s := p.unproven.Load()
	return !p.phone && s != nil && now-s.made < patience
}

// adopt starts sending on a session that the peer is known to have.
func (p *Peer) adopt(s *Session) {
	t := p.table
	old := p.current.Swap(s)
	// If handshakes have crossed, the peer may be about to use the one that we answered.
	if crossed := p.unproven.Swap(nil); crossed != nil && crossed != s {
		t.peers.end(old)
		old = crossed
	}
	t.peers.end(p.previous)
	p.previous = old
	p.met.Store(true)
	p.answers()
	t.handshakes.Add(1)
	p.flush()
	p.outbox = append(p.outbox, func() { t.cfg.Established(p.key) })
}

// keepalive sends an empty packet, if there is a session.
func (p *Peer) keepalive(now time.Duration) {
	p.keepaliveAt.set(0)
	p.ackAt.set(now + timing.Ack)
	if s := p.Current(now); s != nil && p.mayShake() {
		message := [][]byte{make([]byte, wg.HeaderSize, wg.Overhead)}
		s.Seal(message, p.table.cfg.MTU)
		p.transmit(message[0])
	}
}

func (p *Peer) transmit(message []byte) {
	p.outbox = append(p.outbox, func() { p.table.cfg.Mux.SendTunnel(*p.remote.Load(), 0, message) })
}

func (p *Peer) answers() {
	p.nextCheck.set(0)
	p.silentAt.set(0)
	p.doubted.Store(false)
}

// sendCheck asks a daemon whether it still has a session. One with a crowd is spared that while another is being made.
func (p *Peer) sendCheck(s *Session, now time.Duration) {
	p.nextCheck.set(now + max(checkAfter, p.table.spacing()))
	p.doubted.Store(true)
	if shaking := p.initiating != nil || p.awaited(now); !shaking || p.table.cfg.Mux.Turn(p.key) == 0 {
		p.postCheck(s.Remote)
	}
}
