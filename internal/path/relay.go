package path

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

const (
	// The longest waits between tries for a cheaper route. A try through NATs costs
	// as much as a link sends in a minute, so only a tunnel is worth many.
	idleUpgrade, busyUpgrade, leaveTCP = 30 * time.Minute, time.Minute, 20 * time.Second
	// maxShunned covers M-1 lying vouchers at the default M, and one more.
	maxShunned = 3
	// shunFor is how long an idle pair remembers them.
	shunFor = 6 * time.Hour
)

// relaying is the state that only a relayed peer needs.
type relaying struct {
	// data watches QUIC and WireGuard, and messages what is given to Send.
	data, messages watch
	shunned        []id
	shunnedAt      time.Duration
	punched        time.Duration
	turn           int
	// carried counts the packets sent since the last try for a cheaper route.
	carried int
}

func (p *peer) relayState() *relaying {
	if p.relaying == nil {
		p.relaying = &relaying{}
	}
	return p.relaying
}

func (p *peer) shuns(relay *peer) bool {
	return p.relaying != nil && slices.Contains(p.relaying.shunned, idOf(relay.key))
}

// forward passes on a packet that it cannot read, between two members.
func (m *Mux) forward(packet []byte, from *peer) {
	target, inner := unwrap(packet)
	if len(inner) == 0 {
		m.drop(wire.ErrMalformed)
		return
	}
	m.stats.Relayed.received(1, len(packet))
	if !m.view.Known(from.key) {
		m.drop(wire.ErrStranger)
		return
	}
	to := m.peers[target]
	if to == nil && packet[0] == typeIntroduce && m.view.Known(wire.Key(packet[1:])) {
		to = m.peer(wire.Key(packet[1:]))
	}
	switch {
	case to == nil || to == from:
		m.drop(errNoRoute)
	case m.view.IsBarred(to.key):
		m.drop(wire.ErrBarred)
	case !m.view.Known(to.key):
		m.drop(wire.ErrStranger)
	default:
		m.write(m.post(to, wrap(typeForwarded, idOf(from.key), inner), need{at: m.now, relayed: true}))
	}
}

func (m *Mux) receiveForwarded(packet []byte, relay *peer) delivery {
	claimed, inner := unwrap(packet)
	if _, depth := innermost(packet); len(inner) == 0 || depth > maxDepth {
		m.drop(wire.ErrMalformed)
		return delivery{}
	}
	if !relay.invited && !m.view.Known(relay.key) {
		m.drop(wire.ErrStranger)
		return delivery{}
	}
	from := origin{route: route{relay: relay}, claimed: claimed}
	if p := m.peers[claimed]; p != nil && slices.Contains(p.proven, from.route) {
		from.peer = p
	}
	return m.dispatch(inner, len(inner), from)
}

// tryRelays probes p through the members that it says can always reach it, the open ones
// first, since a door needs a relay of its own. This device's relays are tried too once
// that has failed: they may bridge IPv4 and IPv6, or TCP and UDP.
func (m *Mux) tryRelays(p *peer) {
	if m.loopback || p.need().relayed || p.record == nil && p.hints == nil {
		return
	}
	var keys []wire.Key
	late := m.late(p)
	if r := p.record; r != nil {
		if keys = slices.Clone(r.Via); len(keys) == 0 || late {
			keys = append(keys, r.Doors...)
		}
	}
	if late || m.blocked() {
		keys = append(keys, m.self.via...)
	}
	var relays []*peer
	for _, key := range keys {
		if relay := m.peer(key); relay != nil && relay != p && (!relay.reachable() || m.cost(p, route{relay: relay}) < costLoop) {
			relays = appendNew(relays, relay)
		}
	}
	state := p.relayState()
	// Vouchers seek each other all at once, for a message or two. Those that go on talking punch later.
	pr := probe{Opening: true}
	if !m.self.voucher || p.search == nil || p.search.forTunnel() || len(state.shunned) > 0 {
		pr = m.punchProbe(p)
	}
	for _, relay := range pick(relays, maxHolds, min(1+state.turn, 2), state.turn) {
		m.ping(p, route{relay: relay}, pr)
	}
	state.turn++
}

// pick chooses helpers for a search: up to ready that have a route, and up to sought that
// would need a search of their own. Each turn takes the next of each.
func pick(peers []*peer, ready, sought, turn int) (chosen []*peer) {
	for _, reachable := range []bool{true, false} {
		group := slices.DeleteFunc(slices.Clone(peers), func(p *peer) bool { return p.reachable() != reachable })
		count := sought
		if reachable {
			count = ready
		}
		for i := range min(count, len(group)) {
			chosen = append(chosen, group[(turn*count+i)%len(group)])
		}
	}
	return chosen
}

