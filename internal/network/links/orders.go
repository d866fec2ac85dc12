package links

import (
	"sync"

	"qmesh/internal/base/prompt"
	"qmesh/internal/network/overlay"
)

// An orderQueue holds the orders that a reader has left to be spread. It has a goroutine while it holds any.
type orderQueue struct {
	mu sync.Mutex
	// waiting begins with the one that is being spread.
	waiting []overlay.Order
}

func (q *orderQueue) add(o overlay.Order, spread func(overlay.Order)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = append(q.waiting, o); len(q.waiting) > 1 {
		return
	}
	prompt.Go(func() {
		for more := true; more; o, more = q.next() {
			spread(o)
		}
	})
}

func (q *orderQueue) next() (o overlay.Order, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.waiting = q.waiting[1:]; len(q.waiting) == 0 {
		q.waiting = nil
		return o, false
	}
	return q.waiting[0], true
}
