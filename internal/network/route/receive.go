package route

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// An early packet waits for its hop to answer a challenge.
type early struct {
	at     time.Duration
	from   Hop
	packet packet.Packet
}

const maxEarly = 128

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
	pkt, owner := arrival.packet, n.owners[arrival.from]
	trail := pkt.Relays[:pkt.Crossed()]
	pkt.Relays = pkt.Relays[len(trail):]
	here, from := len(pkt.Relays) == 0, path{Hop: arrival.from}
	switch selfNamed := pkt.Type == packet.Message || pkt.Type == packet.Beacon; {
	case pkt.Type == packet.Malformed:
		n.drop(wire.ErrMalformed)
	case selfNamed && here && len(trail) == 0: // the sender need not be the address's last owner
		n.arrive(pkt, from, owner)
	case owner == nil && here && pkt.Type == packet.Who && len(trail) == 0: // neither end knows the other
		n.arrive(pkt, from, n.presumed[arrival.from])
	case owner == nil:
		n.wait(arrival, first)
	case !n.admit(owner):
	case !here:
		n.hear(owner, nil)
		n.forward(pkt, owner, trail)
	case len(trail) == 0:
		n.arrive(pkt, from, owner)
	case !owner.invited && !n.view.Known(owner.key):
		n.drop(wire.ErrStranger)
	default:
		n.hear(owner, nil)
		from = path{relays: [packet.MaxRelays]packet.ID{packet.IDOf(owner.key)}}
		for i, h := range trail[:len(trail)-1] {
			from.relays[i+1] = packet.IDOf(h.Key)
		}
		origin := trail[len(trail)-1].Key
		sender := n.peers[packet.IDOf(origin)]
		if sender == nil && !selfNamed {
			n.askWho(from, origin, &pkt)
			return
		}
		n.arrive(pkt, from, sender)
	}
}

// arrive takes a packet that is for this device. Its sender is only where it seems to come from, so that decides
// no more than where to deliver what authenticates itself.
func (n *Node) arrive(pkt packet.Packet, from path, sender *peer) {
	switch {
	case pkt.Type == packet.Message:
		n.receiveMessage(pkt, from)
	case pkt.Type == packet.Beacon:
		n.receiveBeacon(pkt.Body, from)
	case pkt.Type == packet.Sealed || sender == nil || !n.admit(sender):
	case pkt.Type == packet.Who:
		if n.allowSource(from) {
			n.ping(sender, from, probe{Opening: true})
		}
	default:
		n.hear(sender, &pkt)
		n.deliver(sender, pkt)
	}
}

func (n *Node) deliver(p *peer, pkt packet.Packet) {
	if !pkt.Sample {
		pkt.From = p.key
		n.out.Delivered = append(n.out.Delivered, pkt)
	}
}

// wait holds a packet from where no peer is known to be: one whose address has changed,
// one that this device forgot by restarting, or one whose proof is just behind.
func (n *Node) wait(arrival early, first bool) {
	pkt := &arrival.packet
	if first {
		n.askWho(path{Hop: arrival.from}, wire.Key{}, pkt)
		pkt.Body, pkt.Relays = bytes.Clone(pkt.Body), slices.Clone(pkt.Relays)
	}
	if pkt.Sample {
		return
	}
	if len(n.early) == maxEarly {
		n.early = slices.Delete(n.early, 0, 1)
		n.drop(ErrUnknownSource)
	}
	n.early = append(n.early, arrival)
}

// askWho asks the source of a packet to probe this device. If it came through relays, origin is the ID that they gave.
func (n *Node) askWho(from path, origin wire.Key, pkt *packet.Packet) {
	if pkt.Type != packet.Who && n.mayAskWho(from, packet.IDOf(origin)) {
		n.sendOn(&peer{key: origin}, from, packet.Packet{Type: packet.Who})
	}
}

