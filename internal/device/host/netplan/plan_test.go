package netplan_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/host/hostconf"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/netplan/plantest"
)

func TestPlan(t *testing.T) {
	f := plantest.Fence(2, 4)
	for name, c := range map[string]struct {
		local             netplan.Neighbourhood
		warnings          int
		fenced, free, dns []string
	}{
		"no clash":                   {plantest.LAN("10.0.0.5/24", "10.0.0.1"), 0, []string{"100.96.0.1", "100.111.255.255", "192.168.1.9"}, []string{"10.0.0.1"}, nil},
		"the subnet's numbers":       {plantest.LAN("192.168.1.5/24", "192.168.1.1", "192.168.1.53"), 2, []string{"192.168.1.1", "192.168.1.9"}, nil, []string{"192.168.1.53"}},
		"uplink in the range":        {plantest.LAN("100.96.0.200/24", "100.96.0.4"), 2, []string{"100.96.0.2", "100.96.0.4", "100.96.1.1"}, []string{"100.96.0.99"}, nil},
		"uplink round the range":     {plantest.LAN("100.64.9.9/10", "100.64.0.1"), 1, []string{"100.96.0.2"}, []string{"100.64.0.1", "100.100.0.1"}, nil},
		"router at own address":      {plantest.LAN("100.96.0.200/24", "100.96.0.3"), 2, []string{"100.96.0.2"}, []string{"100.96.0.99"}, nil},
		"a member as name server":    {plantest.LAN("100.64.9.9/10", "100.64.0.1", "100.96.0.2"), 2, []string{"100.96.0.2"}, nil, []string{"100.96.0.2"}},
		"a name server in the range": {plantest.LAN("100.96.0.200/24", "100.96.0.254", "100.96.0.2"), 2, []string{"100.96.0.2"}, nil, []string{"100.96.0.2"}},
		"far name servers": {
			plantest.LAN("10.0.0.5/24", "10.0.0.1", "100.100.2.136", "100.96.0.1", "192.168.1.53"), 1,
			[]string{"100.96.0.1", "100.100.2.137", "192.168.1.53"}, []string{"100.100.2.136"}, []string{"192.168.1.53"},
		},
	} {
		p := netplan.New(f, c.local, netplan.Situation{})
		var dns []string
		for _, server := range p.Withheld {
			dns = append(dns, server.String())
		}
		if len(p.Warnings)+len(p.Obstacles) != c.warnings || p.Off != (name == "router at own address") || len(p.Proved)+len(p.NameServers) > 0 || !slices.Equal(slices.Compact(dns), c.dns) {
			t.Errorf("%s: %+v", name, p)
		}
		for _, address := range slices.Concat(c.fenced, c.free) {
			if plantest.Covers(p.Fenced, address) != slices.Contains(c.fenced, address) {
				t.Errorf("%s: %s is on the wrong side of the fence", name, address)
			}
		}
	}
}

func TestOnlyTheLinkThatWasProvedIsLocal(t *testing.T) {
	n := plantest.LAN("192.168.1.5/25", "192.168.1.1")
	clinic := n.Networks[0]
	n.Networks = append(n.Networks, netplan.Network{Prefix: clinic.Prefix, Link: netplan.Link{Name: "wlan0", Index: 3}, Own: clinic.Own})
	p := netplan.New(plantest.Fence(2, 4), n, netplan.Situation{Learned: netplan.Learned{Proofs: []netplan.Proof{{Hosts: clinic.Prefix, Link: clinic.Link, Own: clinic.Own}}}})
	if !slices.Equal(p.Proved, []netplan.Network{clinic}) || len(p.Warnings) != 1 {
		t.Errorf("%+v", p)
	}
}

func BenchmarkPlanWithAClashAt9800Members(b *testing.B) {
	f, local := plantest.Fence(140, 70), plantest.LAN("100.64.9.9/10", "100.64.0.1")
	for b.Loop() {
		netplan.New(f, local, netplan.Situation{})
	}
}

func TestAServedSubnetsPartsAreJudgedEachByItself(t *testing.T) {
	f, n := plantest.Fence(2, 4), plantest.LAN("10.20.1.2/24", "10.20.1.1")
	f.Served = []netip.Prefix{netip.MustParsePrefix("10.20.0.0/16")}
	home := n.Networks[0]
	n.Networks = append(n.Networks, netplan.Network{Prefix: netip.MustParsePrefix("10.20.1.200/32"), Link: netplan.Link{Name: "guest", Index: 9}})
	p := netplan.New(f, n, netplan.Situation{})
	if len(p.Obstacles) != 1 || !plantest.Covers(p.Obstacles[0].Except, "10.20.1.9") || plantest.Covers(p.Obstacles[0].Except, "10.20.5.9") {
		t.Errorf("what has no route is not named: %+v", p.Obstacles)
	}
	if !p.IsHome(home.Link.Index, home.Prefix) {
		t.Error("one guest's route keeps the LAN from being proved")
	}
}

