package resolver

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"

	dns "golang.org/x/net/dns/dnsmessage"
)

func TestTheSystemsOwnLookUpAnswersOnlyForAddresses(t *testing.T) {
	four, six := netip.MustParseAddr("::ffff:192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	for _, c := range []struct {
		name  string
		kind  dns.Type
		asked string
		want  string
	}{
		{"both.test.", dns.TypeA, "ip4", "RCodeSuccess 1"},
		{"both.test.", dns.TypeAAAA, "ip6", "RCodeSuccess 1"},
		{"many.test.", dns.TypeAAAA, "ip6", "RCodeSuccess 8"},
		{"none.test.", dns.TypeA, "ip4", "RCodeSuccess 0"},
		{"slow.test.", dns.TypeA, "ip4", "RCodeServerFailure 0"},
		{"both.test.", dns.TypeTXT, "", "RCodeServerFailure 0"},
		{"printer.", dns.TypeA, "", "RCodeServerFailure 0"},
		{"printer.LOCAL.", dns.TypeA, "", "RCodeServerFailure 0"},
	} {
		asked := ""
		system := func(_ context.Context, network, host string) ([]netip.Addr, error) {
			switch asked = network; host {
			case "both.test.":
				return []netip.Addr{four, six}, nil
			case "many.test.":
				return slices.Repeat([]netip.Addr{six}, 100), nil
			}
			return nil, &net.DNSError{IsNotFound: host == "none.test."}
		}
		m := dns.Message{Header: dns.Header{ID: 7, Response: true, RCode: dns.RCodeRefused}, Questions: []dns.Question{{Name: dns.MustNewName(c.name), Type: c.kind, Class: dns.ClassINET}}}
		refusal, _ := m.Pack()
		err := m.Unpack(askSystem(t.Context(), system, refusal))
		if got := fmt.Sprint(m.RCode, " ", len(m.Answers)); err != nil || got != c.want || asked != c.asked || m.ID != 7 {
			t.Errorf("%+v: got %q after asking for %q: %v", c, got, asked, err)
		}
	}
}
