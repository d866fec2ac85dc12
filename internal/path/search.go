package path

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/view"
)

const (
	// doubtAfter unanswered packets, a route is checked. An idle QUIC link sends at
	// most two in a row, an acknowledgement and a digest, so it never is.
	doubtAfter = 3
	// fresh is how long after hearing a peer one message is trusted to reach it.
	fresh = 12 * time.Second
	// persistence is how long a search outlasts the need for it.
	persistence = 8 * time.Second
	// lostAfter this long without an answer, a route is no longer reported.
	lostAfter = 3 * time.Second

	// goneAfter this long in which every search has failed, a peer is likely to stay away for days.
	goneAfter = time.Minute

	// earlyTries take about a second and a half, after which a search is likely to fail.
	earlyTries = 4

	firstGap, longestGap = 250 * time.Millisecond, 2 * time.Second
	wideAtMost           = 4 * time.Second

	// maxHeldOther is shared by QUIC, WireGuard, this package's own messages and what it relays.
	maxHeld, maxHeldOther = 3, 8
)

// A search looks for a route to one peer. It first tries what is cheap and
// likely, and goes wide if that fails: lookups, relays, then TCP.
type search struct {
	began, next time.Duration
	attempts    int
	// lazy is set while hearing anything from the peer would settle the doubt.
	lazy bool
	// queued is the budget that the search is waiting for, and granted is set once it has paid.
	queued  *budget
	granted bool
	// spent is when it made the one attempt that a peer gets while it is gone, or 0.
	spent time.Duration
	// strayed is set once this attempt has followed a reply from an unexpected address.
	strayed bool
	// held has the newest packets, which are sent again if they may have been lost.
	held []held
	// done is made by a caller that waits, and closed when a route is found.
	done chan struct{}
}

type held struct {
	channel Channel
	packet  []byte
	lease   *view.View
}

// hold keeps the newest few packets of each channel. Older ones have mostly been
// retried since, and would arrive as a burst of duplicates.
func (s *search) hold(channel Channel, packet []byte, lease *view.View) {
	room, same := maxHeldOther, func(h held) bool { return h.channel == channel }
	if channel >= firstChannel {
		room = maxHeld
	}
	for _, h := range s.held {
		if same(h) {
			room--
		}
	}
	if room == 0 {
		oldest := slices.IndexFunc(s.held, same)
		s.held = slices.Delete(s.held, oldest, oldest+1)
	}
	s.held = append(s.held, held{channel, packet, lease})
}

// patience is how long p may take to answer.
func (m *Mux) patience(p *peer) time.Duration {
	rtt := max(p.rtt, p.lag.get(m.now))
	if _, near := m.lan.addr(p.key); rtt == 0 && !near {
		rtt = m.uplink.rtt
	}
	return firstGap + min(2*rtt, longestGap)
}

// seek starts a search for p, after a delay in which hearing from it is enough.
func (m *Mux) seek(p *peer, delay time.Duration) {
	if s := p.search; s != nil && (delay > 0 || !s.lazy || s.queued != nil) {
		s.lazy = s.lazy && delay > 0
		switch {
		case s.queued == &m.routine && m.pressed(p):
			s.queued, s.attempts = nil, 0
			m.attempt(p)
		case s.queued != nil || s.spent == 0:
		case !m.gone(p) || p.route == route{} && m.now-s.spent > firstGap: // with a route, the packet itself is a try
			m.attempt(p)
		}
		return
	}
	if p.search == nil {
		p.search = &search{}
		m.busy[p] = struct{}{}
	}
	s := p.search
	s.began, s.next, s.lazy = m.now, m.now+delay, delay > 0
	if m.due(s.next) {
		m.attempt(p)
	}
}

// likely reports whether p's route probably still works. A NAT closes on one that is idle.
func (m *Mux) likely(p *peer) bool {
	return p.reachable() && (p.open || m.now-p.heard < 2*fresh || m.onLink(p.route.addr) || p.route.relay != nil)
}

// gone reports whether p has long been silent while others answer, and nothing presses.
func (m *Mux) gone(p *peer) bool {
	return p.lost && m.now-max(p.lostAt, p.heard, m.uplink.recheckedAt) > goneAfter && m.now-m.uplink.heard < fresh && !m.pressed(p)
}

// late reports whether the likely ways to p have failed, in this search or for long before it.
func (m *Mux) late(p *peer) bool {
	return p.search == nil || p.search.attempts >= earlyTries || p.lost && m.now-p.lostAt > goneAfter
}

// ends reports whether p's search has no more reason to go on.
func (m *Mux) ends(p *peer) bool {
	s := p.search
	tried := s.attempts > 0 || s.queued == &m.routine
	return s.lazy && p.heard > s.began || tried && m.now-p.wanted > persistence || m.view.IsBarred(p.key)
}

