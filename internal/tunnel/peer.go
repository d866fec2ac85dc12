package tunnel

import (
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gaissmai/bart"
	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// usableFor ends a little before WireGuard rejects a session.
const usableFor = device.RejectAfterTime - 2*time.Second

// A moment is a reading of Tunnel.uptime that goroutines share.
type moment struct{ atomic.Int64 }

func (m *moment) set(t time.Duration) { m.Store(int64(t)) }
func (m *moment) get() time.Duration  { return time.Duration(m.Load()) }

// A peer is a tunnel neighbour that is in use: a daemon, or one of this gateway's phones.
type peer struct {
	key    wire.Key
	tunnel wire.TunnelKey
	phone  bool
	life   uint64 // random, for notes

	staged        moment // when WireGuard was given a packet; 0 if it has sent one since
	used          moment // when the gate last passed a packet
	nextWanted    moment // when a held packet may next prompt a handshake
	nextInvite    moment // when it may next be asked for one
	nextCheck     moment // when to ask whether it has lost the session; 0 if it has answered all we sent
	declinedUntil moment // until when it is taken to have lapsed
	// doubted is set from a check until it is next heard.
	doubted atomic.Bool

	// wg is set once, by the control goroutine, before WireGuard can send anything to it.
	wg *device.Peer

	// Owned by the control goroutine.
	claims   []netip.Prefix
	psk      [32]byte
	answered answered
	crossed  crossed

	// Guarded by peerTable.mu.
	held    []parcel
	indexes []uint32 // by which its packets name our sessions, oldest first
	gone    bool

	mu sync.Mutex
	// asking is our handshake in progress, if any.
	asking *asking
	// response is the last that WireGuard made.
	response []byte
	// remote is the index by which a phone knows its newest session.
	remote atomic.Uint32
	// standIn is set if the phone last shook hands under a former gateway's key.
	standIn atomic.Pointer[standIn]
	// unproven is the session that no packet has used yet, and current the last that one has. Either may be nil.
	unproven, current atomic.Pointer[session]
	// initiating is set while the control goroutine asks WireGuard for an initiation.
	initiating atomic.Bool
	// responding is held from consuming an initiation until the response is made.
	responding sync.Mutex
}

// A session is a handshake's outcome, known by the index at each end.
type session struct {
	local, remote uint32
	// with is the peer's life when it was made.
	with uint64
	// ours is set if we asked for it. Then WireGuard sends on it first; otherwise the peer does.
	ours *asking
	// used is set once WireGuard has sent on it, which shows that it holds the key.
	used  atomic.Bool
	began time.Duration
}

// live returns the session that packets can be sent on, or nil.
func (p *peer) live(now time.Duration) *session {
	if s := p.current.Load(); s != nil && now < s.began+usableFor {
		return s
	}
	return nil
}

func (p *peer) usable(now time.Duration) bool { return p.live(now) != nil }

// A peerTable is never locked during a call into wireguard-go, whose goroutines use it.
type peerTable struct {
	mu      sync.RWMutex
	byKey   map[wire.Key]*peer
	byIndex map[uint32]*peer
	// claims mirrors WireGuard's allowed IPs. No two peers' claims overlap, so a
	// packet that WireGuard delivers from an address came through the peer that claims it.
	claims bart.Table[*peer]
	// waiting holds the peers that have parcels, and heldBytes their size.
	waiting   map[*peer]struct{}
	heldBytes int
}

func (t *peerTable) all() []*peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.byKey))
}

func (t *peerTable) find(key wire.Key) *peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byKey[key]
}

func (t *peerTable) findByIndex(index uint32) *peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byIndex[index]
}

// claimant returns m's peer if WireGuard has been told that it holds prefix.
func (t *peerTable) claimant(m *roster.Member, prefix netip.Prefix) *peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if p, ok := t.claims.Get(prefix); ok && p.key == m.Key {
		return p
	}
	return nil
}

// ensure returns m's peer, which WireGuard may not know yet.
func (t *peerTable) ensure(m *roster.Member, now time.Duration) *peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	p := t.byKey[m.Key]
	if p == nil {
		p = &peer{key: m.Key, tunnel: m.Tunnel, phone: m.Phone(), life: rand.Uint64()}
		p.used.set(now)
		t.byKey[m.Key] = p
	}
	return p
}

// forget returns how many packets p was holding.
func (t *peerTable) forget(p *peer) int {
	t.mu.Lock()
	p.gone = true
	delete(t.byKey, p.key)
	for _, index := range p.indexes {
		delete(t.byIndex, index)
	}
	for _, prefix := range p.claims {
		t.claims.Delete(prefix)
	}
	t.mu.Unlock()
	return len(t.release(p))
}

// expect notes a session that awaits its first packet.
func (t *peerTable) expect(p *peer, s *session) {
	const kept = 3 // WireGuard's previous, current and next keys
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.gone {
		return
	}
	if old := p.unproven.Swap(s); old != nil { // it replaces another that was never used
		p.indexes = slices.DeleteFunc(p.indexes, func(index uint32) bool { return index == old.local })
		delete(t.byIndex, old.local)
	}
	if len(p.indexes) == kept {
		delete(t.byIndex, p.indexes[0])
		p.indexes = slices.Delete(p.indexes, 0, 1)
	}
	p.indexes = append(p.indexes, s.local)
	t.byIndex[s.local] = p
}
