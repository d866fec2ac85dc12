package netplan

import (
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// An Entrance is an address of this machine's at which a gateway may call it, on a link where that gateway is not the default router.
type Entrance struct {
	Network
	// RouterMACs are those of the routers that the machine uses there. Any other neighbour is taken for the gateway.
	RouterMACs []string
	// Unrouted are the Callers for which the owner has chosen no way. A system that cannot tell which neighbour a call came from refuses them.
	Unrouted []netip.Prefix
	// Aside is true if the address is in a subnet that this machine serves, and the gateway is its partner.
	Aside bool
}

// A Route leads to a router. Only Windows lists any apart from the Networks.
type Route struct {
	Prefix netip.Prefix
	Uplink
}

// findEntrances fills in Callers and Entrances.
func (p *Plan) findEntrances(f Fence, n Neighbourhood, s Situation) {
	var b netipx.IPSetBuilder
	b.AddSet(SetOf(p.Peopled))
	b.AddSet(SetOf(s.Callers))
	for _, subnet := range f.Subnets {
		b.AddPrefix(subnet.Hosts)
	}
	for _, local := range n.Networks {
		if local.Attached() {
			b.RemovePrefix(local.Prefix)
		}
	}
	b.RemoveSet(SetOf(p.Served))
	callers, _ := b.IPSet() // all are valid
	for _, local := range p.Neighbours {
		routed := slices.ContainsFunc(f.Subnets, func(subnet Subnet) bool { return subnet.Hosts.Contains(local.Own) })
		if !routed || SetOf(p.Served).Contains(local.Own) {
			continue
		}
		var gateway netip.Addr
		if way, ok := p.ReturnFor(local.Network); ok {
			gateway = p.Returns[way].Via
		}
		if !gateway.IsValid() || !slices.Contains(n.Uplinks, Uplink{local.Link, gateway}) {
			p.Entrances = append(p.Entrances, Entrance{Network: local.Network, RouterMACs: n.routerMACs(local.Link, gateway, s.MACs), Unrouted: p.withoutRoutes(callers, n, local.Link)})
			p.Callers = callers.Prefixes()
		}
	}
}

// ReturnFor finds the Return whose gateway carries one of this machine's addresses.
func (p Plan) ReturnFor(local Network) (index int, ok bool) {
	index = slices.IndexFunc(p.Returns, func(r Return) bool { return r.Link == local.Link && r.Hosts.Contains(local.Own) })
	return index, index >= 0
}

// Hops returns the machine's routers on a link, and those that may be.
func (n Neighbourhood) Hops(link Link) []netip.Addr {
	hops := slices.DeleteFunc(slices.Clone(n.Routers), func(router netip.Addr) bool {
		return !slices.ContainsFunc(n.Networks, func(local Network) bool {
			return local.Link == link && local.Attached() && local.Prefix.Contains(router)
		})
	})
	for _, u := range n.Uplinks {
		if u.Link == link && u.Router.IsValid() && !slices.Contains(hops, u.Router) {
			hops = append(hops, u.Router)
		}
	}
	return hops
}

// routerMACs leaves out one that is the gateway's too, as every MAC is behind some Wi-Fi repeaters.
func (n Neighbourhood) routerMACs(link Link, gateway netip.Addr, known map[Uplink]string) (macs []string) {
	for _, router := range n.Hops(link) {
		if mac := known[Uplink{link, router}]; mac != "" && mac != known[Uplink{link, gateway}] {
			macs = append(macs, mac)
		}
	}
	return macs
}

// withoutRoutes returns the callers to which no route of the owner's leads by a link. One by the
// default router counts only for a subnet that it names, since a wider one is a default of sorts.
func (p *Plan) withoutRoutes(callers *netipx.IPSet, n Neighbourhood, link Link) []netip.Prefix {
	var b netipx.IPSetBuilder
	b.AddSet(callers)
	for _, route := range n.Routes {
		namesSubnet := callers.ContainsPrefix(route.Prefix) && !SetOf(p.Ranges).OverlapsPrefix(route.Prefix)
		if route.Link == link && (namesSubnet || !slices.Contains(n.Uplinks, route.Uplink)) {
			b.RemovePrefix(route.Prefix)
		}
	}
	rest, _ := b.IPSet() // all are valid
	return rest.Prefixes()
}
