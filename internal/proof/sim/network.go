package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
)

// A network carries datagrams and standing links, and plays gossip's part:
// choosing links, and spreading what is urgent.
type network struct {
	w      *world
	stormy bool
	// blocked[a][b] loses all that a sends to b.
	blocked [][]bool
	// deaf loses the datagrams sent to a node, and slow holds back its links.
	deaf, slow []time.Duration
	links      [][]*link // by lower index, then higher
	reviewing  bool
}

// A link is reliable and in order until it breaks.
type link struct {
	lives [2]int
	// free is when each direction's last message arrives.
	free [2]time.Duration
}

func grid[T any](n int) [][]T {
	g := make([][]T, n)
	for i := range g {
		g[i] = make([]T, n)
	}
	return g
}

func (net *network) start(w *world) {
	n := len(w.nodes)
	*net = network{w: w, blocked: grid[bool](n), links: grid[*link](n), deaf: make([]time.Duration, n), slow: make([]time.Duration, n)}
}

func (net *network) heal() {
	net.blocked = grid[bool](len(net.blocked))
	net.review()
}

// split cuts some nodes off from the others, or only what they send.
func (net *network) split(side []*node, oneWay bool) {
	net.heal()
	for _, a := range side {
		for _, b := range net.w.nodes {
			if !slices.Contains(side, b) && (a.honest() && b.honest() || net.w.chance(0.3)) { // liars tend to reach both sides
				net.blocked[a.index][b.index], net.blocked[b.index][a.index] = true, !oneWay
			}
		}
	}
	net.review()
}

func (net *network) reaches(a, b *node) bool {
	return a != b && a.up() && b.up() && net.open(a, b)
}

// open reports whether neither way between two nodes is blocked.
func (net *network) open(a, b *node) bool {
	return !net.blocked[a.index][b.index] && !net.blocked[b.index][a.index]
}

func (net *network) link(a, b *node) **link {
	return &net.links[min(a.index, b.index)][max(a.index, b.index)]
}

// wants returns whom a node dials: its neighbour, and its first few vouchers in
// reach. With too few of those it turns to anyone.
func (net *network) wants(n *node) (peers []*node) {
	open := func(peer *node) bool {
		return net.reaches(n, peer) && !n.view.IsBarred(peer.key) && !peer.view.IsBarred(n.key)
	}
	need := max(n.view.Roster.Authority().M(), 2)
	for _, key := range n.view.Roster.Anchors(n.key) {
		if peer := net.w.nodeOf(key); len(peers) < need && open(peer) {
			peers = append(peers, peer)
		}
	}
	if len(peers) < need {
		return filter(net.w.nodes, open)
	}
	for i := range net.w.nodes {
		if next := net.w.nodes[(n.index+1+i)%len(net.w.nodes)]; open(next) && next.honest() && next.view.Known(next.key) {
			return append(peers, next)
		}
	}
	return peers
}

// review breaks at once the links that cannot carry on, and soon redials.
func (net *network) review() {
	w := net.w
	net.pairs(func(a, b *node, l **link) {
		if *l != nil && (!net.reaches(a, b) || (*l).lives != [2]int{a.life, b.life}) {
			net.drop(a, b, w.span(3*time.Second))
		}
	})
	if !net.reviewing {
		net.reviewing = true
		w.after(w.upTo(3*w.Latency), net.redial)
	}
}

func (net *network) pairs(visit func(a, b *node, l **link)) {
	for i, a := range net.w.nodes {
		for _, b := range net.w.nodes[i+1:] {
			visit(a, b, net.link(a, b))
		}
	}
}

// drop breaks a link. Its ends notice later, unless a new one replaces it first.
func (net *network) drop(a, b *node, noticed time.Duration) {
	*net.link(a, b) = nil
	for _, end := range [][2]*node{{a, b}, {b, a}} {
		end[0].later(noticed, func() {
			if *net.link(a, b) == nil {
				end[0].r.LinkDown(end[0].clock(), end[1].key)
			}
		})
	}
}

