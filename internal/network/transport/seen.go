package transport

import (
	"sync"
	"time"
)

const (
	// A generation lasts until it is both leastAge old and holds leastSeen messages, or until it holds
	// mostSeen. So memory grows only with a sender's rate, and a recording gets through once, not in a loop.
	leastSeen, mostSeen = 256, 1 << 17
	leastAge            = time.Hour
)

// seen remembers two generations of one sender's messages, by their authentication tags. Nonces
// are random, so that a restored disk or snapshot cannot repeat one, and there is no counter to go by.
type seen struct {
	mu         sync.Mutex
	young, old map[uint64]struct{}
	began      time.Duration
}

// add reports whether a message is new. Keys are free, so only a member's generation may grow.
func (s *seen) add(now time.Duration, tag uint64, member bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, held := s.young[tag]; held {
		return false
	}
	_, held := s.old[tag]
	spent := len(s.young) >= leastSeen && (!member || now-s.began >= leastAge)
	if s.young == nil || spent || len(s.young) == mostSeen {
		s.young, s.old, s.began = map[uint64]struct{}{}, s.young, now
	}
	s.young[tag] = struct{}{} // a replay too, so that it is remembered while it goes on
	return !held
}
