package daemon

import (
	"slices"

	"qmesh/internal/clock"
	"qmesh/internal/replica"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// ReceiveOrder runs on the port's reader, which tunnels share, so it never waits for the replica.
// It reports whether the device holds the order, so that the sender may stop repeating it.
func (d neighbours) ReceiveOrder(from wire.Key, body []byte) (held bool) {
	if body = d.incoming(from, body); body == nil {
		return true
	}
	if d.lane.Holds(body) {
		d.counters.refused(wire.ErrReplayed)
		return true
	}
	bar, closed := d.lane.Receive(d.cfg.Clock.Now(), from, body, replica.Hot)
	d.enforce(from, bar)
	if !slices.Equal(bar.Body, body) {
		d.enqueue(from, body)
	}
	return closed
}

// enforce follows the closing of the gate: it passes the order on, reports it, notes it
// on the disk, and has the replica obey it ahead of other work. It never waits.
func (d *Daemon) enforce(from wire.Key, bar replica.Bar) {
	if len(bar.Keys) == 0 {
		return
	}
	d.proclaim(from, bar)
	obey := func() {
		defer d.mu.Unlock()
		d.stepLocked(func(r *replica.Replica, now clock.Time) {
			d.owed.log = append(d.owed.log, bar.Events...)
			r.Obey(now, from, bar)
		})
	}
	if d.mu.TryLock() {
		obey()
		return
	}
	go func() { // only a quorum of admins can cause one of these
		d.mu.Lock()
		obey()
	}()
}

// proclaim is the part of enforce that needs no replica.
func (d *Daemon) proclaim(from wire.Key, bar replica.Bar) {
	stamp := d.cfg.Clock.Now().Wall
	if bar.Body != nil && d.mesh != nil {
		d.spread(replica.Urgent{Body: bar.Body, From: from})
	}
	for i := range bar.Events {
		bar.Events[i].Time = stamp
		d.announce(bar.Events[i])
	}
}

func (d *Daemon) spread(u replica.Urgent) {
	if body := d.outgoing(wire.Key{}, u.Body); body != nil {
		d.mesh.Spread(body, u.From, u.Old)
	}
}

// publish puts a view in force.
func (d *Daemon) publish(v *view.View) {
	if tamper := d.cfg.Tamper.View; tamper != nil {
		v = tamper(v)
	}
	d.view.Store(v)
}
