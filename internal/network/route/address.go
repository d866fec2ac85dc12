package route

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/lan"
	"qmesh/internal/network/timing"
)

// meshAddr reports whether ip is one of this device's own inside the mesh.
func (n *Node) meshAddr(ip netip.Addr) bool {
	self, member := n.view.Roster.Member(n.cfg.Key)
	return member && ip == self.Addr || slices.ContainsFunc(n.view.Roster.Pools(), func(pool roster.Pool) bool { return pool.Resolver() == ip })
}

// SetPrefixes gives this machine's addresses, each with its subnet's length.
func (n *Node) SetPrefixes(now time.Duration, prefixes []netip.Prefix) {
	n.begin(now)
	if n.loopback {
		return
	}
	old := n.site.Prefixes
	prefixes = slices.DeleteFunc(slices.Clone(prefixes), func(p netip.Prefix) bool { return n.meshAddr(p.Addr()) })
	n.site.Prefixes = prefixes
	if !n.advertises(isNotPrivate) {
		n.self.called.SetAddrs(n.now, lists.Map(prefixes, netip.Prefix.Addr))
	}
	switch {
	case slices.ContainsFunc(old, func(p netip.Prefix) bool { return !slices.Contains(prefixes, p) }):
		n.Moved(now)
	case len(prefixes) > len(old):
		n.gained()
	default: // packets may leave by another uplink
		n.out.Changed, n.moves = true, n.moves+1
	}
}

// Moved starts afresh after this machine has lost an address, or has slept.
func (n *Node) Moved(now time.Duration) {
	n.begin(now)
	n.self.seen, n.self.seen4, n.self.seenAt = [2]netip.AddrPort{}, netip.AddrPort{}, 0
	n.site.Leave()
	for _, p := range n.peers { // the firewall may have been left behind
		p.shun, p.surveying = timing.Backoff{}, surveying{since: n.now}
	}
	n.hangUpAll(func(*dial) bool { return true })
	n.gained()
}

// gained looks for what a new address has brought within reach.
func (n *Node) gained() {
	n.site.Greet()
	n.dir.Moved()
	n.self.rechecked, n.out.Changed, n.moves = 0, true, n.moves+1
	n.recheck()
	n.wake(n.now)
}

// findOwnWayOut reports whether this machine reaches other sites by another IPv4 network
// than the one that it shares with its gateway, such as a mobile network.
func (n *Node) findOwnWayOut() bool {
	subnets := slices.DeleteFunc(slices.Clone(n.site.Prefixes), func(p netip.Prefix) bool { return !p.Addr().Is4() })
	if len(subnets) < 2 || n.cfg.Source == nil {
		return false
	}
	elsewhere := slices.DeleteFunc(slices.Clone(subnets), func(subnet netip.Prefix) bool {
		return slices.ContainsFunc(n.view.Roster.Authority().Vouchers, func(key wire.Key) bool { return subnet.Contains(n.site.Addr(key).Addr()) })
	})
	if len(elsewhere) == len(subnets) {
		return false
	}
	for _, key := range n.dir.Reachable() {
		for _, place := range n.places(key, false) {
			if place.Addr.Addr().Is4() && !n.site.OnLink(place.Addr) {
				source := n.cfg.Source(place.Addr)
				return slices.ContainsFunc(elsewhere, func(p netip.Prefix) bool { return p.Addr() == source })
			}
		}
	}
	return false
}

// whereabouts lists the addresses to give a peer for punching.
func (n *Node) whereabouts() []netip.AddrPort {
	return slices.DeleteFunc(directory.AppendNew(n.localAddrs(), n.self.seen[:]...), func(a netip.AddrPort) bool { return !a.IsValid() })
}

// reachedOutside notes that p, beyond the LAN, answered a probe that it saw come from seen.
func (n *Node) reachedOutside(p *peer, seen netip.AddrPort) {
	s := &n.self
	s.rtt += (p.rtt - s.rtt) / 4
	if s.quickest == 0 || p.took < s.quickest {
		s.quickest = p.took
	}
	if !n.view.Known(p.key) || !n.worthTrying(seen) && !n.site.Own(seen.Addr()) {
		return
	}
	rebound := p.seen.IsValid() && p.seen.Addr() != seen.Addr()
	if seen != s.seen[0] {
		s.seen = [2]netip.AddrPort{seen, s.seen[0]}
	}
	if seen.Addr().Is4() {
		s.seen4 = seen
	}
	p.seen, s.seenAt = seen, n.now
	if n.isOpen() != s.open {
		n.review(0)
	}
	if rebound {
		n.recheck()
	}
}

// askOutside asks a hub for this device's outside address, if that may have changed.
func (n *Node) askOutside() {
	s, hubs := &n.self, n.dir.Reachable()
	if len(hubs) == 0 || n.now-s.seenAt <= timing.Idle/2 || n.now-s.asked <= timing.MinTimeout {
		return
	}
	s.asked = n.now
	if hub := n.peer(hubs[n.cfg.Rand.IntN(len(hubs))]); hub != nil {
		n.ping(hub, hub.path, probe{})
		n.pingAll(hub, n.candidates(hub, true))
	}
}

// Hail finds which device of this log is at one of some UDP addresses, and opens a path to it. Call it again and
// again: it returns no key until that has answered a challenge made since a time.
func (n *Node) Hail(now, since time.Duration, endpoint string, addrs []netip.AddrPort) (wire.Key, error) {
	n.begin(now)
	addrs = slices.DeleteFunc(slices.Clone(addrs), func(addr netip.AddrPort) bool { return !n.worthTrying(addr) })
	if len(addrs) == 0 {
		return wire.Key{}, fmt.Errorf("%w: not a UDP address that this device can send to", ErrNoRoute)
	}
	for _, addr := range addrs {
		b := n.hails[Hop{Addr: addr}]
		n.hails[Hop{Addr: addr}] = nil
		n.sendWhole(Hop{Addr: addr}, n.site.Beacon(lan.AskAddress, 0))
		if b == nil {
			continue
		}
		if n.site.Foreign(*b) {
			return wire.Key{}, fmt.Errorf("%w: the device there belongs to another organisation", wire.ErrForeign)
		}
		if p := n.peer(b.Key); p != nil {
			n.dir.AddHints(p.key, endpoint)
			p.invited = true
			if p.confirmed >= epoch+since {
				return p.key, nil
			}
			n.challenge(p, path{Hop: Hop{Addr: addr}}, probe{Opening: true})
		}
	}
	return wire.Key{}, nil
}
