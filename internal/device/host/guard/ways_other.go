//go:build !linux

package guard

import (
	"net/netip"

	"qmesh/internal/device/host/netplan"
	"qmesh/internal/device/host/onlink"
)

// routeTo knows only the attached networks, so any other route counts as the default. Own is set only if the host is this machine.
func routeTo(host netip.Addr) netplan.Network {
	source := onlink.SourceFor(host)
	if source == host || host.IsLoopback() {
		return netplan.Network{Own: host}
	}
	n, _ := attachedNetworks("") // without them there is no route
	for _, local := range n.Networks {
		if local.Own == source && local.Prefix.Contains(host) {
			return netplan.Network{Prefix: local.Prefix, Link: local.Link}
		} else if local.Own == source {
			return netplan.Network{Prefix: netplan.Everywhere, Link: local.Link}
		}
	}
	return netplan.Network{}
}
