package policy

import (
	"net/netip"
	"reflect"
	"slices"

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
}

// Crossings returns those of some rules for the subnets that this device routes or stands by for.
func (l *Layout) Crossings(wanted func(*roster.Rule) bool) (all []Crossing) {
	gateway, ok := l.Roster.Member(l.Principal)
	if !ok || len(gateway.Routes) == 0 {
		return nil
	}
	anyHost := End{gateway, netip.PrefixFrom(netip.IPv4Unspecified(), 0)}
	eachGrant(l.Roster, anyHost, anyHost, wanted, func(g Grant) bool {
		all = append(all, crossingOf(new(g.rule(l.Roster))))
		return true
	})
	return all
}

func crossingOf(rule *roster.Rule) Crossing {
	return Crossing{rule.From.Subnet, rule.To.Subnet, rule.Proto, rule.Ports}
}

// TimedCrossings returns those with a start or an end that are in force, and whether the clock alone could change that.
func (l *Layout) TimedCrossings(v *view.View, now clock.Time) (inForce []Crossing, changing bool) {
	extended := func(later *roster.Rule) bool {
		return l.Crossings(func(earlier *roster.Rule) bool {
			return v.HandsOver(earlier, later, now) && reflect.DeepEqual(crossingOf(earlier), crossingOf(later))
		}) != nil
	}
	inForce = l.Crossings(func(rule *roster.Rule) bool {
		return rule.Timed() && (v.InForce(rule, now) || v.MayHaveStarted(rule, now) && extended(rule))
	})
	return inForce, l.Crossings(func(rule *roster.Rule) bool { return rule.Timed() && !slices.Contains(v.Ended, rule.Ends) }) != nil
}
