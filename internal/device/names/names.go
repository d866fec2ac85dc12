// Package names answers DNS queries for DEVICE.NETWORK.SUFFIX, and for routed machines, from the current
// view. It is authoritative for that suffix, refuses every other name, and
// forwards nothing, so ordinary DNS never depends on the daemon.
package names

import (
	"net/netip"
	"slices"
	"strings"

	dns "golang.org/x/net/dns/dnsmessage"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// Port is the port of the resolver's address inside the tunnel.
const Port = 53

const (
	// ttl is short so that a removed name soon leaves caches. Its address is never reused.
	ttl      = 5
	maxQuery = 4096
	// ednsSize is the largest query to invite. It fits the tunnel's default MTU.
	ednsSize             = 1232
	badVersion dns.RCode = 16
)

// Answer returns the reply to a query, or nil if it deserves none.
func Answer(v *view.View, query []byte) []byte {
	var p dns.Parser
	h, err := p.Start(query)
	if err != nil || h.Response || len(query) > maxQuery {
		return nil
	}
	reply := dns.Message{Header: dns.Header{ID: h.ID, Response: true, OpCode: h.OpCode, RecursionDesired: h.RecursionDesired}}
	questions, err := p.AllQuestions()
	opts := options(&p)
	switch {
	case h.OpCode != 0:
		reply.RCode = dns.RCodeNotImplemented
	case err != nil || len(questions) != 1 || len(opts) > 1:
		reply.RCode = dns.RCodeFormatError
	case len(opts) == 1 && ednsVersion(opts[0]) != 0:
		reply.Questions, reply.RCode = questions, badVersion
	default:
		reply.Questions = questions
		reply.Answers, reply.RCode = resolve(v, questions[0])
		reply.Authoritative = reply.RCode != dns.RCodeRefused
	}
	if len(opts) > 0 {
		opt := dns.Resource{Body: &dns.OPTResource{}}
		_ = opt.Header.SetEDNS0(ednsSize, reply.RCode, opts[0].DNSSECAllowed()) // it never fails
		reply.Additionals, reply.RCode = []dns.Resource{opt}, reply.RCode&0xf
	}
	packed, _ := reply.Pack() // nil for a name that parses and cannot be packed
	return packed
}

// options returns the headers of a query's OPT records (RFC 6891), of which there should be one or none.
func options(p *dns.Parser) (opts []dns.ResourceHeader) {
	if p.SkipAllAnswers() != nil || p.SkipAllAuthorities() != nil {
		return nil
	}
	for {
		h, err := p.AdditionalHeader()
		if err != nil || p.SkipAdditional() != nil {
			return opts
		}
		if h.Type == dns.TypeOPT {
			opts = append(opts, h)
		}
	}
}

func ednsVersion(opt dns.ResourceHeader) uint8 { return uint8(opt.TTL >> 16) }

func resolve(v *view.View, q dns.Question) ([]dns.Resource, dns.RCode) {
	self, admitted := v.Member(v.Self)
	if !admitted || q.Class != dns.ClassINET {
		return nil, dns.RCodeRefused
	}
	// Only ASCII letters fold in DNS (RFC 4343).
	name := strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, q.Name.String())
	labels := strings.Split(strings.TrimSuffix(name, "."), ".")
	suffix := strings.Split(v.Roster.Suffix(), ".")
	record := dns.Resource{Header: dns.ResourceHeader{Name: q.Name, Class: q.Class, TTL: ttl}}

	if address, ok := reversed(labels); ok && slices.ContainsFunc(v.Roster.Pools(), func(p roster.Pool) bool { return p.Range.Contains(address) }) {
		name, ok := nameAt(v, self, address)
		if !ok {
			return nil, dns.RCodeNameError
		}
		record.Body = &dns.PTRResource{PTR: dns.MustNewName(name + ".")}
		return only(q, dns.TypePTR, record), dns.RCodeSuccess
	}
	depth := len(labels) - len(suffix)
	if depth < 0 || !slices.Equal(labels[depth:], suffix) {
		return nil, dns.RCodeRefused
	}
	switch depth {
	case 0:
		return nil, dns.RCodeSuccess
	case 1: // NXDOMAIN would deny every name below it too (RFC 8020)
		if _, ok := v.Roster.Network(labels[0]); ok {
			return nil, dns.RCodeSuccess
		}
	case 2:
		if address, ok := addressOf(v, self, labels[0], labels[1]); ok {
			record.Body = &dns.AResource{A: address.As4()}
			return only(q, dns.TypeA, record), dns.RCodeSuccess
		}
	}
	return nil, dns.RCodeNameError
}

// addressOf tries a routed machine first, since a device chooses its own name.
func addressOf(v *view.View, self *roster.Member, label, network string) (netip.Addr, bool) {
	if host, ok := policy.FindHost(v.Roster, label+"."+network); ok && host.Member == v.Roster.Principal(self) {
		return host.Hosts.Addr(), true // a gateway reaches its own subnet with no tunnel
	} else if ok {
		return host.Unique(), visible(v, self, host.End)
	}
	m, ok := v.Roster.ByName(label)
	if !ok || !m.In(network) {
		return netip.Addr{}, false
	}
	return m.Addr, visible(v, self, policy.Own(m))
}

func nameAt(v *view.View, self *roster.Member, address netip.Addr) (string, bool) {
	if m, ok := v.Roster.ByAddr(address); ok {
		return Of(v.Roster, m), visible(v, self, policy.Own(m))
	}
	if host, ok := policy.HostAt(v.Roster, address); ok {
		return policy.HostName(v.Roster, host.End), visible(v, self, host.End)
	}
	return "", false
}

// Of returns a member's name in its home network.
func Of(r *roster.Roster, m *roster.Member) string {
	return m.Name + "." + m.Networks[0] + "." + r.Suffix()
}

// visible hides the machines that neither this device nor its subnets could exchange anything with:
// it may have no route for their addresses, so packets for them could leave in the clear.
func visible(v *view.View, self *roster.Member, e policy.End) bool {
	principal := v.Roster.Principal(self)
	touches := func(hosts netip.Prefix) bool {
		return policy.Touches(v.Roster, policy.End{Member: principal, Hosts: hosts}, e)
	}
	related := self.Shares(e.Member) || policy.Touches(v.Roster, policy.Own(self), e) || slices.ContainsFunc(principal.Routes, touches)
	standby, paired := v.Roster.Standby(e.Member.Key)
	carriedOn := paired && e.Routed() && !v.IsBarred(standby.Key)
	return related && (carriedOn || !v.IsBarred(e.Member.Key))
}

func only(q dns.Question, kind dns.Type, record dns.Resource) []dns.Resource {
	if q.Type != kind && q.Type != dns.TypeALL {
		return nil
	}
	return []dns.Resource{record}
}

func reversed(labels []string) (netip.Addr, bool) {
	if len(labels) != 6 || labels[4] != "in-addr" || labels[5] != "arpa" {
		return netip.Addr{}, false
	}
	address, err := netip.ParseAddr(labels[3] + "." + labels[2] + "." + labels[1] + "." + labels[0])
	return address, err == nil
}
