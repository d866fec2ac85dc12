package route

import (
	"slices"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// doubtAfter unanswered packets, a path is checked. An idle link sends at most two in a row.
const doubtAfter = 3

// A need says on whose behalf a packet is sent.
type need struct {
	// at is when the need arose. A search passes its own on to the relays and anchors
	// that it turns to, so that two searches cannot keep each other alive.
	at time.Duration
	// relayed is set for another member's packet, for which no further relay is sought.
	relayed bool
	// pressing is set if a tunnel, an order or a person is waiting.
	pressing bool
}

func (n *Node) own() need { return need{at: n.now} }

// needOf is the need that p's search passes on.
func (n *Node) needOf(p *peer) need {
	return need{at: p.wanted, relayed: p.wanted-p.wantedHere > timing.Persist, pressing: n.now-p.wantedSoon < timing.Persist}
}

func (p *peer) want(why need) {
	p.wanted = max(p.wanted, why.at)
	if why.pressing {
		p.wantedSoon = max(p.wantedSoon, why.at)
	}
	if !why.relayed {
		p.wantedHere = max(p.wantedHere, why.at)
	}
}

func (n *Node) message(p *peer, channel packet.Channel, body []byte) packet.Packet {
	return packet.Packet{Type: packet.Message, From: n.cfg.Key, To: p.key, Channel: channel, Body: body}
}

// Send sends a message. Delivery is not assured. On a known path it leaves at once. Otherwise,
// or if that path turns out to be dead, it is held while another is sought.
func (n *Node) Send(now time.Duration, to wire.Key, channel packet.Channel, body []byte) {
	n.SendPacket(now, to, packet.Packet{Type: packet.Message, From: n.cfg.Key, To: to, Channel: channel, Body: body})
}

// SendPacket is Send for a message, or a Tunnel or Link packet.
func (n *Node) SendPacket(now time.Duration, to wire.Key, pkt packet.Packet) {
	n.begin(now)
	switch p := n.peer(to); {
	case len(pkt.Body) > packet.MaxMessage:
		n.drop(wire.ErrOversized)
	case p == nil:
		n.drop(ErrNoRoute)
	default:
		n.send(p, pkt, need{at: n.now, pressing: pkt.Channel == packet.Urgent || forTunnel(&pkt)})
	}
}

func forTunnel(pkt *packet.Packet) bool {
	return pkt.Type == packet.Tunnel || pkt.Channel == packet.Handshakes
}

// Try sends a message once, and starts no search: on the peer's path, and to its published addresses unless
// that is known to work. With tcp, or where UDP is blocked, it also goes over a connection, opened if need be.
func (n *Node) Try(now time.Duration, to wire.Key, channel packet.Channel, body []byte, tcp bool) {
	n.begin(now)
	p := n.peer(to)
	if p == nil || len(body) > packet.MaxMessage {
		n.drop(ErrNoRoute)
		return
	}
	message := n.message(p, channel, body)
	n.resume(p)
	paths := []path{p.path}
	switch stale := n.now-p.Heard > timing.Fresh; {
	case n.mayReplyBack(p, &message):
		paths = append(paths, p.back)
	case tcp && p.path.relay != nil && n.dir.Open(p.key): // the relay may be why it is not answering
		paths = append(paths, n.candidates(p, true)...)
		n.pingAll(p, paths)
	case p.routed() && (!stale || p.path.relay != nil):
	case n.site.Near(p.key):
		paths = append(paths, path{Hop: Hop{Addr: n.site.Addr(p.key)}})
	default:
		paths = append(paths, n.candidates(p, false)...)
	}
	if tcp || n.blocked() && !p.routed() {
		paths = append(paths, n.dial(p, &message)...)
	}
	for i, r := range paths {
		if !slices.Contains(paths[:i], r) {
			n.sendOn(p, r, message, n.own())
		}
	}
}

// mayReplyBack reports whether a message may go the way that p was just heard, before that is proven.
// The address may be forged, so nothing large does.
func (n *Node) mayReplyBack(p *peer, pkt *packet.Packet) bool {
	small := pkt.Type == packet.Message && pkt.Relays == nil && pkt.Size() <= packet.SafeSize
	return small && n.now-p.backAt < timing.MinTimeout && p.confirmed < p.backAt && n.view.Known(p.key)
}

// send puts a packet on p's path, and starts a search if that is in doubt.
func (n *Node) send(p *peer, pkt packet.Packet, why need) {
	if len(pkt.Relays) > packet.MaxRelays || n.find(p.key) != p || n.view.IsBarred(p.key) {
		n.drop(ErrNoRoute)
		return
	}
	p.want(why)
	message := pkt.Type == packet.Message || pkt.Type == packet.Sealed
	if message && pkt.Relays == nil {
		n.resume(p)
	}
	// A peer that moves tells those that it has heard from lately.
	silence := n.now - p.Heard
	stale := message && silence > timing.Fresh || silence > timing.Idle && !pkt.Keepalive()
	if !pkt.Keepalive() && (!p.oneWay || silence > n.oneWayQuiet()) {
		p.unanswered++
	}
	back := n.mayReplyBack(p, &pkt) && p.back != p.path
	switch challenged := n.now-p.backAt < n.timeout(p) && p.confirmed < p.backAt; {
	case back: // it has most likely arrived, even if the challenge is slow
		n.check(p, timing.MaxTimeout)
	case challenged:
		n.check(p, n.timeout(p))
	case !p.routed(), stale && !n.likely(p):
		n.seek(p)
	case stale && pkt.Channel != packet.Records, p.unanswered >= doubtAfter: // a lost record is asked for or published again
		n.check(p, n.timeout(p))
	}

	left := p.path
	n.sendOn(p, p.path, pkt, why)
	if back {
		left = p.back
		n.sendOn(p, p.back, pkt, why)
	}
	if p.search != nil && (message || stale || p.State != timing.Up || !p.routed()) {
		n.hold(p, pkt, left)
	}
	if p.routed() && !p.path.udp() && !why.relayed && p.State != timing.Suspect {
		n.watchRelay(p, &pkt)
		n.improve(p, forTunnel(&pkt))
	}
}

// oneWayQuiet is how long a path is trusted after a check, if nothing but probes is
// answered on it. With many peers, WireGuard's own answer comes first.
func (n *Node) oneWayQuiet() time.Duration {
	return min(time.Second+time.Duration(len(n.peers))*2*timing.Grain, timing.Fresh)
}

// sendOn puts a packet on any path to p.
func (n *Node) sendOn(p *peer, r path, pkt packet.Packet, why need) {
	if r.relay != nil {
		n.send(r.relay, pkt.Wrap(packet.Forward, p.key), why)
		return
	}
	limit := initialLimit(r)
	if r == p.path {
		limit = n.sizeUp(p, pkt.Size())
	}
	if r.Addr.IsValid() && !pkt.Sample {
		n.out.Sends = append(n.out.Sends, Send{Hop: r.Hop, Limit: limit, Packet: pkt, Relayed: why.relayed})
	}
}

// Warm finds paths to those peers that have none, so that a later Send leaves at once.
// It may be called often: a peer that stays silent is tried less and less.
func (n *Node) Warm(now time.Duration, keys ...wire.Key) {
	n.begin(now)
	for _, key := range keys {
		p := n.peer(key)
		if p == nil || p.routed() || n.homeOf(p) != nil {
			continue
		}
		if p.State != timing.Down || n.now-p.wanted > min(p.wanted-p.Since+timing.Persist, timing.MemberIdle) {
			p.want(n.own())
			n.seek(p)
		}
	}
}
