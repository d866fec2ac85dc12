package daemon

import (
	"context"
	"net/netip"

	"qmesh/internal/device/api"
)

// SignIn implements api.Service.
func (d *Daemon) SignIn(_ context.Context, s api.SignIn) (netip.Addr, error) {
	if d.tunnel == nil {
		return s.Host, api.ErrNotRunning
	}
	return d.tunnel.SignIn(s.Host, s.Ports, s.For)
}
