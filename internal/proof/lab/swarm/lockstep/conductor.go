//go:build linux

package lockstep

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/proof/lab/proc"
)

const (
	// Slack is how far the clock may run ahead of a follower that has work, or a follower's work ahead of the clock.
	Slack = 5 * time.Millisecond
	// tick is the real time between two looks at the followers. The clock moves by at most that much in each.
	tick = 250 * time.Microsecond
	// patience is how long, in real time, one follower may hold the clock.
	patience = 5 * time.Minute
)

// A Conductor moves a Clock. One goroutine uses it and its followers.
type Conductor struct {
	clock     *Clock
	followers []*Follower
	moved     time.Time
}

// Conduct sets a clock to Epoch.
func Conduct(c *Clock) *Conductor {
	c.set(Epoch)
	return &Conductor{clock: c, moved: time.Now()}
}

// A Follower is a process on the clock.
type Follower struct {
	Name string
	Pid  int
	// Used is its processor time so far.
	Used time.Duration
	// Paused, while it is set, stops the process and lets the clock go on without it.
	Paused bool

	cmd   *exec.Cmd
	slot  *Slot
	bell  *os.File
	cores float64
	// done is when its cores would have finished all that it has done. stopped is set while it is under SIGSTOP.
	done    time.Duration
	stopped bool
	seen    int64
	// ended is closed once the process has.
	ended chan struct{}
}

// Start starts a follower whose work takes as long on the clock as it would on so many cores. With none, its work takes no time.
func (c *Conductor) Start(name string, cmd *exec.Cmd, slot *Slot, cores float64) (*Follower, error) {
	bell, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	f := &Follower{Name: name, cmd: cmd, slot: slot, bell: os.NewFile(uintptr(bell), "bell"), cores: cores, ended: make(chan struct{})}
	slot.state.Store(-int64(c.clock.Now()))
	cmd.ExtraFiles, cmd.Env = []*os.File{f.bell}, append(cmd.Environ(), "GOMAXPROCS=1")
	proc.Detach(cmd)
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, f.bell.Close())
	}
	go func() {
		_ = cmd.Wait() // Tick reports its state
		close(f.ended)
	}()
	f.Pid, c.followers = cmd.Process.Pid, append(c.followers, f)
	return f, nil
}

// Kill ends a follower.
func (c *Conductor) Kill(f *Follower) {
	_ = f.cmd.Process.Kill() // fails only if it has ended
	<-f.ended
	f.bell.Close()
	c.followers = slices.DeleteFunc(c.followers, func(other *Follower) bool { return other == f })
}

// Close ends all the followers.
func (c *Conductor) Close() {
	for _, f := range c.followers {
		_ = f.cmd.Process.Kill() // so that they free their memory side by side
	}
	for len(c.followers) > 0 {
		c.Kill(c.followers[0])
	}
}

// Tick waits a moment, and moves the clock as far as the followers allow. It fails if one has ended, or is stuck.
func (c *Conductor) Tick() error {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(tick))), nil) // Go's own sleep would take a millisecond
	now := c.clock.Now()
	next, slowest := now+tick, ""
	for _, f := range c.followers {
		select {
		case <-f.ended:
			return fmt.Errorf("%s ended by itself: %v", f.Name, f.cmd.ProcessState)
		default:
		}
		if limit := f.pace(now) + Slack; limit < next && !f.Paused {
			next, slowest = limit, f.Name
		}
	}
	switch {
	case next > now:
		c.clock.set(next)
		c.moved = time.Now()
	case time.Since(c.moved) > patience:
		return fmt.Errorf("%s has held the clock for %v", slowest, patience)
	}
	return nil
}

// pace wakes, stops or continues the follower as the time requires. It returns the time up to which it has done its work.
func (f *Follower) pace(now time.Duration) time.Duration {
	state := f.slot.state.Load()
	due, busy := time.Duration(state).Abs(), state < 0
	if busy || state != f.seen {
		f.charge(min(due, now))
	}
	f.seen = state
	if stop := f.Paused || f.done > now+Slack || f.stopped && f.done > now; stop != f.stopped {
		f.stop(stop)
	}
	if !busy && due <= now && f.slot.state.CompareAndSwap(state, -state) {
		f.Wake()
	}
	if f.Paused {
		f.done = max(f.done, now)
	}
	return max(due, f.done)
}

// charge counts the processor time since the last call, for work that began no sooner than some time.
func (f *Follower) charge(since time.Duration) {
	if f.cores == 0 {
		return
	}
	if used, err := proc.Time(f.Pid); err == nil {
		f.done, f.Used = max(f.done, since)+time.Duration(float64(used-f.Used)/f.cores), used
	}
}

func (f *Follower) stop(stop bool) {
	signal := syscall.SIGCONT
	if f.stopped = stop; stop {
		signal = syscall.SIGSTOP
	}
	_ = f.cmd.Process.Signal(signal) // fails only if it has ended
}

// Wake has the follower call the function that it gave to Follow.
func (f *Follower) Wake() {
	_, _ = f.bell.Write(binary.NativeEndian.AppendUint64(nil, 1)) // its count cannot overflow
}
