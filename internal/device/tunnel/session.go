package tunnel

import (
	"cmp"
	"time"

	"qmesh/internal/device/tunnel/wg"
)

const (
	// usableFor ends a little before the peer rejects a session.
	usableFor = wg.RejectAfterTime - 2*time.Second
	// lastCall is the age at which a packet that arrives makes the initiator rekey. One that leaves does so sooner.
	lastCall = wg.RejectAfterTime - wg.KeepaliveTimeout - wg.RekeyTimeout
)

// A session is a handshake's outcome. It never changes.
type session struct {
	*wg.Session
	peer *peer
	// with is the peer's life when it was made.
	with uint64
	// ours is set if we asked for it, and so are the end that renews it.
	ours bool
	// made is when this end got its keys, and began the earliest that the other can have.
	made, began time.Duration
}

func (s *session) ends() time.Duration { return s.made + wg.RejectAfterTime }

func (s *session) needsRenewal(now, age time.Duration) bool { return s.ours && now-s.made >= age }

// live returns the session that packets can be sent on, or nil.
func (p *peer) live(now time.Duration) *session {
	if s := p.current.Load(); s != nil && now < s.began+usableFor {
		return s
	}
	return nil
}

func (p *peer) usable(now time.Duration) bool { return p.live(now) != nil }

// awaited reports whether we have answered a daemon's initiation, and its first packet may yet come.
func (p *peer) awaited(now time.Duration) bool {
	s := p.unproven.Load()
	return !p.phone && s != nil && now-s.made < patience
}

// adopt starts sending on a session that the peer is known to have.
func (t *Tunnel) adopt(p *peer, s *session) {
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
	t.counts.handshakes.Add(1)
	t.gate.release(p)
	p.outbox = append(p.outbox, func() { t.owed.wake(p.key) })
}

// keepalive sends an empty packet, if there is a session.
func (t *Tunnel) keepalive(p *peer, now time.Duration) {
	p.keepaliveAt.set(0)
	if s := p.live(now); s != nil && t.mayShake(p) {
		message := [][]byte{make([]byte, wg.HeaderSize, wg.Overhead)}
		s.Seal(message, t.cfg.MTU)
		t.transmit(p, message[0])
	}
}

func (t *Tunnel) transmit(p *peer, message []byte) {
	p.outbox = append(p.outbox, func() { t.cfg.Mux.SendTunnel(*p.remote.Load(), message) })
}

// mayShake reports whether messages that hold no packet may go to p. A phone keeps its
// session through a lapse, because its app is slow to make another.
func (t *Tunnel) mayShake(p *peer) bool {
	refusal := t.refuses(p.key)
	return refusal == "" || p.phone && !final(refusal)
}

// sending notes packets that are about to leave on s.
func (t *Tunnel) sending(s *session, now time.Duration) {
	p := s.peer
	p.used.set(now)
	p.keepaliveAt.set(0)
	t.schedule(p, &p.silentAt, now+silentAfter)
	if due := p.nextCheck.get(); due == 0 {
		p.nextCheck.set(now + checkAfter)
	} else if now >= due && !p.phone {
		t.act(p, func(now time.Duration) { t.doubt(p, s, now) })
	}
	if s.needsRenewal(now, wg.RekeyAfterTime) {
		t.want(p, now)
	}
}

// heard notes messages on s that are authentic and new.
func (t *Tunnel) heard(s *session, now time.Duration, data bool) {
	p := s.peer
	if p.unproven.Load() == s {
		t.act(p, func(time.Duration) {
			if p.unproven.Load() == s {
				t.adopt(p, s)
			}
		})
	}
	p.answers()
	p.vetted(s)
	if data {
		t.schedule(p, &p.keepaliveAt, now+wg.KeepaliveTimeout)
	}
	if cmp.Or(p.current.Load(), s).needsRenewal(now, lastCall) {
		t.want(p, now)
	}
}

func (p *peer) answers() {
	p.nextCheck.set(0)
	p.silentAt.set(0)
	p.doubted.Store(false)
}

// doubt asks a daemon whether it still has a session.
func (t *Tunnel) doubt(p *peer, s *session, now time.Duration) {
	p.nextCheck.set(now + max(checkAfter, t.spacing()))
	p.doubted.Store(true)
	t.post(p, note{Kind: check, Index: s.Remote})
}
