package policy

import (
	"net/netip"
	"slices"
	"strings"

	"qmesh/internal/core/roster"
)

// A Host is a machine in a routed subnet, found in a way that means the same to every device.
type Host struct {
	End
	Alias roster.Alias
}

// Unique returns the machine's address in its alias.
func (h Host) Unique() netip.Addr { return h.Alias.Unique(h.Hosts.Addr()) }

// hostBehind finds the machine at a plain address behind a gateway, by the narrowest route that has an alias.
func hostBehind(r *roster.Roster, gateway *roster.Member, plain netip.Addr) (host Host, found bool) {
	for _, route := range gateway.Routes {
		if !route.Contains(plain) || found && route.Bits() < host.Alias.Subnet.Bits() {
			continue
		}
		if alias, ok := r.Alias(gateway, route); ok {
			host, found = Host{End{gateway, single(plain)}, alias}, true
		}
	}
	return host, found
}

// HostAt finds the machine that has a unique address.
func HostAt(r *roster.Roster, unique netip.Addr) (Host, bool) {
	for _, alias := range r.Aliases() {
		if !alias.Range.Contains(unique) {
			continue
		}
		for _, m := range r.Routers() {
			if m.In(alias.Network) && slices.Contains(m.Routes, alias.Subnet) && aliasRange(r, End{m, alias.Subnet}) == alias.Range {
				return Host{End{m, single(alias.Plain(unique))}, alias}, true
			}
		}
	}
	return Host{}, false
}

// FindHost looks a machine up by a name such as 192-168-1-50.NETWORK[.SUFFIX]. One network's routes never overlap.
func FindHost(r *roster.Roster, name string) (Host, bool) {
	label, network, _ := strings.Cut(strings.TrimSuffix(strings.ToLower(name), "."), ".")
	plain, err := netip.ParseAddr(strings.ReplaceAll(label, "-", "."))
	if err != nil {
		return Host{}, false
	}
	network = strings.TrimSuffix(network, "."+r.Suffix())
	for _, m := range r.Routers() {
		if host, ok := hostBehind(r, m, plain); ok && m.In(network) && !namedElsewhere(r, host, network) {
			return host, true
		}
	}
	return Host{}, false
}

// namedElsewhere reports whether a name in a network has meant another machine, before this one's gateway joined it.
func namedElsewhere(r *roster.Roster, host Host, network string) bool {
	return host.Alias.Network != network && slices.ContainsFunc(r.Aliases(), func(a roster.Alias) bool {
		return a.Network == network && a.Subnet.Contains(host.Hosts.Addr())
	})
}

// HostName returns the name of a routed machine in its gateway's home network.
func HostName(r *roster.Roster, host End) string {
	return strings.ReplaceAll(host.Hosts.Addr().String(), ".", "-") + "." + host.Member.Networks[0] + "." + r.Suffix()
}

// UniqueAddress returns the address that means one end everywhere, or its plain one if it has none.
func UniqueAddress(r *roster.Roster, e End) netip.Addr {
	if host, ok := hostBehind(r, e.Member, e.Hosts.Addr()); ok {
		return host.Unique()
	}
	return e.Hosts.Addr()
}

// aliasRange returns the unique addresses of a whole route, or the zero prefix.
func aliasRange(r *roster.Roster, route End) netip.Prefix {
	alias, _ := r.Alias(route.Member, route.Hosts)
	return alias.Range
}

// viewpoint returns the daemon that routes a member's packets: its own, or a phone's gateway.
func viewpoint(r *roster.Roster, m *roster.Member) *roster.Member {
	if gateway, ok := r.Member(m.Via); ok {
		return gateway
	}
	return m
}
