package netplan

import (
	"net/netip"
	"slices"

	"qmesh/internal/core/policy"
)

// Behind says what a gateway passes to its subnets from its other links. It holds even while the machine is astray.
type Behind struct {
	Subnets []netip.Prefix
	Reaches []Reach
	// Crossings are the rules between their machines. Timed are those that hold only for now, and last only while the daemon does.
	Crossings, Timed []policy.Crossing
}

// Bridged returns the LANs on which some hosts have a link of their own, as a guest of this machine may. Each is still one LAN.
func (b Behind) Bridged() (lans []netip.Prefix) {
	for _, lan := range b.Reaches {
		apart := func(r Reach) bool { return r.Hosts.IsSingleIP() && r.Hosts != lan.Hosts && Holds(lan.Hosts, r.Hosts) }
		if lan.Attached && slices.ContainsFunc(b.Reaches, apart) {
			lans = append(lans, lan.Hosts)
		}
	}
	return lans
}
