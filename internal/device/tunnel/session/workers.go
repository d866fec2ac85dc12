package session

import (
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/filter"
	"qmesh/internal/device/tunnel/wg"
)

const (
	queuedControl = 1024
	// maxShakers bounds the goroutines that work on handshakes. They leave a core for removal orders, if there are two.
	maxShakers = 16
	// idleAfter is long enough for both ends' sessions to have expired.
	idleAfter = wg.RejectAfterTime + 20*time.Second
	// giveUpAfter is how long a packet waits for a session, and so how long a peer
	// that never answers outlasts the last packet for it.
	giveUpAfter = 30 * time.Second
	sweepEvery  = 5 * time.Second
	// tidyAfter keeps housekeeping off the CPU while a removal order spreads.
	tidyAfter = 100 * time.Millisecond
)

// shakeHands works on handshakes, and calls helpers while more work waits. The first worker stays until the table ends.
func (t *Table) shakeHands(workers *errgroup.Group, first bool) error {
	for t.ctx.Err() == nil && (first || t.backlog()) {
		work := t.nextWork()
		if t.backlog() {
			workers.TryGo(func() error { return t.shakeHands(workers, false) })
		}
		work()
	}
	return nil
}

func (t *Table) backlog() bool {
	return len(t.replies)+len(t.checks)+len(t.bare)+len(t.initiations.ready)+len(t.wanted.ready)+len(t.recalls.ready) > 0
}

// nextWork takes replies first, since they finish a handshake.
func (t *Table) nextWork() func() {
	var l *received
	select {
	case l = <-t.replies:
	default:
		select {
		case <-t.ctx.Done():
			return func() {}
		case l = <-t.replies:
		case l = <-t.checks:
		case <-t.initiations.ready:
			l = t.initiations.next()
		case <-t.wanted.ready:
			return t.wanted.next().connect
		case <-t.recalls.ready:
			p := t.recalls.next()
			return func() { p.act(p.recall) }
		case b := <-t.bare:
			return func() {
				if refusal := t.readBare(b); refusal != "" {
					t.cfg.Dropped(refusal, 1)
				}
			}
		}
	}
	return func() { t.read(l) }
}

// housekeep follows the view, and clears up.
func (t *Table) housekeep() {
	var sweep, tidy <-chan time.Time
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.peopled:
		case <-t.changed:
			t.term.follow(t.cfg.View(), t.cfg.Clock.Now())
			if tidy == nil && t.peers.any() {
				tidy = time.After(tidyAfter)
			}
		case <-tidy:
			tidy = nil
			t.tidy()
		case <-sweep:
			sweep = nil
			t.sweep()
		}
		if sweep == nil && t.peers.any() {
			sweep = time.After(sweepEvery)
		}
	}
}

// tidy follows a new view. It visits only the peers that are barred or have packets
// waiting. One that left the roster with no order in the view is left to the next sweep.
func (t *Table) tidy() {
	for key := range t.cfg.View().Barred {
		if p := t.peers.find(key); p != nil {
			p.drop()
		}
	}
	t.expire()
}

// sweep drops the peers that are idle or no longer members, and retries those with packets waiting.
func (t *Table) sweep() {
	now, v, clock := t.Uptime(), t.cfg.View(), t.cfg.Clock.Now()
	for _, p := range t.peers.all() {
		if filter.Final(policy.Tunnel(v, clock, p.key)) {
			p.drop()
		} else if p.idle(now) {
			p.dropUnsought(now - sweepEvery)
		}
	}
	t.expire()
	for _, p := range t.peers.staging() {
		p.connect()
	}
}

// idle is never true of a phone, whose address and last stamp must be remembered.
func (p *Peer) idle(now time.Duration) bool {
	unused := now - p.used.get()
	givenUp := unused > giveUpAfter && !p.met.Load() && !p.awaited(now)
	return !p.phone && (unused > idleAfter || givenUp)
}