func TestAFenceOfTheThirdReleaseTakesNothingDown(t *testing.T) {
	newer := plantest.Fence(2, 4)
	newer.Since.Position = 5
	restored, left := newer, netplan.Leftover{Badge: netplan.Badge(newer.Since), Position: 5, Fenced: netplan.New(newer, netplan.Neighbourhood{}, netplan.Situation{}).Fenced}
	restored.Since, restored.Subnets = policy.Since{}, nil
	if p := netplan.New(left.Widen(restored), netplan.Neighbourhood{}, netplan.Situation{}); !slices.Equal(p.Fenced, left.Fenced) || netplan.Badge(p.Since) != left.Badge || p.Since.Position != 5 {
		t.Errorf("%+v", p)
	}
}

func TestOnlyTheOwnersWordOpensDNSToAFencedAddress(t *testing.T) {
	n := plantest.LAN("192.168.1.5/24", "192.168.1.1", "192.168.1.1", "192.168.1.53", "9.9.9.9")
	for word, want := range map[string]string{
		"10.0.0.0/8":      "[]",
		"192.168.1.53/32": "[192.168.1.53]",
		"192.168.1.7/32":  "[192.168.1.7]",
		"0.0.0.0/0":       "[192.168.1.1 192.168.1.53]",
	} {
		var open []netip.Addr
		for _, o := range netplan.New(plantest.Fence(2, 4), n, netplan.Situation{Settings: hostconf.Settings{DNS: []netip.Prefix{netip.MustParsePrefix(word)}}}).NameServers {
			open = append(open, o.Host)
		}
		if got := fmt.Sprint(slices.Compact(open)); got != want {
			t.Errorf("%s opens %s, want %s", word, got, want)
		}
	}
}

