package route

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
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
	if ev := n.At(now).ev; !ev.Loopback || from.Addr.Addr().IsLoopback() {
		n.receive(early{ev.Now, from, pkt}, true)
		n.replayEarly()
	}
}

// namesSender reports whether a packet says who sent it, which need not be its address's last owner.
func namesSender(pkt *packet.Packet) bool {
	return pkt.Type == packet.Message || pkt.Type == packet.Beacon
}

// receive takes off the headers of the relays that a packet has crossed, and acts on what is left.
func (n *Node) receive(arrival early, first bool) {
	pkt, owner := arrival.packet, n.peers.Owner(arrival.from)
	straight, trail := len(pkt.Relays) == 0, pkt.Relays[:pkt.Crossed()]
	pkt.Relays = pkt.Relays[len(trail):]
	switch from := (peers.Path{Hop: arrival.from}); {
	case pkt.Type == packet.Malformed:
		n.ev.Drop(wire.ErrMalformed)
	case straight && namesSender(&pkt):
		n.arrive(pkt, from, owner)
	case straight && owner == nil && pkt.Type == packet.Who: // neither end knows the other
		n.arrive(pkt, from, n.peers.Presumed(arrival.from))
	case owner == nil:
		n.wait(arrival, first)
	case !n.strangers.Admit(owner):
	case straight:
		n.arrive(pkt, from, owner)
	case len(pkt.Relays) > 0:
		if n.hear(owner, nil); n.rations.MayRelay(owner, &pkt) {
			n.sender.Forward(pkt, owner, trail)
		}
	case !owner.Invited && !n.ev.View.Known(owner.Key):
		n.ev.Drop(wire.ErrStranger)
	default:
		n.hear(owner, nil)
		n.arriveByRelays(pkt, owner, trail)
	}
}

// arriveByRelays takes a packet that is for this device from its last relay. trail names those behind that one, and then the sender.
func (n *Node) arriveByRelays(pkt packet.Packet, last *peers.Peer, trail []packet.Header) {
	from := peers.Path{Relays: [packet.MaxRelays]packet.ID{packet.IDOf(last.Key)}}
	for i, h := range trail[:len(trail)-1] {
		from.Relays[i+1] = packet.IDOf(h.Key)
	}
	origin := trail[len(trail)-1].Key
	if sender := n.peers.ByID(packet.IDOf(origin)); sender != nil || namesSender(&pkt) {
		n.arrive(pkt, from, sender)
	} else {
		n.askWho(from, origin, &pkt)
	}
}

// arrive takes a packet that is for this device. Its sender is only where it seems to come from, so that decides
// no more than where to deliver what authenticates itself.
func (n *Node) arrive(pkt packet.Packet, from peers.Path, sender *peers.Peer) {
	switch {
	case pkt.Type == packet.Message:
		n.receiveMessage(pkt, from)
	case pkt.Type == packet.Beacon:
		n.receiveBeacon(pkt.Body, from)
	case pkt.Type == packet.Sealed, sender == nil, !n.strangers.Admit(sender):
	case pkt.Type == packet.Who:
		n.answerWho(sender, from)
	default:
		n.hear(sender, &pkt)
		n.deliver(sender, pkt)
	}
}

// answerWho probes a peer that has asked for that.
func (n *Node) answerWho(p *peers.Peer, from peers.Path) {
	if n.search.Asked(p, from) && n.strangers.AllowSource(from) {
		n.prober.Ping(p, from, probe.Probe{Opening: true})
	}
}

func (n *Node) deliver(p *peers.Peer, pkt packet.Packet) {
	if !pkt.Sample {
		pkt.From = p.Key
		n.ev.Out.Delivered = append(n.ev.Out.Delivered, pkt)
	}
}

// wait holds a packet from where no peer is known to be: one whose address has changed,
// one that this device forgot by restarting, or one whose proof is just behind.
func (n *Node) wait(arrival early, first bool) {
	pkt := &arrival.packet
	if first {
		n.askWho(peers.Path{Hop: arrival.from}, wire.Key{}, pkt)
		pkt.Body, pkt.Relays = bytes.Clone(pkt.Body), slices.Clone(pkt.Relays)
	}
	if pkt.Sample {
		return
	}
	if len(n.early) == maxEarly {
		n.early = slices.Delete(n.early, 0, 1)
		n.ev.Drop(ErrUnknownSource)
	}
	n.early = append(n.early, arrival)
}

// askWho asks the source of a packet to probe this device. If it came through relays, origin is the ID that they gave.
func (n *Node) askWho(from peers.Path, origin wire.Key, pkt *packet.Packet) {
	ownData := len(pkt.Relays) == 0 && pkt.Type == packet.Tunnel && !pkt.Keepalive()
	if pkt.Type != packet.Who && n.who.MayAsk(from, packet.IDOf(origin), ownData) {
		n.sender.On(&peers.Peer{Key: origin}, from, packet.Packet{Type: packet.Who})
	}
}

// replayEarly passes on the early packets whose hops have proved themselves, and drops the old.
func (n *Node) replayEarly() {
	overdue := func(e *early) bool { return n.ev.Now-e.at > timing.Early }
	for n.peers.Proved || len(n.early) > 0 && overdue(&n.early[0]) {
		waiting := n.early
		n.early, n.peers.Proved = nil, false
		for _, e := range waiting {
			if overdue(&e) {
				n.ev.Drop(ErrUnknownSource)
			} else {
				n.receive(e, false)
			}
		}
	}
}

