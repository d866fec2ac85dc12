package overlay

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/timing"
)

// Each hub names the hubs that are silent to it. Borders pass on the names that they have tried in vain, and the other devices go by their neighbours.

// An alarm is what a device's neighbours ask of it.
//
//	         +--a border, while another on its LAN lacks hubs--------------------> warned
//	calm <---+
//	         +--any other device, while its site is lost or has under M hubs----> enlisted
type alarm uint8

const (
	calm alarm = iota
	// warned: its own hubs may be lying that all is well.
	warned
	// enlisted: its site needs any way out that it may have.
	enlisted
)

// naming is what a device says of the hubs.
type naming struct {
	alarm alarm
	// silentHubs is Message.Silent. It has held some since namedAt.
	silentHubs []byte
	namedAt    time.Duration
	// closedHubs is the last Closed that it sent.
	closedHubs []byte
	// The followers have yet to hear of a change in what its checks say if unannounced is set.
	unannounced bool
	announcedAt time.Duration
}

func (n *Node) findAlarm() alarm {
	unnamed := func(p *peer) bool { return !n.has(n.silentHubs, p) }
	switch {
	case n.border && n.neighbourLacks():
		return warned
	case n.border:
		return calm
	case n.lost, len(n.silentHubs) > 0 && count(n.targets, unnamed) < n.view.Roster.Authority().M():
		return enlisted
	}
	return calm
}

func (n *Node) neighbourLacks() bool {
	return slices.ContainsFunc(n.peers, func(p *peer) bool { return p.lacking && !p.silent && n.neighbour(p) })
}

func (n *Node) setAlarm(a alarm) {
	if (a == enlisted) != (n.alarm == enlisted) {
		n.rechoose()
	}
	n.alarm = a
}

// setSilentHubs has a change announced. That a hub is back can wait for another hub's next check.
func (n *Node) setSilentHubs(set []byte) {
	news := set
	if n.hub() {
		news = union(n.silentHubs, set)
	}
	if !bytes.Equal(news, n.silentHubs) {
		n.unannounced = true
	}
	if len(n.silentHubs) == 0 {
		n.namedAt = n.now
	}
	n.silentHubs = set
}

// announce checks the followers after a change, at most once a second.
func (n *Node) announce() {
	if !n.unannounced || !n.due(n.announcedAt+time.Second) {
		return
	}
	n.unannounced, n.announcedAt = false, n.now
	for _, p := range lists.Filter(n.peers, n.follows) {
		n.prompt(p)
	}
}

// findSilentHubs returns the hubs that this device's followers should look for.
func (n *Node) findSilentHubs() []byte {
	var names func(p *peer) bool
	switch lower := n.lowerSources(); {
	case n.hub(), n.scant():
		names = func(p *peer) bool { return p.silent }
	case n.border && !n.voucher:
		names = func(p *peer) bool { return p.silent && p.named || n.stillNames(p) }
	case !n.border && len(lower) > 0:
		// One stolen neighbour can neither set the site looking nor keep it from doing so.
		names = func(p *peer) bool {
			return 2*count(lower, func(l *peer) bool { return n.has(l.names, p) }) > len(lower)
		}
	default:
		return nil
	}
	return n.setOf(lists.Filter(n.targets, names))
}

// setOf returns some hubs as a set like Message.Silent.
func (n *Node) setOf(hubs []*peer) (set []byte) {
	for _, p := range hubs {
		if i, ok := n.view.Roster.Authority().VoucherIndex(p.key); ok {
			set = append(set, make([]byte, max(0, i/8+1-len(set)))...)
			set[i/8] |= 1 << (i % 8)
		}
	}
	return set
}

// scant reports whether this is a border that has tried every hub, and has found so few that all of them may be lying.
// What they say of the others is then worth nothing, so it names those itself, and its whole LAN looks for them.
func (n *Node) scant() bool {
	if !n.border || n.voucher {
		return false
	}
	triesAll := n.lacking || n.neighbourLacks()
	return triesAll && count(n.targets, func(p *peer) bool { return !p.silent }) < n.view.Roster.Authority().M()
}

// contradicted reports whether this is a border whose own few hubs may all be lying: they answer, and leave out a silent
// hub that another border names. Its site looks for that hub only if most of the borders name it.
func (n *Node) contradicted() bool {
	if len(n.far) == 0 || len(n.far) >= n.m() || !lists.Every(n.far, n.lately) {
		return false
	}
	// One that lacks hubs names them on its own word, and has warned this device.
	borders := lists.Filter(n.peers, func(p *peer) bool { return n.near(p.key) && !n.isHub[p.key] && !p.lacking })
	ours, theirs, omitted := n.namedBy(n.far), n.namedBy(borders), false
	for _, p := range n.targets {
		if n.has(ours, p) {
			p.staleUntil = n.now + timing.Idle
		}
		omitted = omitted || n.has(theirs, p) && n.now > p.staleUntil
	}
	return omitted
}

// has reports whether a set like Message.Silent holds a hub.
func (n *Node) has(set []byte, hub *peer) bool {
	if len(set) == 0 {
		return false
	}
	i, ok := n.view.Roster.Authority().VoucherIndex(hub.key)
	return ok && i/8 < len(set) && set[i/8]&(1<<(i%8)) != 0
}

func union(a, b []byte) []byte {
	all := append(slices.Clone(a), make([]byte, max(0, len(b)-len(a)))...)
	for i := range b {
		all[i] |= b[i]
	}
	return all
}

// takeNames notes which hubs a hub or a neighbour says are silent.
func (n *Node) takeNames(p *peer, names []byte) {
	if heeded := n.isHub[p.key] || n.near(p.key); heeded && !bytes.Equal(p.names, names) {
		p.names = bytes.Clone(names)
		n.rechoose()
	}
}

// takeLack notes whether a neighbour on the LAN lacks hubs.
func (n *Node) takeLack(p *peer, flags Flags) {
	if lacking := flags&Lacking != 0 && n.near(p.key); lacking != p.lacking {
		p.lacking = lacking
		n.wake(n.now)
	}
}

// markNamed marks the hubs that any neighbour names.
func (n *Node) markNamed() {
	names := n.namedBy(n.targets)
	for _, p := range n.targets {
		if !p.named {
			p.namedAt = n.now
		}
		p.named = n.has(names, p)
		if p.named {
			p.namedUntil = n.now + 2*timing.Idle
		}
	}
}

// stillNames reports whether a border goes on naming a hub that its own hub no longer does, and that has yet to answer it.
// A liar could otherwise name one just often enough not to be contradicted, and too briefly for the site to look.
func (n *Node) stillNames(p *peer) bool {
	leadsOthers := n.border && !n.voucher && n.neighbours > 0
	return leadsOthers && p.silent && n.now < p.namedUntil
}

// namedBy returns the hubs that any neighbour among some peers names.
func (n *Node) namedBy(peers []*peer) (names []byte) {
	for _, p := range peers {
		if len(p.names) > 0 && !p.silent && n.neighbour(p) {
			names = union(names, p.names)
		}
	}
	return names
}
