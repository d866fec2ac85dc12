package daemon

import (
	"sync/atomic"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wait"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
)

// Open tunnels take no lock, so they would outlive the parts of the daemon that hear removals. These rules stop them.

// The pulse is taken every pulseEvery, and the daemon has stalled if that takes stallAfter. A stuck port may take two pulses to show, which is still within 30 s.
const pulseEvery, stallAfter = 3 * time.Second, 15 * time.Second

// Pulse implements api.Pulser. It returns once the replica has finished any event, since a busy daemon has not stalled.
// Its own event asks the port and the links, and so holds the replica and the gate while one of those is stuck.
func (d *Daemon) Pulse() {
	before, answered := d.steps.Load(), make(chan struct{})
	go func() {
		defer close(answered)
		d.step(func(*replica.Replica, clock.Time) {
			if d.mesh != nil {
				d.mux.Route(d.View().Self)
				d.mesh.Unheard()
			}
		})
	}()
	for d.steps.Load() == before {
		select {
		case <-answered:
			return
		case <-time.After(glance / 4):
		}
	}
}

// watchPulse counts a stall as a sleep, unless the daemon still hears orders. That closes the gate at once, until the device has synced, or is seen to hear them again.
func (d *Daemon) watchPulse(every, patience time.Duration) {
	for {
		select {
		case <-d.done:
			return
		case <-time.After(wait.Coalesced(every)):
		}
		var closedAt atomic.Pointer[view.View]
		alarm := time.AfterFunc(patience, func() {
			v := d.View()
			d.watched().Stand(patience + view.WakeGap)
			closedAt.Store(v)
			d.cfg.Logger.Error("the daemon has stalled and may miss removals, so its tunnels are closed; restart it if this lasts")
		})
		pulsed := make(chan struct{})
		overdue := time.AfterFunc(every, func() {
			defer alarm.Stop()
			d.whileAbreast(every, pulsed, func() {
				if v := closedAt.Swap(nil); v != nil {
					d.fastPath.Excuse(v.Slept, patience+view.WakeGap)
					d.tunnel.ViewChanged()
					d.cfg.Logger.Info("the daemon is still busy, but has every removal, so its tunnels are open again")
				}
				alarm.Reset(patience)
			})
		})
		d.Pulse()
		close(pulsed)
		overdue.Stop()
		alarm.Stop()
	}
}

// whileAbreast calls so each time that the fast path is seen to do without the replica, until the pulse. A stuck port or overlay holds it up too.
func (d *Daemon) whileAbreast(every time.Duration, pulsed <-chan struct{}, so func()) {
	for {
		d.cfg.Clock.Now() // which only the replica reads on an idle device, and which takes a gap for a standstill
		if d.mux.Route(d.View().Self); d.mesh.Abreast() {
			so()
		}
		select {
		case <-pulsed:
			return
		case <-time.After(every):
		}
	}
}

// gateView is View for the tunnels. After a pause it holds their packets back, so that an order that waited beside them is read first.
func (d *Daemon) gateView() *view.View {
	time.Sleep(d.watched().Resuming())
	return d.View()
}

func (d *Daemon) watched() *clock.Watched { return d.cfg.Clock.(*clock.Watched) }
