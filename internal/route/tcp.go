package route

import (
	"net/netip"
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
	// asked is when it was opened, or first turned to since the peer was last heard.
	asked time.Duration
	// first is the message that it was opened for, if any.
	first *packet.Packet
}

// blocked reports whether UDP is already known not to get out.
func (n *Node) blocked() bool {
	return len(n.dials) > 0 && n.uplink.heard-n.uplink.heardUDP > timing.Blocked
}

// dial returns the connections to an open peer, and opens another beside each that is missing or silent.
func (n *Node) dial(p *peer, first *packet.Packet) (connected []path) {
	if n.loopback || !n.dir.Open(p.key) {
		return nil
	}
	for _, place := range n.places(p.key, true) {
		if d := n.findDial(p.key, place.Addr, true); d != nil {
			connected = append(connected, path{Hop: d.hop})
			if d.asked <= p.Heard {
				d.asked = n.now
			}
			if n.now-d.asked < 2*n.timeout(p) {
				continue
			}
		}
		d := n.findDial(p.key, place.Addr, false)
		if d == nil && len(n.dials) < maxDialled && !n.site.OnLink(place.Addr) {
			d = &dial{key: p.key, hop: Hop{Addr: place.Addr}, asked: n.now}
			n.dials, n.out.Dials = append(n.dials, d), append(n.out.Dials, Dial{Key: p.key, Addr: place.Addr, Name: place.Name})
		}
		if d != nil && first != nil {
			d.first = new(*first)
			d.first.Body = slices.Clone(first.Body)
		}
	}
	return connected
}

func (n *Node) findDial(key wire.Key, addr netip.AddrPort, connected bool) *dial {
	for _, d := range n.dials {
		if d.hop.Addr == addr && d.key == key && (d.hop.Stream != 0) == connected {
			return d
		}
	}
	return nil
}

// Connected says that a Dial has succeeded, and that the other end holds its key.
func (n *Node) Connected(now time.Duration, key wire.Key, hop Hop) {
	n.begin(now)
	p, d, old := n.peer(key), n.findDial(key, hop.Addr, false), n.findDial(key, hop.Addr, true)
	if p == nil || d == nil || old != nil && p.Heard > d.asked { // the old one has answered after all
		n.forgetStream(Hop{Addr: hop.Addr})
		n.hangUp(hop)
		return
	}
	if old != nil {
		n.hangUp(old.hop)
	}
	n.challenge(p, path{Hop: hop}, probe{Opening: true})
	if d.first != nil {
		n.sendWhole(hop, *d.first)
	}
	d.hop, d.asked, d.first = hop, n.now, nil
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
