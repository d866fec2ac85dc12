package route

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/lan"
	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// An origin is where a packet came from.
type origin struct {
	path path
	// peer has proved itself on path, and is nil if nobody has. An address can be forged,
	// so that only decides where to deliver what authenticates itself.
	peer *peer
	// claimed is the key that the relay gave, of which only the ID is known.
	claimed wire.Key
}

// An early packet waits for its source to answer a challenge.
type early struct {
	at     time.Duration
	from   Hop
	packet packet.Packet
}

const maxEarly = 32

// Receive takes a packet. A Message must have been authenticated, and then owns its body.
func (n *Node) Receive(now time.Duration, from Hop, pkt packet.Packet) {
	n.begin(now)
	if !n.loopback || from.Addr.Addr().IsLoopback() {
		n.receive(early{n.now, from, pkt}, true)
		n.replayEarly()
	}
}

// receive takes off the headers of the relays that a packet has crossed, and acts on what is left.
func (n *Node) receive(arrival early, first bool) {
	pkt, from := arrival.packet, origin{path: path{Hop: arrival.from}, peer: n.sources[arrival.from]}
	for len(pkt.Relays) > 0 && pkt.Relays[0].Kind == packet.Forwarded && from.peer != nil {
		relay := from.peer
		if !n.admit(relay) {
			return
		}
		if !relay.invited && !n.view.Known(relay.key) {
			n.drop(wire.ErrStranger)
			return
		}
		n.hear(relay, from.path, &pkt)
		from, pkt.Relays = origin{path: path{relay: relay}, claimed: pkt.Relays[0].Key}, pkt.Relays[1:]
		if p := n.peers[packet.IDOf(from.claimed)]; p != nil && slices.Contains(p.proven, from.path) {
			from.peer = p
		}
	}
	here := len(pkt.Relays) == 0
	switch p := from.peer; {
	case pkt.Type == packet.Malformed:
		n.drop(wire.ErrMalformed)
	case here && pkt.Type == packet.Message: // these two name their sender, who need not be the address's last holder
		n.receiveMessage(pkt, from)
	case here && pkt.Type == packet.Beacon:
		n.receiveBeacon(pkt.Body, from)
	case p == nil && first:
		n.receiveEarly(arrival, from)
	case p == nil:
		n.early = append(n.early, arrival)
	case !n.admit(p):
	case !here:
		n.hear(p, from.path, nil)
		n.forward(pkt, p)
	case pkt.Type == packet.Who:
		if n.allowSource(from.path) {
			n.ping(p, from.path, probe{Opening: true})
		}
	case pkt.Type != packet.Sealed:
		n.hear(p, from.path, &pkt)
		n.deliver(p, pkt)
	}
}

func (n *Node) deliver(p *peer, pkt packet.Packet) {
	if !pkt.Sample {
		pkt.From = p.key
		n.out.Delivered = append(n.out.Delivered, pkt)
	}
}

// receiveEarly takes a packet from where no peer is known to be: a peer whose address has changed,
// one that this device forgot by restarting, or one whose proof is just behind.
func (n *Node) receiveEarly(arrival early, from origin) {
	pkt := &arrival.packet
	if pkt.Type == packet.Who && len(pkt.Relays) == 0 {
		return
	}
	if !pkt.Sample {
		if len(n.early) == maxEarly {
			n.early = slices.Delete(n.early, 0, 1)
			n.drop(ErrUnknownSource)
		}
		pkt.Body, pkt.Relays = bytes.Clone(pkt.Body), slices.Clone(pkt.Relays)
		n.early = append(n.early, arrival)
	}
	switch who := (packet.Packet{Type: packet.Who}); {
	case pkt.Type == packet.Who || !n.mayAskWho(from):
	case from.path.relay != nil:
		n.send(from.path.relay, who.Wrap(packet.Forward, from.claimed), n.own())
	default:
		n.sendWhole(from.path.Hop, who)
	}
}

// replayEarly passes on the early packets whose sources have proved themselves, and drops the old.
func (n *Node) replayEarly() {
	overdue := func(e early) bool { return n.now-e.at > timing.DownAfter }
	for n.proved || len(n.early) > 0 && overdue(n.early[0]) {
		waiting := n.early
		n.early, n.proved = nil, false
		for _, e := range waiting {
			if overdue(e) {
				n.drop(ErrUnknownSource)
			} else {
				n.receive(e, false)
			}
		}
	}
}

// sendWhole sends a packet of this package's own, which is never split.
func (n *Node) sendWhole(to Hop, pkt packet.Packet) {
	n.out.Sends = append(n.out.Sends, Send{Hop: to, Limit: packet.MaxSize, Packet: pkt})
}

