// Package self works out how others can reach this device, and has its record say so.
package self

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/column"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

const maxLocal = 6

// Address knows this device's addresses, and whether it is open: whether anyone can
// reach it unasked. That takes its user's word, in an endpoint, or a call that has really come.
type Address struct {
	ev      *event.Context
	peers   *peers.Table
	ways    *ways.Map
	prober  *probe.Prober
	courier *send.Courier
	// endpoints are those that its user gave.
	endpoints []string

	// seen holds the last two addresses that outsiders saw this device at, newest first.
	// Two, so that one liar cannot prevent punching. seen4 is the last IPv4 one.
	seen   [2]netip.AddrPort
	seen4  netip.AddrPort
	seenAt time.Duration
	// seenBy holds the address as each peer last reported it.
	seenBy *column.Column[netip.Addr]
	// asks paces what an outsider can prompt. They grow rare while none is answered, as where no UDP leaves.
	asks   timing.Backoff
	called proof
	// callers are the members that were last asked for a call.
	callers []wire.Key
}

// NewAddress returns that of a device that has just started, maybe for the first time.
func NewAddress(ev *event.Context, table *peers.Table, m *ways.Map, prober *probe.Prober, courier *send.Courier, endpoints []string, firstRun bool) *Address {
	return &Address{
		ev: ev, peers: table, ways: m, prober: prober, courier: courier, endpoints: endpoints,
		seenBy: peers.NewPathColumn(table, netip.Addr{}), called: newProof(ev.Dir.Called(), firstRun),
	}
}

// inMesh reports whether ip is one of this device's own inside the mesh.
func (a *Address) inMesh(ip netip.Addr) bool {
	r := a.ev.View.Roster
	if self, member := r.Member(a.ev.Key); member && ip == self.Addr {
		return true
	}
	return slices.ContainsFunc(r.Pools(), func(pool roster.Pool) bool { return pool.Resolver() == ip })
}

// SetPrefixes gives this machine's addresses, and reports whether it has lost any, and whether it has more.
func (a *Address) SetPrefixes(prefixes []netip.Prefix) (lost, more bool) {
	old := a.ev.Site.Prefixes
	prefixes = slices.DeleteFunc(slices.Clone(prefixes), func(p netip.Prefix) bool { return a.inMesh(p.Addr()) })
	a.ev.Site.Prefixes = prefixes
	if !a.advertises(isNotPrivate) {
		a.called.setAddrs(a.ev.Now, lists.Map(prefixes, netip.Prefix.Addr))
	}
	return len(lists.Without(old, prefixes)) > 0, len(prefixes) > len(old)
}

// Moved forgets where outsiders saw this device.
func (a *Address) Moved() {
	a.seen, a.seen4, a.seenAt, a.asks = [2]netip.AddrPort{}, netip.AddrPort{}, 0, timing.Backoff{}
}

// Endpoints lists those that the user gave.
func (a *Address) Endpoints() []string { return a.endpoints }

// Local lists the addresses of its interfaces.
func (a *Address) Local() (addrs []netip.AddrPort) {
	if a.ev.Loopback {
		return []netip.AddrPort{a.ev.Listen}
	}
	for _, p := range a.ev.Site.Prefixes {
		if p.Addr().IsGlobalUnicast() && len(addrs) < maxLocal && !a.inMesh(p.Addr()) {
			addrs = append(addrs, netip.AddrPortFrom(p.Addr(), a.ev.Listen.Port()))
		}
	}
	return addrs
}

// Whereabouts lists the addresses to give a peer for punching.
func (a *Address) Whereabouts() []netip.AddrPort {
	return slices.DeleteFunc(directory.AppendNew(a.Local(), a.seen[:]...), func(addr netip.AddrPort) bool { return !addr.IsValid() })
}

// WasSeen reports whether any outsider has said where it sees this device.
func (a *Address) WasSeen() bool { return a.seenAt != 0 }

// SeenBy notes that a peer beyond the LAN saw a probe come from an address. It reports whether that peer last saw another.
func (a *Address) SeenBy(p *peers.Peer, seen netip.AddrPort) (rebound bool) {
	if plausible := a.ways.WorthTrying(seen) || a.ev.Site.Own(seen.Addr()); !plausible || !a.ev.View.Known(p.Key) {
		return false
	}
	last := a.seenBy.Edit(p.Slot)
	rebound, *last, a.seenAt = last.IsValid() && *last != seen.Addr(), seen.Addr(), a.ev.Now
	if a.asks = (timing.Backoff{}); seen != a.seen[0] {
		a.seen = [2]netip.AddrPort{seen, a.seen[0]}
	}
	if seen.Addr().Is4() {
		a.seen4 = seen
	}
	if a.IsOpen() != a.ev.Open {
		a.ev.Review(0)
	}
	return rebound
}

func (a *Address) isFarHub(key wire.Key) bool { return a.ways.IsHub(key) && a.ways.OffSite(key) }

// AskOutside asks a hub for this device's outside address, if that may have changed.
func (a *Address) AskOutside() {
	hubs, now := a.ev.Dir.Reachable(), a.ev.Now
	if len(hubs) == 0 || now-a.seenAt <= timing.Idle/2 || !a.asks.Take(now, timing.MinTimeout, timing.Persist) {
		return
	}
	if slices.ContainsFunc(a.ev.Links.Sources, a.isFarHub) { // which need no new key
		hubs = lists.Filter(a.ev.Links.Sources, a.isFarHub)
	}
	if hub := a.peers.Get(hubs[a.ev.Rand.IntN(len(hubs))]); hub != nil {
		if hub.Path.Stream == 0 { // a connection shows no address that datagrams could use
			a.prober.PingPath(hub)
		}
		a.prober.PingAddresses(hub, true)
	}
}