func (m *Mux) punchProbe(p *peer) probe {
	m.refreshOutside()
	return probe{Opening: true, Punch: m.whereabouts(), Shunned: p.relayState().shunned}
}

// joinPunch probes the addresses that p sent through a relay. It has just probed
// this device's, so each side's NAT takes the other's packet for a reply.
func (m *Mux) joinPunch(p *peer, pr probe) {
	state := p.relayState()
	if len(pr.Shunned) > 0 && len(pr.Shunned) <= maxShunned {
		state.shunned, state.shunnedAt = pr.Shunned, m.now
	}
	if !m.view.Known(p.key) || len(pr.Punch) > maxAddrs || m.now-state.punched < firstGap {
		return
	}
	state.punched = m.now
	m.refreshOutside()
	m.pingAll(p, slices.DeleteFunc(pr.Punch, func(a netip.AddrPort) bool { return !m.worthTrying(a) }))
}

// improve tries now and then for a cheaper route than p's relay or TCP connection.
func (m *Mux) improve(p *peer, tunnel bool) {
	state, u, most := p.relayState(), &p.upgrade, idleUpgrade
	switch state.carried++; {
	case p.route.stream != nil:
		most = leaveTCP
	case tunnel || state.carried > 100:
		most = busyUpgrade
	case state.carried < 8 && !p.shuns(p.route.relay): // cheaper to relay than to punch for
		return
	}
	if u.gap > most {
		*u = backoff{at: u.at - u.gap + most, gap: most}
	}
	first := m.patience(p)
	if most == idleUpgrade && u.gap > 2*first { // three tries to punch have failed
		first = most
	}
	// A route that works can wait to be bettered until new searches have had their turn.
	b := m.budgetFor(p)
	if b.add(m.now, 0); b.packets < 1 || b.waiting(earlyTry) || !u.take(m.now, first, most) {
		return
	}
	state.carried = 0
	m.pingAll(p, m.candidates(p))
	if p.route.relay == nil {
		return
	}
	shunned := p.shuns(p.route.relay) // the lookups that go out below may turn p's route
	if p.record == nil || shunned {
		m.lookUp(p, true)
	}
	if shunned {
		m.tryRelays(p)
	}
	m.ping(p, p.route, m.punchProbe(p))
}

// watchRelay notices a relay that passes probes and withholds everything else. QUIC
// acknowledges at once, WireGuard within 10 s, and most messages have a reply.
func (m *Mux) watchRelay(p *peer, inner []byte, n need) {
	if p.route.relay == nil {
		return
	}
	state, wait, withheld := p.relayState(), lostAfter+2*p.rtt, false
	switch {
	case isTunnel(inner):
		withheld = state.data.overdue(m.now, wait+10*time.Second)
	case isLink(inner):
		withheld = state.data.overdue(m.now, wait)
	case n.channel >= firstChannel && n.channel != Tunnel:
		// Unless a probe has been answered meanwhile, p may just be off.
		withheld = state.messages.overdue(m.now, wait) && p.confirmed > state.messages.since
	}
	if withheld {
		m.shun(p)
	}
}

// A watch counts the packets sent since one of their kind came back.
type watch struct {
	unanswered int
	since      time.Duration
}

// overdue notes another packet, and reports whether an answer should have come by now.
func (w *watch) overdue(now, wait time.Duration) bool {
	if w.unanswered++; w.unanswered <= doubtAfter {
		w.since = now
	}
	return now-w.since > wait
}

func (p *peer) heardData() {
	if p.relaying != nil {
		p.relaying.data = watch{}
	}
}

func (p *peer) heardMessage() {
	if p.relaying != nil {
		p.relaying.messages = watch{}
	}
}

// shun makes any other route to p cheaper than its present relay.
func (m *Mux) shun(p *peer) {
	if p.route.relay == nil {
		return
	}
	state, relay := p.relayState(), idOf(p.route.relay.key)
	others := slices.DeleteFunc(state.shunned, func(o id) bool { return o == relay })
	state.shunned = append(others[max(0, len(others)-maxShunned+1):], relay)
	state.data, state.messages, state.shunnedAt, p.upgrade = watch{}, watch{}, m.now, backoff{}
}
