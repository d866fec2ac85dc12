package route

import (
	"slices"
	"time"

	"qmesh/internal/directory"
	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

const (
	// maxAvoided covers M-1 lying vouchers at the default M, and one more.
	maxAvoided = 3
	// A run of worthPunching messages is worth a try for a direct path, and one of worthMany as many as a tunnel.
	worthPunching, worthMany = 8, 100
)

// relaying is the state that only a relayed peer needs.
type relaying struct {
	// data watches tunnels and links, and messages what is given to Send.
	data, messages watch
	// avoid lists the relays that withheld packets, the last at avoided.
	avoid            []packet.ID
	avoided, punched time.Duration
	turn             int
	// carried counts the packets sent since the last try for a cheaper path, or the last silence.
	carried int
}

func (p *peer) relayState() *relaying {
	if p.relaying == nil {
		p.relaying = &relaying{}
	}
	return p.relaying
}

func (p *peer) avoids(relay *peer) bool {
	return p.relaying != nil && slices.Contains(p.relaying.avoid, packet.IDOf(relay.key))
}

// forward passes on a packet that it cannot read, between two members.
func (n *Node) forward(pkt packet.Packet, from *peer) {
	header := pkt.Relays[0]
	to := n.peers[packet.IDOf(header.Key)]
	if to == nil && header.Kind == packet.Introduce && n.view.Known(from.key) && n.view.Known(header.Key) {
		to = n.peer(header.Key)
	}
	switch {
	case !n.view.Known(from.key):
		n.drop(wire.ErrStranger)
	case to == nil || to == from:
		n.drop(ErrNoRoute)
	case n.view.IsBarred(to.key):
		n.drop(wire.ErrBarred)
	case !n.view.Known(to.key):
		n.drop(wire.ErrStranger)
	default:
		pkt.Relays = pkt.Relays[1:]
		n.send(to, pkt.Wrap(packet.Forwarded, from.key), need{at: n.now, relayed: true})
	}
}

// homeOf returns a home relay of p's that a message could go to now, if p needs one.
func (n *Node) homeOf(p *peer) (home *peer) {
	l := n.dir.Location(p.key)
	if l == nil || n.dir.Open(p.key) || n.site.Near(p.key) || p.path.Addr.Addr().IsPrivate() || n.onLAN(p.path) {
		return nil
	}
	for _, key := range l.Homes {
		if !n.view.Known(key) {
			continue
		}
		relay := n.peer(key)
		if relay == nil || relay == p || relay.State == timing.Down || p.avoids(relay) {
			continue
		}
		if n.dir.Open(key) {
			n.resume(relay)
		}
		if relay.path.relay == nil && (home == nil || relay == p.path.relay) {
			home = relay
		}
	}
	return home
}

// resume readies an idle path for a message. Vouchers exchange a message or two an hour with each of the others,
// and by then every NAT between them has closed. A search would cost ten times the message, so it goes the one
// way that its receiver keeps open: straight to an open peer, and otherwise by a home relay.
func (n *Node) resume(p *peer) {
	silence := n.now - p.Heard
	punched := p.path.udp() && silence < timing.Idle
	if silence <= timing.Fresh || punched || p.State >= timing.Suspect || p.search != nil {
		return
	}
	n.rested(p)
	direct := slices.IndexFunc(p.proven, path.udp)
	switch {
	case !n.dir.Open(p.key):
		if home := n.homeOf(p); home != nil {
			n.adopt(p, path{relay: home})
		}
	case p.path.relay != nil && direct >= 0 && !n.blocked():
		n.adopt(p, p.proven[direct])
	}
}

// rested notes the end of a silence.
func (n *Node) rested(p *peer) {
	if state := p.relaying; state != nil {
		state.carried = 0
		if n.now-state.avoided > timing.Avoid {
			state.avoid = nil
		}
	}
}

// follow reports whether a message from p came through one of this device's own home relays, and if so
// turns an idle path that way. Only that relay could have replayed it, so it needs no challenge.
func (n *Node) follow(p *peer, r path) bool {
	idle := n.now-p.Heard > timing.Fresh
	if idle {
		n.rested(p)
	}
	if !n.isHome(r.relay) || n.cost(p, r) >= costAvoided {
		return false
	}
	n.prove(p, r)
	if idle && !n.onLAN(p.path) {
		n.adopt(p, r)
	}
	return true
}

// tryRelays probes p through the members that it says can always reach it, its home relays first,
// since a border node needs a relay of its own. This device's own are tried too once that has failed:
// they may bridge IPv4 and IPv6, or TCP and UDP.
func (n *Node) tryRelays(p *peer, late bool) {
	if n.loopback || n.needOf(p).relayed || !n.dir.Located(p.key) {
		return
	}
	var keys []wire.Key
	if l := n.dir.Location(p.key); l != nil {
		keys = slices.Clone(l.Homes)
		if late || len(keys) == 0 {
			keys = directory.AppendNew(keys, l.Borders...)
		}
	}
	if late || n.blocked() {
		keys = directory.AppendNew(keys, n.self.homes...)
	}
	keys = slices.DeleteFunc(keys, func(key wire.Key) bool {
		relay := n.peer(key)
		return relay == nil || relay == p || relay.routed() && n.cost(p, path{relay: relay}) >= costLoop
	})
	// Most searches are for a message or two. A pair that goes on talking punches later.
	state, pr := p.relayState(), probe{Opening: true}
	if n.needOf(p).pressing && !n.blocked() || len(state.avoid) > 0 {
		pr = n.punchProbe(p)
	}
	ready, sought := 1, 1
	if n.needOf(p).pressing {
		ready, sought = directory.MaxHomes, min(1+state.turn, 2)
	}
	for _, key := range directory.Pick(keys, n.routed, ready, sought, state.turn) {
		n.ping(p, path{relay: n.find(key)}, pr)
	}
	state.turn++
}

func (n *Node) punchProbe(p *peer) probe {
	n.refreshOutside()
	return probe{Opening: true, Punch: n.whereabouts(), Avoid: p.relayState().avoid}
}

// joinPunch probes the addresses that p sent through a relay. It has just probed
// this device's, so each side's NAT takes the other's packet for a reply.
func (n *Node) joinPunch(p *peer, pr probe) {
	state := p.relayState()
	if len(pr.Avoid) > 0 && len(pr.Avoid) <= maxAvoided {
		state.avoid, state.avoided = pr.Avoid, n.now
	}
	if !n.view.Known(p.key) || len(pr.Punch) > directory.MaxAddrs || n.now-state.punched < timing.MinTimeout {
		return
	}
	state.punched = n.now
	n.refreshOutside()
	for _, addr := range pr.Punch {
		if n.worthTrying(addr) {
			n.pingAll(p, []path{{Hop: Hop{Addr: addr}}})
		}
	}
}

// improve tries now and then for a cheaper path than p's relay or TCP connection.
func (n *Node) improve(p *peer, tunnel bool) {
	state, first, most := p.relayState(), n.timeout(p), timing.IdleUpgrade
	avoided := p.path.relay != nil && p.avoids(p.path.relay)
	switch state.carried++; {
	case p.path.relay == nil && !n.dir.Open(p.key): // it is for the end that dialled to try
		return
	case p.path.relay == nil && tunnel:
		most = timing.LeaveTCP
	case p.path.relay == nil:
		most = timing.BusyUpgrade
	case tunnel || state.carried > worthMany:
		most = timing.BusyUpgrade
	case state.carried < worthPunching && !avoided:
		return
	case p.upgrade.Gap > 2*first: // three tries have failed
		first = most
	}
	// A path that works can wait to be bettered until new searches have had their turn.
	if n.budgetFor(p).TokensAt(n.clock()) < reserve || !p.upgrade.Take(n.now, first, most) {
		return
	}
	state.carried = 0
	n.charge(p, func() {
		n.pingAll(p, n.candidates(p, false))
		if avoided {
			n.tryRelays(p, true)
		}
		if p.path.relay != nil {
			n.ping(p, p.path, n.punchProbe(p))
		}
	})
	if avoided || !n.dir.Located(p.key) {
		n.lookUp(p, true)
	}
}

// A watch counts the packets sent since one of their kind came back.
type watch struct {
	unanswered int
	since      time.Duration
}

// overdue notes another packet, and reports whether an answer should have come by now.
func (w *watch) overdue(now, wait time.Duration) bool {
	w.unanswered++
	if w.unanswered <= doubtAfter {
		w.since = now
	}
	return now-w.since > wait
}

func (state *relaying) heard(pkt *packet.Packet) {
	switch {
	case state == nil:
	case len(pkt.Relays) > 0: // each peer beyond it has watches of its own
		state.data, state.messages = watch{}, watch{}
	case pkt.Type != packet.Message:
		state.data = watch{}
	case pkt.Channel >= packet.Urgent:
		state.messages = watch{}
	}
}

// watchRelay notices a relay that passes probes and withholds everything else. QUIC
// acknowledges at once, WireGuard in time, and most messages have a reply.
func (n *Node) watchRelay(p *peer, pkt *packet.Packet) {
	state, wait, withheld := p.relayState(), timing.DownAfter+2*p.RTT, false
	switch {
	case pkt.Type == packet.Tunnel:
		withheld = state.data.overdue(n.now, wait+timing.TunnelReply)
	case pkt.Type == packet.Link:
		withheld = state.data.overdue(n.now, wait)
	case pkt.Channel >= packet.Urgent && pkt.Channel != packet.Handshakes:
		// Unless a probe has been answered meanwhile, p may just be off.
		withheld = state.messages.overdue(n.now, wait) && p.confirmed > state.messages.since
	}
	if withheld {
		n.avoidRelay(p)
	}
}

// avoidRelay makes any other path to p cheaper than its present relay.
func (n *Node) avoidRelay(p *peer) {
	if p.path.relay == nil {
		return
	}
	state, relay := p.relayState(), packet.IDOf(p.path.relay.key)
	others := slices.DeleteFunc(state.avoid, func(o packet.ID) bool { return o == relay })
	state.avoid = append(others[max(0, len(others)-maxAvoided+1):], relay)
	state.data, state.messages, state.avoided, p.upgrade = watch{}, watch{}, n.now, timing.Backoff{}
}
