package daemon

import (
	"context"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wait"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
)

// ask runs one call of the local API against the replica.
func ask[T any](d *Daemon, f func(r *replica.Replica, now clock.Time) (T, error)) (out T, err error) {
	if !d.step(func(r *replica.Replica, now clock.Time) { out, err = f(r, now) }) {
		err = api.ErrNotRunning
	}
	return out, err
}

// poll repeats a call until it reports that it is done, or patience runs out.
func (d *Daemon) poll(ctx context.Context, patience time.Duration, done func(r *replica.Replica, now clock.Time) bool) error {
	for deadline := time.Now().Add(patience); ; {
		finished, err := ask(d, func(r *replica.Replica, now clock.Time) (bool, error) { return done(r, now), nil })
		if err != nil || finished || time.Now().After(deadline) {
			return err
		}
		if err := wait.For(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
}
