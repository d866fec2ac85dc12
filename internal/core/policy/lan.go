package policy

import (
	"net/netip"
	"slices"

	"qmesh/internal/core/roster"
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
		rule := g.rule(l.Roster)
		all = append(all, Crossing{rule.From.Subnet, rule.To.Subnet, rule.Proto, rule.Ports})
		return true
	})
	return all
}
