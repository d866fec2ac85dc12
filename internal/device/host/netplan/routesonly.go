package netplan

import (
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
)

// WholeHostRoutes is the plan for a system that cannot tell one port from another.
func (p Plan) WholeHostRoutes() []netip.Prefix {
	var b netipx.IPSetBuilder
	b.AddSet(SetOf(p.Fenced))
	for _, local := range p.Proved {
		b.RemovePrefix(local.Prefix)
	}
	for _, o := range slices.Concat(p.NameServers, p.Live) {
		b.Remove(o.Host)
	}
	set, _ := b.IPSet() // it leaves out a host that is zero
	routes := set.Prefixes()
	for _, lan := range p.Neighbours { // the system prefers its own route to a LAN, unless ours is narrower
		if set.ContainsPrefix(lan.Prefix) && !lan.Prefix.IsSingleIP() {
			routes = slices.DeleteFunc(routes, func(route netip.Prefix) bool { return route == lan.Prefix })
			for _, end := range []netip.Addr{lan.Prefix.Addr(), netipx.PrefixLastIP(lan.Prefix)} {
				routes = append(routes, netip.PrefixFrom(end, lan.Prefix.Bits()+1).Masked())
			}
		}
	}
	routes = slices.DeleteFunc(routes, func(route netip.Prefix) bool { // no route overrides the machine's own address
		return slices.ContainsFunc(p.Neighbours, func(lan Neighbour) bool { return route == Single(lan.Own) })
	})
	lists.Sort(routes, narrowestFirst)
	return slices.Compact(routes)
}