func (n *Node) receiveMessage(pkt packet.Packet, from origin) {
	p := n.insert(pkt.From, false)
	switch {
	case n.view.IsBarred(pkt.From):
		n.drop(wire.ErrBarred)
		return
	case p == nil:
		n.drop(wire.ErrStranger)
		return
	case !n.admit(p):
		return
	case from.peer != p:
		from.peer = nil
	}
	if from.path.udp() { // UDP has won any race
		n.hangUpAll(func(d *dial) bool { return d.key == p.key && d.hop.Stream == 0 && d.first != nil })
	}
	if pkt.Channel != packet.Probes && n.follow(p, from.path) {
		from.peer = p
	}
	if from.peer != nil {
		n.hear(p, from.path, &pkt)
	}
	// Any reply will need a path.
	if pkt.Channel != packet.Probes && (from.peer == nil || !p.routed()) && n.mayChallenge(p, from) {
		n.challenge(p, from.path, probe{})
	}
	var err error
	switch member := n.view.Known(p.key); {
	case pkt.Channel == packet.Probes:
		err = n.receiveProbe(p, pkt.Body, from)
	case pkt.Channel == packet.Lookups && member:
		err = n.dir.ReceiveLookup(p.key, pkt.Body)
	case pkt.Channel == packet.Records && (member || p.invited):
		err = n.dir.ReceiveRecords(p.key, pkt.Body)
		n.serveDirectory(from.path)
	case pkt.Channel <= packet.Records:
		err = wire.ErrStranger
	case pkt.Channel < packet.Channels:
		n.deliver(p, pkt)
	default:
		err = wire.ErrNeedsUpgrade
	}
	if err != nil {
		n.drop(wire.Reason(err))
	}
}

// mayChallenge keeps a run of messages by one path from drawing a challenge each.
func (n *Node) mayChallenge(p *peer, from origin) bool {
	asked := from.path == p.back && n.now-p.backAt < timing.MinTimeout
	return !asked && n.mayAskWho(from)
}

// hear notes a packet from p on a proven path. pkt is nil if it answers nothing that was sent to p.
func (n *Node) hear(p *peer, r path, pkt *packet.Packet) {
	if p.State == timing.Unknown {
		n.touch(p)
	}
	p.Hear(n.now)
	p.unanswered = 0
	if r.relay == nil && n.outside(r) {
		n.heardOutside(r)
	}
	if pkt != nil && !pkt.Keepalive() && (pkt.Type != packet.Message || pkt.Channel != packet.Probes) {
		p.oneWay = false
	}
	if pkt != nil {
		p.relaying.heard(pkt)
		n.heardDownload(p, pkt)
	}
	// A peer that keeps using another path may know that ours is dead. But each end
	// of a relayed pair may simply be using the other's relay.
	crossed := p.path.relay != nil && n.isHome(r.relay)
	// A peer that is heard over UDP has no more need of its connection, which may not last.
	leftTCP := r.udp() && p.path.Stream != 0
	doubtful := r != p.path && !crossed && (leftTCP || n.now-p.confirmed > timing.BusyUpgrade) && p.search == nil
	if doubtful && p.rival.Take(n.now, timing.BusyUpgrade, timing.IdleUpgrade) {
		n.challenge(p, r, probe{})
	}
}

func (n *Node) receiveBeacon(body []byte, from origin) {
	b, err := wire.Decode[lan.Beacon](body)
	if err != nil || !from.path.udp() {
		n.drop(wire.ErrMalformed)
		return
	}
	if b.Key == n.cfg.Key || n.view.IsBarred(b.Key) || !n.allowSource(from.path) {
		return
	}
	if _, hailed := n.hails[from.path.Hop]; hailed {
		n.hails[from.path.Hop] = new(b)
	}
	if reply, ok := n.site.Hear(n.now, n.view, b, from.path.Addr); ok {
		n.sendWhole(from.path.Hop, reply)
	}
	if n.site.Foreign(b) || !n.onLAN(from.path) {
		return
	}
	n.wake(n.site.Deadline())
	if b.Ask == lan.UplinkBack && n.uplink.down {
		n.recheck()
	}
	// A peer that is in use, and is now on the LAN, should leave the uplink at once.
	if p := n.find(b.Key); p != nil && (p.State >= timing.Suspect && p.search != nil || p.path != path{} && !n.onLAN(p.path)) {
		n.challenge(p, from.path, probe{Opening: true})
	}
}
