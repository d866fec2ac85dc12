package path

import (
	"net/netip"
	"slices"
	"time"
)

// uplink is what this device knows of its way out of the LAN.
type uplink struct {
	// heard is when a packet last came from outside, and heardUDP when one did over UDP.
	heard, heardUDP time.Duration
	// seen holds the last two addresses that outsiders saw this device at, newest first.
	// Two, so that one liar cannot prevent punching.
	seen      [2]netip.AddrPort
	lastSeen4 netip.AddrPort
	seenAt    time.Duration
	// askedAt and recheckedAt pace what an outsider can prompt.
	askedAt, recheckedAt time.Duration
	// rtt is a running mean over outsiders, and stands in for a peer's that is not known yet.
	rtt time.Duration
	// flow is the peer whose tunnel traffic last came in, at flowAt.
	flow   *peer
	flowAt time.Duration
	// doubted is when a search failed with nothing heard from outside, and down is set
	// if no open voucher answers either. One is tried at retryAt, and over TCP from dialAt.
	doubted, retryAt, dialAt time.Duration
	down                     bool
	// overTCP is set if the last answer came that way.
	overTCP bool
	turn    int
}

const (
	// stalled is how long everything may fall silent during a download before the
	// route is checked. A NAT that changes address tells nobody, and a device that
	// is only receiving would otherwise never find out.
	stalled = 1100 * time.Millisecond
	// keepaliveSize is the length of WireGuard's empty packet.
	keepaliveSize = 32
)

// moved starts afresh after this machine has lost an address, or has slept.
func (m *Mux) moved() {
	m.uplink = uplink{recheckedAt: m.now, down: m.uplink.down}
	clear(m.lan.neighbours)
	m.closeDialled()
	m.gained()
}

// gained looks for what a new address has brought within reach.
func (m *Mux) gained() {
	m.lan.startAsking()
	m.recheck()
	m.self.published, m.self.signing = nil, backoff{}
	m.review(settle)
	m.wake(m.now)
	m.notify()
}

// whereabouts lists the addresses to give a peer for punching.
func (m *Mux) whereabouts() []netip.AddrPort {
	addrs := m.localAddrs()
	for _, seen := range m.uplink.seen {
		if seen.IsValid() {
			addrs = appendNew(addrs, seen)
		}
	}
	return addrs
}

// reachedOutside notes that p, beyond the LAN, answered a probe that it saw come from seen.
func (m *Mux) reachedOutside(p *peer, seen netip.AddrPort) {
	u := &m.uplink
	u.rtt += (p.rtt - u.rtt) / 4
	// What searches have spent so far went on UDP, and told them nothing.
	if m.blocked() && !u.overTCP {
		u.down = true
	}
	u.overTCP = p.route.stream != nil
	rebound := false
	if (m.worthTrying(seen) || m.isOwn(seen.Addr())) && m.view.Known(p.key) {
		// A new port is news only on a route that has been kept open.
		hold := slices.Contains(m.self.holds, p)
		rebound = p.seen.IsValid() && p.seen != seen && (p.seen.Addr() != seen.Addr() || hold)
		if p.seen != seen && (hold || !u.seen[0].IsValid()) {
			m.review(settle)
		}
		if seen != u.seen[0] {
			u.seen = [2]netip.AddrPort{seen, u.seen[0]}
		}
		if seen.Addr().Is4() {
			u.lastSeen4 = seen
		}
		p.seen, u.seenAt = seen, m.now
	}
	if !u.down && (!rebound || m.now-u.recheckedAt < longestGap) {
		return
	}
	if u.down {
		for _, pub := range m.self.published {
			if !pub.held {
				pub.retry = backoff{}
			}
		}
		if m.self.voucher {
			m.broadcast(askUplink, 0)
		}
		m.review(settle)
		m.notify()
	}
	u.down, u.recheckedAt = false, m.now
	m.recheck()
}

// missedOutside notes that a search beyond the LAN is getting no answer.
func (m *Mux) missedOutside(p *peer) {
	if m.uplink.heard < p.search.began && !m.uplink.down && m.uplink.doubted == 0 {
		m.uplink.doubted, m.uplink.retryAt = m.now, max(m.now, p.search.began+dialAfter)
		m.wake(m.uplink.retryAt)
	}
}

// refreshOutside asks an open voucher for this device's outside address, if that may have
// changed. A device whose links are all on its LAN has no other way to know.
func (m *Mux) refreshOutside() {
	if u := &m.uplink; m.now-u.seenAt > fresh && m.now-u.askedAt > firstGap {
		u.askedAt = m.now
		m.pingOutside()
	}
}

// pingOutside sends one probe to an open voucher beyond the LAN, taking each in turn,
// and returns it. It returns nil if there is none.
func (m *Mux) pingOutside() *peer {
	open := m.openVouchers()
	if len(open) == 0 {
		open = m.self.hinted
	}
	for range open {
		m.uplink.turn++
		p := open[m.uplink.turn%len(open)]
		if _, near := m.lan.addr(p.key); near {
			continue
		}
		addrs := m.candidates(p)
		switch {
		case p.route.addr.IsValid() || p.route.stream != nil:
			m.ping(p, p.route, probe{Opening: true})
		case len(addrs) > 0:
			m.ping(p, route{addr: addrs[m.uplink.turn/len(open)%len(addrs)]}, probe{Opening: true})
		default:
			continue
		}
		return p
	}
	return nil
}

func (m *Mux) heardFlow(p *peer) {
	if u := &m.uplink; !m.loopback && !m.onLink(p.route.addr) {
		u.flow, u.flowAt = p, m.now
		m.wake(m.now + stalled)
	}
}

// watchUplink checks a download that has stopped, and keeps trying a dead uplink so
// that its return is noticed within seconds.
func (m *Mux) watchUplink() {
	u := &m.uplink
	switch p := u.flow; {
	case p == nil:
	case m.now-u.flowAt > 2*stalled:
		u.flow = nil
	case m.due(max(u.heard, u.flowAt) + stalled):
		u.flow = nil
		m.demand(p, need{at: m.now, pressing: true})
		m.seek(p, 0)
	}
	if u.doubted == 0 && !u.down {
		return
	}
	if !u.down && u.heard > u.doubted {
		u.doubted = 0
		return
	}
	if m.due(u.retryAt) {
		if u.doubted != 0 && m.now-u.doubted > lostAfter {
			u.down, u.doubted = true, 0
		}
		u.retryAt = m.now + time.Second
		if u.down && m.gatewayNearby() {
			u.retryAt += 4 * time.Second // it says when the uplink is back
		}
		m.wake(u.retryAt)
		switch p := m.pingOutside(); {
		case p == nil:
			u.down, u.doubted = false, 0
		case !u.down || m.now >= u.dialAt: // it may be only UDP that is down
			u.dialAt = m.now + 3*(u.retryAt-m.now)
			m.dialNow(p)
		}
	}
}
