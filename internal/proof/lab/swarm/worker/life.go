//go:build linux

package main

import (
	"slices"
	"sync/atomic"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/links"
	"qmesh/internal/network/overlay"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/serial"
)

// syncTime is how long a packed device's disk takes to sync.
const syncTime = 5 * time.Millisecond

// A life is one run of a packed device: the product's replica, fast path, links and port. It stands in for package
// daemon, whose database, tunnel and local socket would each cost more memory than all of this.
type life struct {
	*device
	fastPath *replica.FastPath
	mux      *transport.Mux
	mesh     *links.Mesh
	timer    *time.Timer
	view     atomic.Pointer[view.View]
	// around is the links' last word on the surroundings, until the replica has it.
	around atomic.Pointer[lease.Surroundings]

	// events has the use of what follows it.
	events  serial.Queue[func(clock.Time)]
	replica *replica.Replica
	// reviewed is the roster that the links were last chosen by.
	reviewed *roster.Roster
	written  uint64
	syncAt   time.Duration
}

// kill closes the port first, so that no neighbour hears a goodbye.
func (l *life) kill() {
	l.events.Close()
	_, _ = l.mux.Close(), l.mesh.Close() // a killed process reports nothing
}

func (l *life) publish(v *view.View) {
	l.view.Store(v)
	l.pack.see(l.Device, v)
}

func (l *life) post(event func(clock.Time)) { l.events.Put(event) }

func (l *life) serve(events []func(clock.Time)) {
	for _, event := range events {
		now := boardClock{}.Now()
		event(now)
		effects := l.record(now)
		l.transmit(&effects)
		l.timer.Reset(min(effects.Wake, l.syncAt, now.Boot+time.Minute) - now.Boot)
	}
}

func (l *life) tick(now clock.Time) {
	if l.syncAt <= now.Boot {
		l.syncAt = replica.Never
		l.replica.Synced(now, l.written)
	}
	l.replica.Tick(now)
}

// record publishes the replica's view, makes its writes, and returns the effects.
func (l *life) record(now clock.Time) replica.Effects {
	effects := l.replica.Drain()
	l.fastPath.Publish(&effects)
	l.disk.written.Merge(effects.Writes)
	l.written = max(l.written, effects.Seq)
	if effects.SyncAt != replica.Never {
		l.syncAt = min(l.syncAt, max(effects.SyncAt, now.Boot)+syncTime)
	}
	return effects
}

func (l *life) transmit(effects *replica.Effects) {
	for _, u := range effects.Urgent {
		l.mesh.Spread(overlay.Order(u))
	}
	for _, s := range effects.Sends {
		if s.Direct {
			l.mux.Send(s.To, packet.Replica, s.Body)
		} else {
			l.mesh.Send(s.To, s.Body)
		}
	}
	for _, peer := range effects.Invites {
		go l.mesh.Invite(peer)
	}
	if v := effects.View; v != nil {
		l.mux.ViewChanged()
		if v.Roster != l.reviewed || slices.ContainsFunc(l.mesh.Peers(), v.IsBarred) {
			l.reviewed = v.Roster
			l.mesh.Review()
		}
	}
}

func (l *life) LinkUp(peer wire.Key) {
	l.post(func(now clock.Time) { l.replica.LinkUp(now, peer) })
}

func (l *life) LinkDown(peer wire.Key) {
	l.post(func(now clock.Time) { l.replica.LinkDown(now, peer) })
}

func (l *life) Survey(s lease.Surroundings) {
	if l.around.Swap(&s) == nil {
		l.post(func(now clock.Time) { l.replica.Survey(now, *l.around.Swap(nil)) })
	}
}

func (l *life) Receive(from wire.Key, body []byte) {
	l.enforce(from, body, replica.Repair)
	l.deliver(from, body)
}

func (l *life) ReceiveOrder(from wire.Key, body []byte) (held bool) {
	if l.fastPath.Holds(body) {
		return true
	}
	bar, closed := l.enforce(from, body, replica.Hot)
	if !bar.Passes(body) {
		l.deliver(from, body)
	}
	return closed
}

func (l *life) deliver(from wire.Key, body []byte) {
	l.post(func(now clock.Time) { _ = l.replica.Receive(now, from, body) }) // a refusal shows in what follows
}

// enforce gives a message to the fast path, and does what that asks.
func (l *life) enforce(from wire.Key, body []byte, arrival replica.Arrival) (bar replica.Bar, closed bool) {
	bar, closed = l.fastPath.Receive(boardClock{}.Now(), from, body, arrival)
	if len(bar.Keys) == 0 {
		return bar, closed
	}
	if bar.Body != nil {
		l.mesh.Spread(overlay.Order(bar.Urgent()))
	}
	l.post(func(now clock.Time) {
		l.replica.Obey(bar)
		l.tick(now)
	})
	return bar, closed
}
