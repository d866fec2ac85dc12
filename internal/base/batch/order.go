package batch

import "sync"

// An Order has so many batches in flight for each worker. That bounds its memory, and the delay that it adds.
const perWorker, inFlight = 4, perWorker * maxWorkers

// Flows is a set of hashes. Batches whose sets are apart share no flow.
type Flows uint64

// AllFlows keeps its place among all other batches.
const AllFlows = ^Flows(0)

// Several reports whether the set has more than one hash.
func (f Flows) Several() bool { return f&(f-1) != 0 }

// An Order runs the last step of each batch after those of earlier tickets that share a flow with it.
// Nobody waits for a turn: a step that is early is left to the worker that finishes the one before it.
type Order struct {
	mu   sync.Mutex
	room sync.Cond
	// places runs from ticket oldest up to next, and most is how far apart those may be.
	places             [inFlight]place
	oldest, next, most Ticket
}

// A place has no step until it is ready and once that has begun, and no flows once it has ended.
type place struct {
	step  func()
	flows Flows
	ended bool
}

// A Ticket is a place in an Order.
type Ticket uint64

// Take waits while too many batches are in flight. The flows are all that the batch may prove to have. Every ticket must be given to Finish.
func (o *Order) Take(flows Flows) Ticket {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.room.L == nil {
		o.room.L, o.most = &o.mu, Ticket(perWorker*workers())
	}
	for o.next-o.oldest == o.most {
		o.room.Wait()
	}
	o.places[o.next%inFlight] = place{flows: flows}
	o.next++
	return o.next - 1
}

// Finish has step run in its turn, perhaps after returning.
func (o *Order) Finish(ticket Ticket, flows Flows, step func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.places[ticket%inFlight] = place{step: step, flows: flows}
	for p := o.due(); p != nil; p = o.due() {
		step, p.step = p.step, nil
		o.mu.Unlock()
		step()
		o.mu.Lock()
		*p = place{ended: true}
		for o.oldest < o.next && o.places[o.oldest%inFlight].ended {
			o.oldest++
			o.room.Signal()
		}
	}
}

func (o *Order) due() *place {
	var ahead Flows
	for ticket := o.oldest; ticket < o.next; ticket++ {
		p := &o.places[ticket%inFlight]
		if p.step != nil && p.flows&ahead == 0 {
			return p
		}
		ahead |= p.flows
	}
	return nil
}
