package route

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/packet"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// A path is one way to a peer: a hop, or a relay.
type path struct {
	Hop
	relay *peer
}

func (r path) udp() bool { return r.Addr.IsValid() && r.Stream == 0 }

// A peer is what a Node knows of another key. It causes no traffic unless something is sent to it.
type peer struct {
	key wire.Key
	// Presence is its state. A search runs while it is Suspect, and while it is Down and wanted.
	timing.Presence
	search *search

	// path is where packets go. Only an answered challenge changes it, unless it is idle: see resume.
	path path
	// prior is what it was until another answered first, in the round of challenges made at priorAt.
	prior   path
	priorAt time.Duration
	// proven lists the paths that packets are taken from, oldest first.
	proven []path
	// confirmed is when the newest challenge that path answered was made.
	confirmed time.Duration
	// back is an unproven path by which the peer was last heard, and challenged, at backAt.
	back   path
	backAt time.Duration
	// publisher is where the peer last published its record from.
	publisher path

	// wanted is when someone last needed the peer, wantedHere when that someone was
	// this device, and wantedSoon when a tunnel, an order or a person was waiting.
	wanted, wantedHere, wantedSoon time.Duration
	// unanswered counts the packets sent since Heard.
	unanswered int
	// wide paces the costly steps of searches, upgrade the tries for a better path,
	// and rival the checks of another that the peer uses.
	wide, upgrade, rival timing.Backoff
	// spent counts the probes that searches have sent since the last answer.
	spent    int
	mtu      mtu
	relaying *relaying
	// linkedAt is when a link was last seen to pass through the peer.
	linkedAt time.Duration
	// seen is this device's address as the peer last reported it.
	seen      netip.AddrPort
	allowance *rate.Limiter

	// oneWay is set when a check finds that the path works though nothing came back on it.
	oneWay bool
	// invited is set if this device asked for the peer before it was heard from.
	invited bool
	// busy and changed say that it is in the Node's lists of those names.
	busy, changed bool
}

const (
	maxProven = 4
	// maxStrangers is how many peers there may be beyond the number of members.
	maxStrangers = 10_000
)

func (p *peer) routed() bool { return p.path != path{} && p.State != timing.Down }

func (n *Node) routed(key wire.Key) bool {
	p := n.find(key)
	return p != nil && p.routed()
}

// firstHop returns the peer that p's packets are handed to: p itself, or a relay.
func (p *peer) firstHop() *peer {
	for depth := 0; p.path.relay != nil && depth < packet.MaxRelays; depth++ {
		p = p.path.relay
	}
	return p
}

// touch has p's Snapshot published again.
func (n *Node) touch(p *peer) {
	if !p.changed {
		p.changed, n.changed = true, append(n.changed, p)
	}
}

func (p *peer) snapshot() Snapshot {
	s := Snapshot{Key: p.key, Limit: p.mtu.limit}
	switch {
	case p.State != timing.Up:
	case p.path.relay != nil:
		s.Relay = packet.IDOf(p.path.relay.key)
	default:
		s.Hop = p.path.Hop
	}
	for _, r := range p.proven {
		if r.relay != nil {
			s.Relays = append(s.Relays, packet.IDOf(r.relay.key))
		} else {
			s.Hops = append(s.Hops, r.Hop)
		}
	}
	return s
}

// find returns the peer with a key if there is one, barred or not.
func (n *Node) find(key wire.Key) *peer {
	if p := n.peers[packet.IDOf(key)]; p != nil && p.key == key {
		return p
	}
	return nil
}

// peer returns the peer with a key, made if need be. It returns nil for a key that nothing may be sent to.
func (n *Node) peer(key wire.Key) *peer { return n.insert(key, true) }

func (n *Node) insert(key wire.Key, invited bool) *peer {
	if n.view.IsBarred(key) {
		return nil
	}
	if p := n.find(key); p != nil {
		return p
	}
	member, known := n.view.Member(key)
	if key == n.cfg.Key || known && member.Phone() {
		return nil
	}
	if clash := n.peers[packet.IDOf(key)]; clash != nil {
		if !known || n.view.Known(clash.key) {
			return nil
		}
		n.remove(clash)
	}
	full := func() bool { return !known && len(n.peers) >= n.view.Roster.Len()+maxStrangers }
	if full() && n.now-n.swept > time.Second {
		n.sweep(timing.CrowdedIdle)
	}
	if full() {
		return nil
	}
	p := &peer{key: key, invited: invited || n.dir.Hinted(key), wanted: n.now}
	n.peers[packet.IDOf(key)] = p
	return p
}

