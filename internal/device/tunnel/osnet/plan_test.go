package osnet

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/onlink"
)

// fence is seen from 100.96.0.3. The gateway is 100.96.0.2, and routes 192.168.1.0/24.
func fence(sites, size int) Fence { return Fence{}.Follow(clinicsLayout(sites, size)) }

func clinicsLayout(sites, size int) *policy.Layout {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(sites, size)})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("clinic-1-gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}}}))
	return policy.NewLayout(org.Head.Roster, org.Key("clinic-1-device-1"))
}

func lan(own, router string, nameServers ...string) Neighbourhood {
	p, eth0 := netip.MustParsePrefix(own), Link{Name: "eth0", Index: 2}
	n := Neighbourhood{
		Networks: []Network{{p.Masked(), eth0, p.Addr()}, {Prefix: netip.MustParsePrefix("0.0.0.0/0"), Link: eth0}},
		Routers:  []netip.Addr{netip.MustParseAddr(router)},
	}
	for _, server := range nameServers {
		n.NameServers = append(n.NameServers, netip.MustParseAddr(server))
	}
	return n
}

func covers(prefixes []netip.Prefix, address string) bool {
	return slices.ContainsFunc(prefixes, single(netip.MustParseAddr(address)).Overlaps)
}

func TestPlan(t *testing.T) {
	f := fence(2, 4)
	for name, c := range map[string]struct {
		local             Neighbourhood
		warnings          int
		fenced, free, dns []string
	}{
		"no clash":                   {lan("10.0.0.5/24", "10.0.0.1"), 0, []string{"100.96.0.1", "100.111.255.255", "192.168.1.9"}, []string{"10.0.0.1"}, nil},
		"the subnet's numbers":       {lan("192.168.1.5/24", "192.168.1.1", "192.168.1.53"), 1, []string{"192.168.1.1", "192.168.1.9"}, nil, []string{"192.168.1.1", "192.168.1.53"}},
		"uplink in the range":        {lan("100.96.0.200/24", "100.96.0.4"), 2, []string{"100.96.0.2", "100.96.0.4", "100.96.1.1"}, []string{"100.96.0.99"}, []string{"100.96.0.4"}},
		"uplink round the range":     {lan("100.64.9.9/10", "100.64.0.1"), 1, []string{"100.96.0.2"}, []string{"100.64.0.1", "100.100.0.1"}, nil},
		"router at own address":      {lan("100.96.0.200/24", "100.96.0.3"), 2, []string{"100.96.0.2"}, []string{"100.96.0.99"}, []string{"100.96.0.3"}},
		"a member as name server":    {lan("100.64.9.9/10", "100.64.0.1", "100.96.0.2"), 1, []string{"100.96.0.2"}, nil, nil},
		"a name server in the range": {lan("100.96.0.200/24", "100.96.0.254", "100.96.0.2"), 1, []string{"100.96.0.2"}, nil, []string{"100.96.0.2"}},
		"far name servers": {
			lan("10.0.0.5/24", "10.0.0.1", "100.100.2.136", "100.96.0.1", "192.168.1.53"), 1,
			[]string{"100.96.0.1", "100.100.2.137", "192.168.1.53"}, []string{"100.100.2.136"}, []string{"192.168.1.53"},
		},
	} {
		p := NewPlan(f, c.local, Situation{})
		var dns []string
		for _, o := range p.NameServers {
			dns = append(dns, o.Host.String())
		}
		if len(p.Warnings)+len(p.Obstacles) != c.warnings || p.Off != (name == "router at own address") || p.Proved != nil || !slices.Equal(slices.Compact(dns), c.dns) {
			t.Errorf("%s: %+v", name, p)
		}
		for _, address := range slices.Concat(c.fenced, c.free) {
			if covers(p.Fenced, address) != slices.Contains(c.fenced, address) {
				t.Errorf("%s: %s is on the wrong side of the fence", name, address)
			}
		}
	}
}

func TestOnlyTheLinkThatWasProvedIsLocal(t *testing.T) {
	n := lan("192.168.1.5/25", "192.168.1.1")
	clinic := n.Networks[0]
	n.Networks = append(n.Networks, Network{clinic.Prefix, Link{Name: "wlan0", Index: 3}, clinic.Own})
	p := NewPlan(fence(2, 4), n, Situation{Learned: Learned{Proofs: []Proof{{Hosts: clinic.Prefix, Link: clinic.Link, Own: clinic.Own}}}})
	if !slices.Equal(p.Proved, []Network{clinic}) || len(p.Warnings) != 1 {
		t.Errorf("%+v", p)
	}
}

