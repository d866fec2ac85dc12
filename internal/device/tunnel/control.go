package tunnel

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/wg"
)

const (
	queuedControl = 1024
	// maxShakers bounds the goroutines that work on handshakes. They leave a core for removal orders, if there are two.
	maxShakers = 4
	// idleAfter is long enough for both ends' sessions to have expired.
	idleAfter = wg.RejectAfterTime + 20*time.Second
	// giveUpAfter is how long a packet waits for a session, and so how long a peer
	// that never answers outlasts the last packet for it.
	giveUpAfter = 30 * time.Second
	sweepEvery  = 5 * time.Second
	// tidyAfter keeps housekeeping off the CPU while a removal order spreads.
	tidyAfter = 100 * time.Millisecond
)

// shake works on handshakes. Replies go first, since they finish one.
func (t *Tunnel) shake() {
	for {
		var l *receivedNote
		select {
		case l = <-t.replies:
		default:
			select {
			case <-t.ctx.Done():
				return
			case l = <-t.replies:
			case l = <-t.initiations:
			case l = <-t.checks:
			case p := <-t.wanted:
				t.connect(p)
			case b := <-t.bare:
				if refusal := t.readBare(b); refusal != "" {
					t.counts.drop(refusal, 1)
				}
			}
		}
		if l != nil {
			t.read(l)
		}
	}
}

// control follows the view, and clears up.
func (t *Tunnel) control() {
	var layout *policy.Layout
	var sweep, tidy <-chan time.Time
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.peopled:
		case <-t.changed:
			t.term.follow(t.cfg.View(), t.cfg.Clock.Now())
			if next := t.policy.Layout(t.cfg.View()); next != layout {
				layout = next
				t.rearrange(layout)
			}
			if tidy == nil && t.busy() {
				tidy = time.After(tidyAfter)
			}
		case <-tidy:
			tidy = nil
			t.tidy()
		case <-sweep:
			sweep = nil
			t.sweep()
		}
		if sweep == nil && t.busy() {
			sweep = time.After(sweepEvery)
		}
	}
}

func (t *Tunnel) busy() bool {
	t.peers.mu.RLock()
	defer t.peers.mu.RUnlock()
	return len(t.peers.byKey) > 0
}

// rearrange follows a new roster.
func (t *Tunnel) rearrange(l *policy.Layout) {
	t.hasPhones.Store(len(l.Phones(l.Self)) > 0)
	t.warn("layout", l.Warnings)
	t.stack.Refresh()
	t.endConnections()
}

// tidy follows a new view. It visits only the peers that are barred or have packets
// waiting. One that left the roster with no order in the view is left to the next sweep.
func (t *Tunnel) tidy() {
	for key := range t.cfg.View().Barred {
		if p := t.peers.find(key); p != nil {
			t.drop(p)
		}
	}
	t.expire()
}

// sweep drops the peers that are idle or no longer members, and retries those with packets waiting.
func (t *Tunnel) sweep() {
	now, v, clock := t.uptime(), t.cfg.View(), t.cfg.Clock.Now()
	for _, p := range t.peers.all() {
		if final(policy.Tunnel(v, clock, p.key)) {
			t.drop(p)
		} else if p.idle(now) {
			t.dropUnsought(p, now-sweepEvery)
		}
	}
	t.expire()
	for _, p := range t.peers.holding() {
		t.connect(p)
	}
}

// idle is never true of a phone, whose address and last stamp must be remembered.
func (p *peer) idle(now time.Duration) bool {
	unused := now - p.used.get()
	givenUp := unused > giveUpAfter && !p.met.Load() && !p.awaited(now)
	return !p.phone && (unused > idleAfter || givenUp)
}

// final reports whether a refusal is worth ending a session for. A lapse, a quarantine
// or an expiry is not: the gate already holds the packets back, and its end may be near.
func final(refusal wire.Refusal) bool {
	return refusal != "" && refusal != policy.ErrLapsed && refusal != policy.ErrQuarantined && refusal != policy.ErrExpired
}
