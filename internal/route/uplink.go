package route

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/directory"
	"qmesh/internal/lan"
	"qmesh/internal/packet"
	"qmesh/internal/roster"
	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// uplink is what this device knows of its way out of the LAN.
type uplink struct {
	// heard is when a packet last came from outside, heardUDP when one did over UDP,
	// and heardTCP when one did on a connection that this device dialled.
	heard, heardUDP, heardTCP time.Duration
	// down is set when a peer went down while nothing came from outside.
	// returned is when that last ended.
	down     bool
	returned time.Duration
	// seen holds the last two addresses that outsiders saw this device at, newest first.
	// Two, so that one liar cannot prevent punching. seen4 is the last IPv4 one.
	seen   [2]netip.AddrPort
	seen4  netip.AddrPort
	seenAt time.Duration
	// asked and rechecked pace what an outsider can prompt.
	asked, rechecked time.Duration
	turn             int
	// rtt is a running mean over outsiders.
	rtt time.Duration
	// download is the peer whose tunnel traffic last came in, at downloadAt.
	download   *peer
	downloadAt time.Duration
}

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
	switch {
	case slices.ContainsFunc(old, func(p netip.Prefix) bool { return !slices.Contains(prefixes, p) }):
		n.Moved(now)
	case len(prefixes) > len(old):
		n.gained()
	}
}

// Moved starts afresh after this machine has lost an address, or has slept.
func (n *Node) Moved(now time.Duration) {
	n.begin(now)
	n.uplink = uplink{down: n.uplink.down}
	n.site.Leave()
	n.hangUpAll(func(*dial) bool { return true })
	n.gained()
}

// gained looks for what a new address has brought within reach.
func (n *Node) gained() {
	n.site.Greet()
	n.dir.Moved()
	n.uplink.rechecked, n.out.Changed = 0, true
	n.recheck()
	n.review(timing.Settle)
}

// recheck restarts the searches under way, and checks every path that is in use.
func (n *Node) recheck() {
	if n.now-n.uplink.rechecked < timing.MinTimeout {
		return
	}
	n.uplink.rechecked = n.now
	n.limits.refill()
	n.dir.Retry()
	n.wake(n.now)
	for _, p := range n.sorted(func(p *peer) bool { return p.search != nil || p.State == timing.Down || n.inUse(p) }) {
		p.wide, p.upgrade = timing.Backoff{}, timing.Backoff{}
		switch excused := p.State == timing.Down && !n.needOf(p).pressing && !slices.Contains(n.self.links, p.key); {
		case excused: // the fault was probably here, so messages can go the cheap way again
			n.startOver(p, 1)
			continue
		case p.search == nil:
			p.want(n.own())
		}
		n.seek(p)
		// Relays go first, since they must learn the new address before they forward anything.
		p.search.rounds, p.search.next = 0, n.now-costLoop+time.Duration(n.cost(p, p.path))
	}
}

func (n *Node) inUse(p *peer) bool {
	return p.routed() && n.now-max(p.Heard, p.wantedHere) < timing.Idle
}

// OwnWayOut reports whether this machine reaches other sites by another IPv4 network
// than the one that it shares with its gateway, such as a mobile network.
func (n *Node) OwnWayOut() bool { return n.self.ownWayOut }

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
	return slices.DeleteFunc(directory.AppendNew(n.localAddrs(), n.uplink.seen[:]...), func(a netip.AddrPort) bool { return !a.IsValid() })
}

func (n *Node) heardOutside(r path) {
	u, blocked := &n.uplink, n.blocked()
	u.heard = n.now
	if r.udp() {
		u.heardUDP = n.now
	} else if d := n.findDial(r.Hop); d != nil {
		u.heardTCP, d.heard = n.now, n.now
	}
	// What searches have spent so far told them nothing, if the uplink was down or they went by UDP.
	if !u.down && blocked == n.blocked() {
		return
	}
	if u.down {
		u.returned = n.now
		n.broadcast(n.site.Beacon(lan.UplinkBack, 0), n.view.IsVoucher(n.cfg.Key))
	}
	if r.udp() { // or they would all connect at once
		n.hangUpAll(func(d *dial) bool { return d.hop.Stream == 0 })
	}
	u.down, n.out.Changed = false, true
	n.recheck()
	n.review(timing.Settle)
}

// reachedOutside notes that p, beyond the LAN, answered a probe that it saw come from seen.
func (n *Node) reachedOutside(p *peer, seen netip.AddrPort) {
	u := &n.uplink
	u.rtt += (p.RTT - u.rtt) / 4
	if !n.view.Known(p.key) || !n.worthTrying(seen) && !n.site.Own(seen.Addr()) {
		return
	}
	// A new port is news only on a path that has been kept open.
	rebound := p.seen.IsValid() && p.seen != seen && (p.seen.Addr() != seen.Addr() || n.isHome(p))
	if p.seen != seen && (n.isHome(p) || !u.seen[0].IsValid()) {
		n.review(timing.Settle)
	}
	if seen != u.seen[0] {
		u.seen = [2]netip.AddrPort{seen, u.seen[0]}
	}
	if seen.Addr().Is4() {
		u.seen4 = seen
	}
	p.seen, u.seenAt = seen, n.now
	if rebound && n.now-u.rechecked >= timing.MaxTimeout {
		n.recheck()
	}
}

// refreshOutside asks an open voucher for this device's outside address, if that may have
// changed. A device whose links are all on its LAN has no other way to know.
func (n *Node) refreshOutside() {
	u, keys := &n.uplink, n.dir.Reachable()
	if n.now-u.seenAt <= timing.Fresh || n.now-u.asked <= timing.MinTimeout {
		return
	}
	u.asked = n.now
	for range keys {
		u.turn++
		if p := n.peer(keys[u.turn%len(keys)]); p != nil && !n.site.Near(p.key) && !p.Gone(n.now) {
			paths := append(n.candidates(p, true), path{})
			if p.path.Addr.IsValid() {
				paths[0] = p.path
			}
			n.ping(p, paths[0], probe{Opening: true})
			return
		}
	}
}

// A NAT that changes address tells nobody, and a device that is only
// receiving would never find out. So a download that stops is checked.
func (n *Node) heardDownload(p *peer, pkt *packet.Packet) {
	data := pkt.Type == packet.Tunnel && !pkt.Keepalive() && len(pkt.Relays) == 0
	if data && !n.loopback && !n.onLAN(p.path) {
		n.uplink.download, n.uplink.downloadAt = p, n.now
		n.wake(n.now + timing.Stalled)
	}
}

func (n *Node) watchDownload() {
	switch u := &n.uplink; {
	case u.download == nil:
	case n.now-u.downloadAt > 2*timing.Stalled:
		u.download = nil
	case n.due(max(u.heard, u.downloadAt) + timing.Stalled):
		u.download.want(need{at: n.now, pressing: true})
		n.seek(u.download)
		u.download = nil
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
