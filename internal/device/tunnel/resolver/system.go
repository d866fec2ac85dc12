package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"
)

// Windows and macOS can encrypt DNS inside the system, so their listed servers must not be asked in plain DNS.
// The only way through both is the look-up that their programs use, which gives addresses and nothing else.

// A lookup is net.Resolver.LookupNetIP.
type lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

// systemTTL stands for the one that the system does not tell. It keeps its own cache. maxSystemAnswers fit 512 bytes with any name.
const systemTTL, maxSystemAnswers = 30, 8

var families = map[dns.Type]string{dns.TypeA: "ip4", dns.TypeAAAA: "ip6"}

// askSystem turns a refusal into the answer to its question. For anything but an address, that is a failure.
func askSystem(ctx context.Context, ask lookup, refusal []byte) []byte {
	var m dns.Message
	if m.Unpack(refusal) != nil || len(m.Questions) != 1 {
		return refusal
	}
	q := m.Questions[0]
	m.RCode = dns.RCodeServerFailure
	if family, ok := families[q.Type]; ok && q.Class == dns.ClassINET && !broadcast(q.Name.String()) {
		addrs, err := ask(ctx, family, q.Name.String())
		// The system does not tell a name with no such address from no name at all, so the answer claims only the first.
		if failure, is := errors.AsType[*net.DNSError](err); err == nil || is && failure.IsNotFound {
			m.RCode, m.Answers = dns.RCodeSuccess, addressRecords(q, addrs)
		}
	}
	answer, err := m.Pack()
	if err != nil {
		return refusal
	}
	return answer
}

// broadcast reports whether the system may ask its whole LAN for a name, by mDNS, LLMNR or NetBIOS.
func broadcast(name string) bool {
	return strings.Count(name, ".") < 2 || strings.HasSuffix(strings.ToLower(name), ".local.")
}

func addressRecords(q dns.Question, addrs []netip.Addr) (records []dns.Resource) {
	head := dns.ResourceHeader{Name: q.Name, Class: q.Class, TTL: systemTTL}
	for _, a := range addrs {
		switch a = a.Unmap(); {
		case a.Is4() && q.Type == dns.TypeA:
			records = append(records, dns.Resource{Header: head, Body: &dns.AResource{A: a.As4()}})
		case a.Is6() && q.Type == dns.TypeAAAA:
			records = append(records, dns.Resource{Header: head, Body: &dns.AAAAResource{AAAA: a.As16()}})
		}
	}
	return records[:min(len(records), maxSystemAnswers)]
}
