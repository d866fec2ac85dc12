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
	if p.record == nil || p.route.addr.Addr().IsPrivate() {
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
		if !m.view.Known(key) {
			continue
		}
		relay := m.peer(key)
		usable := relay != nil && relay != p && !relay.lost && m.oneHop(relay) && !p.shuns(relay)
		if usable && (best.relay == nil || relay == p.route.relay) {
			best.relay = relay
		}
	}
	return best, best.relay != nil
}

// oneHop reports whether a message for relay would go straight to it. One that last spoke
// through this device's own relay is still routed that way, until resume turns it back.
func (m *Mux) oneHop(relay *peer) bool {
	return relay.route.relay == nil || relay.open && m.now-relay.heard > fresh && relay.search == nil && m.enterable(relay)
}

func (m *Mux) enterable(p *peer) bool {
	_, ok := m.entrance(p)
	return ok && !p.lost
}

// resume readies an idle route for a message.
func (m *Mux) resume(p *peer) {
	m.rested(p)
	punched := p.route.addr.IsValid() && m.now-p.heard < 2*fresh
	if r, ok := m.entrance(p); ok && !punched && !p.lost && p.search == nil {
		m.adopt(p, r)
	}
}

// enter sends what a search for p holds, as soon as a new record shows a way in. A tunnel
// is worth the rest of the search.
func (m *Mux) enter(p *peer) bool {
	s := p.search
	r, ok := m.entrance(p)
	if !ok || p.open || s.forTunnel() || s.done != nil || p.need().relayed {
		return false
	}
	m.adopt(p, r)
	if p.search, p.lost, p.unanswered = nil, false, 0; len(s.held) > 0 {
		m.seek(p, m.patience(p))
		p.search.held = s.held
		m.resend(p, s)
	}
	return true
}

func (s *search) forTunnel() bool {
	return slices.ContainsFunc(s.held, func(h held) bool { return h.channel == Tunnel || isTunnel(h.packet) })
}

// follow takes in that a message from p has come through a relay that this device itself names,
// and turns an idle route that way. Only that relay could replay it, so it needs no challenge.
func (m *Mux) follow(p *peer, r route) (trusted bool) {
	if m.cost(p, r) >= costShunned {
		return false
	}
	m.prove(p, r)
	if m.now-p.heard > fresh && !m.onLink(p.route.addr) {
		m.adopt(p, r)
	}
	return true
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
	m.prove(p, r)
	p.route, p.mtu = r, mtu{limit: m.initialLimit(r)}
	p.seen = netip.AddrPort{}
	if r.addr.IsValid() || was.addr.IsValid() {
		p.upgrade, p.rival = backoff{}, backoff{}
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
