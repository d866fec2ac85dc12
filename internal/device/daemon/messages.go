package daemon

import (
	"maps"
	"runtime"
	"sync"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/device/api"
	"qmesh/internal/network/packet"
)

// neighbours is the daemon as its links see it.
type neighbours struct{ *Daemon }

func (d neighbours) LinkUp(peer wire.Key) {
	d.step(func(r *replica.Replica, now clock.Time) { r.LinkUp(now, peer) })
}

func (d neighbours) LinkDown(peer wire.Key) {
	d.step(func(r *replica.Replica, now clock.Time) { r.LinkDown(now, peer) })
}

func (d neighbours) Survey(sources, nearby, borders, hubs []wire.Key) {
	d.fleet.survey(sources, nearby, hubs)
	d.step(func(r *replica.Replica, now clock.Time) {
		r.Survey(now, lease.Surroundings{Sources: sources, Nearby: nearby, Borders: borders, Hubs: hubs})
	})
}

// Receive waits for the replica, so each link has at most one message in the queue.
func (d neighbours) Receive(from wire.Key, body []byte) {
	if body = d.incoming(from, body); body != nil {
		d.takeRepairs(from, body)
		d.deliver(from, body)
	}
}

func (d *Daemon) takeRepairs(from wire.Key, body []byte) {
	bar, _ := d.lane.Receive(d.cfg.Clock.Now(), from, body, replica.Repair)
	d.enforce(bar)
}

func (d *Daemon) deliver(from wire.Key, body []byte) {
	d.metered(func(r *replica.Replica, now clock.Time) { d.count(r.Receive(now, from, body)) })
}

// metered is step for an event whose processor time the replica measures.
func (d *Daemon) metered(event func(r *replica.Replica, now clock.Time)) (ran bool) {
	return d.step(func(r *replica.Replica, now clock.Time) {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		event(r, now)
	})
}

// directBacklog is how many messages that came without a link may wait for the replica. Their senders retry.
const directBacklog = 1024

type message struct {
	from wire.Key
	body []byte
}

// enqueue keeps the port's reader from waiting for the replica.
func (d *Daemon) enqueue(from wire.Key, body []byte) {
	select {
	case d.direct <- &message{from, body}:
	default:
	}
}

func (d *Daemon) serveDirect() {
	d.mux.Handle(packet.Replica, func(from wire.Key, body []byte) {
		if body = d.incoming(from, body); body != nil {
			d.takeRepairs(from, body)
			d.enqueue(from, body)
		}
	})
	go func() {
		for {
			select {
			case m := <-d.direct:
				d.deliver(m.from, m.body)
			case <-d.done:
				return
			}
		}
	}()
}

// Inject sends a message as the replica's, over a link or directly. It never blocks.
func (d *Daemon) Inject(to wire.Key, body []byte, direct bool) {
	if direct {
		d.mux.Send(to, packet.Replica, body)
	} else {
		d.mesh.Send(to, body)
	}
}

func (d *Daemon) incoming(from wire.Key, body []byte) []byte {
	return d.counters.pass(d.cfg.Tamper.Incoming, from, body, &d.counters.totals.ControlBytesIn)
}

func (d *Daemon) outgoing(to wire.Key, body []byte) []byte {
	return d.counters.pass(d.cfg.Tamper.Outgoing, to, body, &d.counters.totals.ControlBytesOut)
}

func (d *Daemon) count(refusal error) {
	if refusal != nil {
		d.counters.refused(refusal)
		d.cfg.Logger.Debug("message refused", "cause", refusal)
	}
}

// counters has a lock of its own, since orders are counted while the replica is busy.
type counters struct {
	mu     sync.Mutex
	totals api.Counters
}

// pass counts a message, after any tampering.
func (c *counters) pass(tamper func(wire.Key, []byte) []byte, peer wire.Key, body []byte, bytes *uint64) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	if tamper != nil {
		body = tamper(peer, body)
	}
	*bytes += uint64(len(body))
	return body
}

func (c *counters) refused(refusal error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.totals.Refusals[string(wire.Reason(refusal))]++
}

func (c *counters) read() api.Counters {
	c.mu.Lock()
	defer c.mu.Unlock()
	totals := c.totals
	totals.Refusals = maps.Clone(totals.Refusals)
	return totals
}