func TestAWiderNetworkLeadsToAServedSubnetOnlyOnTheOwnersWord(t *testing.T) {
	f, subnet := plantest.Fence(2, 4), netip.MustParsePrefix("10.0.5.0/24")
	f.Served = []netip.Prefix{subnet}
	for _, c := range []struct {
		word hostconf.Settings
		open bool
	}{{}, {plantest.Named("10.0.5.0/24", "eth1"), false}, {plantest.Named("10.0.6.0/24", "eth0"), false}, {plantest.Named("10.0.5.0/24", "eth0"), true}, {plantest.Named("10.0.0.0/8", "eth0"), true}} {
		p := netplan.New(f, plantest.LAN("10.0.0.7/16", "10.0.0.1"), netplan.Situation{Settings: c.word})
		if (p.Reaches[0].Links != nil) != c.open || (p.Obstacles == nil) != c.open || p.IsHome(2, subnet) != c.open {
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
		if got := fmt.Sprint(netplan.New(netplan.Fence{Pools: []roster.Pool{{Range: netip.MustParsePrefix(ranges)}}}, netplan.Neighbourhood{}, netplan.Situation{}).Reverse); got != want {
			t.Errorf("%s has %s, want %s", ranges, got, want)
		}
	}
}

func TestAnOpeningBesideTheMachinesOwnAddressLeavesNoRouteThatCannotHold(t *testing.T) {
	word := hostconf.Settings{DNS: []netip.Prefix{netip.MustParsePrefix("192.168.1.4/32")}}
	routes := netplan.New(plantest.Fence(2, 4), plantest.LAN("192.168.1.5/24", "192.168.1.1"), netplan.Situation{Settings: word}).WholeHostRoutes()
	if plantest.Covers(routes, "192.168.1.5") || !plantest.Covers(routes, "192.168.1.6") {
		t.Error(routes)
	}
}

func TestTheReverseZonesOfMembersComeFirst(t *testing.T) {
	f := plantest.Fence(2, 4)
	f.Pools = append(f.Pools, roster.Pool{Range: netip.MustParsePrefix("10.64.0.0/11")})
	if first := netplan.New(f, netplan.Neighbourhood{}, netplan.Situation{}).Reverse[0]; first != "96.100.in-addr.arpa" {
		t.Errorf("%s comes first", first)
	}
}

func TestTheOwnersWordTakesNoMeshAddressBeyondTheRouter(t *testing.T) {
	word := hostconf.Settings{DNS: []netip.Prefix{netip.MustParsePrefix("100.0.0.0/8")}}
	if p := netplan.New(plantest.Fence(2, 4), plantest.LAN("10.0.0.5/24", "10.0.0.1", "100.96.0.2"), netplan.Situation{Settings: word}); p.NameServers != nil {
		t.Errorf("it opens %v", p.NameServers)
	}
}

func TestTheOwnerCanReleaseOnlyAFormerSubnet(t *testing.T) {
	f := plantest.Fence(2, 4)
	for _, former := range []bool{false, true} {
		f.Subnets[0].Former = former
		p := netplan.New(f, plantest.LAN("192.168.1.5/24", "192.168.1.1"), netplan.Situation{Settings: plantest.Named("192.168.1.0/24", "eth0")})
		if released := p.Proved != nil; released != former {
			t.Errorf("former: %t; released: %t", former, released)
		}
	}
}

func TestAFormerSubnetIsReleasedApartFromWhatIsStillRouted(t *testing.T) {
	f := plantest.Fence(2, 4)
	f.Subnets[0].Former = true
	f.Subnets = append(f.Subnets, netplan.Subnet{Hosts: netip.MustParsePrefix("192.168.1.48/28")})
	p := netplan.New(f, plantest.LAN("192.168.1.5/24", "192.168.1.1"), netplan.Situation{Settings: plantest.Named("192.168.1.0/24", "eth0")})
	var released []netip.Prefix
	for _, n := range p.Proved {
		released = append(released, n.Prefix)
	}
	if !plantest.Covers(released, "192.168.1.200") || plantest.Covers(released, "192.168.1.50") {
		t.Errorf("it releases %v", released)
	}
}

func TestAMachineThatIsAstrayFencesItsOwnSubnetAndStillKnowsItsLink(t *testing.T) {
	f, n := plantest.Fence(2, 4), plantest.LAN("192.168.1.5/24", "192.168.1.1")
	f.Served, f.Subnets = []netip.Prefix{n.Networks[0].Prefix}, nil
	for _, astray := range []bool{false, true} {
		p := netplan.New(f, n, netplan.Situation{Learned: netplan.Learned{Astray: astray}})
		if plantest.Covers(p.Fenced, "192.168.1.50") != astray || !p.IsHome(n.Networks[0].Link.Index, f.Served[0]) {
			t.Errorf("astray is %v: %+v", astray, p)
		}
	}
}

func TestAFormerSuffixOfOneLabelIsGuardedBeforeASearchDomain(t *testing.T) {
	f := plantest.Fence(2, 4)
	f.Suffix, f.Suffixes = "mesh.example.org", []string{"moraine", "mesh.example.org"}
	p := netplan.New(f, netplan.Neighbourhood{Search: []string{"home.example"}}, netplan.Situation{})
	if names := p.MeshNames(); !slices.Contains(names, "moraine.") || !slices.Contains(names, "moraine.home.example") || p.Warnings != nil {
		t.Errorf("it guards %v, and warns %q", names, p.Warnings)
	}
}

func TestAGatewayKeepsAClosedSubnetSealedAndOffItsUplink(t *testing.T) {
	f := plantest.Fence(2, 4)
	f.Closed = []netip.Prefix{netip.MustParsePrefix("192.168.10.0/24")}
	p := netplan.New(f, plantest.LAN("10.0.0.5/24", "10.0.0.1"), netplan.Situation{})
	if !slices.Equal(p.Behind.Subnets, f.Closed) || len(p.Reaches) != 1 || p.Reaches[0].Links != nil || len(p.Obstacles) > 0 {
		t.Errorf("%+v", p)
	}
}

func TestTheFirstSuffixStaysGuarded(t *testing.T) {
	f := plantest.Fence(2, 4)
	f.Suffix = "mesh.example.org"
	if names := netplan.New(f, netplan.Neighbourhood{}, netplan.Situation{}).MeshNames(); !slices.Contains(names, roster.DefaultSuffix) {
		t.Errorf("it guards only %v", names)
	}
}

func TestAMachineBorrowsARoutedAddressUntilAProofOrTheOwnerSaysOtherwise(t *testing.T) {
	n := plantest.LAN("192.168.1.5/24", "192.168.1.1")
	lan := n.Networks[0]
	proofs := []netplan.Proof{{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own}}
	for name, s := range map[string]netplan.Situation{
		"away":                         {},
		"proved":                       {Learned: netplan.Learned{Proofs: proofs}},
		"away, after a visit":          {Learned: netplan.Learned{Places: []netplan.Proof{{Hosts: lan.Prefix, Own: lan.Own.Next()}}}},
		"away from another clinic":     {Learned: netplan.Learned{Places: []netplan.Proof{{Hosts: netip.MustParsePrefix("192.168.9.0/24"), Link: lan.Link, Own: netip.MustParseAddr("192.168.9.5")}}}},
		"away, named on another link":  {Settings: plantest.Named("192.168.1.5/32", "eth1")},
		"away, proved on another link": {Learned: netplan.Learned{Places: []netplan.Proof{{Hosts: netip.MustParsePrefix("192.168.9.0/24"), Own: netip.MustParseAddr("192.168.9.5")}}}},
		"proved once":                  {Learned: netplan.Learned{LastProofs: proofs}},
		"away, with an address that it had before its last": {Learned: netplan.Learned{Places: proofs, LastProofs: []netplan.Proof{{Link: lan.Link, Own: lan.Own.Next()}}}},
		"named": {Settings: hostconf.Settings{Subnets: []hostconf.Subnet{{Hosts: netplan.Single(lan.Own), Link: lan.Link.Name}}}},
	} {
		if p := netplan.New(plantest.Fence(2, 4), n, s); slices.Contains(p.Borrowed, lan.Own) != strings.HasPrefix(name, "away") {
			t.Errorf("%s, it borrows %v", name, p.Borrowed)
		}
	}
}

func TestOnlyAGatewayMayBeTheRouterForAnswersToTheMesh(t *testing.T) {
	n := plantest.LAN("192.168.1.5/24", "192.168.1.1")
	lan, router := n.Networks[0], n.Routers[0]
	n.Uplinks = []netplan.Uplink{{Link: lan.Link, Router: router}}
	for _, via := range []netip.Addr{{}, router, router.Next()} {
		proofs := []netplan.Proof{{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own, Via: via}}
		p := netplan.New(plantest.Fence(2, 4), n, netplan.Situation{Learned: netplan.Learned{Proofs: proofs}})
		if (p.Outward == nil) != (via == router) || (p.Returns != nil) != via.IsValid() {
			t.Errorf("with its gateway at %v it refuses %v, and answers by %v", via, p.Outward, p.Returns)
		}
	}
}

func TestOnlyARoutersOwnMACKeepsAnAnswerFromTheGateway(t *testing.T) {
	f, n, other := plantest.Fence(2, 4), plantest.LAN("192.168.1.5/24", "192.168.1.1"), netip.MustParsePrefix("192.168.9.0/24")
	f.Subnets = append(f.Subnets, netplan.Subnet{Hosts: other})
	lan := n.Networks[0]
	router, gateway := netplan.Uplink{Link: lan.Link, Router: n.Routers[0]}, netplan.Uplink{Link: lan.Link, Router: lan.Own.Next()}
	proofs := []netplan.Proof{{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own, Via: gateway.Router}}
	for mac, want := range map[string][]string{"router's": {"router's"}, "gateway's": nil, "": nil} {
		p := netplan.New(f, n, netplan.Situation{Learned: netplan.Learned{Proofs: proofs}, MACs: map[netplan.Uplink]string{router: mac, gateway: "gateway's"}})
		if !slices.Equal(p.Entrances[0].RouterMACs, want) {
			t.Errorf("with the MAC %q for the router, it trusts %q", mac, p.Entrances[0].RouterMACs)
		}
		if callers := netplan.SetOf(p.Callers); !callers.ContainsPrefix(other) || callers.OverlapsPrefix(lan.Prefix) {
			t.Errorf("its callers are %v", p.Callers)
		}
	}
}

func TestOnlyMembersAnswersAreLedPastAWideRoute(t *testing.T) {
	n := plantest.LAN("192.168.1.5/24", "192.168.1.1")
	lan := n.Networks[0]
	n.Networks = append(n.Networks, netplan.Network{Prefix: netip.MustParsePrefix("100.0.0.0/8"), Link: lan.Link})
	proofs := []netplan.Proof{{Hosts: lan.Prefix, Link: lan.Link, Own: lan.Own, Via: lan.Own.Next()}}
	p := netplan.New(plantest.Fence(2, 4), n, netplan.Situation{Learned: netplan.Learned{Proofs: proofs}})
	if to := p.Returns[0].To; !netplan.SetOf(to).Contains(p.Address) || netplan.SetOf(to).Contains(netip.MustParseAddr("100.100.0.9")) {
		t.Errorf("the gateway gets the answers for %v", to)
	}
}
