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
