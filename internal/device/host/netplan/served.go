package netplan

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
	"qmesh/internal/device/host/hostconf"
)

// A Reach is some served hosts and the links that lead to them, which may be none.
type Reach struct {
	Hosts netip.Prefix
	Links []int
	// Attached is true if the hosts are on those links themselves, and behind no router.
	Attached bool
	// Named is the link that the owner has given for them. It may come up before the next plan, as at boot.
	Named string
}

// unserved returns the fence of a machine that may not be on its subnets' LAN. It reaches them as any other member does.
func (f Fence) unserved() Fence {
	f.Subnets = slices.Clip(f.Subnets)
	for _, hosts := range f.Served {
		f.Subnets = append(f.Subnets, Subnet{Hosts: hosts, Gateway: "the pair's leader"})
	}
	f.Served = nil
	return f
}

// serving returns the Reaches and Obstacles that a machine would have if it served some subnets.
func serving(served []netip.Prefix, n Neighbourhood, named []hostconf.Subnet) Plan {
	p := Plan{Served: served}
	p.serve(n, named)
	return p
}

// serve works out which links lead to the served subnets: those that the owner has named, and those of networks and routes
// that hold served hosts alone. A wider network may be an uplink that only happens to have their numbers. As in routing, the narrowest wins.
func (p *Plan) serve(n Neighbourhood, named []hostconf.Subnet) {
	served, reaches := SetOf(p.Served), map[netip.Prefix]Reach{}
	for _, local := range n.Networks {
		if r := reaches[local.Prefix]; served.ContainsPrefix(local.Prefix) {
			reaches[local.Prefix] = Reach{Hosts: local.Prefix, Links: append(r.Links, local.Link.Index), Attached: r.Attached || local.Attached()}
		}
	}
	widestFirst := func(a, b hostconf.Subnet) int { return narrowestFirst(b.Hosts, a.Hosts) }
	for _, entry := range lists.Sorted(slices.Values(named), widestFirst) {
		for _, subnet := range p.Served {
			if hosts := Common(entry.Hosts, subnet); entry.Hosts.Overlaps(subnet) {
				reaches[hosts] = n.reachBy(entry.Link, hosts)
			}
		}
	}
	known := lists.Sorted(maps.Keys(reaches), narrowestFirst)
	for _, hosts := range known {
		r := reaches[hosts]
		if p.Reaches = append(p.Reaches, r); r.Links == nil {
			p.obstruct(hosts, "%v", LinkGone(hosts, r.Named))
		}
	}
	for _, subnet := range p.Served {
		p.closeRest(subnet, known)
	}
}

// reachBy finds the way to some hosts by the link that the owner has named.
func (n Neighbourhood) reachBy(link string, hosts netip.Prefix) Reach {
	r, bits := Reach{Hosts: hosts, Named: link}, -1
	for _, local := range n.Networks {
		if local.Link.Name == link && Holds(local.Prefix, hosts) && local.Prefix.Bits() > bits {
			r.Links, r.Attached, bits = []int{local.Link.Index}, local.Attached(), local.Prefix.Bits()
		}
	}
	return r
}

// closeRest refuses the hosts of a served subnet that lie in no known part.
func (p *Plan) closeRest(subnet netip.Prefix, known []netip.Prefix) {
	var b netipx.IPSetBuilder
	b.AddPrefix(subnet)
	b.RemoveSet(SetOf(known))
	rest, _ := b.IPSet() // all are valid
	gaps := rest.Prefixes()
	if len(gaps) == 0 {
		return
	}
	p.Reaches = append(p.Reaches, Reach{Hosts: subnet})
	p.Obstacles = append(p.Obstacles, Obstacle{subnet, known, NoLink(subnet, slices.MaxFunc(gaps, narrowestFirst)).Error()})
}

// NoLink says that a part of a served subnet, or all of it, has no link.
func NoLink(subnet, part netip.Prefix) error {
	where := "there"
	if part != subnet {
		where = fmt.Sprintf("to a part of it (%s)", part)
	}
	return fmt.Errorf("this device routes %s, but only a default route or a wider network leads %s, so nothing is passed on: "+
		"plug that network in, or name the link that leads there with 'qmesh local subnet %s LINK'", subnet, where, part)
}

// LinkGone says that the link that the owner has named does not lead to its hosts.
func LinkGone(hosts netip.Prefix, link string) error {
	return fmt.Errorf("this device routes %s, but %s no longer leads there, so nothing is passed on: "+
		"plug that network in, or name another link with 'qmesh local subnet %[1]s LINK'", hosts, link)
}

func narrowestFirst(a, b netip.Prefix) int {
	return cmp.Or(b.Bits()-a.Bits(), a.Addr().Compare(b.Addr()))
}

// LeadsTo reports whether the hosts are reached by a link, perhaps through a router.
func (p Plan) LeadsTo(link int, hosts netip.Prefix) bool {
	return slices.ContainsFunc(p.Behind.Reaches, func(r Reach) bool {
		return r.Hosts.Overlaps(hosts) && slices.Contains(r.Links, link)
	})
}

// IsHome reports whether the hosts are on a link itself. One that has a route of its own, as a guest of this machine may, is no exception.
func (p Plan) IsHome(link int, hosts netip.Prefix) bool {
	return isHome(p.Behind.Reaches, link, hosts)
}

func isHome(reaches []Reach, link int, hosts netip.Prefix) bool {
	for _, r := range reaches {
		if !r.Hosts.Overlaps(hosts) || r.Hosts.IsSingleIP() && r.Hosts != hosts {
			continue
		}
		if !slices.Contains(r.Links, link) {
			return false
		}
		if Holds(r.Hosts, hosts) {
			return r.Attached
		}
	}
	return false
}
