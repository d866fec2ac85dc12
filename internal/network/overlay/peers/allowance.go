package peers

import (
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/timing"
)

// A hub checks one in callersPerAsk of its peers a second, or leastAsks if that is more.
const callersPerAsk, leastAsks = 8, 200

// An allowance bounds the checks that a hub makes of its callers. Those only hasten a repair, since callers check the hub by themselves.
// If many seem to need one at once, the hub is late itself or has lost a region, and to ask them all again and again would leave it no time to read their answers.
type allowance struct {
	asks *rate.Limiter
	// swampedUntil is when the last refusal is forgotten.
	swampedUntil time.Duration
}

// MayAsk takes a caller's check from the allowance. If there is none left, the caller is held for a moment.
// Half is kept for first checks, so that a region that has gone does not hold up the others' repairs.
func (t *Table) MayAsk(p *Peer) bool {
	a, now, most := &t.allowance, time.Unix(0, int64(t.ev.Now)), max(leastAsks, len(t.all)/callersPerAsk)
	if a.asks == nil {
		a.asks = rate.NewLimiter(rate.Limit(most), most)
	}
	a.asks.SetLimitAt(now, rate.Limit(most))
	a.asks.SetBurstAt(now, most)
	if repeat := p.Unanswered(); (!repeat || a.asks.TokensAt(now) > float64(most)/2) && a.asks.AllowN(now, 1) {
		return true
	}
	a.swampedUntil = t.ev.Now + timing.Queued
	p.heldUntil = t.ev.Now + timing.Turn + p.Share(timing.Turn)
	t.ev.Wake(p.heldUntil)
	return false
}

// Swamped reports whether the allowance has lately run out.
func (t *Table) Swamped() bool { return t.ev.Now < t.allowance.swampedUntil }
