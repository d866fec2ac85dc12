package transport

import (
	"encoding/binary"
	"math"
	"time"

	"qmesh/internal/network/packet"
)

const (
	// A window holds what the far end has lately read in windowTime, and at least leastWindow.
	windowTime, leastWindow = 2 * time.Second, 24 << 10
	// A tally says how many bytes an end has read in all, and when. One is due for each tallyEvery.
	tallySize, tallyEvery = 1 + 8 + 8, leastWindow / 4
	// The two ends' clocks drift apart by less than one part in this many.
	clockParts = 1000
)

// A window bounds the tunnels' data that is on its way along a stream. A proxy takes megabytes that the link beyond it
// cannot carry, and an order would wait behind them. The end that dialled a proxy sends the first tally, and the other answers in kind.
type window struct {
	// owed is set if a tally is due, and heard once one has come.
	owed, heard      bool
	read, tallied    uint64
	written, arrived uint64
	// lately is the sum at latelyAt of the bytes that have arrived, each faded by its age.
	lately   float64
	latelyAt time.Time
	// The last tally was lag slower on its way than the quickest. That took quickest, but for the difference between the clocks.
	lag, quickest time.Duration
	opened        time.Time
}

func newWindow(proxied bool) window { return window{owed: proxied, opened: time.Now()} }

// isOpen allows for what has been read while the tallies were held up on the way back.
func (w *window) isOpen(now time.Time) bool {
	return !w.heard || float64(w.written-w.arrived) < max(leastWindow, w.faded(now)*(1+w.lag.Seconds()/windowTime.Seconds()))
}

func (w *window) faded(now time.Time) float64 {
	return w.lately * math.Exp(-now.Sub(w.latelyAt).Seconds()/windowTime.Seconds())
}

func (w *window) noteRead(bytes int) {
	w.read += uint64(bytes)
	w.owed = w.owed || w.heard && w.read-w.tallied >= tallyEvery
}

// appendTally appends a tally's frame, if one is due.
func (w *window) appendTally(b []byte, now time.Time) []byte {
	if !w.owed {
		return b
	}
	w.owed, w.tallied = false, w.read
	b = binary.BigEndian.AppendUint64(append(b, 0, tallySize, packet.FirstTally), w.read)
	return binary.BigEndian.AppendUint64(b, uint64(now.Sub(w.opened)))
}

func isTally(data []byte) bool { return len(data) == tallySize && data[0] == packet.FirstTally }

func (w *window) takeTally(now time.Time, tally []byte) {
	arrived := min(max(binary.BigEndian.Uint64(tally[1:]), w.arrived), w.written)
	took := now.Sub(w.opened) - time.Duration(binary.BigEndian.Uint64(tally[9:]))
	if !w.heard {
		w.owed, w.heard, w.quickest, w.latelyAt = true, true, took, now
	}
	w.quickest = min(w.quickest+now.Sub(w.latelyAt)/clockParts, took)
	w.lag = took - w.quickest
	w.lately, w.latelyAt, w.arrived = w.faded(now)+float64(arrived-w.arrived), now, arrived
}
