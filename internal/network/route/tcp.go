package route

import (
	"crypto/sha256"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// maxDialled leaves room for two ports at each of a few hundred hubs.
const maxDialled = 512

// A dial is a TCP connection that this device asked for.
type dial struct {
	key wire.Key
	// hop has no Stream until it is connected.
	hop Hop
	// asked is when dialling began, and once it has opened, when it was first turned to since a packet came on it, at heard.
	asked, heard time.Duration
	// first is the message that it was opened for, if any.
	first *packet.Packet
}

// A streamedOrder is the last order that was written on a peer's connection. A connection repeats
// what is lost by itself, so further copies would only wait behind the first, and fill the uplink that it needs.
type streamedOrder struct {
	stream uint64
	body   [sha256.Size]byte
	at     time.Duration
}

// take reports whether an order is worth writing. A copy is, once the first may have been dropped from the connection's queue.
func (s *streamedOrder) take(now time.Duration, hop Hop, body []byte) bool {
	next := streamedOrder{hop.Stream, sha256.Sum256(body), now}
	if s.stream == next.stream && s.body == next.body && now-s.at < timing.Queued {
		return false
	}
	*s = next
	return true
}

// Knock is like a wide Try, but goes by TCP alone. At a port that does not answer, it costs a single packet.
func (n *Node) Knock(now time.Duration, to wire.Key, channel packet.Channel, body []byte) {
	n.begin(now)
	p := n.peer(to)
	if p == nil {
		n.drop(ErrNoRoute)
		return
	}
	message, rtt := n.message(p, channel, body), time.Duration(max(p.rtt, n.self.rtt))
	for _, r := range n.dialWithin(p, &message, min(max(timing.Knock, rtt*4/3), timing.Dial)) {
		n.write(p, r.Hop, message)
	}
}

// dial returns the connection to an open peer, if there is one. If not, or if it is silent, it races all the peer's ports.
func (n *Node) dial(p *peer, first *packet.Packet) (connected []path) {
	return n.dialWithin(p, first, timing.Dial)
}

func (n *Node) dialWithin(p *peer, first *packet.Packet, within time.Duration) (connected []path) {
	if n.loopback || !n.dir.Open(p.key) {
		return nil
	}
	n.await(p)
	if d := n.connection(p.key); d != nil {
		connected = []path{{Hop: d.hop}}
		if n.now-d.asked < n.timeout(p) {
			return connected
		}
	}
	if !n.mayDial(p) {
		return connected
	}
	places := n.places(p.key, true)
	for _, place := range places {
		d := n.findDial(Hop{Addr: place.Addr})
		if d == nil && len(n.dials) < maxDialled && !n.site.OnLink(place.Addr) {
			d = &dial{key: p.key, hop: Hop{Addr: place.Addr}, asked: n.now}
			n.dials = append(n.dials, d)
			n.out.Dials = append(n.out.Dials, Dial{Key: p.key, Target: directory.TargetAt(places, place.Addr), Within: within, Soonest: n.self.quickest / 2})
		}
		if d != nil && d.key == p.key && first != nil {
			d.first = new(*first)
			d.first.Body = slices.Clone(first.Body)
		}
	}
	return connected
}

// await notes that an answer is due on p's connection, if it has one.
func (n *Node) await(p *peer) {
	if d := n.connection(p.key); d != nil && d.asked <= d.heard {
		d.asked = n.now
	}
}

func (n *Node) firstDial(match func(*dial) bool) *dial {
	if i := slices.IndexFunc(n.dials, match); i >= 0 {
		return n.dials[i]
	}
	return nil
}

func (n *Node) findDial(hop Hop) *dial {
	return n.firstDial(func(d *dial) bool { return d.hop == hop })
}

func (n *Node) connection(key wire.Key) *dial {
	return n.firstDial(func(d *dial) bool { return d.key == key && d.hop.Stream != 0 })
}

// Connected says that a Dial has succeeded, and that the other end holds its key.
func (n *Node) Connected(now time.Duration, key wire.Key, hop Hop) {
	n.begin(now)
	p, d, old := n.peer(key), n.findDial(Hop{Addr: hop.Addr}), n.connection(key)
	wanted := p != nil && d != nil && d.key == key
	if !wanted || old != nil && old.heard > d.asked { // the old one has answered after all
		n.forgetStream(Hop{Addr: hop.Addr})
		n.hangUp(hop)
		return
	}
	n.hangUpAll(func(other *dial) bool { return other.key == key && other != d })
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

func (n *Node) hangUpAll(match func(*dial) bool) {
	for _, d := range slices.Clone(n.dials) {
		if match(d) {
			n.hangUp(d.hop)
		}
	}
}

func (n *Node) forgetStream(hop Hop) {
	n.dials = slices.DeleteFunc(n.dials, func(d *dial) bool { return d.hop == hop })
	if p := n.owners[hop]; p != nil && hop.Stream != 0 {
		n.disprove(p, hop)
	}
}
