package tunnel

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
)

// Limits on the packets that wait for a session.
const (
	maxHeldForPeer = 256
	maxHeldBytes   = 4 << 20
	// Past its first few packets a peer may fill only half of the room, so that
	// floods towards dead peers leave some for the rest.
	assuredHeld = 4
	// A peer that has not answered for overdueAfter is probably off. A small packet's record costs as much
	// as its bytes, so such a peer gets no more than its first few while manyHeld wait in all.
	overdueAfter, manyHeld = 5 * time.Second, 8 * maxHeldForPeer
)

// A parcel is a packet that the gate has passed, and will judge again before it
// leaves. By then a lapse or a sleep may have come and gone, so it carries its own expiry.
type parcel struct {
	packet []byte
	// These are readings of clock.Time's Boot and Slept.
	made, until, slept time.Duration
}

// newParcel copies a packet that pass has allowed.
func newParcel(pass *policy.Pass, packet []byte) parcel {
	now := pass.Now()
	return parcel{packet: bytes.Clone(packet), made: now.Boot, until: min(now.Boot+giveUpAfter, pass.Until(packet)), slept: now.Slept}
}

func (c parcel) expired(now clock.Time) bool {
	return now.Boot >= c.until || now.Slept-c.slept >= view.WakeGap
}

// hold keeps a parcel until p has a session, if there is room.
func (t *peerTable) hold(p *peer, c parcel) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	room := maxHeldBytes
	if len(p.held) >= assuredHeld {
		room /= 2
		if t.heldPackets >= manyHeld && c.made-p.held[0].made > overdueAfter {
			return false
		}
	}
	if p.gone || len(p.held) >= maxHeldForPeer || t.heldBytes+len(c.packet) > room {
		return false
	}
	p.held, t.waiting[p] = append(p.held, c), struct{}{}
	t.heldPackets++
	t.heldBytes += len(c.packet)
	return true
}

func (t *peerTable) holding() []*peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Keys(t.waiting))
}

func (t *peerTable) release(p *peer) []parcel {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := p.held
	p.held = nil
	delete(t.waiting, p)
	t.heldPackets -= len(held)
	for _, c := range held {
		t.heldBytes -= len(c.packet)
	}
	return held
}

// discard drops those of p's parcels that are stale.
func (t *Tunnel) discard(p *peer, stale func(parcel) bool) {
	t.peers.mu.Lock()
	defer t.peers.mu.Unlock()
	before := len(p.held)
	p.held = slices.DeleteFunc(p.held, func(c parcel) bool {
		if !stale(c) {
			return false
		}
		t.peers.heldPackets--
		t.peers.heldBytes -= len(c.packet)
		return true
	})
	t.counts.drop(ErrNoSession, before-len(p.held))
	if len(p.held) == 0 {
		p.held = nil
		delete(t.peers.waiting, p)
	}
}

// expire drops the parcels that can no longer leave.
func (t *Tunnel) expire() {
	pass := t.pass()
	for _, p := range t.peers.holding() {
		t.discard(p, func(c parcel) bool { return c.expired(pass.Now()) || pass.Check(c.packet, checkedBefore).Refusal != "" })
	}
}

// A term is this device's latest run of leases with no lapse between them.
type term struct {
	mu sync.Mutex
	// began is 0 if no lapse came before. Both are readings of clock.Time.Boot.
	began, ends time.Duration
}

// follow must see each renewal. It returns when the term began.
func (t *term) follow(v *view.View, now clock.Time) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if v.LeaseEnd != 0 && v.LeaseEnd != t.ends {
		if t.ends != 0 && now.Boot >= t.ends {
			t.began = now.Boot
		}
		t.ends = v.LeaseEnd
	}
	return t.began
}

// reopened returns how long ago a lapse stopped closing the tunnel to peer, or 0 if
// the peer can hold no packet that old.
func (t *Tunnel) reopened(peer wire.Key) time.Duration {
	v, now := t.cfg.View(), t.cfg.Clock.Now()
	began, lapsed := t.term.follow(v, now), clock.Time{Boot: math.MaxInt64, Slept: now.Slept}
	if began == 0 || now.Boot-began > giveUpAfter || policy.Tunnel(v, lapsed, peer) == "" {
		return 0
	}
	return max(now.Boot-began, 1)
}

// forgetLapse drops what was held for p before its lapse ended, if n says that one has.
func (t *Tunnel) forgetLapse(p *peer, n note) {
	if n.Reopened > 0 {
		ended := t.cfg.Clock.Now().Boot - n.Reopened
		t.discard(p, func(c parcel) bool { return c.made < ended })
	}
}
