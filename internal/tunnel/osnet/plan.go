package osnet

import (
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/policy"
	"qmesh/internal/roster"
)

// A Neighbourhood is what this machine's other interfaces use.
type Neighbourhood struct {
	Networks []Network
	// Vital are the addresses that the uplink cannot do without: the machine's
	// own and its routers'.
	Vital []netip.Addr
	// NameServers are vital too, unless they are meant to be reached through the mesh.
	NameServers []netip.Addr
}

// A Network is a subnet that another interface leads to.
type Network struct {
	Prefix    netip.Prefix
	Interface string
	// Attached is false if it lies beyond a router.
	Attached bool
}

// A Plan is the interface's whole configuration.
type Plan struct {
	// Address is zero if the interface must have none.
	Address netip.Addr
	Routes  []netip.Prefix
	// Resolver answers for Suffix, unless it is zero.
	Resolver netip.Addr
	Suffix   string
	// Served are the subnets behind this device.
	Served  []netip.Prefix
	Clashes []string
}

func single(a netip.Addr) netip.Prefix { return netip.PrefixFrom(a, a.BitLen()) }

// NewPlan routes the mesh around the local networks. Within a local network it
// takes over only the addresses of members, whose packets would otherwise leave
// in the clear, and never a vital one.
func NewPlan(l *policy.Layout, n Neighbourhood) Plan {
	self, ok := l.Roster.Member(l.Self)
	if !ok {
		return Plan{}
	}
	resolver := policy.PoolOf(l.Roster, self).Resolver()
	for _, server := range n.NameServers {
		_, _, meshed := l.Locate(server)
		attached := slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Attached && local.Prefix.Contains(server) })
		if attached || !meshed && server != resolver {
			n.Vital = append(slices.Clip(n.Vital), server)
		}
	}
	if slices.Contains(n.Vital, self.Addr) {
		return Plan{Clashes: []string{fmt.Sprintf("this device's mesh address %s is in use on the local network, so the tunnel is off: "+
			"move to another network, or give the mesh another range and add this device again", self.Addr)}}
	}
	p := Plan{Address: self.Addr, Suffix: l.Roster.Suffix(), Served: self.Routes}
	var holes []netip.Prefix
	for _, prefix := range l.Ranges {
		holes = append(holes, p.route(n, prefix, "the mesh range "+prefix.String(), "only members' own addresses there go to the mesh")...)
	}
	for _, route := range l.Routes {
		if route.Member != self {
			p.route(n, route.Hosts, fmt.Sprintf("the route to %s through %s", route.Hosts, route.Member.Name), "those addresses stay local")
		}
	}
	if p.reclaim(n, holes, resolver, "the mesh's name server") {
		p.Resolver = resolver
	}
	if len(holes) == 0 {
		return p
	}
	for m := range l.Roster.Members() {
		if m != self && slices.ContainsFunc(holes, single(m.Addr).Overlaps) && related(l, self, m) {
			p.reclaim(n, holes, m.Addr, m.Name)
		}
	}
	return p
}

func related(l *policy.Layout, self, m *roster.Member) bool {
	touches := func(hosts netip.Prefix) bool {
		return policy.Touches(l.Roster, policy.End{Member: self, Hosts: hosts}, policy.Own(m))
	}
	return self.Shares(m) || touches(single(self.Addr)) || slices.ContainsFunc(self.Routes, touches)
}

// route adds what is left of prefix without the local networks, and returns the parts left out.
func (p *Plan) route(n Neighbourhood, prefix netip.Prefix, what, outcome string) (holes []netip.Prefix) {
	for _, local := range n.Networks {
		// A wider route through a router is a default of sorts, and no clash.
		if local.Prefix.Overlaps(prefix) && (local.Attached || local.Prefix.Bits() >= prefix.Bits()) {
			holes = append(holes, local.Prefix)
			p.Clashes = append(p.Clashes, fmt.Sprintf("%s clashes with %s on %s: %s", what, local.Prefix, local.Interface, outcome))
		}
	}
	for _, vital := range n.Vital {
		if prefix.Contains(vital) && !slices.ContainsFunc(holes, single(vital).Overlaps) {
			holes = append(holes, single(vital))
			p.Clashes = append(p.Clashes, fmt.Sprintf("%s clashes with %s, which the uplink needs: that address stays local", what, vital))
		}
	}
	p.Routes = append(p.Routes, subtract(prefix, holes)...)
	return holes
}

// reclaim routes one mesh address even if it lies in a hole, and reports whether it leads to the mesh.
func (p *Plan) reclaim(n Neighbourhood, holes []netip.Prefix, address netip.Addr, name string) bool {
	if slices.Contains(n.Vital, address) {
		p.Clashes = append(p.Clashes, fmt.Sprintf("%s is out of reach: the uplink needs its address, %s", name, address))
		return false
	}
	if slices.ContainsFunc(holes, single(address).Overlaps) {
		p.Routes = append(p.Routes, single(address))
	}
	return true
}

// subtract returns the fewest prefixes that cover prefix less the holes.
func subtract(prefix netip.Prefix, holes []netip.Prefix) []netip.Prefix {
	switch {
	case !slices.ContainsFunc(holes, prefix.Overlaps):
		return []netip.Prefix{prefix}
	case slices.ContainsFunc(holes, func(hole netip.Prefix) bool { return hole.Bits() <= prefix.Bits() && hole.Overlaps(prefix) }):
		return nil
	}
	upper := prefix.Addr().As4()
	upper[prefix.Bits()/8] |= 0x80 >> (prefix.Bits() % 8)
	return append(
		subtract(netip.PrefixFrom(prefix.Addr(), prefix.Bits()+1), holes),
		subtract(netip.PrefixFrom(netip.AddrFrom4(upper), prefix.Bits()+1), holes)...)
}
