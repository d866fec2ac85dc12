package route

import (
	"net/netip"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A peer is what a Node knows of another key. It causes no traffic unless something is sent to it.
type peer struct {
	key wire.Key
	// path is where packets go, and heard when one last came by it or by a proven hop.
	path  path
	heard time.Duration
	rtt   timing.RTT
	// serial counts the changes of path.
	serial uint32
	// heardByUDP is when a message last came straight in a datagram.
	heardByUDP time.Duration
	// budgetAt is when it was last known to have a budget, and dialledAt when it was last tried by TCP.
	budgetAt, dialledAt time.Duration
	// took is how long path's last answer took.
	took time.Duration
	// confirmed is when the newest challenge that path answered was made. prior was the path until one made at priorAt.
	confirmed, priorAt time.Duration
	prior              path
	// proven lists the hops at which the peer has answered a challenge, oldest first.
	proven []Hop
	// back is the way by which its last message came, at backAt. That may have been a replay.
	back                 path
	backAt, challengedAt time.Duration
	// askedAt is when the first of openPath's probes left, of those since it was heard.
	askedAt time.Duration
	// publisher is where it last published its record from.
	publisher path

	// sentAt is when anything was last sent to it. owed is when the first of the messages left that it has not answered, or 0.
	sentAt, owed time.Duration
	// turn picks the way to try next.
	turn int
	// held waits for a path, or for the peer's record.
	held     []held
	streamed streamedOrder
	tunnel
	mtu mtu
	// seen is this device's address as the peer last reported it.
	seen      netip.AddrPort
	allowance *rate.Limiter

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

// touch has p's Snapshot published again.
func (n *Node) touch(p *peer) {
	if !p.changed {
		p.changed, n.changed = true, append(n.changed, p)
	}
}

func (n *Node) snapshot(p *peer) Snapshot {
	s := Snapshot{Key: p.key, Limit: p.mtu.limit, Relayed: p.path.relayed(), Hops: slices.Clone(p.proven), Gone: n.find(p.key) != p}
	s.Turn, s.Way = turnAmong(n.crowdAt(p)), packet.Way{Local: n.loopback || n.onLAN(p.path), Serial: p.serial}
	if !p.searching() {
		s.Hop, s.Relays = p.path.Hop, slices.Clone(p.path.through())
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
	p := &peer{key: key, invited: invited || n.dir.Hinted(key), sentAt: n.now}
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
	clear(n.presumed)
	for _, p := range n.sorted(func(p *peer) bool {
		switch idle := n.now - max(p.heard, p.backAt, p.sentAt); {
		case n.view.IsBarred(p.key):
			return true
		case n.dir.Hinted(p.key):
			return false
		case !n.view.Known(p.key):
			return idle >= strangersAfter
		default:
			return idle >= timing.MemberIdle && !n.view.IsVoucher(p.key)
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
	n.touch(p)
}

// prove records that p's packets may come from a hop.
func (n *Node) prove(p *peer, hop Hop) {
	if slices.Contains(p.proven, hop) {
		return
	}
	if len(p.proven) == maxProven {
		n.disprove(p, p.proven[slices.IndexFunc(p.proven, func(o Hop) bool { return o != p.path.Hop })])
	}
	if other := n.owners[hop]; other != nil {
		n.disprove(other, hop)
	}
	n.owners[hop], p.proven, n.proved = p, append(p.proven, hop), true
	n.touch(p)
}

// provenByUDP lists the paths straight to where p has answered from.
func (p *peer) provenByUDP() (paths []path) {
	for _, hop := range p.proven {
		if r := (path{Hop: hop}); r.udp() {
			paths = append(paths, r)
		}
	}
	return paths
}

func (n *Node) disprove(p *peer, hop Hop) {
	p.proven = slices.DeleteFunc(p.proven, func(o Hop) bool { return o == hop })
	delete(n.owners, hop)
	delete(n.translated, hop)
	if p.path.Hop == hop {
		p.path, p.mtu = path{}, mtu{}
	}
	if p.back.Hop == hop {
		p.back = path{}
	}
	n.touch(p)
}

// adopt makes r the path to p.
func (n *Node) adopt(p *peer, r path) {
	if r == p.path {
		return
	}
	if p.path.relayed() {
		n.noteLeaving(p)
	}
	if r.udp() && p.path.relayed() {
		p.returns++
	}
	if r.udp() || p.path.udp() {
		p.upgrade = timing.Backoff{}
	}
	if r.direct() {
		p.spares, p.sparedAt = nil, 0
	}
	p.serial, p.since = p.serial+1, n.now
	p.path, p.mtu, p.seen = r, mtu{limit: initialLimit(r.Hop)}, netip.AddrPort{}
	n.touch(p)
}
