// Package policy decides which packets may pass, from a view and nothing else.
// The packet gate and `qmesh why` both ask it. It does no I/O and reads no clock.
package policy

import (
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// The IP protocols that rules know by name.
const (
	ICMP = 1
	TCP  = 6
	UDP  = 17
)

// An End is one end of a flow.
type End struct {
	// Member has the address, or has the subnet route that holds it.
	Member *roster.Member
	// Hosts is the one address, or a whole route.
	Hosts netip.Prefix
}

// Own returns the end that is m itself.
func Own(m *roster.Member) End { return End{m, single(m.Addr)} }

func single(addr netip.Addr) netip.Prefix { return netip.PrefixFrom(addr, addr.BitLen()) }

// Routed reports whether e lies behind its member.
func (e End) Routed() bool { return e.Hosts.Addr() != e.Member.Addr }

// A Service is what a flow asks of its destination.
type Service struct {
	Proto uint8
	// Port is 0 if the protocol has none, or the packet does not show it.
	Port uint16
}

// A Grant is why a flow is allowed.
type Grant struct {
	Network string
	// Rule counts from 1. It is 0 if the network has no rules.
	Rule int
	// Timed is true if that rule has a start or an end.
	Timed bool
}

func (g Grant) describe(r *roster.Roster) string {
	if g.Rule == 0 {
		return g.Network + " has no rules, so its members reach each other freely"
	}
	return fmt.Sprintf("rule %d of %s allows it: %s", g.Rule, g.Network, FormatRule(r, g.rule(r)))
}

func (g Grant) rule(r *roster.Roster) roster.Rule {
	network, _ := r.Network(g.Network)
	return network.Rules[g.Rule-1]
}

// Allows finds what lets one end open a flow to another now. It does not ask
// whether either is barred.
func Allows(v *view.View, now clock.Time, from, to End, s Service) (Grant, bool) {
	starting := false
	grant, ok := findGrant(v.Roster, from, to, func(rule *roster.Rule) bool {
		starting = starting || rule.Starts != 0
		return serves(rule, s) && v.InForce(rule, now)
	})
	if ok || !starting {
		return grant, ok
	}
	return findGrant(v.Roster, from, to, func(later *roster.Rule) bool {
		if !serves(later, s) || !v.MayHaveStarted(later, now) {
			return false
		}
		_, follows := findGrant(v.Roster, from, to, func(earlier *roster.Rule) bool { return serves(earlier, s) && v.HandsOver(earlier, later, now) })
		return follows
	})
}

// Touches reports whether either end may open any flow to the other, at some time.
func Touches(r *roster.Roster, a, b End) bool { return opensAny(r, a, b) || opensAny(r, b, a) }

func opensAny(r *roster.Roster, from, to End) bool {
	_, ok := findGrant(r, from, to, func(*roster.Rule) bool { return true })
	return ok
}

func findGrant(r *roster.Roster, from, to End, wanted func(*roster.Rule) bool) (first Grant, found bool) {
	eachGrant(r, from, to, wanted, func(g Grant) bool {
		first, found = g, true
		return false
	})
	return first, found
}

func eachGrant(r *roster.Roster, from, to End, wanted func(*roster.Rule) bool, yield func(Grant) bool) {
	for _, name := range to.Member.Networks {
		network, _ := r.Network(name)
		// Anyone can plug into a routed subnet, so only a rule lets its machines open a flow.
		if network.Open() && from.Member.In(name) && !from.Routed() && !yield(Grant{Network: name}) {
			return
		}
		for i := range network.Rules {
			rule := &network.Rules[i]
			matches := wanted(rule) && selects(&rule.From, name, from) && selects(&rule.To, name, to) && rule.Spans(from.Member)
			if matches && !yield(Grant{Network: name, Rule: i + 1, Timed: rule.Timed()}) {
				return
			}
		}
	}
}

func serves(rule *roster.Rule, s Service) bool {
	if rule.Proto != 0 && rule.Proto != s.Proto {
		return false
	}
	return len(rule.Ports) == 0 || s.Port != 0 && slices.ContainsFunc(rule.Ports, func(p roster.PortRange) bool {
		return p.First <= s.Port && s.Port <= p.Last
	})
}

// Selects reports whether one side of a rule of a network matches a member, or any host behind it.
func Selects(s roster.Selector, network string, m *roster.Member) bool {
	behind := func(route netip.Prefix) bool { return selects(&s, network, End{m, route}) }
	return selects(&s, network, Own(m)) || slices.ContainsFunc(m.Routes, behind)
}

// LetsIn is Selects for a rule's source.
func LetsIn(rule *roster.Rule, network string, m *roster.Member) bool {
	return Selects(rule.From, network, m) && rule.Spans(m)
}

func selects(s *roster.Selector, network string, e End) bool {
	if s.Network != "" {
		network = s.Network
	}
	switch {
	case s.Subnet.IsValid() != e.Routed(), e.Routed() && !s.Subnet.Overlaps(e.Hosts):
		return false
	case s.Device != [32]byte{} && s.Device != e.Member.Key:
		return false
	}
	inNetwork := e.Member.In(network)
	if s.AnyNetwork {
		inNetwork = !e.Member.In(roster.Nowhere)
	}
	return inNetwork && (s.Tag == "" || slices.Contains(e.Member.Tags, s.Tag))
}
