package route

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// Control traffic uses only what already stands: the LAN, links, and the paths between hubs. Sending
// it probes nothing and dials nothing, so its cost is the same whatever has failed.

func (n *Node) message(p *peer, channel packet.Channel, body []byte) packet.Packet {
	return packet.Packet{Type: packet.Message, From: n.cfg.Key, To: p.key, Channel: channel, Body: body}
}

// Send sends a message. Delivery is not assured.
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
	case pkt.Channel == packet.Echoes:
		n.sendOn(p, p.path, pkt)
	case forTunnel(&pkt):
		n.sendTunnel(p, pkt)
	case pkt.Type == packet.Link && p.path.direct():
		n.write(p, p.path.Hop, pkt)
	default:
		n.sendControl(p, pkt)
	}
}

func forTunnel(pkt *packet.Packet) bool {
	return pkt.Type == packet.Tunnel || pkt.Channel == packet.Handshakes
}

// sendControl goes straight to a peer that is at hand. To any other it goes back the way that the peer's last message
// came, for as long as that brings answers, and otherwise by each of the peer's ways in turn.
func (n *Node) sendControl(p *peer, pkt packet.Packet) {
	p.sentAt = n.now
	if p.owed != 0 && n.now-p.owed > 2*n.timeout(p) {
		p.owed, p.turn = 0, p.turn+1
		if p.back.relayed() {
			p.back = path{}
		}
	}
	if p.owed == 0 {
		p.owed = n.now
	}
	roaming := p.back.relayed() && n.now-p.backAt < timing.Idle && p.backAt-p.heard > timing.IdleCheck
	switch replying := p.back.relayed() && p.backAt == n.now; {
	case roaming, replying:
		n.sendOn(p, p.back, pkt)
	case n.hand(p, pkt):
	case p.path.relayed() && n.now-p.heard < timing.IdleCheck:
		n.sendOn(p, p.path, pkt)
	case n.view.IsVoucher(p.key) && !n.loopback:
		n.sendVia(p, nil, pkt)
	case !n.tryWay(p, pkt):
		n.hold(p, pkt, path{})
		n.locate(p)
	}
}

// locate is lookUp for control traffic, which asks ever less often for a record that nobody has.
func (n *Node) locate(p *peer) {
	if n.now-p.lookedUp >= min(time.Duration(p.lookups)*n.timeout(p), timing.Persist) {
		n.lookUp(p)
	}
}

// tryWay sends by the way whose turn it is, and reports whether there was one that is not in doubt.
func (n *Node) tryWay(p *peer, pkt packet.Packet) bool {
	ways, _ := n.ways(p.key)
	if len(ways) == 0 || n.loopback {
		return false
	}
	way := ways[p.turn%len(ways)]
	n.sendVia(p, way, pkt)
	return len(way) == 0 || !n.silent[way[0]]
}

// lookUp asks for p's record, and for those of its borders, at most once in a timeout.
func (n *Node) lookUp(p *peer) {
	if n.now-p.lookedUp < max(n.timeout(p), n.patienceWithHolders(p)) {
		return
	}
	n.dir.LookUp(p.key, p.lookups)
	_, borders := n.ways(p.key)
	for _, key := range borders {
		n.dir.LookUp(key, p.lookups)
	}
	p.lookedUp, p.lookups, p.expected = n.now, p.lookups+1, n.dir.Expects(p.key)
}

