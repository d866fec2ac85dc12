package path

import (
	"maps"
	"net/netip"
	"time"

	"qmesh/internal/view"
)

// Every timer runs on the monotonic clock, and no packet carries the time of day.
const (
	// choresEvery is how often an idle Mux wakes.
	choresEvery = 5 * time.Second
	// settle lets a burst of changes end before this device's record is signed
	// again, and keeps that work away from the spread of a removal.
	settle = 150 * time.Millisecond
	// grain batches timers that fall close together.
	grain = 10 * time.Millisecond
)

// wake makes tick run no later than at.
func (m *Mux) wake(at time.Duration) {
	// A tick visits every busy peer, so with many of them it comes less often.
	at = max(at, m.tickedAt+time.Duration(len(m.busy))*50*time.Microsecond)
	if at < m.timerAt-grain && m.ctx.Err() == nil {
		m.timerAt = at
		m.timer.Reset(at - m.now)
	}
}

// review brings the next round of chores forward.
func (m *Mux) review(within time.Duration) {
	m.choresAt = min(m.choresAt, m.now+within)
	m.wake(m.choresAt)
}

// due reports whether a deadline has come, and otherwise arranges to wake for it.
func (m *Mux) due(at time.Duration) bool {
	if at > m.now+grain {
		m.wake(at)
		return false
	}
	return true
}

func (m *Mux) tick() {
	m.lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	m.timerAt, m.tickedAt = never, m.now
	if m.due(m.choresAt) {
		m.choresAt = m.now + choresEvery
		m.chores()
		m.wake(m.choresAt)
	}
	for p := range m.busy {
		if p.search != nil && m.due(p.search.next) {
			m.attempt(p)
		}
		if p.mtu.deadline != 0 && m.due(p.mtu.deadline) {
			m.concludeMTU(p)
		}
		if p.search == nil && p.mtu.deadline == 0 {
			delete(m.busy, p)
		}
	}
	m.serveTurns(&m.pressing)
	m.serveTurns(&m.routine)
	m.watchUplink()
	m.announce()
	m.flushLookups()
	m.flushNews()
}

func (m *Mux) chores() {
	if slept := m.config.Clock.Now().Slept; slept-m.slept >= view.WakeGap {
		m.slept = slept
		m.readAddrs()
		m.moved()
	}
	m.describeSelf()
	m.publish()
	m.stock()
	m.save()
	m.forgetNeighbours()
	if m.now-m.sweptAt > time.Minute {
		m.sweep(2 * time.Minute)
		maps.DeleteFunc(m.plain, func(_ netip.AddrPort, at time.Duration) bool { return m.now-at > 10*time.Minute })
		maps.DeleteFunc(m.names, func(_ string, r *resolution) bool { return m.now-r.at > time.Hour })
		m.forgetTwins()
		m.pieces = reassembly{}
	}
}
