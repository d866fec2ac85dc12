package osnet

import (
	"bytes"
	"net/netip"
	"os"
	"slices"
)

// A Neighbourhood is what this machine's other interfaces use. DHCP dictates most of it, so none of it is trusted.
type Neighbourhood struct {
	Networks    []Network
	Routers     []netip.Addr
	NameServers []netip.Addr
}

// A Network is a subnet that another interface leads to.
type Network struct {
	Prefix netip.Prefix
	Link   Link
	// Own is this machine's address there, or zero if the network lies beyond a router.
	Own netip.Addr
}

// A Link is a network interface.
type Link struct {
	Name  string
	Index int
	// Epoch counts the times that its carrier has come or gone.
	Epoch uint32
}

func (n Network) attached() bool { return n.Own.IsValid() }

// rivals returns the networks that lay claim to part of prefix. A wider route through a router is a default of sorts, and no claim.
func (n Neighbourhood) rivals(prefix netip.Prefix) []Network {
	return slices.DeleteFunc(slices.Clone(n.Networks), func(local Network) bool {
		return !local.Prefix.Overlaps(prefix) || !local.attached() && local.Prefix.Bits() < prefix.Bits()
	})
}

func (n Neighbourhood) onLink(a netip.Addr) bool {
	return slices.ContainsFunc(n.Networks, func(local Network) bool { return local.attached() && local.Prefix.Contains(a) })
}

// uses reports whether the uplink needs an address for this machine, or for a router or name server beside it.
func (n Neighbourhood) uses(a netip.Addr) bool {
	own := slices.ContainsFunc(n.Networks, func(local Network) bool { return local.Own == a })
	return own || slices.Contains(n.Routers, a) || slices.Contains(n.NameServers, a) && n.onLink(a)
}

func nameServers() (servers []netip.Addr) {
	for _, file := range []string{"/etc/resolv.conf", "/run/systemd/resolve/resolv.conf", "/run/NetworkManager/no-stub-resolv.conf"} {
		text, _ := os.ReadFile(file) // a system may have none
		for line := range bytes.Lines(text) {
			if words := bytes.Fields(line); len(words) >= 2 && string(words[0]) == "nameserver" {
				if a, err := netip.ParseAddr(string(words[1])); err == nil && a.Is4() {
					servers = append(servers, a)
				}
			}
		}
	}
	return servers
}
