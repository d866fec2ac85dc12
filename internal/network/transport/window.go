package transport

import (
	"cmp"
	"encoding/binary"
	"math"
	"time"

	"qmesh/internal/network/packet"
)

const (
	// A window holds what the far end has lately read in windowTime, and at least leastWindow.
	windowTime, leastWindow = 2 * time.Second, 24 << 10
	// An ack says how many bytes an end has read in all, and when. One is due for each ackEvery.
	ackEvery = leastWindow / 4
	// A connection is clogged once it has held clogWindows windows for windowTime, as after its link has collapsed.
	clogWindows = 4
	// The two ends' clocks drift apart by less than one part in this many.
	clockParts = 1000
)

// A window bounds the tunnels' data that is on its way along a stream. A proxy takes megabytes that the link beyond it
// cannot carry, and every tunnel and handshake would wait behind them. The end that dialled a proxy sends the first ack, and the other answers in kind.
type window struct {
	// inUse is set once this end has sent an ack or had one, heard once it has had one, and owed while one is due.
	inUse, heard, owed bool
	read, acked        uint64
	written, arrived   uint64
	// lately is the sum at latelyAt of the bytes that have arrived, each faded by its age.
	lately   float64
	latelyAt time.Time
	// The last ack was lag slower on its way than the quickest. That took quickest, but for the difference between the clocks.
	lag, quickest time.Duration
	opened        time.Time
	// dueAt is when enough had been written to earn the next ack, or zero.
	dueAt time.Time
	// fullSince is the first of the latest acks that have all left clogWindows on their way, or zero.
	fullSince time.Time
}

func newWindow() window { return window{opened: time.Now()} }

func (w *window) isOpen(now time.Time) bool { return !w.inUse || w.filled(now) < 1 }

// filled counts the windows that are on their way. It takes it that the far end has read on
// at the same rate, for as long as its acks have been held up on the way back.
func (w *window) filled(now time.Time) float64 {
	knownAt := cmp.Or(w.dueAt, now)
	unknown := w.lag + now.Sub(knownAt)
	return float64(w.written-w.arrived) / max(leastWindow, w.faded(knownAt)*(1+unknown.Seconds()/windowTime.Seconds()))
}

func (w *window) noteWritten(now time.Time, bytes int) {
	if w.written += uint64(bytes); w.dueAt.IsZero() && w.written-w.arrived >= ackEvery {
		w.dueAt = now
	}
}

func (w *window) faded(now time.Time) float64 {
	return w.lately * math.Exp(-now.Sub(w.latelyAt).Seconds()/windowTime.Seconds())
}

func (w *window) noteRead(bytes int) {
	w.read += uint64(bytes)
	w.owed = w.owed || w.heard && w.read-w.acked >= ackEvery
}

// appendAck appends an ack's frame, if one is due.
func (w *window) appendAck(b []byte, now time.Time) []byte {
	if !w.owed {
		return b
	}
	w.owed, w.acked = false, w.read
	b = binary.BigEndian.AppendUint64(append(b, 0, ownFrameSize, packet.FirstAck), w.read)
	return binary.BigEndian.AppendUint64(b, uint64(now.Sub(w.opened)))
}

func (w *window) takeAck(now time.Time, ack []byte) (clogged bool) {
	arrived := min(max(binary.BigEndian.Uint64(ack), w.arrived), w.written)
	took := now.Sub(w.opened) - time.Duration(binary.BigEndian.Uint64(ack[8:]))
	if !w.heard {
		w.inUse, w.heard, w.owed, w.quickest, w.latelyAt = true, true, true, took, now
	}
	w.quickest = min(w.quickest+now.Sub(w.latelyAt)/clockParts, took)
	w.lag = took - w.quickest
	w.lately, w.latelyAt, w.arrived = w.faded(now)+float64(arrived-w.arrived), now, arrived
	w.dueAt = time.Time{}
	w.noteWritten(now, 0)
	if w.filled(now) < clogWindows {
		w.fullSince = time.Time{}
		return false
	}
	w.fullSince = cmp.Or(w.fullSince, now)
	return now.Sub(w.fullSince) >= windowTime
}
