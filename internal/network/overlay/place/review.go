package place

import (
	"time"

	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/timing"
)

// A Review says when the Place is next to be worked out.
type Review struct {
	ev *event.Context
	// planned and chosen are cleared when the candidates must be ranked again, or chosen from again.
	planned, chosen bool
	chosenAt        time.Duration
}

// NewReview returns one that is due.
func NewReview(ev *event.Context) *Review { return &Review{ev: ev, chosenAt: event.LongAgo} }

// Rechoose follows a change in who answers, or in what they say.
func (r *Review) Rechoose() {
	r.chosen = false
	r.ev.Wake(r.chosenAt + timing.Rechoose)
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
	stands := r.chosen && r.ev.Now < r.chosenAt+timing.IdleCheck
	if stands || !r.ev.Due(r.chosenAt+timing.Rechoose) {
		return false, false
	}
	plan = !r.planned
	r.planned, r.chosen, r.chosenAt = true, true, r.ev.Now
	return true, plan
}
