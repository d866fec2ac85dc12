package path

import (
	"slices"
	"time"
)

// Searches share a budget, counted in packets. It refills slowly by itself and quickly
// with answers, as TCP's window does. So a thousand live peers are found in seconds,
// and a thousand dead ones cannot fill a clinic's uplink.
const (
	// A device's housekeeping has a budget of its own, which refills far more slowly:
	// it fails for days on end in a clinic that is cut off, on every device at once.
	pressingPerSecond, routinePerSecond = 20, 1
	// budgetPerAnswer repays a check exactly: one attempt and one probe.
	budgetPerAnswer = 2
	// budgetPerRoute repays a search through NATs, in which most packets go unanswered.
	budgetPerRoute = 20
	// A budget drifts back to restingBudget, since old answers say little about the network now.
	restingBudget, maxBudget, maxDebt = 60, 150, 20
	// reserve is kept from searches that have long been failing, for those that are new.
	reserve = 30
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

// A budget paces one class of searches.
type budget struct {
	perSecond float64
	// packets was last brought up to date at filled.
	packets float64
	filled  time.Duration
	queues  [queues][]turn
}

func (b *budget) add(now time.Duration, packets float64) {
	elapsed := (now - b.filled).Seconds()
	b.packets += min(max(restingBudget-b.packets, -2*pressingPerSecond*elapsed), b.perSecond*elapsed)
	b.packets, b.filled = min(max(b.packets+packets, -maxDebt), maxBudget), now
}

func (b *budget) waiting(upTo int) bool {
	return slices.ContainsFunc(b.queues[:upTo+1], func(q []turn) bool { return len(q) > 0 })
}

// pressed reports whether a tunnel, an order or a person is waiting for p.
func (m *Mux) pressed(p *peer) bool { return m.now-p.wantedSoon < persistence }

// budgetFor returns the budget that pays for reaching p. All of a voucher's work is pressing.
func (m *Mux) budgetFor(p *peer) *budget {
	if m.self.voucher || m.pressed(p) {
		return &m.pressing
	}
	return &m.routine
}

// earn adds to p's budget, or spends from it.
func (m *Mux) earn(p *peer, packets float64) {
	b := m.budgetFor(p)
	if b.add(m.now, packets); packets > 0 && b.waiting(lateTry) {
		m.wake(m.now + grain)
	}
}

// afford pays for one attempt, or arranges to wake when it could.
func (m *Mux) afford(b *budget, queue int) bool {
	b.add(m.now, 0)
	lack := 1 - b.packets
	if queue == lateTry {
		lack += reserve
	}
	if lack > 0 {
		m.wake(m.now + max(time.Duration(lack/b.perSecond*float64(time.Second)), 10*grain))
		return false
	}
	b.packets--
	return true
}

// takeTurn reports whether p's search may act now, and otherwise queues it. Links and
// holds never wait, since orders travel on them, and a first look on the LAN costs nothing.
func (m *Mux) takeTurn(p *peer) bool {
	s, b, queue := p.search, m.budgetFor(p), lateTry
	if s.attempts < earlyTries && (b == &m.pressing || !p.lost) {
		queue = min(s.attempts, earlyTry)
	}
	_, near := m.lan.addr(p.key)
	free := near && s.attempts == 0 || slices.Contains(m.links, p) || slices.Contains(m.self.holds, p) && !p.lost
	if s.granted || free || !b.waiting(queue) && m.afford(b, queue) {
		s.granted, s.queued = false, nil
		return true
	}
	if !near { // this search may not run for long enough to find that out
		m.missedOutside(p)
	}
	s.queued, s.next = b, never
	b.queues[queue] = append(b.queues[queue], turn{p, s})
	return false
}

// serveTurns lets queued searches act. One that has ended, or is about to, costs nothing.
func (m *Mux) serveTurns(b *budget) {
	for queue := range b.queues {
		for q := &b.queues[queue]; len(*q) > 0; {
			t := (*q)[0]
			live := t.peer.search == t.search && t.search.queued == b
			if live && !m.ends(t.peer) && !m.afford(b, queue) {
				return
			}
			if *q = (*q)[1:]; live {
				t.search.granted = true
				m.attempt(t.peer)
			}
		}
		b.queues[queue] = nil
	}
}
