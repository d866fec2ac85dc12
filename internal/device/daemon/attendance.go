package daemon

import (
	"cmp"
	"context"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/seal"
)

// Challenge implements api.Service.
func (d *Daemon) Challenge(context.Context) (wire.Hash, error) {
	if d.mesh == nil { // it would forget the answer
		return wire.Hash{}, nil
	}
	return ask(d, func(r *replica.Replica, _ clock.Time) (wire.Hash, error) { return r.Challenge() })
}

// Attend implements api.Service.
func (d *Daemon) Attend(_ context.Context, a seal.Attendance) error {
	_, err := ask(d, func(r *replica.Replica, now clock.Time) (none struct{}, _ error) {
		return none, r.TakeAttendance(now, a)
	})
	return err
}

// Forgot implements api.Service.
func (d *Daemon) Forgot(ctx context.Context, admin wire.Key) ([]wire.Key, error) {
	awaited, err := ask(d, func(r *replica.Replica, now clock.Time) ([]wire.Key, error) { return r.Forgot(now, admin) })
	return awaited, cmp.Or(err, d.flush(ctx))
}
