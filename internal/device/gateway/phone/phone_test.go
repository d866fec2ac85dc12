package phone

import (
	"crypto/ecdh"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/skip2/go-qrcode"
	"go4.org/netipx"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

const blocks = ", 192.168.0.0/16, 172.16.0.0/12, 10.0.0.0/8\n"

func config(r *roster.Roster, key *ecdh.PrivateKey, o Options) (string, error) {
	m, _ := r.ByTunnel(wire.TunnelKey(key.PublicKey().Bytes()))
	s, err := Config(r, m, key, o)
	return s.Text, err
}

func TestConfig(t *testing.T) {
	clinic := []string{"clinic"}
	r := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: clinic, Voucher: true}, {Name: "phone", Networks: clinic, Via: "gateway"},
	}}).Head.Roster
	key := chaintest.TunnelKey(1, "phone")
	for _, endpoint := range []string{"192.0.2.7:41820", "[2001:db8::7]:1", "gateway.example:65535"} {
		text, err := config(r, key, Options{Endpoint: endpoint})
		if want := "Endpoint = " + endpoint + "\nAllowedIPs = 100.96.0.0/12" + blocks; err != nil || !strings.Contains(text, want) {
			t.Errorf("%s: %v\n%s", endpoint, err, text)
		}
	}
	// A gateway announces its own endpoint, and wg-quick runs PostUp as root.
	for _, endpoint := range []string{"", "gateway", "gateway:0", "gateway:65536", "a:1\nPostUp = true", "[fe80::1%\nPostUp = true\n]:1"} {
		if _, err := config(r, key, Options{Endpoint: endpoint}); err == nil {
			t.Errorf("the endpoint %q was accepted", endpoint)
		}
	}
	if _, err := config(r, chaintest.TunnelKey(1, "gateway"), Options{Endpoint: "192.0.2.7:1"}); err == nil {
		t.Error("the gateway got a phone's configuration")
	}
}

func TestTheEndpointStaysOutOfTheTunnel(t *testing.T) {
	clinic := []string{"clinic"}
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: []chaintest.Device{
		{Name: "gateway", Networks: clinic, Voucher: true}, {Name: "phone", Networks: clinic, Via: "gateway"},
	}})
	org.Append(org.Change(roster.Change{Edit: []roster.MemberEdit{{Key: org.Key("gateway"), AddRoutes: []netip.Prefix{netip.MustParsePrefix("192.168.1.0/30")}}}}))
	text, err := config(org.Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.168.1.2:41820"})
	if err != nil || !strings.Contains(text, "/12, 192.168.1.0/31, 192.168.1.3/32, ") || tunnels(text, "192.168.1.2") {
		t.Errorf("%v\n%s", err, text)
	}
}

func tunnels(config, address string) bool {
	return slices.ContainsFunc(strings.Split(regexp.MustCompile(`AllowedIPs = (.*)`).FindStringSubmatch(config)[1], ", "), func(p string) bool {
		return netip.MustParsePrefix(p).Contains(netip.MustParseAddr(address))
	})
}

