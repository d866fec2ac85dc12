package route

import (
	"fmt"
	"net/netip"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
)

// Send sends a message. Delivery is not assured.
func (n *Node) Send(now time.Duration, to wire.Key, channel packet.Channel, body []byte) {
	n.SendPacket(now, to, n.ev.Message(to, channel, body))
}

// SendPacket is Send for a message, or a Tunnel or Link packet.
func (n *Node) SendPacket(now time.Duration, to wire.Key, pkt packet.Packet) {
	switch p := n.At(now).peers.Get(to); {
	case len(pkt.Body) > packet.MaxMessage:
		n.ev.Drop(wire.ErrOversized)
	case p == nil:
		n.ev.Drop(ErrNoRoute)
	case pkt.Channel == packet.Echoes:
		n.sender.On(p, p.Path, pkt)
	case event.ForTunnel(&pkt):
		if n.search.Send(p, pkt); !n.search.Busy(p) {
			n.mindPath(p, &pkt)
		}
		if !pkt.Keepalive() {
			n.mindRelay(p)
		}
	case pkt.Type == packet.Link && p.Path.Direct():
		n.sender.Write(p, p.Path.Hop, pkt)
	default:
		n.courier.Send(p, pkt)
	}
}

// mindRelay follows a tunnel's data or probe. A hub that says that it is congested is late and not dead, so it is spared the checks.
func (n *Node) mindRelay(p *peers.Peer) {
	if relayedFlow := p.Path.Relayed() && n.peers.Flows(p); relayedFlow && !n.budgets.Limit(n.peers.FirstHop(p)) {
		n.relays.Sent(p)
	}
}

// mindPath follows a tunnel's packet that left by a path which is not in doubt. There may still be a better one.
func (n *Node) mindPath(p *peers.Peer, pkt *packet.Packet) {
	flows := n.peers.Flows(p)
	if flows {
		n.surveyor.ScoutIfDue(p)
	}
	switch {
	case !p.Path.UDP():
		n.watch.Sent(p, pkt)
		n.upgrader.Try(p)
	case n.ranking.Shuns(p):
		n.upgrader.Try(p)
	}
	if flows && p.Path.Relayed() {
		n.spares.Keep(p)
	}
}

// Try sends a message straight to a peer, once: on its path, or else to the addresses that it
// publishes. With wide it goes to all of those, and over a TCP connection that is opened if need be.
func (n *Node) Try(now time.Duration, to wire.Key, channel packet.Channel, body []byte, wide bool) {
	p := n.At(now).peers.Get(to)
	if p == nil || len(body) > packet.MaxMessage {
		n.ev.Drop(ErrNoRoute)
		return
	}
	n.courier.Try(p, n.ev.Message(to, channel, body), wide)
	n.upgrader.TryUDP(p)
}

// Knock is like a wide Try, but goes by TCP alone. At a port that does not answer, it costs a single packet.
func (n *Node) Knock(now time.Duration, to wire.Key, channel packet.Channel, body []byte) {
	if p := n.At(now).peers.Get(to); p != nil {
		n.courier.Knock(p, n.ev.Message(to, channel, body))
	} else {
		n.ev.Drop(ErrNoRoute)
	}
}

// Connected says that a Dial has succeeded, and that the other end holds its key.
func (n *Node) Connected(now time.Duration, key wire.Key, hop Hop) {
	p, first := n.At(now).dialer.Connected(key, hop)
	if p != nil {
		n.prober.Challenge(p, peers.Path{Hop: hop}, probe.Probe{Opening: true})
	}
	if first != nil {
		n.ev.SendWhole(hop, *first)
	}
}

// Disconnected says that a connection has ended, or with no Stream that a Dial has failed.
func (n *Node) Disconnected(now time.Duration, hop Hop) { n.At(now).dialer.Disconnected(hop) }

// Withheld says that a tunnel gets no answers. With onlyData its peer has just answered a handshake.
// Otherwise the peer may be unwilling, and a direct path, which cannot tell handshakes from probes, is not blamed.
func (n *Node) Withheld(now time.Duration, key wire.Key, onlyData bool) {
	if p := n.At(now).peers.Find(key); p != nil {
		n.watch.Withheld(p, onlyData)
	}
}

// Acknowledged says that a tunnel has had a keepalive that is authentic and new, from a peer that sends one in each timing.Ack while data reaches it.
func (n *Node) Acknowledged(now time.Duration, key wire.Key) {
	if p := n.At(now).peers.Find(key); p != nil {
		n.search.Acknowledged(p)
	}
}

// Lossy says that a tunnel has lost most of what its peer sent in the last ten seconds or more.
func (n *Node) Lossy(now time.Duration, key wire.Key) {
	if p := n.At(now).peers.Find(key); p != nil {
		n.watch.Lossy(p)
	}
}

// LosesData says that a tunnel has lately lost a good part of what its peer sent.
func (n *Node) LosesData(now time.Duration, key wire.Key) {
	if p := n.At(now).peers.Find(key); p != nil {
		n.surveyor.Scout(p, true)
	}
}

// Hail finds which device of this log is at one of some UDP addresses, and opens a path to it. Call it again and
// again: it returns no key until that has answered a challenge made since a time.
func (n *Node) Hail(now, since time.Duration, endpoint string, addrs []netip.AddrPort) (wire.Key, error) {
	ev := n.At(now).ev
	if addrs = lists.Filter(addrs, n.ways.WorthTrying); len(addrs) == 0 {
		return wire.Key{}, fmt.Errorf("%w: not a UDP address that this device can send to", ErrNoRoute)
	}
	for _, addr := range addrs {
		at := peers.At(addr)
		b := n.hails[at.Hop]
		n.hails[at.Hop] = nil
		ev.SendWhole(at.Hop, ev.Site.Beacon(lan.AskAddress, 0))
		if b == nil {
			continue
		}
		if ev.Site.Foreign(*b) {
			return wire.Key{}, fmt.Errorf("%w: the device there belongs to another organisation", wire.ErrForeign)
		}
		if p := n.peers.Get(b.Key); p != nil {
			ev.Dir.AddHints(p.Key, endpoint)
			if p.Invited = true; p.Confirmed >= epoch+since {
				return p.Key, nil
			}
			n.prober.Challenge(p, at, probe.Probe{Opening: true})
		}
	}
	return wire.Key{}, nil
}

// MayWrite reports whether the budgets have room for a write on the link to a peer. If not, ask again after timing.Settle.
func (n *Node) MayWrite(to wire.Key, bytes int) bool { return n.budgets.MayWrite(to, bytes) }
