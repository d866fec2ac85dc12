package daemon

import (
	"context"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/delegation"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
)

// Requests implements api.Service.
func (d *Daemon) Requests(context.Context) (api.Requests, error) {
	return ask(d, func(r *replica.Replica, _ clock.Time) (all api.Requests, _ error) {
		all.Open, all.Taken = r.Requests()
		all.Version = wire.Digest("requests/1", [][]byte{wire.Encode(r.Fingerprint()), wire.Encode(all.Open)})
		return all, nil
	})
}

// Request implements api.Service.
func (d *Daemon) Request(_ context.Context, request delegation.Request) error {
	if d.mesh == nil {
		return api.ErrNotRunning
	}
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) {
		return none, r.Request(now, request)
	})
	if err == nil {
		d.watchRemoval(request)
	}
	return err
}
