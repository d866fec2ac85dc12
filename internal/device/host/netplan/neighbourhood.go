package netplan

import (
	"net/netip"
	"slices"
)

// A Neighbourhood is what this machine's other interfaces use, as far as it touches the fence.
// DHCP dictates most of it, so none of it is trusted.
type Neighbourhood struct {
	// Links are all that are up, by index.
	Links map[int]Link
	// Networks include each default route.
	Networks    []Network
	Routers     []netip.Addr
	NameServers []netip.Addr
	// Search holds the domains that the resolver adds to a name that fails.
	Search []string
	// Metrics are those of the links' own routes, by index.
	Metrics map[int]int
	// Uplinks are the default routes' next hops, whatever their addresses.
	Uplinks []Uplink
	// Routes are the others that lead to a router.
	Routes []Route
	// Bridges are those with no wire among their ports, so that only this machine's containers and virtual machines are on them.
	Bridges  []int
	Forwards bool
}

// An Uplink is a link and its router, which is zero if it has none.
type Uplink struct {
	Link   Link
	Router netip.Addr
}

// A Network is a subnet that another interface leads to.
type Network struct {
	Prefix netip.Prefix
	Link   Link
	// Own is this machine's address there, or zero if the network lies beyond a router.
	Own netip.Addr
}

// A Link is a network interface, for as long as it stays plugged in.
type Link struct {
	Name  string `json:"name"`
	Index int    `json:"index"`
	// Epoch counts the times that its carrier has come or gone.
	Epoch uint32 `json:"epoch"`
	// Boot and MAC tell it from a link that has the same index and epoch later.
	Boot string `json:"boot"`
	MAC  string `json:"mac"`
}

// Attached reports whether the machine is on the network itself.
func (n Network) Attached() bool { return n.Own.IsValid() }

// IsDefault counts the halves and quarters by which a VPN overrides the default route.
func IsDefault(route netip.Prefix) bool { return route.Bits() < 8 }

// Rivals reports whether n lays claim to part of prefix. A wider route through a router is a default of sorts, and no claim.
func (n Network) Rivals(prefix netip.Prefix) bool {
	return n.Prefix.Overlaps(prefix) && (n.Attached() || n.Prefix.Bits() >= prefix.Bits())
}

// Rivals returns the networks that lay claim to part of prefix.
func (n Neighbourhood) Rivals(prefix netip.Prefix) (found []Network) {
	for _, local := range n.Networks {
		if local.Rivals(prefix) {
			found = append(found, local)
		}
	}
	return found
}

// IsUplink reports whether a default route leads out by a link.
func (n Neighbourhood) IsUplink(link Link) bool {
	return slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Link == link && IsDefault(local.Prefix) })
}

func (n Neighbourhood) onLink(a netip.Addr) bool {
	return slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Attached() && local.Prefix.Contains(a) })
}

func (n Neighbourhood) owns(a netip.Addr) bool {
	return slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Own == a })
}

// uses reports whether the uplink needs an address for this machine, or for a router.
func (n Neighbourhood) uses(a netip.Addr) bool { return n.owns(a) || slices.Contains(n.Routers, a) }

// onward returns the routers on a proved LAN that no default route uses. Such a one may be the LAN's gateway.
func (n Neighbourhood) onward(proved []Network) (routers []netip.Addr) {
	for _, router := range n.Routers {
		atClinic := slices.ContainsFunc(proved, func(local Network) bool { return local.Prefix.Contains(router) })
		if atClinic && !slices.ContainsFunc(n.Uplinks, func(u Uplink) bool { return u.Router == router }) {
			routers = append(routers, router)
		}
	}
	return routers
}

// nearby returns what the machine reaches without a default route, and its name servers.
func (n Neighbourhood) nearby() []netip.Prefix {
	near := []netip.Prefix{netip.MustParsePrefix("224.0.0.0/4")}
	for _, local := range n.Networks {
		if !IsDefault(local.Prefix) {
			near = append(near, local.Prefix)
		}
	}
	for _, server := range n.NameServers {
		near = append(near, Single(server))
	}
	return SetOf(near).Prefixes()
}
