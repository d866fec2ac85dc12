package daemon

import (
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
)

// Open tunnels take no lock, so they would outlive the parts of the daemon that hear removals. These rules stop them.

// The pulse is taken every pulseEvery, and the daemon has stalled if that takes stallAfter. The sum is well within 30 s.
const pulseEvery, stallAfter = 3 * time.Second, 15 * time.Second

// Pulse implements api.Pulser. It returns once the replica, the port and the links have each answered.
// It holds the replica meanwhile, so that nothing reopens the gate while one of the others is stuck.
func (d *Daemon) Pulse() {
	d.step(func(*replica.Replica, clock.Time) {
		if d.mesh != nil {
			d.mux.Route(d.View().Self)
			d.mesh.Unheard()
		}
	})
}

// watchPulse counts a stall as a sleep. That closes the gate at once, and it stays closed until the device has synced.
func (d *Daemon) watchPulse(every, patience time.Duration) {
	for {
		select {
		case <-d.done:
			return
		case <-time.After(every):
		}
		alarm := time.AfterFunc(patience, func() {
			d.watched().Stand(patience + view.WakeGap)
			d.cfg.Logger.Error("the daemon has stalled and may miss removals, so its tunnels are closed; restart it if this lasts")
		})
		d.Pulse()
		alarm.Stop()
	}
}

// gateView is View for the tunnels. After a pause it holds their packets back, so that an order that waited beside them is read first.
func (d *Daemon) gateView() *view.View {
	time.Sleep(d.watched().Resuming())
	return d.View()
}

func (d *Daemon) watched() *clock.Watched { return d.cfg.Clock.(*clock.Watched) }
