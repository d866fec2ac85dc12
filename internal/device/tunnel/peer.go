package tunnel

import (
	"crypto/rand"
	"encoding/binary"
	"maps"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A moment is a reading of Tunnel.uptime that goroutines share.
type moment struct{ atomic.Int64 }

func (m *moment) set(t time.Duration) { m.Store(int64(t)) }
func (m *moment) get() time.Duration  { return time.Duration(m.Load()) }

// A peer is a tunnel neighbour that is in use: a daemon, or one of this gateway's phones.
// Packets use only its atomic fields. All else happens inside Tunnel.act.
type peer struct {
	key    wire.Key
	tunnel wire.TunnelKey
	phone  bool
	life   uint64 // random, for notes
	// remote is nil for a phone that has not been heard.
	remote atomic.Pointer[packet.Remote]
	// current is the session that packets leave on. unproven is one that we have answered, and the peer has yet to use.
	current, unproven atomic.Pointer[session]

	used          moment // when the gate last passed a packet
	nextWanted    moment // when a packet may next prompt a handshake
	nextCheck     moment // when sending asks whether it has lost the session; 0 if it has answered all we sent
	silentAt      moment // when it will have been too long in answering, or 0
	keepaliveAt   moment // when we owe it an answer, or 0
	alarm         moment // when timer fires, or 0
	declinedUntil moment // until when it is taken to have lapsed
	// met is set once it has had a session.
	met atomic.Bool
	// doubted is set from a check until it is next heard.
	doubted atomic.Bool

	// These are guarded by peerTable.mu. gone is written under both locks.
	sought time.Duration
	held   []parcel
	gone   bool

	mu sync.Mutex
	// outbox is sent once mu is released.
	outbox []func()
	timer  *time.Timer
	// previous is the session before current, whose packets may still be on their way.
	previous   *session
	asking     *asking
	answered   answered
	crossed    crossed
	nextInvite time.Duration
	vetting
	// identity is the key that it knows us by: for a phone, perhaps that of a gateway that this one replaced.
	identity *wg.Identity
	jar      wg.Jar
	// stamp is that of our last initiation.
	stamp wg.Stamp
}

// act changes a peer, unless it has been dropped.
func (t *Tunnel) act(p *peer, change func(now time.Duration)) {
	p.mu.Lock()
	if !p.gone {
		change(t.uptime())
		t.setAlarm(p)
	}
	outbox := p.outbox
	p.outbox = nil
	p.mu.Unlock()
	for _, send := range outbox {
		send()
	}
}

type peerTable struct {
	mu      sync.RWMutex
	byKey   map[wire.Key]*peer
	byIndex map[uint32]indexed
	// waiting holds the peers that have parcels, heldPackets their number and heldBytes their size.
	waiting     map[*peer]struct{}
	heldPackets int
	heldBytes   int
}

// indexed is what an index in a message names. The session is nil during the handshake.
type indexed struct {
	peer    *peer
	session *session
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

func (t *peerTable) findByIndex(index uint32) indexed {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byIndex[index]
}

// newIndex never returns 0, which in a note means none.
func (t *peerTable) newIndex(p *peer) uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	for random := make([]byte, 4); ; {
		rand.Read(random)
		if index := binary.LittleEndian.Uint32(random); index != 0 && t.byIndex[index].peer == nil {
			t.byIndex[index] = indexed{peer: p}
			return index
		}
	}
}

func (t *peerTable) file(s *session) *session {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.byIndex[s.Local] = indexed{s.peer, s}
	return s
}

func (t *peerTable) freeIndex(index uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byIndex, index)
}

// end forgets sessions, any of which may be nil.
func (t *peerTable) end(sessions ...*session) {
	for _, s := range sessions {
		if s != nil {
			t.freeIndex(s.Local)
		}
	}
}

// ensure returns m's peer, and makes it if need be. It will not be dropped as idle for a while.
func (t *Tunnel) ensure(m *roster.Member) *peer {
	now := t.uptime()
	t.peers.mu.Lock()
	defer t.peers.mu.Unlock()
	p := t.peers.byKey[m.Key]
	if p == nil {
		p = &peer{key: m.Key, tunnel: m.Tunnel, phone: m.Phone(), life: mathrand.Uint64(), identity: t.identities[0]}
		p.used.set(now)
		p.jar.Init(m.Tunnel)
		if p.phone {
			t.recall(p)
		} else {
			p.remote.Store(&packet.Remote{Key: m.Key})
		}
		if t.peers.byKey[m.Key] = p; len(t.peers.byKey) == 1 {
			signal(t.peopled)
		}
	}
	p.sought = now
	return p
}

// remove takes p out of the table if it was last sought before a time.
func (t *peerTable) remove(p *peer, before time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.gone = p.sought < before; p.gone {
		delete(t.byKey, p.key)
	}
	return p.gone
}

// drop forgets a peer, its keys and the packets that wait for it.
func (t *Tunnel) drop(p *peer) { t.dropUnsought(p, math.MaxInt64) }

func (t *Tunnel) dropUnsought(p *peer, since time.Duration) {
	t.act(p, func(time.Duration) {
		if t.peers.remove(p, since) {
			t.stopAsking(p)
			t.peers.end(p.previous, p.current.Swap(nil), p.unproven.Swap(nil))
			p.previous = nil
			t.counts.drop(ErrNoSession, len(t.peers.release(p)))
		}
	})
}
