package guard

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/host/netplan"
	"qmesh/internal/network/directory"
)

// findDoors returns where hubs and vouchers listen in this gateway's subnets, since no rule can name their callers.
// Clinics share numbers, so one counts only if it is in the gateway's network, or has answered on its LAN. One that is silent keeps its last doors.
func findDoors(known []netplan.Door, served []netip.Prefix, v *view.View, locate func(wire.Key) Whereabouts) (doors []netplan.Door) {
	self, member := v.Member(v.Self)
	if !member {
		return known
	}
	if len(served) == 0 {
		return nil
	}
	behind, r := netplan.SetOf(served).Contains, v.Roster
	listed := lists.Map(r.Hubs(), func(h roster.Hub) wire.Key { return h.Key })
	for _, key := range append(listed, lists.Without(r.Authority().Vouchers, listed)...) {
		hub, ok := v.Member(key)
		if !ok || key == v.Self {
			continue
		}
		w := locate(key)
		host, found := w.on(behind)
		if found && (host == w.Answers || hub.Shares(self)) {
			doors = append(doors, netplan.Door{Hub: key, Host: host, Ports: w.ports()})
		} else {
			doors = append(doors, lists.Filter(known, func(d netplan.Door) bool { return d.Hub == key })...)
		}
	}
	return doors
}

func (w Whereabouts) ports() (ports []uint16) {
	if w.Port != 0 {
		ports = append(ports, w.Port)
	}
	for _, text := range w.Endpoints {
		if e, err := directory.ParseEndpoint(text); err == nil && !slices.Contains(ports, e.Port) {
			ports = append(ports, e.Port)
		}
	}
	return ports
}
