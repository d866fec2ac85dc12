package policy

import (
	"net/netip"
	"reflect"
	"slices"
	"time"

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

// A Crossing is a rule between two machines behind one gateway. Their packets enter no tunnel, so the guards apply it, and not the gate.
type Crossing struct {
	From  netip.Prefix       `json:"from"`
	To    netip.Prefix       `json:"to"`
	Proto uint8              `json:"proto,omitempty"`
	Ports []roster.PortRange `json:"ports,omitempty"`
	// Until is a moment by this machine's clock, just after the rule's end, that closes it even if the daemon hangs. It may be zero.
	Until time.Time `json:"-"`
}

// crossingRules returns those of some rules for the subnets that this device routes or stands by for.
func (l *Layout) crossingRules(wanted func(*roster.Rule) bool) (rules []*roster.Rule) {
	gateway, ok := l.Roster.Member(l.Principal)
	if !ok || len(gateway.Routes) == 0 {
		return nil
	}
	anyHost := End{gateway, netip.PrefixFrom(netip.IPv4Unspecified(), 0)}
	eachGrant(l.Roster, anyHost, anyHost, wanted, func(g Grant) bool {
		rules = append(rules, new(g.rule(l.Roster)))
		return true
	})
	return rules
}

func crossingOf(rule *roster.Rule) Crossing {
	return Crossing{From: rule.From.Subnet, To: rule.To.Subnet, Proto: rule.Proto, Ports: rule.Ports}
}

// Crossings returns those with no start and no end.
func (l *Layout) Crossings() (all []Crossing) {
	for _, rule := range l.crossingRules(func(rule *roster.Rule) bool { return !rule.Timed() }) {
		all = append(all, crossingOf(rule))
	}
	return all
}

// TimedCrossings returns the others that are in force, and whether the clock alone could change that.
func (l *Layout) TimedCrossings(v *view.View, now clock.Time) (inForce []Crossing, changing bool) {
	const slack = 3 * time.Second // in which a daemon that runs brings in the rule that follows
	date, _ := v.Date(now)
	timed := l.crossingRules((*roster.Rule).Timed)
	for _, rule := range timed {
		c := crossingOf(rule)
		changing = changing || !slices.Contains(v.Ended, rule.Ends)
		extends := func(earlier *roster.Rule) bool {
			return v.HandsOver(earlier, rule, now) && reflect.DeepEqual(crossingOf(earlier), c)
		}
		if !v.InForce(rule, now) && !slices.ContainsFunc(timed, extends) {
			continue
		}
		if rule.Ends != 0 {
			c.Until = rule.Ends.Time().Add(now.Wall.Sub(date).Round(time.Second) + slack)
		}
		inForce = append(inForce, c)
	}
	return inForce, changing
}
