package osnet

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/tunnel/hostconf"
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
		"the subnet's numbers":       {lan("192.168.1.5/24", "192.168.1.1", "192.168.1.53"), 2, []string{"192.168.1.1", "192.168.1.9"}, nil, []string{"192.168.1.53"}},
		"uplink in the range":        {lan("100.96.0.200/24", "100.96.0.4"), 2, []string{"100.96.0.2", "100.96.0.4", "100.96.1.1"}, []string{"100.96.0.99"}, nil},
		"uplink round the range":     {lan("100.64.9.9/10", "100.64.0.1"), 1, []string{"100.96.0.2"}, []string{"100.64.0.1", "100.100.0.1"}, nil},
		"router at own address":      {lan("100.96.0.200/24", "100.96.0.3"), 2, []string{"100.96.0.2"}, []string{"100.96.0.99"}, nil},
		"a member as name server":    {lan("100.64.9.9/10", "100.64.0.1", "100.96.0.2"), 2, []string{"100.96.0.2"}, nil, []string{"100.96.0.2"}},
		"a name server in the range": {lan("100.96.0.200/24", "100.96.0.254", "100.96.0.2"), 2, []string{"100.96.0.2"}, nil, []string{"100.96.0.2"}},
		"far name servers": {
			lan("10.0.0.5/24", "10.0.0.1", "100.100.2.136", "100.96.0.1", "192.168.1.53"), 1,
			[]string{"100.96.0.1", "100.100.2.137", "192.168.1.53"}, []string{"100.100.2.136"}, []string{"192.168.1.53"},
		},
	} {
		p := NewPlan(f, c.local, Situation{})
		var dns []string
		for _, server := range p.Withheld {
			dns = append(dns, server.String())
		}
		if len(p.Warnings)+len(p.Obstacles) != c.warnings || p.Off != (name == "router at own address") || len(p.Proved)+len(p.NameServers) > 0 || !slices.Equal(slices.Compact(dns), c.dns) {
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

func TestAFenceOfTheThirdReleaseTakesNothingDown(t *testing.T) {
	newer := fence(2, 4)
	newer.Since.Position = 5
	restored, left := newer, standing{badge: badge(newer.Since), position: 5, fenced: NewPlan(newer, Neighbourhood{}, Situation{}).Fenced}
	restored.Since, restored.Subnets = policy.Since{}, nil
	if p := NewPlan(left.widen(restored), Neighbourhood{}, Situation{}); !slices.Equal(p.Fenced, left.fenced) || badge(p.Since) != left.badge || p.Since.Position != 5 {
		t.Errorf("%+v", p)
	}
}

func TestOnlyTheOwnersWordOpensDNSToAFencedAddress(t *testing.T) {
	n := lan("192.168.1.5/24", "192.168.1.1", "192.168.1.1", "192.168.1.53", "9.9.9.9")
	for word, want := range map[string]string{
		"10.0.0.0/8":      "[]",
		"192.168.1.53/32": "[192.168.1.53]",
		"192.168.1.7/32":  "[192.168.1.7]",
		"0.0.0.0/0":       "[192.168.1.1 192.168.1.53]",
	} {
		var open []netip.Addr
		for _, o := range NewPlan(fence(2, 4), n, Situation{Settings: hostconf.Settings{DNS: []netip.Prefix{netip.MustParsePrefix(word)}}}).NameServers {
			open = append(open, o.Host)
		}
		if got := fmt.Sprint(slices.Compact(open)); got != want {
			t.Errorf("%s opens %s, want %s", word, got, want)
		}
	}
}

func named(hosts, link string) hostconf.Settings {
	return hostconf.Settings{Subnets: []hostconf.Subnet{{Hosts: netip.MustParsePrefix(hosts), Link: link}}}
}

func TestAWiderNetworkLeadsToAServedSubnetOnlyOnTheOwnersWord(t *testing.T) {
	f, subnet := fence(2, 4), netip.MustParsePrefix("10.0.5.0/24")
	f.Served = []netip.Prefix{subnet}
	for _, c := range []struct {
		word hostconf.Settings
		open bool
	}{{}, {named("10.0.5.0/24", "eth1"), false}, {named("10.0.6.0/24", "eth0"), false}, {named("10.0.5.0/24", "eth0"), true}, {named("10.0.0.0/8", "eth0"), true}} {
		p := NewPlan(f, lan("10.0.0.7/16", "10.0.0.1"), Situation{Settings: c.word})
		if (p.Reaches[0].Links != nil) != c.open || (p.Obstacles == nil) != c.open || p.isHome(2, subnet) != c.open {
			t.Errorf("with %v: %+v, %+v", c.word, p.Reaches, p.Obstacles)
		}
	}
}

func TestReverseZonesHoldJustTheRanges(t *testing.T) {
	for ranges, want := range map[string]string{
		"10.52.0.0/15":  "[52.10.in-addr.arpa 53.10.in-addr.arpa]",
		"100.80.3.0/24": "[3.80.100.in-addr.arpa]",
		"10.0.0.254/31": "[254.0.0.10.in-addr.arpa 255.0.0.10.in-addr.arpa]",
	} {
		if got := fmt.Sprint(reverseZones([]netip.Prefix{netip.MustParsePrefix(ranges)})); got != want {
			t.Errorf("%s has %s, want %s", ranges, got, want)
		}
	}
}

// The routing table here is a model: the longest prefix wins, the LAN's own route wins a tie, and the router and this machine have routes of their own.
func TestWithRoutesAloneALANWithAClinicsNumbersGetsNoneOfItsTraffic(t *testing.T) {
	for _, own := range []string{"192.168.1.5/24", "192.168.1.254/24", "192.168.1.2/25", "192.168.1.5/16"} {
		n := lan(own, "192.168.1.1")
		var held []netip.Prefix
		in := installer{setAddress: func(_, _ netip.Addr) error { return nil }}
		in.route = func(verb string, prefix netip.Prefix) error {
			if held = slices.DeleteFunc(held, func(p netip.Prefix) bool { return p == prefix }); verb == "add" {
				held = append(held, prefix)
			}
			return nil
		}
		in.source = func(host netip.Addr) netip.Addr {
			home := n.Networks[0]
			wins := func(p netip.Prefix) bool {
				return p.Contains(host) && (!home.Prefix.Contains(host) || p.Bits() > home.Prefix.Bits())
			}
			if n.uses(host) || !slices.ContainsFunc(held, wins) {
				return home.Own
			}
			return in.address
		}
		for _, link := range []string{"wifi", "eth0", "wifi"} {
			plan := NewPlan(fence(2, 4), n, Situation{NoProofs: true, Settings: named("192.168.1.0/24", link)})
			err := in.apply(plan)
			if tunnelled := in.source(netip.MustParseAddr("192.168.1.9")) == plan.Address; err != nil || tunnelled != (link != "eth0") {
				t.Errorf("at %s with the clinic on %s, the routes are %v: %v", own, link, held, err)
			}
		}
	}
}
