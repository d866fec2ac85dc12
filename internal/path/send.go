package path

import (
	"bytes"
	"time"

	"qmesh/internal/wire"
)

// Drop reasons of this package's own, for Stats.
const (
	errNoRoute       wire.Refusal = "no-route"
	errUnknownSource wire.Refusal = "unknown-source"
	errQueueFull     wire.Refusal = "queue-full"
)

// A need says on whose behalf a packet is sent.
type need struct {
	// at is when the need arose. A search passes its own on to the relays and anchors
	// that it turns to, so that two searches cannot keep each other alive.
	at time.Duration
	// relayed is set for another member's packet, for which no further relay is sought.
	relayed bool
	// pressing is set if a tunnel, an order or a person is waiting.
	pressing bool
	// channel is set for a message given to Send.
	channel Channel
}

func (m *Mux) own() need { return need{at: m.now} }

func (p *peer) need() need { return need{at: p.wanted, relayed: p.wanted-p.wantedHere > persistence} }

// onBehalf is the need that p's search passes on.
func (m *Mux) onBehalf(p *peer) need { return need{at: p.wanted, pressing: m.pressed(p)} }

func (m *Mux) demand(p *peer, n need) {
	p.wanted = max(p.wanted, n.at)
	if n.pressing {
		p.wantedSoon = max(p.wantedSoon, n.at)
	}
	if !n.relayed {
		p.wantedHere = max(p.wantedHere, n.at)
	}
}

// A parcel is a packet that is ready for the wire. It can be written without the lock.
type parcel struct {
	route  route
	limit  int
	packet []byte
}

// Send encrypts a message to a peer. It never blocks, and delivery is not
// assured. On a known route the message leaves before Send returns. Otherwise,
// or if that route turns out to be dead, it is held while a route is sought.
func (m *Mux) Send(to wire.Key, channel Channel, body []byte) {
	var out parcel
	m.lock()
	switch p := m.peer(to); {
	case len(body) > MaxMessage:
		m.drop(wire.ErrOversized)
	case p == nil || m.cipher(p) == nil:
		m.drop(errNoRoute)
	default:
		// A peer's first search is pressing too, or peers that are known to be dead could starve it.
		first := !p.reachable() && !p.lost && p.search == nil && !m.uplink.down
		out = m.post(p, seal(p.pair, m.key, channel, body), need{at: m.now, channel: channel, pressing: channel == Urgent || channel == Tunnel || first})
	}
	m.mu.Unlock()
	m.write(out)
}

// sendTo sends one of QUIC's or WireGuard's packets, which carry no header of ours.
func (m *Mux) sendTo(to wire.Key, packet []byte) {
	var out parcel
	m.lock()
	if p := m.peer(to); p != nil {
		out = m.post(p, packet, need{at: m.now, pressing: isTunnel(packet)})
	}
	m.mu.Unlock()
	m.write(out)
}

// tell sends a message on one of this package's own channels.
func tell[T any](m *Mux, p *peer, channel Channel, message T, n need) {
	if m.cipher(p) != nil {
		m.write(m.post(p, seal(p.pair, m.key, channel, wire.Encode(message)), n))
	}
}

// post prepares a packet for p's route, and starts a search if that is in doubt.
func (m *Mux) post(p *peer, packet []byte, n need) parcel {
	inner, depth := innermost(packet)
	if depth > maxDepth || m.peers[idOf(p.key)] != p || m.view.IsBarred(p.key) {
		m.drop(errNoRoute)
		return parcel{}
	}
	message, stale := inner[0] == typeSealed, m.stale(p, inner)
	if message && stale && !n.relayed && n.channel != Tunnel {
		m.resume(p)
	}
	m.sending(p, inner, n)
	switch {
	case !stale:
	case m.likely(p):
		m.seek(p, m.patience(p))
	default:
		m.seek(p, 3*grain) // late enough for the rest of a fan-out to leave first
	}
	switch s := p.search; {
	case s == nil:
	case message:
		s.hold(n.channel, packet, nil)
	case stale || s.attempts > 0 || !p.reachable():
		s.hold(n.channel, bytes.Clone(packet), m.leaseFor(packet)) // QUIC and WireGuard reuse their buffers
	}
	if p.route == (route{}) {
		return parcel{}
	}
	return m.postOn(p, p.route, packet, n)
}

// stale reports whether p has been silent for so long that one packet is reason to
// check the route. A peer that moves tells those that it has heard from more recently.
func (m *Mux) stale(p *peer, inner []byte) bool {
	if inner[0] == typeSealed {
		return m.now-p.heard > fresh
	}
	return m.now-p.heard > 2*fresh && !isKeepalive(inner)
}

func isKeepalive(packet []byte) bool { return isTunnel(packet) && len(packet) == keepaliveSize }

// sending notes that a packet is about to go to p.
func (m *Mux) sending(p *peer, inner []byte, n need) {
	m.demand(p, n)
	p.sent = m.now
	if !isKeepalive(inner) && (p.replies || m.now-p.heard > m.oneWayQuiet()) {
		p.unanswered++
	}
	switch {
	case !p.reachable():
		m.seek(p, 0)
	case p.unanswered >= doubtAfter:
		m.seek(p, m.patience(p))
	}
	if p.reachable() && !p.route.addr.IsValid() && !n.relayed && (p.search == nil || p.search.lazy) {
		m.watchRelay(p, inner, n)
		m.improve(p, isTunnel(inner) || n.channel == Tunnel)
	}
}

// oneWayQuiet is how long a route is trusted after a check, if nothing but probes is
// answered on it. With many peers, WireGuard's own answer every 10 s comes first.
func (m *Mux) oneWayQuiet() time.Duration {
	return min(time.Second+time.Duration(len(m.peers))*20*time.Millisecond, fresh)
}

// postOn prepares a packet for any route to p.
func (m *Mux) postOn(p *peer, r route, packet []byte, n need) parcel {
	if r.relay != nil {
		return m.post(r.relay, wrap(typeForward, idOf(p.key), packet), n)
	}
	limit := m.initialLimit(r)
	if r == p.route {
		limit = m.sizeUp(p, len(packet), 1)
	}
	m.traffic(packet, n).sent(1, len(packet))
	if len(packet) > limit {
		m.stats.Split++
	}
	return parcel{route: r, limit: limit, packet: packet}
}

func (m *Mux) write(out parcel) {
	switch {
	case out.packet == nil:
	case out.route.stream != nil:
		out.route.stream.send(out.packet)
	case !m.mayContact(out.route.addr):
	case len(out.packet) > out.limit:
		for _, piece := range split(out.packet, out.limit) {
			m.socket.Send(piece, out.route.addr)
		}
	default:
		m.socket.Send(out.packet, out.route.addr)
	}
}

// writeWhole sends a packet of ours on a route with no relay, and never splits it.
func (m *Mux) writeWhole(r route, packet []byte) {
	m.stats.Control.sent(1, len(packet))
	m.write(parcel{route: r, limit: maxPacket, packet: packet})
}

// traffic returns the counters that a packet belongs to.
func (m *Mux) traffic(packet []byte, n need) *Traffic {
	switch inner, _ := innermost(packet); {
	case n.relayed:
		return &m.stats.Relayed
	case isTunnel(inner):
		return &m.stats.Tunnel
	}
	return &m.stats.Control
}

func (t *Traffic) sent(packets, bytes int) {
	t.TxPackets += uint64(packets)
	t.TxBytes += uint64(bytes)
}

func (t *Traffic) received(packets, bytes int) {
	t.RxPackets += uint64(packets)
	t.RxBytes += uint64(bytes)
}
