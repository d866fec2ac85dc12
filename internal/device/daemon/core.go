package daemon

import (
	"maps"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
	"qmesh/internal/network/links"
)

// glance is the longest between two looks at the clock. Go's timers stand still
// during a suspend, so one set for the replica's next wake could fire days late.
// And a clock that nobody read for long would take the gap for a standstill.
const glance = time.Second

// step gives the replica the fast path's bars and one event, and carries out what follows. It does nothing
// before the log is loaded or once the device is stopping, and reports that.
func (d *Daemon) step(event func(r *replica.Replica, now clock.Time)) (ran bool) {
	return d.stepAs(false, event)
}

// stepAs is step. An event that is first goes ahead of all the others that wait.
func (d *Daemon) stepAs(first bool, event func(r *replica.Replica, now clock.Time)) (ran bool) {
	if !first {
		d.turnstile.Lock()
		defer d.turnstile.Unlock()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	select {
	case <-d.done:
		return false
	default:
	}
	if d.replica == nil {
		return false
	}
	if d.obey() {
		d.apply(d.cfg.Clock.Now())
	}
	now := d.cfg.Clock.Now()
	event(d.replica, now)
	d.apply(now)
	d.steps.Add(1)
	return true
}

// apply carries out the replica's effects in the order that a removal needs:
// close the gate, pass the order on, and only then write it down.
func (d *Daemon) apply(now clock.Time) {
	effects := d.replica.Drain()
	d.fastPath.Publish(&effects)
	var stamp time.Time
	if len(effects.Events) > 0 {
		stamp = d.cfg.Clock.Now().Wall
	}
	d.write(&effects)
	d.disk.syncAt = min(d.disk.syncAt, effects.SyncAt)
	if effects.View != nil {
		d.restamp(effects.View)
	}
	d.guardBars()
	if d.mesh != nil {
		d.transmit(&effects)
	}
	for _, e := range effects.Events {
		e.Time = stamp
		d.report(e)
	}
	if d.disk.syncAt <= now.Boot {
		d.startSync()
	}
	wake := min(effects.Wake, d.disk.syncAt, now.Boot+wait.Coalesced(glance))
	if now.Boot < effects.QuietUntil {
		wake = min(wake, effects.QuietUntil)
	} else {
		d.settle()
	}
	if d.mesh != nil {
		d.timer.Reset(wake - now.Boot)
	}
}

// owed is the work that follows from effects but that no gate waits for.
type owed struct {
	view, survey bool
	log          []view.Event
}

func (d *Daemon) settle() {
	if d.owed.view {
		d.tunnel.ViewChanged()
		d.mux.ViewChanged()
		if v := d.View(); bearsOnLinks(d.reviewed, v, d.mesh.Linked) {
			d.reviewed = v
			d.mesh.Review()
		}
	}
	if d.owed.survey {
		d.attention.stir()
	}
	if len(d.owed.log) > 0 {
		select {
		case d.unlogged <- d.owed.log:
		default:
		}
	}
	d.owed = owed{}
}

// bearsOnLinks reports whether a view may change the choice of neighbours. Most orders do not.
func bearsOnLinks(was, v *view.View, linked func(wire.Key) bool) bool {
	switch {
	case was == nil, v.Roster != was.Roster, v.Position != was.Position, v.Attended != was.Attended, !maps.Equal(v.Provisional, was.Provisional):
		return true
	}
	for key := range v.Barred {
		if !was.IsBarred(key) && (key == v.Self || v.Roster.Authority().IsVoucher(key) || linked(key)) {
			return true
		}
	}
	return false
}

// report tells watchers of an event now, and the log soon.
func (d *Daemon) report(e view.Event) {
	d.announce(e)
	d.owed.log = append(d.owed.log, e)
}

func (d *Daemon) transmit(effects *replica.Effects) {
	for _, u := range effects.Urgent {
		d.spread(u, (*links.Mesh).Spread)
	}
	for _, s := range effects.Sends {
		if body := d.outgoing(s.To, s.Body); body != nil {
			d.Inject(s.To, body, s.Direct)
		}
	}
	for _, peer := range effects.Invites {
		go d.mesh.Invite(peer) // which may call back
	}
	d.owed.view = d.owed.view || effects.View != nil
}

func (d *Daemon) tick() { d.step((*replica.Replica).Tick) }
