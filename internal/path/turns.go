package path

import (
	"slices"
	"time"
)

// Searches share a budget, counted in packets. It refills slowly by itself and quickly
// with answers, as TCP's window does. So a thousand live peers are found in seconds,
// and a thousand dead ones cannot fill a clinic's uplink.
const (
	budgetPerSecond = 30
	// budgetPerAnswer repays a check exactly: one attempt and one probe.
	budgetPerAnswer = 2
	// budgetPerRoute repays a search through NATs, in which most packets go unanswered.
	budgetPerRoute     = 20
	maxBudget, maxDebt = 150, 100
	// reserve is kept from searches that have long been failing, for those that are new.
	reserve = 50

	turnsEvery = 100 * time.Millisecond
)

// The queues of searches, in the order in which they are served.
const (
	firstTry = iota
	earlyTry
	lateTry
	queues
)

// A turn is a search's place in a queue.
type turn struct {
	peer   *peer
	search *search
}

type turns struct {
	queues [queues][]turn
	// budget was last brought up to date at filled.
	budget float64
	filled time.Duration
}

// earn adds to the budget, or spends from it.
func (m *Mux) earn(packets float64) {
	t := &m.turns
	t.budget = min(t.budget+(m.now-t.filled).Seconds()*budgetPerSecond, maxBudget)
	t.budget, t.filled = min(max(t.budget+packets, -maxDebt), maxBudget), m.now
	if packets > 0 && len(t.queues[firstTry])+len(t.queues[earlyTry]) > 0 {
		m.wake(m.now + grain)
	}
}

// afford pays for one attempt, if the budget allows it.
func (m *Mux) afford(queue int) bool {
	if m.earn(0); m.turns.budget < 1 || queue == lateTry && m.turns.budget < reserve {
		m.wake(m.now + turnsEvery)
		return false
	}
	m.earn(-1)
	return true
}

// takeTurn reports whether p's search may act now, and otherwise queues it. Links
// never wait, since orders and leases travel on them.
func (m *Mux) takeTurn(p *peer) bool {
	s, queue := p.search, lateTry
	if s.attempts < 4 {
		queue = min(s.attempts, earlyTry)
	}
	ahead := slices.ContainsFunc(m.turns.queues[:queue+1], func(q []turn) bool { return len(q) > 0 })
	if s.granted || slices.Contains(m.links, p) || !ahead && m.afford(queue) {
		s.granted = false
		return true
	}
	s.queued, s.next = true, never
	m.turns.queues[queue] = append(m.turns.queues[queue], turn{p, s})
	return false
}

// serveTurns lets queued searches act. One that has ended, or is about to, costs nothing.
func (m *Mux) serveTurns() {
	for queue := range m.turns.queues {
		for q := &m.turns.queues[queue]; len(*q) > 0; {
			t := (*q)[0]
			live := t.peer.search == t.search && t.search.queued
			if live && !m.ends(t.peer) && !m.afford(queue) {
				return
			}
			if *q = (*q)[1:]; live {
				t.search.queued, t.search.granted = false, true
				m.attempt(t.peer)
			}
		}
		m.turns.queues[queue] = nil
	}
}
