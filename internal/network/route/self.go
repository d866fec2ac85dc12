package route

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/route/called"
	"qmesh/internal/network/timing"
)

const maxLocal = 6

// self is how others can reach this device.
type self struct {
	open, ownWayOut bool
	called          called.Proof
	// homes and borders are those of its record.
	homes, borders []wire.Key
	// displaceAt is when borders gives up one that is no longer on offer, or 0.
	displaceAt time.Duration
	// seen holds the last two addresses that outsiders saw this device at, newest first.
	// Two, so that one liar cannot prevent punching. seen4 is the last IPv4 one.
	seen   [2]netip.AddrPort
	seen4  netip.AddrPort
	seenAt time.Duration
	// newWay is the hub or the neighbour through which a new way out was found, at newWayAt.
	newWay   wire.Key
	newWayAt time.Duration
	// asked and rechecked pace what an outsider can prompt.
	asked, rechecked time.Duration
	// rtt is that of peers beyond the LAN, and quickest the least that one has taken to answer.
	rtt      timing.RTT
	quickest time.Duration
}

func (n *Node) isHub() bool { return n.self.open && n.view.IsVoucher(n.cfg.Key) }

// SetLinks says which peers this device hears from anyway. Control traffic goes by them.
func (n *Node) SetLinks(now time.Duration, l Links) {
	n.begin(now)
	far := func(key wire.Key) bool { return !n.site.Near(key) }
	returned := !slices.ContainsFunc(n.links.Sources, far) && slices.ContainsFunc(l.Sources, far) && len(n.links.Silent) > 0
	if !slices.Equal(l.Sources, n.links.Sources) || l.Border != n.links.Border {
		n.review(0)
	}
	n.links, n.silent = l, lists.Set(l.Silent)
	n.dir.SetLinks(l)
	n.setBudgets()
	if returned {
		n.callBack()
	}
}

// callBack has the whole site check its tunnels, now that it has a new way out. Their other ends would find it only from its records.
func (n *Node) callBack() {
	n.broadcast(n.site.Beacon(lan.UplinkBack, 0), n.site.Size() > 0)
	n.recheckOnReturn()
}

// movedToTCP follows a path's move to a connection. If that is this device's first, UDP may have been blocked.
func (n *Node) movedToTCP(p *peer) {
	other := n.firstDial(func(d *dial) bool {
		owner := n.owners[d.hop]
		return owner != nil && owner != p && d.hop.Stream != 0 && owner.path.Hop == d.hop
	})
	if other == nil && n.links.Border && n.connection(p.key) != nil {
		n.self.newWay, n.self.newWayAt = p.key, n.now
		n.callBack()
	}
}

// hasNewWay is true until the older ways have had time to fall silent.
func (n *Node) hasNewWay() bool { return n.now-n.self.newWayAt < timing.Early }

// describe has this device's record say how it can be reached.
func (n *Node) describe() {
	s, voucher := &n.self, n.view.IsVoucher(n.cfg.Key)
	n.out.Changed = n.out.Changed || voucher && s.open != n.isOpen()
	s.open = n.isOpen()
	hubs := lists.Filter(n.links.Sources, func(key wire.Key) bool { return n.dir.Open(key) && !n.site.Near(key) })
	s.homes = renew(s.homes, hubs, directory.MaxHomes)
	n.renewBorders()
	if !n.links.Border || n.isHub() || n.loopback {
		s.homes = nil
	}
	if voucher || n.site.Size() == 0 {
		s.borders, s.displaceAt = nil, 0
	}
	n.site.SetBorder(n.now, n.isHub() || len(s.homes) > 0 && len(hubs) > 0)
	l := directory.Location{Open: s.open, Advertised: n.cfg.Advertise, Addrs: n.localAddrs(), Homes: s.homes, Borders: s.borders}
	if n.isHub() {
		l.Uplink = n.cfg.Uplink
	}
	n.choresAt = min(n.choresAt, n.dir.Describe(l))
}

// renewBorders waits before it displaces any, since after an outage they return one by one.
func (n *Node) renewBorders() {
	s := &n.self
	offered := n.borders()
	next := renew(s.borders, offered, directory.MaxBorders)
	if gateways := lists.Filter(offered, n.view.IsVoucher); len(gateways) > 0 && len(lists.Among(next, gateways)) == 0 {
		next = slices.Concat(gateways[:1], next[:len(next)-1]) // every hub knows the way to it
	}
	if len(lists.Without(s.borders, next)) == 0 {
		s.borders, s.displaceAt = next, 0
		return
	}
	if s.displaceAt = cmp.Or(s.displaceAt, n.now+timing.Chores); s.displaceAt <= n.now+timing.Grain {
		s.borders, s.displaceAt = next, 0
	} else {
		n.choresAt = min(n.choresAt, s.displaceAt)
	}
}

// renew returns up to limit of the keys on offer, old ones first. Every change is a new record, so
// the old list stands unless there is something to add to it, as it does through an outage.
func renew(old, offered []wire.Key, limit int) []wire.Key {
	keys := directory.AppendNew(lists.Among(old, offered), offered...)
	keys = keys[:min(len(keys), limit)]
	if len(lists.Without(keys, old)) == 0 {
		return old
	}
	return keys
}

// borders lists the neighbours through which this device can reach other sites and be reached: its gateway first.
func (n *Node) borders() []wire.Key {
	gateways := lists.Filter(n.links.Sources, func(key wire.Key) bool { return n.site.Near(key) && n.view.IsVoucher(key) })
	others := lists.Filter(n.site.Borders(n.now, n.view), func(key wire.Key) bool { return n.view.Known(key) && !n.silent[key] })
	return directory.AppendNew(gateways, others...)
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