// attempt takes a search's next step.
func (m *Mux) attempt(p *peer) {
	s := p.search
	if m.ends(p) {
		if p.search = nil; !p.lost && s.attempts > 0 && p.heard < s.began {
			p.lost, p.lostAt = true, m.now
		}
		if s.lazy && p.heard > s.began && p.unanswered >= doubtAfter {
			m.seek(p, m.patience(p))
		}
		return
	}
	if !m.takeTurn(p) {
		return
	}
	s.lazy, s.strayed = false, false
	if s.attempts == 0 {
		s.began = m.now
	}
	s.attempts++
	s.next = m.now + min(m.patience(p)<<min((s.attempts-1)/2, 3), max(longestGap, m.patience(p)))
	if s.spent = 0; m.gone(p) { // it tries once, and then only waits for news
		s.spent, s.attempts, s.next = m.now, max(s.attempts, earlyTries), m.now+persistence+2*grain
	}
	m.wake(s.next)
	if m.now-max(s.began, p.heard) > lostAfter {
		m.lose(p)
	}

	if p.route != (route{}) {
		m.ping(p, p.route, probe{Opening: true})
		m.remeasure(p)
	}
	if s.attempts == 1 && m.likely(p) {
		return
	}
	if near, ok := m.lan.addr(p.key); ok && s.attempts == 1 {
		m.pingAll(p, []netip.AddrPort{near})
		return
	}
	addrs := m.candidates(p)
	m.pingAll(p, addrs)
	switch {
	case s.spent != 0 && !p.absent.take(m.now, goneAfter, goneAfter):
		m.dial(p) // where UDP is blocked, that is its address
	case s.attempts == 1 && len(addrs) == 0 && p.route == route{}:
		m.lookUp(p, false)
	case s.attempts == 1 && p.open:
		m.dial(p)
	case p.wide.take(m.now, m.patience(p), wideAtMost):
		m.lookUp(p, true)
		m.callOut(p, s.attempts < earlyTries)
		if !p.open || m.late(p) || m.blocked() {
			m.tryRelays(p)
		}
		m.dial(p)
	}
}

// pingAll pings the addresses other than the one in use.
func (m *Mux) pingAll(p *peer, addrs []netip.AddrPort) {
	for _, addr := range addrs {
		if addr != p.route.addr {
			m.ping(p, route{addr: addr}, probe{Opening: true})
		}
	}
}

// learned tries p's addresses at once, when news of them comes during a search.
func (m *Mux) learned(p *peer) {
	if p.search == nil || p.search.lazy || m.enter(p) {
		return
	}
	if s := p.search; s.queued == nil { // it may have been waiting for a slow holder
		s.next = min(s.next, m.now+max(longestGap, m.patience(p)))
		m.wake(s.next)
	}
	if p.route != (route{}) {
		m.ping(p, p.route, probe{Opening: true})
	}
	m.pingAll(p, m.candidates(p))
	if !p.open {
		m.tryRelays(p)
	}
	m.dial(p)
}

// lose marks p's route dead. Packets still go there, since nothing better is known.
func (m *Mux) lose(p *peer) {
	if p.lost {
		return
	}
	p.lost, p.lostAt = true, m.now
	if !m.lostNeighbour(p.key) {
		m.missedOutside(p)
	}
	if slices.Contains(m.self.holds, p) || slices.Contains(m.self.doors, p.key) {
		m.review(0)
	}
}

// found ends any search for p, now that its route has answered.
func (m *Mux) found(p *peer, changed bool) {
	s := p.search
	if s == nil {
		return
	}
	p.search = nil
	if changed && !m.onLink(p.route.addr) {
		m.earn(p, budgetPerRoute)
	}
	if s.done != nil {
		close(s.done)
	}
	// A relay drops what comes from a NAT's new port, until that has answered a challenge.
	if changed || s.attempts > 1 || p.route.relay != nil {
		m.resend(p, s)
	}
}

func (m *Mux) resend(p *peer, s *search) {
	for _, h := range s.held {
		if h.lease != nil && !h.lease.Leased(m.config.Clock.Now()) {
			continue
		}
		n := p.need()
		n.channel = h.channel
		m.write(m.postOn(p, p.route, h.packet, n))
	}
}

// recheck restarts the searches under way, and checks every route that is in use.
func (m *Mux) recheck() {
	m.pressing.add(m.now, restingBudget)
	m.routine.add(m.now, restingBudget)
	m.wake(m.now + grain)
	var active []*peer
	for _, p := range m.peers {
		if p.search != nil || m.now-max(p.heard, p.wantedHere) < 2*fresh && p.reachable() {
			active = append(active, p)
		}
		p.wide, p.upgrade, p.rival = backoff{}, backoff{}, backoff{}
	}
	// Relays go first, since they must learn the new address before they forward anything.
	rank := func(p *peer) int {
		if p.route == (route{}) {
			return costLoop
		}
		return m.cost(p, p.route)
	}
	slices.SortFunc(active, func(a, b *peer) int { return rank(a) - rank(b) })
	for _, p := range active {
		if p.search == nil {
			m.demand(p, m.own())
			m.seek(p, 0)
		} else {
			s := p.search
			s.began, s.attempts, s.lazy, s.queued = m.now, min(s.attempts, 1), false, nil
			m.attempt(p)
		}
	}
}