func TestACodeCoversLaterSubnetsAndItsGatewaysOwnAddress(t *testing.T) {
	r := ruledOut(t, "home").Head.Roster
	hub, _ := r.ByName("router")
	text, err := config(r, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.168.1.2:41820", Hubs: []Hub{{hub, "10.0.0.7:1"}}, DNS: "172.16.0.53"})
	if err != nil {
		t.Fatal(err)
	}
	for address, want := range map[string]bool{"192.168.1.2": true, "192.168.9.9": true, "172.31.0.1": true, "10.0.0.8": true, "10.0.0.7": false, "172.16.0.53": false, "192.0.2.1": false} {
		if tunnels(text, address) != want {
			t.Errorf("%s is on the wrong side of the tunnel", address)
		}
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
	text, err := config(ruledOut(t, "home").Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.0.2.7:1"})
	if err != nil || !strings.Contains(text, "/12, 192.168.1.0/24, 192.168.1.0/25, 192.168.1.128/25"+blocks) {
		t.Errorf("%v\n%s", err, text)
	}
}

func TestARoutedSubnetWinsOverAWiFiWithTheSameNumbers(t *testing.T) {
	wifi := netip.MustParsePrefix("192.168.1.0/24")
	for _, clinic := range []string{"home", "other"} {
		text, err := config(ruledOut(t, clinic).Head.Roster, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "10.0.0.2:1"})
		if err != nil {
			t.Fatal(err)
		}
		var narrower netipx.IPSetBuilder
		for p := range strings.SplitSeq(regexp.MustCompile(`AllowedIPs = (.*)`).FindStringSubmatch(text)[1], ", ") {
			if route := netip.MustParsePrefix(p); route.Bits() > wifi.Bits() {
				narrower.AddPrefix(route)
			}
		}
		if wins, _ := narrower.IPSet(); !wins.ContainsPrefix(wifi) {
			t.Errorf("the Wi-Fi's own route takes some of the subnet of %s:\n%s", clinic, text)
		}
	}
}

func TestAnotherClinicsSubnetIsListedBeforeAnyRuleAllowsIt(t *testing.T) {
	org := ruledOut(t, "other")
	lists := func(o Options) bool {
		o.Endpoint = "192.0.2.7:1"
		text, err := config(org.Head.Roster, chaintest.TunnelKey(1, "phone"), o)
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
		text, err := config(r, key, Options{Endpoint: "192.168.1.2:41820", DNS: dns})
		if err != nil || !strings.Contains(text, " 192.168.1.0/31,") || !strings.Contains(text, "MTU = 1280\n"+line+"\n") {
			t.Errorf("%q: %v\n%s", dns, err, text)
		}
	}
	for _, dns := range []string{"192.168.1.1", "::ffff:192.168.1.1", "resolver.example", "fe80::1%\nPostUp = true"} {
		if _, err := config(r, key, Options{Endpoint: "192.168.1.2:41820", DNS: dns}); err == nil {
			t.Errorf("the resolver %q was accepted", dns)
		}
	}
}

func TestAPhoneTrustsNoHubForNamesUnlessItIsToldTo(t *testing.T) {
	r, key := ruledOut(t, "other").Head.Roster, chaintest.TunnelKey(1, "phone")
	for _, c := range []struct {
		hub  string
		told bool
		line string
	}{{"gateway", true, ""}, {"router", false, "DNS = 100.96.0.1\n"}, {"router", true, "DNS = 100.96.0.1, 198.19.255.53\n"}} {
		m, _ := r.ByName(c.hub)
		text, err := config(r, key, Options{Endpoint: "192.168.1.2:41820", Hubs: []Hub{{m, "192.0.2.7:1"}}, Names: true, HubNames: c.told})
		if err != nil || !strings.Contains(text, "MTU = 1280\n"+c.line+"\n") || !c.told && strings.Contains(text, "198.19.") {
			t.Errorf("%+v: %v\n%s", c, err, text)
		}
	}
}

func TestACodeHoldsEverySubnetOfALargeMesh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	plans := map[string]func(i int) string{
		"planned": func(i int) string { return fmt.Sprintf("10.%d.%d.0/24", 100+i/256, i%256) },
		"inherited": func(i int) string {
			return fmt.Sprintf("%s.%d.0/24", []string{"192.168", fmt.Sprint("172.", 16+random.IntN(16)), fmt.Sprint("10.", random.IntN(256))}[i%3], random.IntN(256))
		},
	}
	for _, clinics := range []int{140, 1400} {
		for name, plan := range plans {
			var change roster.Change
			for i := range clinics + 1 {
				key, name := wire.Key{1, byte(i), byte(i >> 8)}, fmt.Sprint("clinic", i)
				change.Add = append(change.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{name}, Routes: []netip.Prefix{netip.MustParsePrefix(plan(i))}})
			}
			org := ruledOut(t, "home")
			r, _ := org.Head.Roster.Apply(change)
			m, _ := r.ByName("phone")
			hubs := []Hub{{r.Routers()[0], "203.0.113.100:41820"}, {r.Routers()[1], "203.0.113.200:41820"}}
			s, err := Config(r, m, chaintest.TunnelKey(1, "phone"), Options{Endpoint: "192.168.1.2:41820", Hubs: hubs, Names: true, ForCode: true})
			if err == nil {
				_, err = qrcode.New(s.Text, qrcode.Low)
			}
			if err != nil || len(r.Routers()) < clinics {
				t.Fatalf("%d %s: %d bytes for %d gateways, %v", clinics, name, len(s.Text), len(r.Routers()), err)
			}
			t.Logf("%d %s: %d bytes, with %d subnets covered", clinics, name, len(s.Text), s.Covered)
			var allowed []netip.Prefix
			for text := range strings.SplitSeq(regexp.MustCompile(`AllowedIPs = (.*)`).FindStringSubmatch(s.Text)[1], ", ") {
				allowed = append(allowed, netip.MustParsePrefix(text))
			}
			for _, router := range r.Routers() {
				if host := router.Routes[0].Addr().Next(); !slices.ContainsFunc(allowed, func(p netip.Prefix) bool { return p.Contains(host) }) {
					t.Fatalf("%d %s: %s would leave in the clear", clinics, name, host)
				}
			}
			if i := slices.IndexFunc(allowed[1:], func(p netip.Prefix) bool { return !p.Addr().IsPrivate() || !netipx.PrefixLastIP(p).IsPrivate() }); i >= 0 {
				t.Errorf("%d %s: %s holds the internet's addresses", clinics, name, allowed[i+1])
			}
		}
	}
}
