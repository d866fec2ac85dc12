package policy

import (
	"net/netip"
	"slices"
	"time"

	"go4.org/netipx"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// LANs returns the routed ends in which a gateway or its standby may have an address of its own: each of its subnets, and
// each part of one that a rule leads to. The log does not hold that address, and the gate judges it as any routed machine's.
func LANs(r *roster.Roster, target End) (ends []End) {
	if target.Member == nil || target.Routed() {
		return nil
	}
	gateway := r.Principal(target.Member)
	for _, route := range gateway.Routes {
		ends = append(ends, End{gateway, route})
		for _, name := range gateway.Networks {
			network, _ := r.Network(name)
			for i := range network.Rules {
				if part := network.Rules[i].To.Subnet; narrows(part, route) && !slices.Contains(ends, End{gateway, part}) {
					ends = append(ends, End{gateway, part})
				}
			}
		}
	}
	return ends
}

func narrows(part, whole netip.Prefix) bool {
	return part.Overlaps(whole) && part.Bits() > whole.Bits()
}

// A Crossing is a rule between two machines on one gateway's LANs. Their packets enter no tunnel, so the guards apply it, and not the gate.
type Crossing struct {
	From  netip.Prefix       `json:"from"`
	To    netip.Prefix       `json:"to"`
	Proto uint8              `json:"proto,omitempty"`
	Ports []roster.PortRange `json:"ports,omitempty"`
	// Until is a moment by this machine's clock, just after the rule's end, that closes it even if the daemon hangs. It may be zero.
	Until time.Time `json:"-"`
}

// A span is some hosts behind one gateway.
type span struct {
	gateway *roster.Member
	hosts   []netip.Prefix
}

// within returns the part of a span that a rule's subnet names. The same rule may mean other hosts behind another gateway.
func (s span) within(subnet netip.Prefix) []netip.Prefix {
	var b netipx.IPSetBuilder
	for _, hosts := range s.hosts {
		if narrows(subnet, hosts) {
			return []netip.Prefix{subnet}
		} else if subnet.Overlaps(hosts) {
			b.AddPrefix(hosts)
		}
	}
	part, _ := b.IPSet() // all are valid
	return part.Prefixes()
}

// own returns the subnets that this device routes or stands by for.
func (l *Layout) own() span {
	if gateway, ok := l.Roster.Member(l.Principal); ok {
		return span{gateway, gateway.Routes}
	}
	return span{}
}

// crossingRules returns those of some rules that lead from one span to another, narrowed to their hosts.
func (l *Layout) crossingRules(from, to span, wanted func(*roster.Rule) bool) (rules []*roster.Rule) {
	if len(from.hosts) == 0 || len(to.hosts) == 0 {
		return nil
	}
	anyHost := netip.PrefixFrom(netip.IPv4Unspecified(), 0)
	eachGrant(l.Roster, End{from.gateway, anyHost}, End{to.gateway, anyHost}, wanted, func(g Grant) bool {
		rule := g.rule(l.Roster)
		sources, targets := from.within(rule.From.Subnet), to.within(rule.To.Subnet)
		for _, rule.From.Subnet = range sources {
			for _, rule.To.Subnet = range targets {
				rules = append(rules, new(rule))
			}
		}
		return true
	})
	return rules
}

func crossingOf(rule *roster.Rule) Crossing {
	return Crossing{From: rule.From.Subnet, To: rule.To.Subnet, Proto: rule.Proto, Ports: rule.Ports}
}

// alsoIn narrows a crossing to what another allows too, and reports whether anything is left.
func (c Crossing) alsoIn(o Crossing) (_ Crossing, ok bool) {
	protos := c.Proto == o.Proto || c.Proto == 0 || o.Proto == 0
	if !protos || !c.From.Overlaps(o.From) || !c.To.Overlaps(o.To) {
		return c, false
	}
	byWidth := func(a, b netip.Prefix) int { return a.Bits() - b.Bits() }
	c.From, c.To = slices.MaxFunc([]netip.Prefix{c.From, o.From}, byWidth), slices.MaxFunc([]netip.Prefix{c.To, o.To}, byWidth)
	if c.Proto = max(c.Proto, o.Proto); len(c.Ports) == 0 || len(o.Ports) == 0 {
		c.Ports = slices.Concat(c.Ports, o.Ports)
		return c, true
	}
	var common []roster.PortRange
	for _, a := range c.Ports {
		for _, b := range o.Ports {
			if first, last := max(a.First, b.First), min(a.Last, b.Last); first <= last {
				common = append(common, roster.PortRange{First: first, Last: last})
			}
		}
	}
	c.Ports = common
	return c, common != nil
}

// rulesBeside returns those of some rules that join this gateway's subnets with other gateways' on its links.
func (l *Layout) rulesBeside(beside []End, wanted func(*roster.Rule) bool) (rules []*roster.Rule) {
	for _, e := range beside {
		own, other := l.own(), span{e.Member, []netip.Prefix{e.Hosts}}
		rules = slices.Concat(rules, l.crossingRules(own, other, wanted), l.crossingRules(other, own, wanted))
	}
	return rules
}

func untimed(rule *roster.Rule) bool { return !rule.Timed() }

func crossingsOf(rules []*roster.Rule) (all []Crossing) {
	for _, rule := range rules {
		all = append(all, crossingOf(rule))
	}
	return all
}

// Crossings returns those with no start and no end.
func (l *Layout) Crossings() []Crossing {
	return crossingsOf(l.crossingRules(l.own(), l.own(), untimed))
}

// CrossingsBeside does the same for those with some other gateways' subnets, which are proved to be on this machine's links.
func (l *Layout) CrossingsBeside(beside []End) []Crossing {
	return crossingsOf(l.rulesBeside(beside, untimed))
}

// TimedCrossings returns the others of both kinds that are in force, and whether the clock alone could change that.
func (l *Layout) TimedCrossings(v *view.View, now clock.Time, beside []End) (inForce []Crossing, changing bool) {
	const slack = 3 * time.Second // in which a daemon that runs brings in the rule that follows
	date, _ := v.Date(now)
	timed := slices.Concat(l.crossingRules(l.own(), l.own(), (*roster.Rule).Timed), l.rulesBeside(beside, (*roster.Rule).Timed))
	for _, rule := range timed {
		changing = changing || !slices.Contains(v.Ended, rule.Ends)
		c := crossingOf(rule)
		if rule.Ends != 0 {
			c.Until = rule.Ends.Time().Add(now.Wall.Sub(date).Round(time.Second) + slack)
		}
		if v.InForce(rule, now) {
			inForce = append(inForce, c)
			continue
		}
		if !v.MayHaveStarted(rule, now) { // so none hands over to it, and the search is spared
			continue
		}
		for _, earlier := range timed {
			if !v.HandsOver(earlier, rule, now) {
				continue
			}
			if both, ok := c.alsoIn(crossingOf(earlier)); ok {
				inForce = append(inForce, both)
			}
		}
	}
	return inForce, changing
}