// hand gives a packet straight to p if p is at hand, and reports whether it was. A peer is at hand if it has been heard
// directly since a NAT could have closed, if it is on the LAN, or if both ends can be reached by anyone. With no hubs, all are taken to be.
func (n *Node) hand(p *peer, pkt packet.Packet) bool {
	// An address that has not answered a challenge may be forged, so nothing large goes there unless this device chose the peer.
	harmless := pkt.Size() <= packet.SafeSize || pkt.Type == packet.Link || slices.Contains(n.links.Sources, p.key)
	moved := p.back.direct() && p.back != p.path && p.backAt > p.confirmed && n.now-p.backAt < timing.Idle
	if moved && harmless {
		n.write(p, p.back.Hop, pkt)
	}
	near, bothOpen := n.site.Addr(p.key), n.self.open && n.dir.Open(p.key) || len(n.dir.Reachable()) == 0 && !n.isHub()
	staysOpen := bothOpen && p.path.udp() && !near.IsValid()
	switch {
	case n.silent[p.key] && n.now-p.heard > timing.MinTimeout && !n.loopback:
	case p.path.direct() && (n.now-p.heard < timing.Idle || staysOpen):
		n.write(p, p.path.Hop, pkt)
		return true
	case moved && harmless:
	case near.IsValid():
		n.write(p, Hop{Addr: near}, pkt)
		return true
	case bothOpen:
		paths := n.candidates(p, true)
		for _, r := range paths {
			n.write(p, r.Hop, pkt)
		}
		return len(paths) > 0 && n.sharesFamily(p.key)
	}
	return moved && harmless
}

// write puts a packet on the wire, for a hop that is or may be p's.
func (n *Node) write(p *peer, hop Hop, pkt packet.Packet) {
	if hop.Stream != 0 && pkt.IsOrder() && len(pkt.Relays) == 0 && !p.streamed.take(n.now, hop, pkt.Body) {
		return
	}
	limit := initialLimit(hop)
	if hop == p.path.Hop {
		limit = n.sizeUp(p, &pkt)
	}
	if anonymous := pkt.Type != packet.Message || len(pkt.Relays) > 0; anonymous && n.owners[hop] == nil {
		n.presumed[hop] = p
	}
	if !pkt.Sample {
		relayed := slices.ContainsFunc(pkt.Relays, func(h packet.Header) bool { return h.Kind == packet.Forwarded })
		n.out.Sends = append(n.out.Sends, Send{Hop: hop, Limit: limit, Packet: pkt, Relayed: relayed})
	}
}

// sendOn puts a packet on a path that has been seen to work.
func (n *Node) sendOn(p *peer, r path, pkt packet.Packet) {
	if r.direct() {
		n.write(p, r.Hop, pkt)
		return
	}
	first := n.peers[r.relays[0]]
	if first == nil || !first.path.direct() || n.view.IsBarred(first.key) {
		return
	}
	pkt.Relays = packet.Through(r.through()[1:], p.key)
	n.write(first, first.path.Hop, pkt)
}

// sendVia sends by some relays, and leaves it to pass how to reach the first.
func (n *Node) sendVia(p *peer, relays []wire.Key, pkt packet.Packet) {
	pkt = pkt.Wrap(packet.Introduce, p.key)
	for _, key := range slices.Backward(relays) {
		pkt = pkt.Wrap(packet.Forward, key)
	}
	n.pass(pkt, nil, p.turn)
}

// Try sends a message straight to a peer, once: on its path, or else to the addresses that it
// publishes. With wide it goes to all of those, and over a TCP connection that is opened if need be.
func (n *Node) Try(now time.Duration, to wire.Key, channel packet.Channel, body []byte, wide bool) {
	n.begin(now)
	p := n.peer(to)
	if p == nil || len(body) > packet.MaxMessage {
		n.drop(ErrNoRoute)
		return
	}
	n.try(p, n.message(p, channel, body), wide)
}

func (n *Node) try(p *peer, message packet.Packet, wide bool) {
	p.sentAt = n.now
	if p.path.Stream != 0 {
		n.await(p)
	}
	var paths []path
	if p.path.direct() {
		paths = append(paths, p.path)
	}
	if p.back.direct() && p.backAt > p.confirmed && n.now-p.backAt < timing.Idle {
		paths = append(paths, p.back)
	}
	if wide || len(paths) == 0 {
		paths = append(paths, n.candidates(p, true)...)
	}
	if wide {
		paths = append(paths, n.dial(p, &message)...)
	}
	for i, r := range paths {
		if !slices.Contains(paths[:i], r) {
			n.write(p, r.Hop, message)
		}
	}
	if len(paths) == 0 && !n.dir.Located(p.key) {
		n.locate(p)
	}
	if leavable := p.path.Stream != 0 && n.dir.Open(p.key); leavable && p.upgrade.Take(n.now, timing.IdleCheck, timing.Upgrade) {
		n.pingAll(p, n.candidates(p, true))
	}
}
