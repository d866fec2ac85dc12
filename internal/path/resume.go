package path

import (
	"net/netip"
	"slices"
)

// Vouchers exchange a message or two an hour with each of the others, and by then every
// NAT between them has closed. A search for each would cost ten times the message. So the
// first message after a silence goes the one way that its receiver keeps open, and the
// reply comes back the way it came. If no reply comes, a search follows as usual.

// entrance returns the way to p that stays open while the pair is idle, if one is known.
func (m *Mux) entrance(p *peer) (route, bool) {
	if p.lost || p.search != nil || p.record == nil || p.route.addr.Addr().IsPrivate() {
		return route{}, false
	}
	if _, near := m.lan.addr(p.key); near || m.onLink(p.route.addr) {
		return route{}, false
	}
	if p.open {
		i := slices.IndexFunc(p.proven, func(r route) bool { return r.addr.IsValid() })
		if i < 0 || p.route.relay == nil || m.blocked() {
			return route{}, false
		}
		return p.proven[i], true
	}
	var best route
	for _, key := range p.record.Via {
		relay := m.find(key)
		usable := relay != nil && relay.reachable() && relay.route.relay == nil && !m.view.IsBarred(key) && !p.shuns(relay)
		if usable && (best.relay == nil || relay == p.route.relay) {
			best.relay = relay
		}
	}
	return best, best.relay != nil
}

func (m *Mux) enterable(p *peer) bool {
	_, ok := m.entrance(p)
	return ok
}

// resume readies an idle route for a message.
func (m *Mux) resume(p *peer) {
	m.rested(p)
	punched := p.route.addr.IsValid() && m.now-p.heard < 2*fresh
	if r, ok := m.entrance(p); ok && !punched {
		m.adopt(p, r)
	}
}

// follow turns an idle route to r, which p has proven and a message has just come by. Messages
// can be replayed, so it does that only for a relay that this device itself names.
func (m *Mux) follow(p *peer, r route) {
	if m.now-p.heard <= fresh {
		return
	}
	m.rested(p)
	if slices.Contains(m.self.holds, r.relay) && !m.onLink(p.route.addr) && m.cost(p, r) < costShunned {
		m.adopt(p, r)
	}
}

// rested notes the end of a silence.
func (m *Mux) rested(p *peer) {
	if state := p.relaying; state != nil {
		state.carried = 0 // only a run of packets is worth punching for
		if m.now-state.shunnedAt > shunFor {
			state.shunned = nil
		}
	}
}

// adopt makes r the route to p.
func (m *Mux) adopt(p *peer, r route) {
	was := p.route
	if r == was {
		return
	}
	p.route, p.mtu = r, mtu{limit: m.initialLimit(r)}
	p.seen = netip.AddrPort{}
	if r.addr.IsValid() || was.addr.IsValid() {
		p.upgrade = backoff{}
	}
	if slices.Contains(m.links, p) || slices.Contains(m.self.holds, p) {
		m.review(settle)
	}
}

// resendThrough repeats what a relay dropped while it did not know this device's address.
func (m *Mux) resendThrough(relay *peer) {
	for p := range m.busy {
		if p.route.relay == relay && p.search != nil && p.search.lazy {
			m.resend(p, p.search)
		}
	}
}
