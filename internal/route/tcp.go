package route

import (
	"slices"
	"time"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// maxDialled leaves room for two ports at each of a few hundred vouchers.
const maxDialled = 512

// A dial is a TCP connection that this device asked for.
type dial struct {
	key wire.Key
	// hop has no Stream until it is connected.
	hop Hop
	// at is when dialling began, and then when it ended.
	at time.Duration
	// first is the message that it was opened for, if any.
	first *packet.Packet
}

// blocked reports whether UDP is already known not to get out.
func (n *Node) blocked() bool {
	return len(n.dials) > 0 && n.uplink.heard-n.uplink.heardUDP > timing.Blocked
}

// dial returns the connections to an open peer, and opens those that are missing or have gone silent.
func (n *Node) dial(p *peer, first *packet.Packet) (connected []path) {
	if n.loopback || !n.dir.Open(p.key) {
		return nil
	}
	for _, place := range n.places(p, true) {
		i := slices.IndexFunc(n.dials, func(d *dial) bool { return d.hop.Addr == place.Addr })
		switch {
		case n.site.OnLink(place.Addr), i < 0 && len(n.dials) == maxDialled:
			continue
		case i < 0:
		case n.dials[i].hop.Stream == 0:
			n.dials[i].first = clone(first, n.dials[i].first)
			continue
		case n.now-max(n.dials[i].at, p.Heard) < timing.DownAfter+n.timeout(p):
			connected = append(connected, path{Hop: n.dials[i].hop})
			continue
		default:
			n.hangUp(n.dials[i].hop)
		}
		n.dials = append(n.dials, &dial{key: p.key, hop: Hop{Addr: place.Addr}, at: n.now, first: clone(first, nil)})
		n.out.Dials = append(n.out.Dials, Dial{Key: p.key, Addr: place.Addr, Name: place.Name})
	}
	return connected
}

// clone copies a packet, or returns otherwise if there is none.
func clone(pkt, otherwise *packet.Packet) *packet.Packet {
	if pkt == nil {
		return otherwise
	}
	c := *pkt
	c.Body = slices.Clone(c.Body)
	return &c
}

// Connected says that a Dial has succeeded, and that the other end holds its key.
func (n *Node) Connected(now time.Duration, key wire.Key, hop Hop) {
	n.begin(now)
	p, i := n.peer(key), slices.IndexFunc(n.dials, func(d *dial) bool { return d.key == key && d.hop == Hop{Addr: hop.Addr} })
	if p == nil || i < 0 {
		n.Disconnected(now, Hop{Addr: hop.Addr})
		n.hangUp(hop)
		return
	}
	d := n.dials[i]
	n.challenge(p, path{Hop: hop}, probe{Opening: true})
	if d.first != nil {
		n.sendWhole(hop, *d.first)
	}
	d.hop, d.at, d.first = hop, n.now, nil
}

// Disconnected says that a connection has ended, or with no Stream that a Dial has failed.
func (n *Node) Disconnected(now time.Duration, hop Hop) {
	n.begin(now)
	n.forgetStream(hop)
}

func (n *Node) hangUp(hop Hop) {
	n.out.Hangups = append(n.out.Hangups, hop)
	n.forgetStream(hop)
}

func (n *Node) forgetStream(hop Hop) {
	n.dials = slices.DeleteFunc(n.dials, func(d *dial) bool { return d.hop == hop })
	if p := n.sources[hop]; p != nil && hop.Stream != 0 {
		n.disprove(p, path{Hop: hop})
	}
}
