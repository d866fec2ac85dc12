package netplan

import (
	"net/netip"
	"reflect"
	"slices"

	"github.com/gaissmai/bart"
	"go4.org/netipx"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// A Fence is all that the guards need from the log. It is saved, so that they can
// stand before the daemon starts, after it stops, and when it has lost the log.
type Fence struct {
	// Address is this device's. It is zero if the device has never been a member on TUN, and the fence then has only its invitation's Pools.
	Address  netip.Addr    `json:"address,omitzero"`
	Resolver netip.Addr    `json:"resolver,omitzero"`
	Suffix   string        `json:"suffix,omitempty"`
	Pools    []roster.Pool `json:"pools,omitempty"`
	// Suffixes are as in policy.Memory.
	Suffixes []string `json:"suffixes,omitempty"`
	// Unsure is true if no invitation has named the Pools either, so that they are only the usual ones.
	Unsure bool `json:"unsure,omitempty"`
	// Lifted is true if the daemon last ran in userspace, where it has no guards.
	Lifted bool `json:"lifted,omitempty"`
	// Subnets are behind other devices, and Served behind this one.
	Subnets []Subnet       `json:"subnets,omitempty"`
	Served  []netip.Prefix `json:"served,omitempty"`
	// Shared are the addresses that move between it and its partner, if it has one.
	Shared []netip.Addr `json:"shared,omitempty"`
	// Closed are those that it has stopped serving. Its guards still treat them as served, and its gate does not.
	Closed []netip.Prefix `json:"closed,omitempty"`
	// Crossings are as in Behind.
	Crossings []policy.Crossing `json:"crossings,omitempty"`
	Since     policy.Since      `json:"since,omitzero"`
	Learned
}

// Empty reports whether there is nothing to guard.
func (f Fence) Empty() bool { return len(f.Pools) == 0 }

// Learned is what the machine's links have shown. It passes from the daemon to the watch, and to the next daemon.
type Learned struct {
	Proofs []Proof `json:"proofs,omitempty"`
	// Places are the latest proofs that knew their router's MAC. They outlast a reboot and their gateway.
	Places []Proof `json:"places,omitempty"`
	// LastProofs are the last that each link has had, by its name. They outlast a reboot too.
	LastProofs []Proof `json:"latest,omitempty"`
	// Astray is true while this member of a pair may be on another LAN with its subnets' numbers.
	Astray bool `json:"astray,omitempty"`
	// Outdated is true if the device has been removed, or restored from an old disk. Its Crossings may have been withdrawn, so it applies none.
	Outdated bool `json:"outdated,omitempty"`
	// Callers are the subnets that a rule connects with a LAN address of this machine. The fence need not hold them.
	Callers []netip.Prefix `json:"callers,omitempty"`
	Doors   []Door         `json:"doors,omitempty"`
	Hatches []Hatch        `json:"hatches,omitempty"`
	// CrossingsBeside are the untimed rules between this gateway's subnets and the others that Proofs have shown on its links.
	CrossingsBeside []policy.Crossing `json:"crossings_beside,omitempty"`
}

// A Proof says that a gateway has answered for some of its hosts on a link. It lasts while the machine stays on that link.
type Proof struct {
	Gateway wire.Key     `json:"gateway"`
	Hosts   netip.Prefix `json:"hosts"`
	Link    Link         `json:"link"`
	Own     netip.Addr   `json:"own"`
	// A machine behind a switch or a hypervisor keeps its carrier when it is moved, but another MAC then answers for the router.
	Router    netip.Addr `json:"router,omitzero"`
	RouterMAC string     `json:"router_mac,omitempty"`
	// StandIn is true if the link has no router, and Router is some other machine there.
	StandIn bool `json:"stand_in,omitempty"`
	// Via is the gateway's address on the link, once that is known.
	Via netip.Addr `json:"via,omitzero"`
}

// Network returns the hosts on their link.
func (p Proof) Network() Network { return Network{p.Hosts, p.Link, p.Own} }

// A Subnet lies behind a gateway, present or removed.
type Subnet struct {
	Hosts   netip.Prefix `json:"hosts"`
	Gateway string       `json:"gateway"`
	// Former is true if no network or rule connects the device with it any more.
	Former bool `json:"former,omitempty"`
}

// onlyFormer returns the parts of a former subnet that no present one holds.
func (f Fence) onlyFormer(hosts netip.Prefix) []netip.Prefix {
	var b netipx.IPSetBuilder
	b.AddPrefix(hosts)
	for _, subnet := range f.Subnets {
		if !subnet.Former {
			b.RemovePrefix(subnet.Hosts)
		}
	}
	parts, _ := b.IPSet() // all are valid
	return parts.Prefixes()
}

// Follow returns the fence for a layout. It stays as it is for a device that has been removed, or holds no log or an older one.
func (f Fence) Follow(l *policy.Layout) Fence {
	self, ok := l.Roster.Member(l.Self)
	if !ok || l.Before(f.Since) {
		return f
	}
	next := Fence{
		Address: self.Addr, Resolver: policy.PoolOf(l.Roster, self).Resolver(), Suffix: l.Roster.Suffix(),
		Pools: l.Roster.Pools(), Served: l.Roster.Principal(self).Routes, Since: f.Since, Learned: f.Learned,
		Crossings: l.Crossings(), Suffixes: l.Memory.Suffixes,
	}
	if _, paired := l.Roster.Partner(l.Self); paired {
		next.Shared = l.Roster.Principal(self).Shared
	}
	next.Closed = unrouted(l.Roster.Hosted(self)[len(next.Served):], l.Routes)
	seen := map[netip.Prefix]bool{}
	for _, c := range l.Claims {
		if !l.Holds(c.End) && !seen[c.Hosts] {
			seen[c.Hosts] = true
			next.Subnets = append(next.Subnets, Subnet{c.Hosts, c.Member.Name, l.Former(c.Hosts)})
		}
	}
	if f.Since.Device != l.Self || !reflect.DeepEqual(next, f) {
		next.Since = l.Since()
	}
	return next
}

// unrouted returns the parts of some closed subnets that no route has taken since.
func unrouted(closed []netip.Prefix, routes []policy.End) []netip.Prefix {
	if len(closed) == 0 {
		return nil
	}
	var b netipx.IPSetBuilder
	b.AddSet(SetOf(closed))
	for _, route := range routes {
		b.RemovePrefix(route.Hosts)
	}
	rest, _ := b.IPSet() // all are valid
	return append([]netip.Prefix(nil), rest.Prefixes()...)
}

// Leftover is what an earlier process left in the kernel. It is newer than the saved fence if the disk was full, or has been restored.
type Leftover struct {
	// Badge stands for the device.
	Badge    netip.Prefix
	Position uint64
	Fenced   []netip.Prefix
	// Suffix is empty if the filter has been flushed.
	Suffix string
}

// Badge is an address in 0.0.0.0/8, which nobody has.
func Badge(s policy.Since) netip.Prefix {
	return Single(netip.AddrFrom4([4]byte{0, s.Device[0] | 1, s.Device[1], s.Device[2]}))
}

// Widen adds what f lacks only because it is older.
func (s Leftover) Widen(f Fence) Fence {
	if !f.Address.IsValid() && s.Position > 0 { // a member's guards hold more than an invitation names
		return Fence{}
	}
	undated := f.Since == policy.Since{} // as the third release saved it
	if !undated && s.Badge != Badge(f.Since) || s.Position <= f.Since.Position {
		return f
	}
	if undated {
		copy(f.Since.Device[:], s.Badge.Addr().AsSlice()[1:])
	}
	if s.Suffix != "" {
		f.Suffix = s.Suffix
	}
	var b netipx.IPSetBuilder
	for _, p := range s.Fenced {
		b.AddPrefix(p)
	}
	for known := range f.Extent().All() {
		b.RemovePrefix(known)
	}
	lacking, _ := b.IPSet() // all are valid
	f.Since.Position, f.Subnets = s.Position, slices.Clip(f.Subnets)
	for _, hosts := range lacking.Prefixes() {
		f.Subnets = append(f.Subnets, Subnet{Hosts: hosts, Gateway: "a gateway"})
	}
	return f
}

// Extent holds every address that the guards could have an opinion on.
func (f Fence) Extent() *bart.Lite {
	extent := new(bart.Lite)
	if f.Unsure {
		extent.Insert(Everywhere)
	}
	for _, pool := range f.Pools {
		extent.Insert(pool.Range)
	}
	for _, subnet := range f.Subnets {
		extent.Insert(subnet.Hosts)
	}
	for _, served := range slices.Concat(f.Served, f.Closed) {
		extent.Insert(served)
	}
	return extent
}

// enclose returns the fenced addresses, and those of them that lie in the mesh's own ranges.
// Of these ranges it yields to a local network only addresses that the log has never given out.
func (f Fence) enclose(n Neighbourhood) (fenced, ranges *netipx.IPSet) {
	var b netipx.IPSetBuilder
	for _, pool := range f.Pools {
		b.AddPrefix(pool.Range)
	}
	for _, pool := range f.Pools {
		for _, local := range n.Rivals(pool.Range) {
			b.RemovePrefix(Common(local.Prefix, pool.Range))
		}
	}
	for _, needed := range slices.Concat(n.Routers, n.NameServers) {
		b.Remove(needed)
	}
	b.AddSet(f.given())
	ranges, _ = b.IPSet() // it leaves out a prefix that is not valid
	for _, subnet := range f.Subnets {
		b.AddPrefix(subnet.Hosts)
	}
	for _, served := range f.Served {
		b.RemovePrefix(served)
	}
	b.Remove(Broadcast)
	fenced, _ = b.IPSet()
	return fenced, ranges
}

// given returns the addresses of the mesh's ranges that the log has given out.
func (f Fence) given() *netipx.IPSet {
	var b netipx.IPSetBuilder
	for _, pool := range f.Pools {
		b.AddRange(netipx.IPRangeFrom(pool.Range.Addr(), pool.Last))
		if aliased := pool.Aliased(); aliased.IsValid() {
			b.AddRange(aliased)
		}
	}
	set, _ := b.IPSet() // it leaves out a range that is not valid
	return set
}

// Broadcast is no host's, whatever route holds it.
var Broadcast = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// Everywhere holds every IPv4 address.
var Everywhere = netip.PrefixFrom(netip.IPv4Unspecified(), 0)

// Private are the ranges that the internet does not route, from which nearly every mesh and clinic is numbered.
var Private = []netip.Prefix{
	netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("172.16.0.0/12"),
	netip.MustParsePrefix("192.168.0.0/16"), netip.MustParsePrefix("198.18.0.0/15"),
}

// SetOf leaves out a prefix that is not valid.
func SetOf(prefixes []netip.Prefix) *netipx.IPSet {
	var b netipx.IPSetBuilder
	for _, p := range prefixes {
		b.AddPrefix(p)
	}
	set, _ := b.IPSet()
	return set
}

// Single returns the prefix of one address.
func Single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, a.BitLen()) }

// Holds reports whether all of inner lies in outer.
func Holds(outer, inner netip.Prefix) bool {
	return outer.Bits() <= inner.Bits() && outer.Overlaps(inner)
}

// Common returns the narrower of two prefixes that overlap.
func Common(a, b netip.Prefix) netip.Prefix {
	if a.Bits() > b.Bits() {
		return a
	}
	return b
}

// LastHost returns the last address of a prefix that is no broadcast.
func LastHost(p netip.Prefix) netip.Addr {
	if p.Bits() < 31 {
		return netipx.PrefixLastIP(p).Prev()
	}
	return netipx.PrefixLastIP(p)
}
