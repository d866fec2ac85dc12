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
)

// A Read waits for a batch, and does the part of the work that must be done in order. It returns the rest,
// which may be nil, or false at the end of the stream.
type Read func() (rest func(), ok bool)

type crew struct {
	newRead func() (read Read, done func())
	most    int32
	count   atomic.Int32
	// reading is held by the worker whose turn it is, and for good once the stream has ended.
	reading atomic.Bool
	running sync.WaitGroup
}

// Serve works through a stream until it ends. Each worker gets a Read of its own, and calls done when it leaves. Reads never overlap.
func Serve(newRead func() (read Read, done func())) {
	c := &crew{newRead: newRead, most: int32(min(runtime.GOMAXPROCS(0), maxWorkers))}
	c.hire()
	c.running.Wait()
}

func (c *crew) hire() {
	if c.count.Add(1) > c.most {
		c.count.Add(-1)
		return
	}
	c.running.Go(c.work)
}

// work ends when it finds another worker reading, which shows that there are enough without it.
func (c *crew) work() {
	defer c.count.Add(-1)
	read, done := c.newRead()
	defer done()
	var worked time.Duration
	for behind, began := 0, time.Now(); c.reading.CompareAndSwap(false, true); {
		rest, ok := read()
		if !ok {
			return
		}
		c.reading.Store(false)
		waited := time.Since(began)
		if behind++; worked < worthSharing || waited > worked/2 {
			behind = 0
		}
		if behind >= behindAfter {
			c.hire()
		}
		if rest != nil {
			rest()
		}
		worked = time.Since(began) - waited
		began = began.Add(waited + worked)
	}
}
