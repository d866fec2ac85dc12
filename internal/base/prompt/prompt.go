// Package prompt puts the whole process ahead of the machine's other work while it deals with an urgent datagram.
//
// One thread of high priority is not enough. It would wait for the process's other threads, which hold Go's processors,
// the collector's pauses and ordinary locks. So the thread that wakes raises them all before it asks the runtime for
// anything, and lowers them before it sleeps. That takes Linux, and the right to a niceness of -11. See journal/crowded-cores.md.
package prompt

import (
	"sync/atomic"
	"time"
)

// unfinished counts the work that Go and Hurry have started.
var unfinished atomic.Int32

// awaiting is set during an Await, which must hear when such work begins and ends.
var awaiting atomic.Bool

// Go runs work in a goroutine. If the process has a Waiter, it is ahead until that has ended.
func Go(work func()) {
	count(+1)
	go func() {
		defer count(-1)
		work()
	}()
}

func count(works int32) {
	if unfinished.Add(works); awaiting.Load() {
		Interrupt()
	}
}

// Anybody can send datagrams. So the process may be ahead for one part in share of one core's time, and save up to burst of it.
// That is many small orders, and only the start of a large one.
const share, burst = 10, 20 * time.Millisecond

// An allowance is the moment by which the processor time that was used ahead has been earned.
type allowance struct{ earned time.Time }

// spend charges for one datagram or glance. A daemon that is far behind does other work meanwhile, and
// needs the next turn most. So no one charge uses up the burst.
func (a *allowance) spend(now time.Time, used time.Duration) {
	used = min(used, burst/2)
	if full := now.Add(-share * burst); a.earned.Before(full) {
		a.earned = full
	}
	a.earned = a.earned.Add(share * used)
}

func (a *allowance) lasts(now time.Time) bool { return !a.earned.After(now) }