func (n *Node) receiveMessage(pkt packet.Packet, from peers.Path) {
	p := n.peers.GetCaller(pkt.From)
	switch {
	case n.ev.View.IsBarred(pkt.From):
		n.ev.Drop(wire.ErrBarred)
		return
	case p == nil:
		n.ev.Drop(wire.ErrStranger)
		return
	case !n.strangers.Admit(p):
		return
	}
	n.follow(p, from, &pkt)
	var err error
	switch member := n.ev.View.Known(p.Key); {
	case pkt.Channel == packet.Probes:
		err = n.receiveProbe(p, pkt.Body, from)
	case pkt.Channel == packet.Lookups && member:
		err = n.ev.Dir.ReceiveLookup(p.Key, pkt.Body)
	case pkt.Channel == packet.Records && (member || p.Invited):
		err = n.ev.Dir.ReceiveRecords(p.Key, pkt.Body)
		n.serveDirectory(from)
	case pkt.Channel <= packet.Records:
		err = wire.ErrStranger
	case pkt.Channel < packet.Channels:
		n.deliver(p, pkt)
	default:
		err = wire.ErrNeedsUpgrade
	}
	if err != nil {
		n.ev.Drop(wire.Reason(err))
	}
}

// follow notes the way by which a message came. If that is not the peer's path it is only
// challenged, since the message may be a replay. Control traffic needs no relayed path.
func (n *Node) follow(p *peers.Peer, from peers.Path, pkt *packet.Packet) {
	byUDP := from.UDP() && !n.ranking.Shuns(p)
	n.handshakes.Heard(p.Key, from.Hop, byUDP)
	n.address.Heard(p.Key, from, pkt.Channel == packet.Probes)
	if from.Direct() && pkt.Channel != packet.Urgent {
		n.record.HeardHub(p.Key)
	}
	switch {
	case byUDP:
		p.HeardByUDP = n.ev.Now
		n.dialer.HeardByUDP(p, pkt.Channel == packet.Probes)
	case from.Stream != 0:
		n.dialer.Heard(from.Hop)
	}
	if pkt.Channel == packet.Probes || pkt.Channel == packet.Echoes {
		return
	}
	switch n.courier.Heard(p, from); {
	case from == p.Path:
		n.hear(p, pkt)
	case (from.Direct() || event.ForTunnel(pkt)) && n.prober.MayChallenge(p):
		n.prober.Challenge(p, from, probe.Probe{})
	}
	if !event.ForTunnel(pkt) {
		return
	}
	n.tellCrowd(p, n.crowd.Questioned(p))
}

func (n *Node) tellCrowd(p *peers.Peer, size uint16) {
	if size > 0 {
		n.prober.Send(p, p.Path, probe.Message{Crowd: probe.Crowd(size)})
	}
}

// hear notes a packet from a peer. pkt is nil if it is only passing through.
func (n *Node) hear(p *peers.Peer, pkt *packet.Packet) {
	p.Heard = n.ev.Now
	n.dialer.Heard(p.Path.Hop)
	switch {
	case pkt != nil && event.ForTunnel(pkt):
		p.UsedAt = n.ev.Now
		n.watch.Heard(p)
		n.search.Heard(p, pkt.Type == packet.Tunnel && !pkt.Keepalive())
		n.tellCrowd(p, n.crowd.Untold(p))
	case pkt == nil, !p.Path.Relayed(): // an answer comes back the way that its question went, while the peer's tunnel may use a dead relay
		n.search.Heard(p, false)
	}
}

func (n *Node) receiveBeacon(body []byte, from peers.Path) {
	ev := n.ev
	b, err := wire.Decode[lan.Beacon](body)
	switch {
	case err != nil, !from.UDP():
		ev.Drop(wire.ErrMalformed)
		return
	case b.Key == ev.Key, ev.View.IsBarred(b.Key), !n.strangers.AllowSource(from):
		return
	}
	if _, hailed := n.hails[from.Hop]; hailed {
		n.hails[from.Hop] = new(b)
	}
	if n.peers.Translated(from.Hop) { // its sender is no neighbour
		if b.Ask == lan.AskAddress {
			ev.SendWhole(from.Hop, ev.Site.Beacon(lan.AskNobody, 0))
		}
		return
	}
	if reply, ok := ev.Site.Hear(ev.Now, ev.View, b, from.Addr); ok {
		ev.SendWhole(from.Hop, reply)
	}
	if ev.Site.Foreign(b) || !n.peers.OnLAN(from) {
		return
	}
	ev.Wake(ev.Site.Deadline())
	if b.Ask == lan.UplinkBack {
		if _, has := n.ways.NewWay(); !has {
			n.ways.SetNewWay(b.Key)
		}
		n.recheck(true)
	}
	// A peer that is in use, and is now on the LAN, should leave the uplink at once.
	switch p := n.peers.Find(b.Key); {
	case p == nil:
	case n.search.Searching(p), !p.Path.None() && p.Path != from:
		n.prober.Challenge(p, from, probe.Probe{Opening: true})
	}
}
