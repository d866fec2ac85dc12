package route

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/directory"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

const maxLocal = 6

// self is how others can reach this device.
type self struct {
	open  bool
	links []wire.Key
	// homes are its home relays: open members beyond the LAN that hear from it often enough to keep
	// its NAT open. borders are the neighbours that stand in for them.
	homes, borders []wire.Key
	described      bool
	ownWayOut      bool
}

func (n *Node) isHome(p *peer) bool { return p != nil && slices.Contains(n.self.homes, p.key) }

// standing reports whether this device keeps in touch with p at all times.
func (n *Node) standing(p *peer) bool {
	return slices.Contains(n.self.links, p.key) || n.isHome(p) && p.State != timing.Down
}

// SetLinks names the peers that something is exchanged with at least every 10 s.
// That traffic holds NATs open, so they can relay for this device.
func (n *Node) SetLinks(now time.Duration, keys []wire.Key) {
	n.begin(now)
	for _, key := range keys {
		if !slices.Contains(n.self.links, key) {
			n.dir.Linked(key)
		}
	}
	for _, key := range n.self.links {
		if p := n.find(key); p != nil && !slices.Contains(keys, key) {
			n.avoidRelay(p) // it may be what broke the link
		}
	}
	n.self.links = slices.Clone(keys)
	n.review(timing.Settle)
}

// describe chooses this device's ways in, and has its record say so.
func (n *Node) describe() {
	s, voucher := &n.self, n.view.IsVoucher(n.cfg.Key)
	n.out.Changed = n.out.Changed || voucher && s.open != n.isOpen()
	s.open = n.isOpen()
	s.borders = n.chooseBorders()
	n.chooseHomes(voucher)
	l := directory.Location{Open: s.open, Advertised: n.cfg.Advertise, Addrs: n.localAddrs()}
	for _, key := range s.homes {
		p := n.find(key)
		if p.Heard != 0 {
			l.Homes = append(l.Homes, key)
		}
		// A hard NAT shows each of them another port, and none is of use to others.
		if p.seen.IsValid() && !slices.ContainsFunc(l.Addrs, func(a netip.AddrPort) bool { return a.Addr() == p.seen.Addr() }) {
			l.Addrs = append(l.Addrs, p.seen)
		}
	}
	n.site.SetBorder(n.now, s.open || len(l.Homes) > 0, !s.open || voucher)
	if len(l.Homes) > 1 {
		s.borders = nil
	}
	l.Borders = s.borders
	if s.open && len(l.Advertised) > 0 { // anyone's relay can reach it, so its record need never change
		l.Homes = nil
	}
	// Every other voucher would seek it in vain, by a record that named no relay yet.
	hidden := voucher && !s.open && len(l.Homes) == 0
	if hidden && !s.described && n.now < n.started+timing.DownAfter {
		n.review(timing.Settle)
		return
	}
	s.described, n.choresAt = true, min(n.choresAt, n.dir.Describe(l))
}

func (n *Node) localAddrs() (addrs []netip.AddrPort) {
	if n.loopback {
		return []netip.AddrPort{n.cfg.Listen}
	}
	for _, p := range n.site.Prefixes {
		if p.Addr().IsGlobalUnicast() && len(addrs) < maxLocal && !n.meshAddr(p.Addr()) {
			addrs = append(addrs, netip.AddrPortFrom(p.Addr(), n.cfg.Listen.Port()))
		}
	}
	return addrs
}

// isOpen guesses whether anyone can reach this device unasked. An IPv6 address says nothing,
// since most have a firewall in front. A private endpoint is believed until a NAT shows.
func (n *Node) isOpen() bool {
	seen := n.uplink.seen4
	public := seen.Port() == n.cfg.Listen.Port() && n.site.Own(seen.Addr()) && !seen.Addr().IsPrivate()
	return n.loopback || public || slices.ContainsFunc(n.cfg.Advertise, func(s string) bool {
		e, _ := directory.ParseEndpoint(s) // the caller has checked it
		ip, _ := netip.ParseAddr(e.Host)
		return !ip.IsPrivate() || !seen.IsValid() || seen.Addr() == ip
	})
}

// chooseBorders picks the neighbours through which outsiders can reach this device:
// vouchers, then those already published, then others.
func (n *Node) chooseBorders() []wire.Key {
	if n.self.open {
		return nil
	}
	keys := slices.DeleteFunc(n.Borders(), func(key wire.Key) bool { return !n.view.Known(key) })
	rank := func(key wire.Key) int {
		switch {
		case n.view.IsVoucher(key):
			return 0
		case slices.Contains(n.self.borders, key):
			return 1
		}
		return 2
	}
	slices.SortStableFunc(keys, func(a, b wire.Key) int { return cmp.Compare(rank(a), rank(b)) })
	return slices.SortedFunc(slices.Values(keys[:min(len(keys), directory.MaxBorders)]), wire.Key.Compare)
}

// chooseHomes takes the open members that links pass through anyway. Only if those
// are too few does it add open vouchers, and keep them alive itself.
func (n *Node) chooseHomes(voucher bool) {
	s, old := &n.self, n.self.homes
	s.homes = nil
	if n.loopback || !n.view.Known(n.cfg.Key) {
		return
	}
	suits := func(key wire.Key) bool { return n.dir.Open(key) && n.view.Known(key) && !slices.Contains(s.homes, key) }
	var hops []wire.Key
	for _, key := range s.links {
		if p := n.find(key); p != nil && p.firstHop().routed() && n.outside(p.path) {
			hops, p.firstHop().linkedAt = directory.AppendNew(hops, p.firstHop().key), n.now
		}
	}
	// A change is a new record, here and at each neighbour. So the old ones keep their places,
	// while a link is being dialled again and through an outage.
	all := slices.DeleteFunc(directory.AppendNew(slices.Clone(old), hops...), func(key wire.Key) bool { return !suits(key) || !n.holdsOpen(n.find(key)) })
	if len(all) > directory.MaxHomes {
		all = slices.DeleteFunc(all, func(key wire.Key) bool { return !slices.Contains(hops, key) })
	}
	s.homes = all[:min(len(all), directory.MaxHomes)]
	want := 1
	switch bordered := len(s.borders) > 0; {
	case s.open, !voucher && (bordered || n.uplink.down):
		return
	case voucher && !bordered:
		want = 2
	}
	for _, keys := range [][]wire.Key{old, n.dir.Reachable()} {
		for i := 0; i < len(keys) && len(s.homes) < want; i++ {
			if suits(keys[i]) && !n.site.Near(keys[i]) {
				n.keepHome(n.peer(keys[i]))
			}
		}
	}
}

// holdsOpen reports whether a link has lately passed through p, or an outage has made it no worse than any other.
func (n *Node) holdsOpen(p *peer) bool {
	switch {
	case p == nil || p.Heard == 0:
		return false
	case n.uplink.down, n.now-n.uplink.returned < timing.Keepalive, p.State == timing.Suspect:
		return true
	}
	return p.State != timing.Down && n.now-p.linkedAt < timing.Keepalive
}

// keepHome makes p a home relay, unless it has lately failed, and sends a keepalive if one is due.
func (n *Node) keepHome(p *peer) {
	if p == nil || p.path.relay != nil || p.State == timing.Down && n.now-p.wanted < timing.GoneAfter {
		return
	}
	n.self.homes = append(n.self.homes, p.key)
	if n.now-max(p.Heard, p.confirmed) >= timing.Keepalive || !p.routed() {
		p.want(n.own())
		n.seek(p)
	}
}
