package path

import (
	"slices"
	"time"
)

const turnsEvery = 50 * time.Millisecond

// A turn is a search's place in a queue.
type turn struct {
	peer   *peer
	search *search
}

// The queues of searches, in the order in which they are served. With a thousand
// peers, any other order lets a few starve.
const (
	firstContact = iota
	secondTry
	checks
	queues
)

// takeTurn reports whether p's search may act now, and otherwise queues it. Links
// never wait, since orders and leases travel on them.
func (m *Mux) takeTurn(p *peer) bool {
	s := p.search
	if s.granted || slices.Contains(m.links, p) || m.waiting() == 0 && m.limits.attempts.AllowN(m.started.Add(m.now), 1) {
		s.granted = false
		return true
	}
	queue := checks
	if !p.reachable() && s.attempts < 3 {
		queue = min(s.attempts, secondTry)
	}
	s.queued, s.next = true, never
	m.turns[queue] = append(m.turns[queue], turn{p, s})
	m.wake(m.now + turnsEvery)
	return false
}

func (m *Mux) waiting() (n int) {
	for _, queue := range m.turns {
		n += len(queue)
	}
	return n
}

// serveTurns lets queued searches act. The last queue gets one turn in each round, so
// that a great many dead peers cannot keep a broken route from being repaired.
func (m *Mux) serveTurns() {
	for queue := checks; m.waiting() > 0; queue = slices.IndexFunc(m.turns[:], func(q []turn) bool { return len(q) > 0 }) {
		if len(m.turns[queue]) == 0 {
			continue
		}
		t := m.turns[queue][0]
		wanted := t.peer.search == t.search
		if wanted && !m.limits.attempts.AllowN(m.started.Add(m.now), 1) {
			m.wake(m.now + turnsEvery)
			return
		}
		m.turns[queue] = m.turns[queue][1:]
		if wanted {
			t.search.queued, t.search.granted = false, true
			m.attempt(t.peer)
		}
	}
	m.turns = [queues][]turn{}
}
