// Package batch lets one stream of packets use several cores, in order, and only while one is too few.
//
// A worker takes each batch from its read to its write. No queue lies between, because waking
// another thread costs about as much as the batch does: see journal/data-path.md.
package batch

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxWorkers is where the ordered steps become the limit.
	maxWorkers = 4
	// A batch that takes less than worthSharing is done before a helper could wake.
	worthSharing = 15 * time.Microsecond
	// behindAfter is how many batches in a row a worker must find waiting before it calls a helper.
	behindAfter = 4
	// spins take about as long as reading a full batch.
	spins = 30_000
	// slice is how long a worker keeps a core from the other direction, and from removal orders.
	slice = 300 * time.Microsecond
)

// A Read waits for a batch, and does the part of the work that must be done in order. It returns the rest,
// which may be nil, or false at the end of the stream.
type Read func() (rest func(), ok bool)

type crew struct {
	newRead func() Read
	// unhired counts the workers that may still be started, and call wakes one that rests.
	unhired     atomic.Int32
	call, ended chan struct{}
	// reading is held by the worker whose turn it is, and for good once the stream has ended.
	reading atomic.Bool
	// crowded is set if the workers can take every core.
	crowded bool
	running sync.WaitGroup
}

// Serve works through a stream until it ends. Each worker gets a Read of its own, and those never overlap.
func Serve(newRead func() Read) {
	c := &crew{newRead: newRead, call: make(chan struct{}), ended: make(chan struct{}), crowded: runtime.GOMAXPROCS(0) <= maxWorkers}
	c.unhired.Store(int32(workers()) - 1)
	c.work()
	c.running.Wait()
}

func workers() int { return min(runtime.GOMAXPROCS(0), maxWorkers) }

func (c *crew) help() {
	select {
	case c.call <- struct{}{}:
	default:
		if n := c.unhired.Load(); n > 0 && c.unhired.CompareAndSwap(n, n-1) {
			c.running.Go(c.work)
		}
	}
}

func (c *crew) work() {
	var y yielder
	defer y.close()
	for read := c.newRead(); c.shift(read, &y); {
		select {
		case <-c.call:
		case <-c.ended:
			return
		}
	}
	close(c.ended)
}

// shift lasts until another worker is waiting for a batch, which shows that there are enough without this one. It is false at the end of the stream.
func (c *crew) shift(read Read, y *yielder) bool {
	var worked, hogged time.Duration
	for behind, began := 0, time.Now(); c.takeTurn(worked); {
		rest, ok := read()
		if !ok {
			return false
		}
		c.reading.Store(false)
		waited := time.Since(began)
		if behind++; worked < worthSharing || waited > worked/2 {
			behind = 0
		}
		if behind == behindAfter {
			behind = 0
			c.help()
		}
		if rest != nil {
			rest()
		}
		worked = time.Since(began) - waited
		began = began.Add(waited + worked)
		if hogged += waited + worked; waited > slice/2 {
			hogged = 0
		}
		if hogged > slice && c.crowded {
			y.yield()
			hogged, began = 0, time.Now()
		}
	}
	return true
}

// takeTurn outlasts a read that has no need to wait, if the last batch was worth that.
func (c *crew) takeTurn(worked time.Duration) bool {
	for left := spins; c.reading.Load() || !c.reading.CompareAndSwap(false, true); left-- {
		if left == 0 || worked != 0 && worked < worthSharing {
			return false
		}
	}
	return true
}

// Yielder returns a function for a loop that may never run out of work. It lets the goroutines whose sockets
// have become readable go first, once in each slice. Calls must not overlap.
func Yielder() func() {
	var y yielder // whose file the collector closes
	var last time.Time
	return func() {
		if time.Since(last) > slice {
			y.yield()
			last = time.Now()
		}
	}
}
