package guard

import (
	"net/netip"
	"slices"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/host/netplan"
)

// callers returns the subnets that a rule connects with this machine at a LAN address. What was known stands
// while the device holds no log or is on no such LAN, so that it is there when the LAN comes up.
func callers(known []netip.Prefix, l *policy.Layout, n netplan.Neighbourhood) []netip.Prefix {
	var homes []policy.End
	for _, c := range l.Claims {
		for _, local := range n.Networks {
			if !c.Vacant && !l.Holds(c.End) && c.Hosts.Contains(local.Own) {
				homes = append(homes, policy.End{Member: c.Member, Hosts: netplan.Single(local.Own)})
			}
		}
	}
	if homes == nil {
		return known
	}
	var found []netip.Prefix
	for _, gateway := range l.Roster.Routers() {
		for _, hosts := range gateway.Routes {
			if slices.ContainsFunc(homes, func(home policy.End) bool {
				return policy.Touches(l.Roster, policy.End{Member: gateway, Hosts: hosts}, home)
			}) {
				found = append(found, hosts)
			}
		}
	}
	return netplan.SetOf(found).Prefixes()
}

// hopMACs returns those of the routers and gateways on each link where this machine has an address of a routed subnet.
func hopMACs(f netplan.Fence, proofs []netplan.Proof, n netplan.Neighbourhood) map[netplan.Uplink]string {
	macs := map[netplan.Uplink]string{}
	for _, local := range n.Networks {
		if !slices.ContainsFunc(f.Subnets, func(s netplan.Subnet) bool { return s.Hosts.Contains(local.Own) }) {
			continue
		}
		hops := n.Hops(local.Link)
		for _, p := range proofs {
			if p.Link == local.Link && p.Via.IsValid() {
				hops = append(hops, p.Via)
			}
		}
		for _, hop := range hops {
			macs[netplan.Uplink{Link: local.Link, Router: hop}] = lastMAC(local.Link, hop)
		}
	}
	return macs
}
