// Package plantest makes the inputs of plans, for tests.
package plantest

import (
	"net/netip"
	"slices"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
)

// Fence is seen from 100.96.0.3. The gateway is 100.96.0.2, and routes 192.168.1.0/24.
func Fence(sites, size int) netplan.Fence {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(sites, size)})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}}}))
	return netplan.Fence{}.Follow(policy.NewLayout(org.Head.Roster, org.Key("clinic-1-device-1")))
}

// LAN is a machine with one link, eth0.
func LAN(own, router string, nameServers ...string) netplan.Neighbourhood {
	p, eth0 := netip.MustParsePrefix(own), netplan.Link{Name: "eth0", Index: 2}
	n := netplan.Neighbourhood{
		Networks: []netplan.Network{{Prefix: p.Masked(), Link: eth0, Own: p.Addr()}, {Prefix: netip.MustParsePrefix("0.0.0.0/0"), Link: eth0}},
		Routers:  []netip.Addr{netip.MustParseAddr(router)},
	}
	for _, server := range nameServers {
		n.NameServers = append(n.NameServers, netip.MustParseAddr(server))
	}
	return n
}

// Covers reports whether any of the prefixes holds an address.
func Covers(prefixes []netip.Prefix, address string) bool {
	return slices.ContainsFunc(prefixes, netplan.Single(netip.MustParseAddr(address)).Overlaps)
}

// Named is the owner's word that some hosts are on a link.
func Named(hosts, link string) hostconf.Settings {
	return hostconf.Settings{Subnets: []hostconf.Subnet{{Hosts: netip.MustParsePrefix(hosts), Link: link}}}
}
