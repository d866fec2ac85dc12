package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Standstill is the shortest gap between two readings that counts as a sleep. It is well
	// within the time that a removal may take, and more than a busy machine keeps a process waiting.
	Standstill = 10 * time.Second
	// A gap of pause is more than its owner leaves between readings. For catchUp after one, the process is Resuming.
	pause, catchUp = 2 * time.Second, 500 * time.Millisecond
	// Readings that are closer than grain take no lock.
	grain = 100 * time.Millisecond
)

// A Watched clock also counts as sleep the time for which its process stood still while the machine ran, as under
// SIGSTOP or in a frozen container. Its owner must read it every second or so. The first reading after a standstill
// shows it, whoever takes it, so nothing has to win a race against the packets that have waited.
type Watched struct {
	Clock

	mu sync.Mutex
	// awake is how long the machine had been awake at a recent reading, and stood the sum of the standstills.
	awake, stood atomic.Int64
	// caughtUp is the reading of awake at which it stops Resuming.
	caughtUp atomic.Int64
}

// Watch starts to watch a clock.
func Watch(c Clock) *Watched {
	w, now := &Watched{Clock: c}, c.Now()
	w.awake.Store(int64(now.Boot - now.Slept))
	return w
}

// Now implements Clock.
func (w *Watched) Now() Time {
	now := w.read()
	now.Slept += time.Duration(w.stood.Load())
	return now
}

// read returns the machine's own reading, once any gap before it has been noted.
func (w *Watched) read() Time {
	now := w.Clock.Now()
	if awake := now.Boot - now.Slept; awake-time.Duration(w.awake.Load()) > grain {
		w.advance(awake)
	}
	return now
}

// advance adds a standstill before it hides the gap from other readers.
func (w *Watched) advance(awake time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	gap := awake - time.Duration(w.awake.Load())
	if gap >= Standstill {
		w.stood.Add(int64(gap))
	}
	if gap >= pause {
		w.caughtUp.Store(int64(awake + catchUp))
	}
	w.awake.Add(int64(max(gap, 0)))
}

// Stand counts as sleep a time for which a part of the process has stood still, though the clock was read.
func (w *Watched) Stand(d time.Duration) { w.stood.Add(int64(d)) }

// Resuming returns how much longer the process should be left to read what has waited through a pause, or 0.
func (w *Watched) Resuming() time.Duration {
	now := w.read()
	return min(max(time.Duration(w.caughtUp.Load())-(now.Boot-now.Slept), 0), catchUp)
}
