package osnet

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// A Home is a network that a link has had, and that held served hosts. While it is
// gone they are out of reach, although a wider network on another link has their numbers too.
type Home struct {
	Network netip.Prefix `json:"network"`
	Link    string       `json:"link"`
}

// A Reach is some served hosts and the links that lead to them, which may be none.
type Reach struct {
	Hosts netip.Prefix
	Links []int
	// Attached is true if the hosts are on those links themselves, and behind no router.
	Attached bool
	// Awaited names a link that had them, and may have them again before the next plan, as at boot.
	Awaited string
}

// keepHomes adds the networks that hold served hosts now or on a link that is down, and drops those that have been renumbered or have moved to another link.
func keepHomes(homes []Home, served []netip.Prefix, n Neighbourhood) (kept []Home) {
	serves := func(network netip.Prefix) bool { return slices.ContainsFunc(served, network.Overlaps) }
	for _, local := range n.Networks {
		if home := (Home{local.Prefix, local.Link.Name}); local.attached() && !local.Prefix.IsSingleIP() && serves(local.Prefix) && !slices.Contains(kept, home) {
			kept = append(kept, home)
		}
	}
	present := slices.Clone(kept)
	dormant := slices.DeleteFunc(slices.Clone(n.Dormant), func(home Home) bool { return home.Network.IsSingleIP() || slices.Contains(homes, home) })
	for _, was := range slices.Concat(homes, dormant) {
		replaces := func(now Home) bool {
			within := func(subnet netip.Prefix) bool { return holds(subnet, now.Network) && holds(subnet, was.Network) }
			renumbered := now.Network.Overlaps(was.Network) || slices.ContainsFunc(served, within)
			return now.Network == was.Network || now.Link == was.Link && renumbered
		}
		if serves(was.Network) && !slices.ContainsFunc(present, replaces) {
			kept = append(kept, was)
		}
	}
	return kept[:min(len(kept), maxNeighbours)]
}

// serve works out which links lead to a served subnet. As in routing, the narrowest network wins, but
// one that has gone still counts, and a wider route through a router does not.
func (p *Plan) serve(subnet netip.Prefix, n Neighbourhood, homes []Home) {
	networks := map[netip.Prefix]Reach{}
	for _, local := range n.rivals(subnet) {
		r := networks[local.Prefix]
		r.Links, r.Attached = append(r.Links, local.Link.Index), r.Attached || local.attached()
		networks[local.Prefix] = r
	}
	for _, home := range homes {
		if _, present := networks[home.Network]; present || !home.Network.Overlaps(subnet) {
			continue
		}
		if slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Link.Name == home.Link && isDefault(local.Prefix) }) {
			home.Link = "" // it is on some other network
		}
		networks[home.Network] = Reach{Awaited: home.Link}
	}
	var known []netip.Prefix
	var rest netipx.IPSetBuilder
	rest.AddPrefix(subnet)
	for _, network := range slices.SortedFunc(maps.Keys(networks), narrowestFirst) {
		r := networks[network]
		r.Hosts = common(network, subnet)
		p.Reaches, known = append(p.Reaches, r), append(known, r.Hosts)
		rest.RemovePrefix(r.Hosts)
		if wider := len(n.rivals(r.Hosts)) > 0; r.Links == nil && guarded && wider {
			p.obstruct(r.Hosts, "this device routes %s, but the link that had it is down, so nothing is passed on: plug that network in, or run 'ip route add %[1]s dev LINK'", r.Hosts)
		} else if r.Links == nil && guarded {
			p.obstruct(r.Hosts, noRoute, r.Hosts, "there")
		}
		if r.Hosts == subnet {
			return
		}
	}
	p.Reaches = append(p.Reaches, Reach{Hosts: subnet})
	if unreached, _ := rest.IPSet(); len(unreached.Ranges()) > 0 && guarded { // all are valid
		where := "there"
		if known != nil {
			where = fmt.Sprintf("to a part of it (%s)", unreached.Ranges()[len(unreached.Ranges())-1])
		}
		p.Obstacles = append(p.Obstacles, Obstacle{subnet, known, fmt.Sprintf(noRoute, subnet, where)})
	}
}

const noRoute = "this device routes %s, but only a default route leads %s, or a wider one, so nothing is passed on: plug that network in, or run 'ip route add %[1]s via ROUTER'"

func narrowestFirst(a, b netip.Prefix) int {
	return cmp.Or(b.Bits()-a.Bits(), a.Addr().Compare(b.Addr()))
}

// isHome reports whether the hosts are on a link itself. One that has a route of its own, as a guest of this machine may, is no exception.
func (p Plan) isHome(link int, hosts netip.Prefix) bool {
	for _, r := range p.Reaches {
		if !r.Hosts.Overlaps(hosts) || r.Hosts.IsSingleIP() && r.Hosts != hosts {
			continue
		}
		if !slices.Contains(r.Links, link) {
			return false
		}
		if holds(r.Hosts, hosts) {
			return r.Attached
		}
	}
	return false
}
