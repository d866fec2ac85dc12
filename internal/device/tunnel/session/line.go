package session

import (
	"sync"

	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
)

// A line is a queue with one place for each member. So it has room for all of a server's clients at once, and their repeats cost nothing.
type line[T any] struct {
	// ready has a token while any wait.
	ready chan struct{}

	mu      sync.Mutex
	order   []wire.Key
	waiting map[wire.Key]T
}

func newLine[T any]() *line[T] { return &line[T]{ready: make(chan struct{}, 1)} }

// join replaces whatever the member has waiting, and keeps its place.
func (l *line[T]) join(member wire.Key, work T) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == nil {
		l.waiting = map[wire.Key]T{}
		wait.Signal(l.ready)
	}
	if _, placed := l.waiting[member]; !placed {
		l.order = append(l.order, member)
	}
	l.waiting[member] = work
}

func (l *line[T]) has(member wire.Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, placed := l.waiting[member]
	return placed
}

// next is for whoever has got the token.
func (l *line[T]) next() T {
	l.mu.Lock()
	defer l.mu.Unlock()
	work := l.waiting[l.order[0]]
	delete(l.waiting, l.order[0])
	if l.order = l.order[1:]; len(l.order) > 0 {
		wait.Signal(l.ready)
	} else {
		l.order, l.waiting = nil, nil // a map never shrinks
	}
	return work
}
