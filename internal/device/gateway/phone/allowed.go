package phone

import (
	"cmp"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// A tunnelled is what a phone must not send in the clear. The app's list is fixed, and a later rule
// may open any of the mesh's ranges and subnets to the phone, so it holds them all.
// It holds the private blocks too, from which a later subnet or range will almost surely come.
type tunnelled struct {
	ranges []netip.Prefix
	// subnets has those first that most need to be listed one by one, since a Wi-Fi's own route can win over a wider one.
	subnets []netip.Prefix
	// endpoints stay outside, or a client that only adds routes would send the tunnel into itself.
	endpoints []netip.Addr
	// blocks leave out only what the phone cannot do without. A LAN's own route wins over them in such a client, so they
	// can hold the gateway's address on its LAN, which is a stranger's on another.
	blocks []netip.Prefix
	// halved counts the first of the subnets that are also listed in halves. On an iPhone, only a narrower route wins over the Wi-Fi's own.
	halved int
}

// mostHalved leaves a QR code room for the other subnets.
const mostHalved = 16

func tunnelledBy(r *roster.Roster, m *roster.Member, o Options) tunnelled {
	layout := policy.NewLayout(r, m.Key)
	t := tunnelled{ranges: layout.Ranges, subnets: append(layout.Subnets(), o.Coming...)}
	for _, claim := range layout.Claims {
		t.subnets = append(t.subnets, claim.Hosts)
	}
	need := map[netip.Prefix]int{}
	for _, subnet := range t.subnets {
		need[subnet] = 1
	}
	gateway, _ := r.Place(m.Via)
	for _, route := range gateway.Routes {
		need[route], t.subnets = 2, append(t.subnets, route)
	}
	if !o.OwnSubnets {
		t.ranges, t.subnets = allRanges(r), append(t.subnets, allSubnets(r)...)
	}
	lists.Sort(t.subnets, func(a, b netip.Prefix) int {
		return cmp.Or(need[b]-need[a], rarity(a)-rarity(b), netipx.ComparePrefix(a, b))
	})
	t.subnets = slices.Compact(t.subnets)
	if !o.ForWGQuick {
		t.endpoints, t.halved = addressesOf(o.endpoints()), mostHalved
	}
	if o.OwnSubnets {
		return t
	}
	needed := t.endpoints
	if len(o.Hubs) > 0 && !o.ForWGQuick {
		needed = addressesOf(o.endpoints()[1:])
	}
	outside, _ := netip.ParseAddr(o.DNS) // there may be none
	t.blocks = without(roster.PrivateBlocks, append(slices.Clip(needed), outside.Unmap()))
	return t
}

func allRanges(r *roster.Roster) (ranges []netip.Prefix) {
	for _, pool := range r.Pools() {
		ranges = append(ranges, pool.Range)
	}
	return ranges
}

func allSubnets(r *roster.Roster) (subnets []netip.Prefix) {
	for _, router := range r.Routers() {
		subnets = append(subnets, router.Routes...)
	}
	for _, v := range r.Closed() {
		subnets = append(subnets, v.Subnet)
	}
	return subnets
}

func addressesOf(endpoints []string) (addresses []netip.Addr) {
	for _, endpoint := range endpoints {
		if a, err := netip.ParseAddrPort(endpoint); err == nil {
			addresses = append(addresses, a.Addr())
		}
	}
	return addresses
}

// without takes some addresses out of each prefix.
func without(prefixes []netip.Prefix, holes []netip.Addr) (parts []netip.Prefix) {
	for _, p := range prefixes {
		var b netipx.IPSetBuilder
		b.AddPrefix(p)
		for _, hole := range holes {
			b.Remove(hole)
		}
		rest, _ := b.IPSet() // it passes over a hole that is not valid
		parts = append(parts, rest.Prefixes()...)
	}
	return parts
}

// blockOf returns the private block that holds a subnet, or else the subnet.
func blockOf(subnet netip.Prefix) netip.Prefix {
	for _, block := range roster.PrivateBlocks {
		if block.Contains(subnet.Addr()) && block.Bits() < subnet.Bits() {
			return block
		}
	}
	return subnet
}

// rarity is least for the numbers that routers come with, which are the first of each private block.
func rarity(subnet netip.Prefix) int {
	a, first := subnet.Addr().As4(), blockOf(subnet).Addr().As4()
	return int(a[1]-first[1])<<8 | int(a[2]-first[2])
}

// maxCovers bounds the wider prefixes that stand for the subnets which are not listed one by one.
const maxCovers = 16

// cover returns a few prefixes that hold some subnets. It widens none beyond its private block, so the internet stays outside the tunnel.
func cover(subnets []netip.Prefix) (covers []netip.Prefix) {
	for bits := 32; bits >= 8 && (bits == 32 || len(covers) > maxCovers); bits-- {
		var b netipx.IPSetBuilder
		for _, subnet := range subnets {
			b.AddPrefix(netip.PrefixFrom(subnet.Addr(), max(blockOf(subnet).Bits(), min(bits, subnet.Bits()))))
		}
		set, _ := b.IPSet() // all are valid
		covers = set.Prefixes()
	}
	return covers
}

func halves(p netip.Prefix) []netip.Prefix {
	if p.IsSingleIP() {
		return nil
	}
	return []netip.Prefix{netip.PrefixFrom(p.Addr(), p.Bits()+1), netip.PrefixFrom(netipx.PrefixLastIP(p), p.Bits()+1).Masked()}
}

// list names some of the subnets one by one, and covers the rest.
func (t tunnelled) list(exact int) (list []netip.Prefix) {
	named := slices.Clone(t.subnets[:exact])
	for _, subnet := range t.subnets[:min(exact, t.halved)] {
		named = append(named, halves(subnet)...)
	}
	lists.Sort(named, netipx.ComparePrefix)
	if exact < len(t.subnets) {
		named = append(lists.Without(cover(t.subnets), named), named...)
	}
	listed := map[netip.Prefix]bool{}
	for _, p := range append(without(slices.Concat(t.ranges, named), t.endpoints), t.blocks...) {
		if !listed[p] {
			listed[p], list = true, append(list, p)
		}
	}
	return list
}
