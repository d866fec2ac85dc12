//go:build linux

// Package lockstep gives the processes of one machine a common clock, which waits for whichever of them is behind.
// So a few cores can play thousands, and a busy machine makes a run longer without changing its times.
//
// A follower is a Go program with one thread of Go code, built with Edits. All its clocks and timers read the Clock,
// and its scheduler says in a Slot when it has run out of work. One ordinary process is the Conductor.
package lockstep

import (
	"errors"
	"os"
	"sort"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Epoch is what a Clock reads at first. Go's runtime takes a time of zero for none.
const Epoch = time.Second

// A Clock lies in memory that all the processes share.
type Clock struct {
	now atomic.Int64
	// began holds the real time, in Unix nanoseconds, at which each of the last milliseconds did.
	began [8000]atomic.Int64
}

func (c *Clock) set(now time.Duration) {
	if ms := now.Milliseconds(); ms != c.Now().Milliseconds() {
		c.began[ms%int64(len(c.began))].Store(time.Now().UnixNano())
	}
	c.now.Store(int64(now))
}

// followed is this process's clock.
var followed *Clock

// Since is time.Since for a time that the kernel gave to a follower. It knows only the last few seconds.
func Since(stamp time.Time) time.Duration {
	c := followed
	now, known := c.Now().Milliseconds(), int64(len(c.began))
	ago := sort.Search(int(min(now, known/2)), func(ago int) bool { return c.began[(now-int64(ago))%known].Load() <= stamp.UnixNano() })
	return time.Duration(ago) * time.Millisecond
}

// Now reads the clock.
func (c *Clock) Now() time.Duration { return time.Duration(c.now.Load()) }

// A Slot is one follower's part of that memory.
type Slot struct {
	// state is the time of an idle follower's next timer, or minus the time since which it has had work.
	state atomic.Int64
}

// follow is set by a file among the Edits.
var follow func(now, state *atomic.Int64)

// bellFile is the descriptor by which the conductor wakes a follower.
const bellFile = 3

// Follow puts this process on a clock, which stands at Epoch until then. It calls woken each time that the conductor wakes it.
func Follow(c *Clock, s *Slot, woken func()) error {
	if follow == nil {
		return errors.New("this program was built without the edits to Go's runtime")
	}
	if err := unix.SetNonblock(bellFile, true); err != nil {
		return err
	}
	followed = c
	follow(&c.now, &s.state)
	go func() {
		bell, count := os.NewFile(bellFile, "bell"), make([]byte, 8)
		for _, err := bell.Read(count); err == nil; _, err = bell.Read(count) {
			woken()
		}
	}()
	return nil
}