// replayEarly passes on the early packets whose hops have proved themselves, and drops the old.
func (n *Node) replayEarly() {
	overdue := func(e early) bool { return n.now-e.at > timing.Early }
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

func (n *Node) receiveMessage(pkt packet.Packet, from path) {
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
	}
	n.noteCaller(p, from)
	n.noteCall(from)
	if from.udp() && !n.shuns(p) { // UDP has won any race
		p.heardByUDP = n.now
		n.hangUpAll(func(d *dial) bool {
			unanswered := d.first != nil && pkt.Channel == packet.Probes // the answer itself may be lost
			return d.key == p.key && (d.hop.Stream == 0 && !unanswered || n.keepsToUDP(p))
		})
	}
	if d := n.findDial(from.Hop); d != nil && from.Stream != 0 {
		d.heard = n.now
	}
	if pkt.Channel != packet.Probes && pkt.Channel != packet.Echoes {
		n.follow(p, from, &pkt)
	}
	if forTunnel(&pkt) {
		n.tellCrowd(p)
	}
	var err error
	switch member := n.view.Known(p.key); {
	case pkt.Channel == packet.Probes:
		err = n.receiveProbe(p, pkt.Body, from)
	case pkt.Channel == packet.Lookups && member:
		err = n.dir.ReceiveLookup(p.key, pkt.Body)
	case pkt.Channel == packet.Records && (member || p.invited):
		err = n.dir.ReceiveRecords(p.key, pkt.Body)
		n.serveDirectory(from)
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

// follow notes the way by which a message came. If that is not the peer's path it is only
// challenged, since the message may be a replay. Control traffic needs no relayed path.
func (n *Node) follow(p *peer, from path, pkt *packet.Packet) {
	p.back, p.backAt, p.owed = from, n.now, 0
	switch {
	case from == p.path:
		n.hear(p, pkt)
	case (from.direct() || forTunnel(pkt)) && n.mayChallenge(p):
		n.challenge(p, from, probe{})
	}
}

// mayChallenge keeps a run of messages from drawing a challenge each.
func (n *Node) mayChallenge(p *peer) bool { return n.now-p.challengedAt >= timing.MinTimeout }

// hear notes a packet from p. pkt is nil if it is only passing through.
func (n *Node) hear(p *peer, pkt *packet.Packet) {
	p.heard = n.now
	if d := n.findDial(p.path.Hop); d != nil {
		d.heard = n.now
	}
	if control := pkt != nil && !forTunnel(pkt); control && p.path.relayed() {
		return // an answer comes back the way that its question went, while the peer's tunnel may use a dead relay
	}
	p.unanswered = 0
	if p.search != nil && p.search.rounds == 0 && p.path != (path{}) && !p.lost {
		p.search, p.held = nil, nil
	}
	if pkt != nil && forTunnel(pkt) {
		p.usedAt, p.starving, p.oneWay = n.now, 0, p.oneWay && pkt.Keepalive()
	}
}

func (n *Node) receiveBeacon(body []byte, from path) {
	b, err := wire.Decode[lan.Beacon](body)
	if err != nil || !from.udp() {
		n.drop(wire.ErrMalformed)
		return
	}
	if b.Key == n.cfg.Key || n.view.IsBarred(b.Key) || !n.allowSource(from) {
		return
	}
	if _, hailed := n.hails[from.Hop]; hailed {
		n.hails[from.Hop] = new(b)
	}
	if n.translated[from.Hop] { // its sender is no neighbour
		if b.Ask == lan.AskAddress {
			n.sendWhole(from.Hop, n.site.Beacon(lan.AskNobody, 0))
		}
		return
	}
	if reply, ok := n.site.Hear(n.now, n.view, b, from.Addr); ok {
		n.sendWhole(from.Hop, reply)
	}
	if n.site.Foreign(b) || !n.onLAN(from) {
		return
	}
	n.wake(n.site.Deadline())
	if b.Ask == lan.UplinkBack {
		if !n.hasNewWay() {
			n.self.newWay, n.self.newWayAt = b.Key, n.now
		}
		n.recheckOnReturn()
	}
	// A peer that is in use, and is now on the LAN, should leave the uplink at once.
	if p := n.find(b.Key); p != nil && (p.searching() || p.path != path{} && p.path != from) {
		n.challenge(p, from, probe{Opening: true})
	}
}
