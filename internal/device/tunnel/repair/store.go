package repair

import (
	"sync"
	"time"
)

const (
	// maxStored is the bytes that a Store holds. Past that the oldest go first.
	maxStored = 32 << 20
	// keptFor covers the farthest path's round trip, a queue and the spacing of the tries.
	keptFor = farthest + time.Second
	// bookkeeping is about what a packet's record takes, in bytes.
	bookkeeping = 256
	// A peer earns one repeat for every earnedBy packets that are kept for it, and has freeRepeats to begin with.
	earnedBy, freeRepeats = 3, 256
)

// A Store holds the messages that one device has lately sent, each as a parcel of type P. Peers are told apart by a K.
// The zero value is ready for use, by any goroutine.
type Store[K comparable, P any] struct {
	mu       sync.Mutex
	byName   map[name[K]]*stored[K, P]
	accounts map[K]*account
	// order has the oldest first.
	order []*stored[K, P]
	bytes int
}

type name[K comparable] struct {
	peer K
	ID
}

type stored[K comparable, P any] struct {
	name[K]
	parcel        P
	at            time.Duration
	size, repeats int
}

// An account bounds what one peer can have sent again. It lasts while anything is kept for the peer.
type account struct{ kept, owed int }

// Keep takes a message that is leaving, whose parcel has size bytes. It reports whether the Store was empty.
func (s *Store[K, P]) Keep(now time.Duration, peer K, id ID, size int, parcel P) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if first = len(s.order) == 0; first {
		s.byName, s.accounts = map[name[K]]*stored[K, P]{}, map[K]*account{}
	}
	a := s.accounts[peer]
	if a == nil {
		a = new(account)
		s.accounts[peer] = a
	}
	a.kept, a.owed = a.kept+1, max(a.owed-1, 0)
	m := &stored[K, P]{name: name[K]{peer, id}, parcel: parcel, at: now, size: size + bookkeeping}
	s.byName[m.name], s.order, s.bytes = m, append(s.order, m), s.bytes+m.size
	s.trim(now)
	return first
}

func (s *Store[K, P]) trim(now time.Duration) {
	for len(s.order) > 0 && (s.bytes > maxStored || now-s.order[0].at > keptFor) {
		m := s.order[0]
		s.order[0], s.order, s.bytes = nil, s.order[1:], s.bytes-m.size
		delete(s.byName, m.name)
		if s.accounts[m.peer].kept--; s.accounts[m.peer].kept == 0 {
			delete(s.accounts, m.peer)
		}
	}
}

// Sweep forgets what is too old to be asked for, and reports whether anything is left.
func (s *Store[K, P]) Sweep(now time.Duration) (more bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.trim(now); len(s.order) == 0 {
		s.order, s.byName, s.accounts = nil, nil, nil
	}
	return len(s.order) > 0
}

// Repeat returns the parcels of those messages that it has, and that the peer may have again.
func (s *Store[K, P]) Repeat(now time.Duration, peer K, ids []ID) (parcels []P) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trim(now)
	for _, id := range ids {
		m, a := s.byName[name[K]{peer, id}], s.accounts[peer]
		if m != nil && m.repeats < mostTries && a.owed < freeRepeats*earnedBy {
			m.repeats, a.owed = m.repeats+1, a.owed+earnedBy
			parcels = append(parcels, m.parcel)
		}
	}
	return parcels
}
