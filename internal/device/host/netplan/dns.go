package netplan

import (
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/policy"
)

// keepNameServers opens DNS to a fenced address only on the owner's word, or at the clinic. The
// address does not show whether 192.168.1.1 is meant as the home's router or as the clinic's server.
func (p *Plan) keepNameServers(n Neighbourhood, s Situation, fenced, ranges *netipx.IPSet) {
	servers := slices.Clone(n.NameServers)
	for _, local := range s.Settings.DNS { // a program may have a server of its own, and at boot the machine has none yet
		if local.IsSingleIP() {
			servers = append(servers, local.Addr())
		}
	}
	lists.Sort(servers, netip.Addr.Compare)
	for _, server := range slices.Compact(servers) {
		switch {
		case !fenced.Contains(server) || n.owns(server):
		case ranges.Contains(server) && !n.onLink(server): // it is named by its mesh address, which nothing here has
		case s.Settings.OpensDNS(server) && server != p.Resolver:
			p.NameServers = append(p.NameServers, dnsTo(server, 0)...)
		default:
			p.withhold(server, s)
		}
	}
}

func dnsTo(server netip.Addr, link int) []Opening {
	return []Opening{{server, policy.UDP, 0, 53, link}, {server, policy.TCP, 0, 53, link}, {server, policy.TCP, 0, 853, link}}
}

// withhold keeps a name server in the mesh, unless the machine is at that server's clinic. A clinic must not lose its DNS with its gateway.
func (p *Plan) withhold(server netip.Addr, s Situation) {
	hasIt := func(local Network) bool { return local.Prefix.Contains(server) }
	if slices.ContainsFunc(p.Proved, hasIt) {
		return
	}
	if at := slices.IndexFunc(s.Familiar, hasIt); at >= 0 {
		p.Live = append(p.Live, dnsTo(server, s.Familiar[at].Link.Index)...)
		return
	}
	p.Withheld = append(p.Withheld, server)
	if !slices.ContainsFunc(s.Pending, hasIt) {
		p.warn("the name server %s has an address of the mesh's, so this machine asks it only through the tunnel. "+
			"If you mean the local network's server, run 'qmesh local dns %[1]s'", server)
	}
}

// search adds the names that a mesh name becomes when its look-up fails.
func (p *Plan) search(domains []string) {
	const longestName, most = 253, 24 // which leaves room for maxReverse
	if p.Suffix == "" {
		return
	}
	for _, suffix := range append([]string{p.Suffix}, p.FormerSuffixes()...) {
		for _, domain := range domains {
			name := suffix + "." + domain
			if !policy.Within(domain, suffix) && len(name) <= longestName && len(p.Searched) < most {
				p.Searched = append(p.Searched, name)
			}
		}
	}
	if len(p.searchedAfter(p.Suffix)) > 0 {
		p.warn("public names that end in %s may not resolve, since mesh names look the same with a search domain after them. "+
			"To end that, give the mesh a suffix of two labels with 'qmesh set suffix'", p.Searched[0])
	}
}

// maxReverse keeps a link's domains within the 256 that systemd-resolved allows.
const maxReverse = 224

// reverseZones returns the zones of in-addr.arpa that hold just these addresses, the widest first.
// There may be room for only some, so those with an address that has been given out come before all the rest.
func reverseZones(ranges []netip.Prefix, given *netipx.IPSet) (zones []string) {
	var unused []string
	for _, r := range lists.SortedStable(slices.Values(ranges), func(a, b netip.Prefix) int { return a.Bits() - b.Bits() }) {
		octets := (r.Bits() + 7) / 8
		for a := r.Addr(); a.Is4() && r.Contains(a); a = netipx.PrefixLastIP(netip.PrefixFrom(a, 8*octets)).Next() {
			zone := "in-addr.arpa"
			for _, octet := range a.AsSlice()[:octets] {
				zone = strconv.Itoa(int(octet)) + "." + zone
			}
			if given.OverlapsPrefix(netip.PrefixFrom(a, 8*octets)) {
				zones = append(zones, zone)
			} else {
				unused = append(unused, zone)
			}
		}
	}
	zones = append(zones, unused...)
	return zones[:min(len(zones), maxReverse)]
}

// MeshNames returns what marks a name as the mesh's. Anything may follow a suffix of several labels. One label alone
// is common inside other names, so it must end the name or be followed by a search domain.
func (p Plan) MeshNames() []string {
	if p.Suffix == "" {
		return nil
	}
	var names []string
	for _, suffix := range append([]string{p.Suffix}, p.FormerSuffixes()...) {
		if strings.Contains(suffix, ".") {
			names = append(names, suffix)
		} else {
			names = slices.Concat(names, []string{suffix + "."}, p.searchedAfter(suffix))
		}
	}
	return names
}

// searchedAfter returns those of Searched that begin with a suffix, if that has one label.
func (p Plan) searchedAfter(suffix string) []string {
	return lists.Filter(p.Searched, func(name string) bool { return strings.HasPrefix(name, suffix+".") && !strings.Contains(suffix, ".") })
}

// FormerSuffixes returns those that programs may still use.
func (p Plan) FormerSuffixes() []string {
	if p.Suffix == "" {
		return nil
	}
	return policy.FormerSuffixes(p.Suffix, p.Suffixes)
}
