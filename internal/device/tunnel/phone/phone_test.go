package phone

import (
	"net/netip"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

func TestConfig(t *testing.T) {
	clinic := []string{"clinic"}
	r := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: clinic, Voucher: true}, {Name: "phone", Networks: clinic, Via: "gateway"},
	}}).Head.Roster
	key := chaintest.TunnelKey(1, "phone")
	for _, endpoint := range []string{"192.0.2.7:41820", "[2001:db8::7]:1", "gateway.example:65535"} {
		text, err := Config(r, key, Options{Endpoint: endpoint})
		if want := "Endpoint = " + endpoint + "\nAllowedIPs = 100.96.0.0/12\n"; err != nil || !strings.Contains(text, want) {
			t.Errorf("%s: %v\n%s", endpoint, err, text)
		}
	}
	// A gateway announces its own endpoint, and wg-quick runs PostUp as root.
	for _, endpoint := range []string{"", "gateway", "gateway:0", "gateway:65536", "a:1\nPostUp = true", "[fe80::1%\nPostUp = true\n]:1"} {
		if _, err := Config(r, key, Options{Endpoint: endpoint}); err == nil {
			t.Errorf("the endpoint %q was accepted", endpoint)
		}
	}
	for _, name := range []string{"gateway", "stranger"} {
		if _, err := Config(r, chaintest.TunnelKey(1, name), Options{Endpoint: "192.0.2.7:1"}); err == nil {
			t.Errorf("%s got a phone's configuration", name)
		}
	}
}

func TestTheEndpointStaysOutOfTheTunnel(t *testing.T) {
	clinic := []string{"clinic"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: clinic, Voucher: true}, {Name: "phone", Networks: clinic, Via: "gateway"},
	}})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/30")}}}}))
	text, err := Config(org.Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.168.1.2:41820"})
	if err != nil || !strings.Contains(text, "/12, 192.168.1.0/31, 192.168.1.3/32\n") {
		t.Errorf("%v\n%s", err, text)
	}
}

// ruledOut returns a mesh in which a clinic's gateway routes a subnet, and no rule lets the phone reach it.
func ruledOut(t *testing.T, clinic string) *chaintest.Org {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: []string{"home"}, Voucher: true}, {Name: "phone", Networks: []string{"home"}, Via: "gateway"},
		{Name: "router", Networks: []string{clinic}},
	}})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("router"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/24")}}}}))
	rule, err := policy.ParseRule(org.Head.Roster, "tag:clinician -> 192.168.1.50 tcp/104")
	if err != nil {
		t.Fatal(err)
	}
	org.Append(org.Change(roster.Change{Networks: []roster.NetworkEdit{{Name: clinic, Allow: []roster.Rule{rule}}}}))
	return org
}

func TestItsOwnClinicsSubnetIsListedBeforeAnyRuleAllowsIt(t *testing.T) {
	text, err := Config(ruledOut(t, "home").Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.0.2.7:1"})
	if err != nil || !strings.Contains(text, "/12, 192.168.1.0/24\n") {
		t.Errorf("%v\n%s", err, text)
	}
}

func TestAnotherClinicsSubnetIsListedBeforeAnyRuleAllowsIt(t *testing.T) {
	org := ruledOut(t, "other")
	lists := func(o Options) bool {
		o.Endpoint = "192.0.2.7:1"
		text, err := Config(org.Head.Roster, chaintest.TunnelKey(1, "phone"), o)
		if err != nil {
			t.Fatal(err)
		}
		return strings.Contains(text, "192.168.1.0/24")
	}
	if whole, short := lists(Options{}), lists(Options{OwnSubnets: true}); !whole || short {
		t.Errorf("listed by default: %t; among its own subnets: %t", whole, short)
	}
	org.Append(org.Change(roster.Change{Remove: []wire.Key{org.Key("router")}}))
	if !lists(Options{}) {
		t.Error("a subnet that waits for a new gateway is not listed")
	}
}

// The Wi-Fi's resolver may be the clinic's file server too, so it stays in the tunnel.
func TestAPhoneOnARoutedWiFiCanBeGivenAResolverOutsideTheTunnel(t *testing.T) {
	r, key := ruledOut(t, "home").Head.Roster, chaintest.TunnelKey(1, "phone")
	for dns, line := range map[string]string{"": "", "192.0.2.53": "DNS = 192.0.2.53\n", "192.168.1.2": "DNS = 192.168.1.2\n"} {
		text, err := Config(r, key, Options{Endpoint: "192.168.1.2:41820", DNS: dns})
		if err != nil || !strings.Contains(text, " 192.168.1.0/31,") || !strings.Contains(text, "MTU = 1280\n"+line+"\n") {
			t.Errorf("%q: %v\n%s", dns, err, text)
		}
	}
	for _, dns := range []string{"192.168.1.1", "::ffff:192.168.1.1", "resolver.example", "fe80::1%\nPostUp = true"} {
		if _, err := Config(r, key, Options{Endpoint: "192.168.1.2:41820", DNS: dns}); err == nil {
			t.Errorf("the resolver %q was accepted", dns)
		}
	}
}
