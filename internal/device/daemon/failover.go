package daemon

import (
	"context"

	"qmesh/internal/device/api"
)

// Failover implements api.Service.
func (d *Daemon) Failover(_ context.Context, deaf bool) (f api.Failover, _ error) {
	if d.tunnel == nil {
		return f, api.ErrNotRunning
	}
	orders, known := d.tunnel.Seat().Orders(len(d.mesh.Peers()) == 0, deaf)
	if !known {
		return f, api.ErrNotRunning
	}
	for _, b := range orders.Berths {
		f.Addresses = append(f.Addresses, api.SharedAddress{Address: b.Shared, Link: b.Own.Link, Own: b.Own.Addr()})
	}
	f.Priority, f.Fallback, f.Announce, f.Listen = orders.Priority, orders.Fallback, orders.Announce, orders.Listen
	f.Phones = orders.Phones
	return f, nil
}

func (d *Daemon) describePair(s *api.Status) {
	r := d.tunnel.Seat().Report()
	if s.Warnings = append(s.Warnings, r.Warnings...); r.Gateway != "" {
		s.Pair = &api.Pair{Gateway: r.Gateway, Standby: r.Standby, Leader: r.Leader, Shared: r.Shared, Ready: r.Ready, Mirrored: r.Mirrored}
	}
}
