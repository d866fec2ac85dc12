package daemon

import (
	"context"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
)

// welcomePatience allows for a daemon that has just started to find a voucher and fetch the membership.
const welcomePatience = 10 * time.Second

// Introduce implements api.Service.
func (d *Daemon) Introduce(ctx context.Context, encoded []byte) (api.Welcome, error) {
	if d.mesh == nil {
		return api.Welcome{}, api.ErrNotRunning
	}
	v, since := d.View(), d.cfg.Clock.Now().Boot
	w := api.Welcome{Log: d.id.Invitation.Log, Key: v.Self, Waiting: !v.Known(v.Self) && !v.IsBarred(v.Self)}
	if !w.Waiting {
		return w, nil
	}
	if len(encoded) > 0 {
		pass, err := wire.Decode[replica.Pass](encoded)
		if err != nil {
			return w, err
		}
		d.step(func(r *replica.Replica, now clock.Time) { r.Present(now, pass) })
	}
	err := d.poll(ctx, welcomePatience, func(r *replica.Replica, now clock.Time) bool {
		w.Syncs = r.HasPass() && r.Welcome(now, since)
		return w.Syncs || !r.HasPass()
	})
	return w, err
}
