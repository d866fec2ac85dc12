package osnet

import (
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"
	"go4.org/netipx"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// A Fence is all that the guards need from the log. It is saved, so that they can
// stand before the daemon starts, after it stops, and when it has lost the log.
type Fence struct {
	// Address is this device's. It is zero if the device has never been a member on TUN.
	Address  netip.Addr    `json:"address,omitzero"`
	Resolver netip.Addr    `json:"resolver,omitzero"`
	Suffix   string        `json:"suffix,omitempty"`
	Pools    []roster.Pool `json:"pools,omitempty"`
	// Subnets are behind other devices, and Served behind this one.
	Subnets []Subnet       `json:"subnets,omitempty"`
	Served  []netip.Prefix `json:"served,omitempty"`
	// Proofs pass from the daemon to the watch, and to the next daemon.
	Proofs []Proof `json:"proofs,omitempty"`
}

// A Subnet lies behind a gateway, present or removed.
type Subnet struct {
	Hosts   netip.Prefix `json:"hosts"`
	Gateway string       `json:"gateway"`
}

// Follow returns the fence for a layout. It stays as it is for a device that has been removed or holds no log.
func (f Fence) Follow(l *policy.Layout) Fence {
	self, ok := l.Roster.Member(l.Self)
	if !ok {
		return f
	}
	f = Fence{
		Address: self.Addr, Resolver: policy.PoolOf(l.Roster, self).Resolver(), Suffix: l.Roster.Suffix(),
		Pools: l.Roster.Pools(), Served: self.Routes,
	}
	seen := map[netip.Prefix]bool{}
	for _, c := range l.Claims {
		if c.Member != self && !seen[c.Hosts] {
			seen[c.Hosts] = true
			f.Subnets = append(f.Subnets, Subnet{c.Hosts, c.Member.Name})
		}
	}
	return f
}

// extent holds every address that the guards could have an opinion on.
func (f Fence) extent() *bart.Lite {
	extent := new(bart.Lite)
	for _, pool := range f.Pools {
		extent.Insert(pool.Range)
	}
	for _, subnet := range f.Subnets {
		extent.Insert(subnet.Hosts)
	}
	for _, served := range f.Served {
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
		for _, local := range n.rivals(pool.Range) {
			b.RemovePrefix(common(local.Prefix, pool.Range))
		}
	}
	for _, needed := range slices.Concat(n.Routers, n.NameServers) {
		b.Remove(needed)
	}
	for _, pool := range f.Pools {
		b.AddRange(netipx.IPRangeFrom(pool.Range.Addr(), pool.Last))
		if aliased := pool.Aliased(); aliased.IsValid() {
			b.AddRange(aliased)
		}
	}
	ranges, _ = b.IPSet() // it leaves out a prefix that is not valid
	for _, subnet := range f.Subnets {
		b.AddPrefix(subnet.Hosts)
	}
	for _, served := range f.Served {
		b.RemovePrefix(served)
	}
	fenced, _ = b.IPSet()
	return fenced, ranges
}

func single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, a.BitLen()) }

func holds(outer, inner netip.Prefix) bool {
	return outer.Bits() <= inner.Bits() && outer.Overlaps(inner)
}

// common returns the narrower of two prefixes that overlap.
func common(a, b netip.Prefix) netip.Prefix {
	if a.Bits() > b.Bits() {
		return a
	}
	return b
}
