package batch

import "sync"

// inFlight bounds the batches of an Order, and so its memory and the delay that it adds.
const inFlight = 2 * maxWorkers

// An Order runs the last step of each batch, one at a time and in the order of their tickets. Nobody waits
// for a turn: a step that is early is left to the worker that is running those before it.
type Order struct {
	mu   sync.Mutex
	room sync.Cond
	// steps holds those that are ready, from ticket next up to issued.
	steps        [inFlight]func()
	next, issued Ticket
}

// A Ticket is a place in an Order.
type Ticket uint64

// Take waits while too many batches are in flight. Every ticket must be given to Finish.
func (o *Order) Take() Ticket {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room.L == nil {
		o.room.L = &o.mu
	}
	for o.issued-o.next == inFlight {
		o.room.Wait()
	}
	o.issued++
	return o.issued - 1
}

// Finish has step run in its turn, perhaps after returning.
func (o *Order) Finish(ticket Ticket, step func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.steps[ticket%inFlight] = step; ticket != o.next {
		return
	}
	for ; step != nil; step = o.steps[o.next%inFlight] {
		o.mu.Unlock()
		step()
		o.mu.Lock()
		o.steps[o.next%inFlight] = nil
		o.next++
		o.room.Signal()
	}
}
