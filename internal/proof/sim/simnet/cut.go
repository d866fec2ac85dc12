package simnet

import (
	"math/bits"
	"slices"
)

// A Cut silently drops what some hosts send to others, on a LAN too.
type Cut struct {
	net      *Net
	bit      int
	openings []opening
}

// An opening is a part of a cut that has healed.
type opening struct {
	a, b    map[*Host]bool
	onlyTCP bool
}

// Cut drops what any host in from sends to any in to. At most 64 cuts are in force at once.
func (n *Net) Cut(from, to []*Host) *Cut {
	c := &Cut{net: n, bit: slices.Index(n.cuts[:], nil)}
	if c.bit < 0 {
		panic("simnet: too many cuts")
	}
	n.cuts[c.bit] = c
	for _, h := range from {
		h.cutFrom |= 1 << c.bit
	}
	for _, h := range to {
		h.cutTo |= 1 << c.bit
	}
	return c
}

// Open heals the cut between any host of a and any of b, whichever of them it stops.
func (c *Cut) Open(a, b []*Host, onlyTCP bool) {
	c.openings = append(c.openings, opening{a: setOf(a), b: setOf(b), onlyTCP: onlyTCP})
}

func setOf(hosts []*Host) map[*Host]bool {
	set := make(map[*Host]bool, len(hosts))
	for _, h := range hosts {
		set[h] = true
	}
	return set
}

// Heal ends the cut, if it has not ended.
func (c *Cut) Heal() {
	if c.net.cuts[c.bit] != c {
		return
	}
	c.net.cuts[c.bit] = nil
	for _, h := range c.net.hosts {
		h.cutFrom &^= 1 << c.bit
		h.cutTo &^= 1 << c.bit
	}
}

func (n *Net) cut(from, to *Host, tcp bool) bool {
	for met := from.cutFrom & to.cutTo; met != 0; met &= met - 1 {
		if !n.cuts[bits.TrailingZeros64(met)].passes(from, to, tcp) {
			return true
		}
	}
	return false
}

func (c *Cut) passes(from, to *Host, tcp bool) bool {
	for _, o := range c.openings {
		joins := o.a[from] && o.b[to] || o.b[from] && o.a[to]
		if joins && (tcp || !o.onlyTCP) {
			return true
		}
	}
	return false
}

// Ways says how one host can start an exchange with another and be answered.
type Ways struct{ LAN, UDP, TCP bool }

// Any reports whether there is a way at all.
func (w Ways) Any() bool { return w != Ways{} }

// Ways works out from the network's settings, without sending anything, how h can reach another
// host on their LAN or at its Endpoint. It counts no punched holes, and does not ask whether either runs.
func (h *Host) Ways(to *Host) Ways {
	open := func(tcp bool) bool { return !h.net.cut(h, to, tcp) && !h.net.cut(to, h, tcp) }
	if h.Site() == to.Site() {
		return Ways{LAN: open(false)}
	}
	near, far := &h.Way().uplink, &to.Site().uplink
	answers := to.way == to.lan && to.Site().exposed(to.lan.visible()) == to.lan
	if !answers || near.Off || far.Off {
		return Ways{}
	}
	return Ways{
		UDP: !near.NoUDP && !far.NoUDP && open(false),
		TCP: (near.OnlyPort == 0 || slices.Contains(to.ports, near.OnlyPort)) && open(true),
	}
}
