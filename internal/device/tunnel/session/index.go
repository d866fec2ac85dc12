package session

import (
	"crypto/rand"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/wire"
)

type peerTable struct {
	mu      sync.RWMutex
	byKey   map[wire.Key]*Peer
	byIndex map[uint32]indexed
	// waiting holds the peers that have staged packets, stagedPackets their number and stagedBytes their size.
	waiting       map[*Peer]struct{}
	stagedPackets int
	stagedBytes   int
}

// indexed is what an index in a message names. The session is nil during the handshake.
type indexed struct {
	peer    *Peer
	session *Session
}

func (t *peerTable) all() []*Peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return slices.Collect(maps.Values(t.byKey))
}

func (t *peerTable) any() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return len(t.byKey) > 0
}

func (t *peerTable) find(key wire.Key) *Peer {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byKey[key]
}

func (t *peerTable) findByIndex(index uint32) indexed {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.byIndex[index]
}

// newIndex never returns 0, which in an envelope means none.
func (t *peerTable) newIndex(p *Peer) uint32 {
	t.mu.Lock()
	defer t.mu.Unlock()
	for random := make([]byte, 4); ; {
		rand.Read(random)
		if index := p.tag(binary.LittleEndian.Uint32(random)); index != 0 && t.byIndex[index].peer == nil {
			t.byIndex[index] = indexed{peer: p}
			return index
		}
	}
}

func (t *peerTable) file(s *Session) *Session {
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
func (t *peerTable) end(sessions ...*Session) {
	for _, s := range sessions {
		if s != nil {
			t.freeIndex(s.Local)
		}
	}
}

// remove takes p out of the table if it was last sought before a time.
func (t *peerTable) remove(p *Peer, before time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.gone = p.sought < before; p.gone {
		delete(t.byKey, p.key)
	}
	return p.gone
}
