package osnet

import (
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/chain/chaintest"
	"qmesh/internal/policy"
	"qmesh/internal/roster"
)

// layout is seen from 100.96.0.3. The gateway is 100.96.0.2, and routes 192.168.1.0/24.
func layout(sites, size int) *policy.Layout {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(sites, size)})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}}}))
	return policy.NewLayout(org.Head.Roster, org.Key("clinic-1-device-1"))
}

func lan(own, router string) Neighbourhood {
	p := netip.MustParsePrefix(own)
	return Neighbourhood{
		Networks: []Network{{p.Masked(), "eth0", true}, {netip.MustParsePrefix("0.0.0.0/0"), "eth0", false}},
		Vital:    []netip.Addr{p.Addr(), netip.MustParseAddr(router)},
	}
}

func TestPlan(t *testing.T) {
	l := layout(2, 4)
	withDNS := lan("10.0.0.5/24", "10.0.0.1")
	for _, server := range []string{"100.100.2.136", "100.96.0.1", "192.168.1.53"} {
		withDNS.NameServers = append(withDNS.NameServers, netip.MustParseAddr(server))
	}
	for name, c := range map[string]struct {
		local       Neighbourhood
		clashes     int
		mesh, stays []string
	}{
		"no clash":                  {lan("10.0.0.5/24", "10.0.0.1"), 0, []string{"100.96.0.1", "100.111.255.255", "192.168.1.9"}, []string{"10.0.0.1"}},
		"on the routed subnet":      {lan("192.168.1.5/24", "192.168.1.1"), 1, []string{"100.96.0.2"}, []string{"192.168.1.9"}},
		"on part of it":             {lan("192.168.1.5/25", "192.168.1.1"), 1, []string{"192.168.1.200"}, []string{"192.168.1.9"}},
		"uplink in the range":       {lan("100.96.0.200/24", "100.96.0.4"), 2, []string{"100.96.0.1", "100.96.0.2", "100.96.1.1"}, []string{"100.96.0.4", "100.96.0.6", "100.96.0.99"}},
		"uplink round the range":    {lan("100.64.9.9/10", "100.64.0.1"), 1, []string{"100.96.0.2"}, []string{"100.64.0.1", "100.100.0.1"}},
		"own address is the router": {lan("100.96.0.200/24", "100.96.0.3"), 1, nil, []string{"100.96.0.3", "100.96.0.2"}},
		"name server in the range":  {withDNS, 1, []string{"100.96.0.1", "100.100.2.137", "192.168.1.53"}, []string{"100.100.2.136"}},
	} {
		p := NewPlan(l, c.local)
		if len(p.Clashes) != c.clashes || p.Address.IsValid() != (c.mesh != nil) {
			t.Errorf("%s: address %v, clashes %q", name, p.Address, p.Clashes)
		}
		for _, address := range slices.Concat(c.mesh, c.stays) {
			if routed := slices.ContainsFunc(p.Routes, single(netip.MustParseAddr(address)).Overlaps); routed != slices.Contains(c.mesh, address) {
				t.Errorf("%s: %s goes to the mesh: %v", name, address, routed)
			}
		}
	}
}

func BenchmarkPlanWithAClashAt9800Members(b *testing.B) {
	l, local := layout(140, 70), lan("100.64.9.9/10", "100.64.0.1")
	for b.Loop() {
		NewPlan(l, local)
	}
}
