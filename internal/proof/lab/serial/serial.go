// Package serial has a queue that costs no goroutine while it is empty, for a process that holds thousands.
package serial

import "sync"

// A Queue hands its items to one function, in order and in batches. Its zero value holds them until Serve.
type Queue[T any] struct {
	mu      sync.Mutex
	items   []T
	take    func([]T)
	running bool
	closed  bool
}

// Serve sets the function.
func (q *Queue[T]) Serve(take func([]T)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.take = take
	q.wake()
}

// Put adds an item. It never waits for the function.
func (q *Queue[T]) Put(item T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.closed {
		q.items = append(q.items, item)
		q.wake()
	}
}

// Close drops what waits, and all later items.
func (q *Queue[T]) Close() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.items, q.closed = nil, true
}

func (q *Queue[T]) wake() {
	if q.take != nil && !q.running {
		q.running = true
		run(q.drain)
	}
}

func (q *Queue[T]) drain() {
	for items := q.next(); len(items) > 0; items = q.next() {
		q.take(items)
	}
}

func (q *Queue[T]) next() (items []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items, q.items = q.items, nil
	q.running = len(items) > 0
	return items
}

// jobs is read by the idle goroutines, of which there are as many as spare holds. A new one would spend longer growing its stack than working.
var jobs, spare = make(chan func()), make(chan struct{}, 256)

func run(job func()) {
	select {
	case jobs <- job:
	default:
		go work(job)
	}
}

func work(job func()) {
	for {
		job()
		select {
		case spare <- struct{}{}:
			job = <-jobs
			<-spare
		default:
			return
		}
	}
}
