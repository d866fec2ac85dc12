package tunnel

import (
	"time"

	"golang.zx2c4.com/wireguard/device"
)

// WireGuard's timers start handshakes that are not needed, in two ways. They give
// up on an answer after 5 s, and the new initiation voids the one being answered.
// And wireguard-go arms each timer only after sending, so an answer that comes while
// that thread is off the CPU finds nothing to cancel, and the timer fires later.

// patience is how long an answer may take before a handshake is made afresh.
const patience = 15 * time.Second

// hush keeps WireGuard from making an initiation for p in the next 5 s. If its retry
// timer fires meanwhile, the retries end. It relies on wireguard-go noting the time
// of a response before it finds that there is nothing to respond to.
func (p *peer) hush() {
	p.responding.Lock()
	defer p.responding.Unlock()
	_ = p.wg.SendHandshakeResponse()
}

// awaited reports whether we have answered p's initiation, and its first packet may yet come.
func (p *peer) awaited(now time.Duration) bool {
	s := p.unproven.Load()
	return !p.phone && s != nil && s.ours == nil && now-s.began < patience
}

// remind asks an awaited peer for a first packet, once that is overdue.
func (t *Tunnel) remind(p *peer) {
	if s := p.unproven.Load(); s != nil && t.uptime()-s.began >= checkAfter {
		t.invite(p)
	}
}

// awaitedFrom is awaited, unless p has since forgotten us.
func (p *peer) awaitedFrom(life uint64, now time.Duration) bool {
	s := p.unproven.Load()
	return s != nil && s.with == life && p.awaited(now)
}

// working reports whether s, p's session, needs no successor: it is young, no packet is
// stuck for want of its key, and it has not stayed silent both after a check and for WireGuard's 15 s.
func (p *peer) working(s *session, now time.Duration) bool {
	if s == nil || !s.used.Load() && p.staged.get() != 0 || now-s.began >= device.RekeyAfterTime {
		return false
	}
	return !p.doubted.Load() || now-s.began < device.KeepaliveTimeout+device.RekeyTimeout
}

// overrule reports whether an initiation from WireGuard's timers should stay unsent.
func (t *Tunnel) overrule(p *peer) bool {
	switch s, now := p.current.Load(), t.uptime(); {
	case p.initiating.Load():
		return false
	case p.awaited(now):
		t.remind(p)
	case !p.working(s, now):
		return false
	case p.nextCheck.get() != 0: // its keepalive may only be late, or lost
		t.doubt(p, s.remote)
	}
	time.AfterFunc(device.RekeyTimeout/2, func() {
		p.hush()
		select {
		case t.keepalives <- p: // making the initiation cancelled any that was due
		case <-t.ctx.Done():
		}
	})
	return true
}
