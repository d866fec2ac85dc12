package place

import (
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/timing"
)

// A Review says when the Place is next to be worked out.
type Review struct {
	ev *event.Context
	// planned and chosen are cleared when the candidates must be ranked again, or chosen from again.
	planned, chosen bool
	chosenAt        time.Duration
	// recountAt is when the choice is due for the sake of the callers, or pace.Never.
	recountAt time.Duration
}

// NewReview returns one that is due.
func NewReview(ev *event.Context) *Review {
	return &Review{ev: ev, chosenAt: event.LongAgo, recountAt: pace.Never}
}

// Rechoose follows a change in who answers, or in what they say.
func (r *Review) Rechoose() {
	r.chosen = false
	r.ev.Wake(r.chosenAt + timing.Rechoose)
}

// Recount follows a change among the callers, which bears only on the list of followers. That list takes
// time for each peer, here and wherever it goes, so a device with many peers makes it less often.
func (r *Review) Recount(peers int) {
	const perPeer = 200 * time.Microsecond
	r.recountAt = min(r.recountAt, r.chosenAt+min(max(timing.Rechoose, time.Duration(peers)*perPeer), time.Second))
	r.ev.Wake(r.recountAt)
}

// Replan follows a change in who the candidates are, or in their order.
func (r *Review) Replan() {
	r.planned = false
	r.Rechoose()
}

// Postpone has the choice that is being made repeated at the next tick.
func (r *Review) Postpone() { r.chosen = false }

// Begin reports whether it is time to choose, and whether to rank the candidates first. Both then count as done.
func (r *Review) Begin() (choose, plan bool) {
	stands := r.chosen && r.ev.Now < r.chosenAt+timing.IdleCheck && !r.ev.Due(r.recountAt)
	if stands || !r.ev.Due(r.chosenAt+timing.Rechoose) {
		return false, false
	}
	plan = !r.planned
	r.planned, r.chosen, r.chosenAt, r.recountAt = true, true, r.ev.Now, pace.Never
	return true, plan
}
