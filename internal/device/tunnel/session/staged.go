package session

import (
	"bytes"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
)

// Limits on the packets that wait for a session.
const (
	maxStagedForPeer = 256
	maxStagedBytes   = 4 << 20
	// Past its first few packets a peer may fill only half of the room, so that
	// floods towards dead peers leave some for the rest.
	assuredStaged = 4
	// A peer that has not answered for overdueAfter is probably off. A small packet's record costs as much
	// as its bytes, so such a peer gets no more than its first few while manyStaged wait in all.
	overdueAfter, manyStaged = 5 * time.Second, 8 * maxStagedForPeer
)

// A Staged packet is one that the gate has passed, and will judge again before it
// leaves. By then a lapse or a sleep may have come and gone, so it carries its own expiry.
type Staged struct {
	Packet []byte
	// These are readings of clock.Time's Boot and Slept.
	made, until, slept time.Duration
}

// NewStaged copies a packet that pass has allowed.
func NewStaged(pass *policy.Pass, packet []byte) Staged {
	now := pass.Now()
	return Staged{Packet: bytes.Clone(packet), made: now.Boot, until: min(now.Boot+giveUpAfter, pass.Until(packet)), slept: now.Slept}
}

// CheckedBefore is the policy.Origin of such a packet.
func CheckedBefore(*roster.Member, netip.Prefix) bool { return true }

// Expired reports whether the packet may no longer leave.
func (c Staged) Expired(now clock.Time) bool {
	return now.Boot >= c.until || now.Slept-c.slept >= view.WakeGap
}

// Stage keeps a packet for a peer with no session, and asks for one.
func (p *Peer) Stage(c Staged, now time.Duration) {
	p.used.set(now)
	if !p.table.peers.stage(p, c) {
		p.table.cfg.Dropped(ErrQueueFull, 1)
	}
	if p.usable(now) { // a session began meanwhile, and has released only the others
		p.flush()
	} else {
		p.request(now)
	}
}

// flush hands the staged packets back to the gate.
func (p *Peer) flush() { p.table.cfg.Resubmit(p.table.peers.release(p)...) }

// stage keeps a packet until p has a session, if there is room.
func (t *peerTable) stage(p *Peer, c Staged) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	room := maxStagedBytes
	if len(p.staged) >= assuredStaged {
		room /= 2
		if t.stagedPackets >= manyStaged && c.made-p.staged[0].made > overdueAfter {
			return false
		}
	}
	if p.gone || len(p.staged) >= maxStagedForPeer || t.stagedBytes+len(c.Packet) > room {
		return false
	}
	p.staged, t.waiting[p] = append(p.staged, c), struct{}{}
	t.stagedPackets++
	t.stagedBytes += len(c.Packet)
	return true
}

func (t *peerTable) staging() []*Peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Keys(t.waiting))
}

func (t *peerTable) release(p *Peer) []Staged {
	t.mu.Lock()
	defer t.mu.Unlock()
	staged := p.staged
	p.staged = nil
	delete(t.waiting, p)
	t.stagedPackets -= len(staged)
	for _, c := range staged {
		t.stagedBytes -= len(c.Packet)
	}
	return staged
}

// discard drops those of p's staged packets that are stale.
func (p *Peer) discard(stale func(Staged) bool) {
	t := p.table
	t.peers.mu.Lock()
	defer t.peers.mu.Unlock()
	before := len(p.staged)
	p.staged = slices.DeleteFunc(p.staged, func(c Staged) bool {
		if !stale(c) {
			return false
		}
		t.peers.stagedPackets--
		t.peers.stagedBytes -= len(c.Packet)
		return true
	})
	t.cfg.Dropped(ErrNoSession, before-len(p.staged))
	if len(p.staged) == 0 {
		p.staged = nil
		delete(t.peers.waiting, p)
	}
}

// expire drops the staged packets that can no longer leave.
func (t *Table) expire() {
	pass := t.cfg.Pass()
	for _, p := range t.peers.staging() {
		p.discard(func(c Staged) bool { return c.Expired(pass.Now()) || pass.Check(c.Packet, CheckedBefore).Refusal != "" })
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
func (t *Table) reopened(peer wire.Key) time.Duration {
	v, now := t.cfg.View(), t.cfg.Clock.Now()
	began, lapsed := t.term.follow(v, now), clock.Time{Boot: math.MaxInt64, Slept: now.Slept}
	if began == 0 || now.Boot-began > giveUpAfter || policy.Tunnel(v, lapsed, peer) == "" {
		return 0
	}
	return max(now.Boot-began, 1)
}

// forgetLapse drops what was held for p before its lapse ended, if n says that one has.
func (p *Peer) forgetLapse(n envelope.Handshake) {
	if n.Reopened > 0 {
		ended := p.table.cfg.Clock.Now().Boot - n.Reopened
		p.discard(func(c Staged) bool { return c.made < ended })
	}
}