func (net *network) redial() {
	net.reviewing = false
	wanted := grid[bool](len(net.w.nodes))
	for _, n := range filter(net.w.nodes, (*node).up) {
		for _, peer := range net.wants(n) {
			wanted[min(n.index, peer.index)][max(n.index, peer.index)] = true
		}
	}
	net.pairs(func(a, b *node, l **link) {
		switch want := wanted[a.index][b.index]; {
		case !want && *l != nil:
			net.drop(a, b, 0)
		case want && *l == nil && a.awake() && b.awake():
			*l = &link{lives: [2]int{a.life, b.life}}
			a.r.LinkUp(a.clock(), b.key)
			b.r.LinkUp(b.clock(), a.key)
			a.drain()
			b.drain()
		}
	})
	net.shelter()
	net.pairs(func(a, b *node, _ **link) {
		net.trade(a, b)
		net.trade(b, a)
	})
}

// recentOrders is how many urgent messages a daemon keeps to offer again.
const recentOrders = 100

// trade offers a node's recent orders to a peer that shuts out other keys, with or without a link.
// They are the bytes that it once passed on, whatever its replica has heard since, and they outrun any link.
func (net *network) trade(from, to *node) {
	if len(from.recent) == 0 || !net.reaches(from, to) || !from.awake() || !from.view.Known(to.key) {
		return
	}
	differs := func(n *node) bool {
		return from.view.IsBarred(n.key) != to.view.IsBarred(n.key) || from.view.IsSuspended(n.key) != to.view.IsSuspended(n.key)
	}
	if !slices.ContainsFunc(net.w.nodes, differs) {
		return
	}
	for _, body := range from.recent {
		net.w.seen["orders offered again"]++
		net.send(from, to, body, true)
	}
}

// flood spreads an order or a proof as datagrams: over every link, and from a
// voucher to every other.
func (net *network) flood(from *node, u replica.Urgent) {
	from.recent = append(from.recent[max(0, len(from.recent)-recentOrders+1):], u.Body)
	for _, to := range net.w.nodes {
		linked := *net.link(from, to) != nil && from.view.Known(to.key)
		bothVouch := from.view.IsVoucher(from.key) && from.view.IsVoucher(to.key)
		if to != from && to.key != u.From && (linked || bothVouch) {
			net.send(from, to, u.Body, true)
		}
	}
}

func (net *network) send(from, to *node, body []byte, direct bool) {
	if to != nil && !from.mute {
		net.transmit(from, to, body, direct)
	}
}

func (net *network) transmit(from, to *node, body []byte, direct bool) {
	w := net.w
	w.fingerprint.Write(binary.BigEndian.AppendUint64([]byte{byte(from.index), byte(to.index)}, uint64(w.now)))
	w.fingerprint.Write(body)
	if len(body) > replica.MaxMessage {
		w.fail(HonestSpeech, "%s sends %d bytes", from.name, len(body))
	}
	delay := w.Latency/2 + w.upTo(w.Latency/2)
	if net.stormy && w.chance(w.Stragglers) {
		delay += w.span(8 * time.Second)
	}
	contact, l := from.contact, *net.link(from, to)
	deliver := func() {
		if direct || *net.link(from, to) == l {
			w.oracle.heard(to, from, contact)
			to.receive(from, body)
		}
	}
	unheard := net.blocked[from.index][to.index] || w.now < net.deaf[to.index]
	switch {
	case direct && (unheard || net.stormy && w.chance(w.Loss)):
	case direct:
		if to.later(delay, deliver); net.stormy && w.chance(w.Stragglers/8) {
			to.later(delay+w.span(time.Minute), deliver) // a replay
		}
	case l != nil:
		free := &l.free[0]
		if from.index > to.index {
			free = &l.free[1]
		}
		*free = max(*free+1, w.now+delay, net.slow[to.index], to.stalledUntil)
		to.later(*free-w.now, deliver)
	}
}

func (w *world) nameAll(keys []wire.Key) (names []string) {
	for _, key := range keys {
		names = append(names, w.names[key])
	}
	return names
}

func namesOf(nodes []*node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.name)
	}
	return names
}