// The tool fails, then claims to succeed as Apple's does, then works, and later a route vanishes.
func TestARouteCountsOnlyOnceItIsReadBack(t *testing.T) {
	plan := NewPlan(fence(2, 4), lan("10.0.0.5/24", "10.0.0.1"), Situation{})
	var held []netip.Prefix
	var tool string
	in := installer{
		setAddress: func(_, _ netip.Addr) error { return nil },
		route: func(_ string, prefix netip.Prefix) error {
			if tool == "works" || prefix != plan.Fenced[1] {
				held = append(held, prefix)
			} else if tool == "fails" {
				return errors.New("exit status 1")
			}
			return nil
		},
		source: func(host netip.Addr) netip.Addr {
			if covers(held, host.String()) {
				return plan.Address
			}
			return netip.MustParseAddr("10.0.0.5")
		},
	}
	for _, tool = range []string{"fails", "fails", "lies", "works", "lies", "works"} {
		if err := in.apply(plan); (err == nil) != (tool == "works") {
			t.Errorf("with a tool that %s: %v", tool, err)
		}
		held = held[:1]
	}
	if loopback := netip.MustParseAddr("127.0.0.1"); onlink.SourceFor(loopback) != loopback {
		t.Error("the system's choice of source cannot be read")
	}
}

func BenchmarkPlanWithAClashAt9800Members(b *testing.B) {
	f, local := fence(140, 70), lan("100.64.9.9/10", "100.64.0.1")
	for b.Loop() {
		NewPlan(f, local, Situation{})
	}
}

func TestAProofWatchesARouterOutsideTheSubnet(t *testing.T) {
	n := lan("192.168.1.50/24", "192.168.1.1")
	link := n.Networks[0].Link
	n.Links, n.Routers = map[int]Link{link.Index: link}, nil
	n.Uplinks = []Uplink{{link, netip.MustParseAddr("192.168.1.254")}}
	proof := Proof{Hosts: netip.MustParsePrefix("192.168.1.48/28"), Link: link, Own: n.Networks[0].Own, Router: netip.MustParseAddr("192.168.1.1")}
	if kept := keepProofs([]Proof{proof}, n); kept != nil {
		t.Errorf("it stands behind another router: %+v", kept)
	}
}

func TestAServedSubnetsPartsAreJudgedEachByItself(t *testing.T) {
	f, n := fence(2, 4), lan("10.20.1.2/24", "10.20.1.1")
	f.Served = []netip.Prefix{netip.MustParsePrefix("10.20.0.0/16")}
	home := n.Networks[0]
	n.Networks = append(n.Networks, Network{Prefix: netip.MustParsePrefix("10.20.1.200/32"), Link: Link{Name: "guest", Index: 9}})
	p := NewPlan(f, n, Situation{})
	if len(p.Obstacles) != 1 || !covers(p.Obstacles[0].Except, "10.20.1.9") || covers(p.Obstacles[0].Except, "10.20.5.9") {
		t.Errorf("what has no route is not named: %+v", p.Obstacles)
	}
	if !p.isHome(home.Link.Index, home.Prefix) {
		t.Error("one guest's route keeps the LAN from being proved")
	}
}

func TestAGatewayThatMovesWithinItsSubnetForgetsItsOldNetwork(t *testing.T) {
	served := []netip.Prefix{netip.MustParsePrefix("10.20.0.0/16")}
	homes := keepHomes(keepHomes(nil, served, lan("10.20.1.2/24", "10.20.1.1")), served, lan("10.20.2.2/24", "10.20.2.1"))
	if away := keepHomes(homes, served, lan("172.16.0.2/24", "172.16.0.1")); len(homes) != 1 || !slices.Equal(away, homes) {
		t.Errorf("it has %v, and elsewhere %v", homes, away)
	}
}

func TestAFenceOfTheThirdReleaseTakesNothingDown(t *testing.T) {
	newer := fence(2, 4)
	newer.Since.Position = 5
	restored, left := newer, standing{badge: badge(newer.Since), position: 5, fenced: NewPlan(newer, Neighbourhood{}, Situation{}).Fenced}
	restored.Since, restored.Subnets = policy.Since{}, nil
	if p := NewPlan(left.widen(restored), Neighbourhood{}, Situation{}); !slices.Equal(p.Fenced, left.fenced) || badge(p.Since) != left.badge || p.Since.Position != 5 {
		t.Errorf("%+v", p)
	}
}

func TestANameServerThatNoLANChoseIsNotTheLANs(t *testing.T) {
	for _, n := range []Neighbourhood{lan("192.168.1.5/24", "192.168.1.1", "192.168.1.1"), lan("100.96.0.200/24", "100.96.0.254", "100.96.0.2")} {
		n.ByHand = n.NameServers
		if p := NewPlan(fence(2, 4), n, Situation{Learned: Learned{NameServers: n.NameServers}}); !p.closes(n.ByHand[0]) {
			t.Errorf("%s is asked in the clear", n.ByHand[0])
		}
	}
}