// sorted lists the peers that match, in the order of their keys.
func (n *Node) sorted(match func(*peer) bool) (list []*peer) {
	for _, p := range n.peers {
		if match(p) {
			list = append(list, p)
		}
	}
	slices.SortFunc(list, func(a, b *peer) int { return a.key.Compare(b.key) })
	return list
}

// sweep forgets barred keys, idle strangers, and idle members unless an order might have to reach them at once.
func (n *Node) sweep(strangersAfter time.Duration) {
	n.swept = n.now
	clear(n.hails)
	voucher := n.view.IsVoucher(n.cfg.Key)
	for _, p := range n.sorted(func(p *peer) bool {
		switch idle := n.now - max(p.Heard, p.wanted); {
		case n.view.IsBarred(p.key):
			return true
		case n.dir.Hinted(p.key) || slices.Contains(n.self.links, p.key):
			return false
		case !n.view.Known(p.key):
			return idle >= strangersAfter
		default:
			return idle >= timing.MemberIdle && !voucher && !n.view.IsVoucher(p.key)
		}
	}) {
		n.remove(p)
	}
	n.dir.Sweep(func(key wire.Key) bool { return n.find(key) != nil })
}

func (n *Node) remove(p *peer) {
	for len(p.proven) > 0 {
		n.disprove(p, p.proven[0])
	}
	delete(n.peers, packet.IDOf(p.key))
	p.search = nil
}

// prove records that p's packets may come by r.
func (n *Node) prove(p *peer, r path) {
	if slices.Contains(p.proven, r) {
		return
	}
	if len(p.proven) == maxProven {
		n.disprove(p, p.proven[slices.IndexFunc(p.proven, func(o path) bool { return o != p.path })])
	}
	if r.relay == nil {
		if other := n.sources[r.Hop]; other != nil {
			n.disprove(other, r)
		}
		n.sources[r.Hop] = p
	}
	p.proven, n.proved = append(p.proven, r), true
	n.touch(p)
}

func (n *Node) disprove(p *peer, r path) {
	p.proven = slices.DeleteFunc(p.proven, func(o path) bool { return o == r })
	delete(n.sources, r.Hop)
	if p.path == r {
		p.path = path{}
	}
	n.touch(p)
}

// adopt makes r the path to p.
func (n *Node) adopt(p *peer, r path) {
	if r == p.path {
		return
	}
	if r.udp() || p.path.udp() {
		p.upgrade, p.rival = timing.Backoff{}, timing.Backoff{}
	}
	n.prove(p, r)
	p.path, p.mtu, p.seen = r, mtu{limit: initialLimit(r)}, netip.AddrPort{}
	n.touch(p)
	if n.standing(p) {
		n.review(timing.Settle)
	}
}

// onLAN reports whether r goes straight to a neighbour.
func (n *Node) onLAN(r path) bool { return r.udp() && n.site.OnLink(r.Addr) }

// outside reports whether r's first hop lies beyond the LAN.
func (n *Node) outside(r path) bool {
	if r.relay != nil {
		r = r.relay.firstHop().path
	}
	return r.Addr.IsValid() && !n.onLAN(r)
}

func (n *Node) kind(p *peer) Kind {
	if !p.routed() || n.view.IsBarred(p.key) {
		return None
	}
	return []Kind{LAN, Direct, TCP, Relayed}[min(n.cost(p, p.path), costRelay)]
}

// The costs of paths. Each further relay adds one.
const (
	costLAN = iota
	costDirect
	costTCP
	costRelay
	costAvoided = 10
	costLoop    = 100
)

// cost ranks a path to p.
func (n *Node) cost(p *peer, r path) int {
	switch {
	case r == path{}:
		return costLoop
	case n.onLAN(r):
		return costLAN
	case r.udp():
		return costDirect
	}
	cost := costTCP
	if r.relay != nil && p.avoids(r.relay) {
		cost += costAvoided
	}
	for depth := 0; r.relay != nil; depth++ {
		if r.relay == p || depth == packet.MaxRelays {
			return costLoop
		}
		cost, r = cost+1, r.relay.path
	}
	return cost
}
