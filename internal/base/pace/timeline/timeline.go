// Package timeline runs pure state machines in virtual time, for tests and experiments.
package timeline

import (
	"container/heap"
	"time"

	"qmesh/internal/base/pace"
)

type event struct {
	at  time.Duration
	seq int
	run func()
}

type queue []event

func (q *queue) Len() int      { return len(*q) }
func (q *queue) Swap(i, j int) { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *queue) Push(e any)    { *q = append(*q, e.(event)) }

func (q *queue) Less(i, j int) bool {
	a, b := (*q)[i], (*q)[j]
	return a.at < b.at || a.at == b.at && a.seq < b.seq
}

func (q *queue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// A Timeline runs events in order of time, and then of scheduling.
type Timeline struct {
	Now    time.Duration
	events queue
	seq    int
}

// After schedules run.
func (t *Timeline) After(d time.Duration, run func()) {
	t.seq++
	heap.Push(&t.events, event{t.Now + max(d, 0), t.seq, run})
}

// Run lets d pass.
func (t *Timeline) Run(d time.Duration) { t.Until(d, func() bool { return false }) }

// Until runs events until done, and reports false if limit passes first.
func (t *Timeline) Until(limit time.Duration, done func() bool) bool {
	end := t.Now + limit
	for !done() {
		if len(t.events) == 0 || t.events[0].at > end {
			t.Now = end
			return false
		}
		e := heap.Pop(&t.events).(event)
		t.Now = e.at
		e.run()
	}
	return true
}

// An Alarm is one machine's next wake-up.
type Alarm struct{ at time.Duration }

// Set replaces the wake-up with one at a time on the timeline, which may be pace.Never.
func (a *Alarm) Set(t *Timeline, at time.Duration, run func()) {
	if at = max(at, t.Now+time.Microsecond); at == a.at {
		return
	}
	if a.at = at; at != pace.Never {
		t.After(at-t.Now, func() {
			if a.at == at {
				run()
			}
		})
	}
}
