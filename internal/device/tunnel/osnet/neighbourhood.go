package osnet

import (
	"errors"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"qmesh/internal/core/roster"
)

// A Neighbourhood is what this machine's other interfaces use, as far as it touches the fence.
// DHCP dictates most of it, so none of it is trusted.
type Neighbourhood struct {
	// Links are all that are up, by index.
	Links map[int]Link
	// Networks include each default route.
	Networks []Network
	// Dormant are the networks in which a link that is down has an address.
	Dormant     []Home
	Routers     []netip.Addr
	NameServers []netip.Addr
	// Leased are the name servers that DHCP offers on a link that the machine is on now.
	Leased []netip.Addr
	// ByHand are the name servers that this machine keeps in place of those that DHCP offers, so that no LAN has chosen them.
	ByHand []netip.Addr
	// Search holds the domains that the resolver adds to a name that fails.
	Search []string
	// Metrics are those of the links' own routes, by index.
	Metrics map[int]int
	// Uplinks are the default routes' next hops, whatever their addresses.
	Uplinks []Uplink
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

func (n Network) attached() bool { return n.Own.IsValid() }

// isDefault counts the halves and quarters by which a VPN overrides the default route.
func isDefault(route netip.Prefix) bool { return route.Bits() < 8 }

// rivals reports whether n lays claim to part of prefix. A wider route through a router is a default of sorts, and no claim.
func (n Network) rivals(prefix netip.Prefix) bool {
	return n.Prefix.Overlaps(prefix) && (n.attached() || n.Prefix.Bits() >= prefix.Bits())
}

func (n Neighbourhood) rivals(prefix netip.Prefix) (found []Network) {
	for _, local := range n.Networks {
		if local.rivals(prefix) {
			found = append(found, local)
		}
	}
	return found
}

// uplink reports whether a default route leads out by a link.
func (n Neighbourhood) uplink(link Link) bool {
	return slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Link == link && isDefault(local.Prefix) })
}

func (n Neighbourhood) onLink(a netip.Addr) bool {
	return slices.ContainsFunc(n.Networks, func(local Network) bool { return local.attached() && local.Prefix.Contains(a) })
}

// far reports whether a name server lies beyond a router.
func (n Neighbourhood) far(a netip.Addr) bool { return !n.uses(a) && !n.onLink(a) }

// uses reports whether the uplink needs an address for this machine, or for a router.
func (n Neighbourhood) uses(a netip.Addr) bool {
	own := slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Own == a })
	return own || slices.Contains(n.Routers, a)
}

// hasNameServer reports whether a name server at an address of the mesh's ranges is a LAN's own. It is if that LAN is numbered
// from within the range. A LAN that is as wide as the range only happens to hold a member that was named on purpose.
func (n Neighbourhood) hasNameServer(a netip.Addr, pools []roster.Pool) bool {
	return slices.Contains(n.NameServers, a) && !slices.Contains(n.ByHand, a) && slices.ContainsFunc(n.Networks, func(local Network) bool {
		within := func(pool roster.Pool) bool { return local.Prefix != pool.Range && holds(pool.Range, local.Prefix) }
		return local.attached() && local.Prefix.Contains(a) && slices.ContainsFunc(pools, within)
	})
}

// maxSearch bounds the claims and rules that DHCP can cause.
const maxSearch = 8

var domainName = regexp.MustCompile(`^[a-z0-9_-]{1,63}(\.[a-z0-9_-]{1,63})*$`)

// resolverSettings returns the machine's name servers and search domains. It fails if this process cannot open any file just now.
func resolverSettings() (servers []netip.Addr, search []string, _ error) {
	for _, file := range []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/run/NetworkManager/no-stub-resolv.conf", "/run/dnsmasq/resolv.conf"} {
		text, err := os.ReadFile(file)
		if starved := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE); starved { // otherwise the system has no such file
			return nil, nil, err
		}
		for line := range strings.Lines(strings.ToLower(string(text))) {
			switch words := strings.Fields(line); {
			case len(words) < 2:
			case words[0] == "nameserver":
				if a, err := netip.ParseAddr(words[1]); err == nil && a.Is4() {
					servers = append(servers, a)
				}
			case words[0] == "search", words[0] == "domain":
				for _, domain := range words[1:] {
					if domain = strings.TrimSuffix(domain, "."); domainName.MatchString(domain) && !slices.Contains(search, domain) {
						search = append(search, domain)
					}
				}
			}
		}
	}
	return servers, search[:min(len(search), maxSearch)], nil
}
