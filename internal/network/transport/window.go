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
	// A tally says how many bytes an end has read in all. One is due for each tallyEvery.
	tallySize, tallyEvery = 1 + 8, leastWindow / 4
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
}

func newWindow(proxied bool) window { return window{owed: proxied} }

func (w *window) isOpen(now time.Time) bool {
	return !w.heard || float64(w.written-w.arrived) < max(leastWindow, w.faded(now))
}

func (w *window) faded(now time.Time) float64 {
	return w.lately * math.Exp(-now.Sub(w.latelyAt).Seconds()/windowTime.Seconds())
}

func (w *window) noteRead(bytes int) {
	w.read += uint64(bytes)
	w.owed = w.owed || w.heard && w.read-w.tallied >= tallyEvery
}

// appendTally appends a tally's frame, if one is due.
func (w *window) appendTally(b []byte) []byte {
	if !w.owed {
		return b
	}
	w.owed, w.tallied = false, w.read
	return binary.BigEndian.AppendUint64(append(b, 0, tallySize, packet.FirstTally), w.read)
}

func isTally(data []byte) bool { return len(data) == tallySize && data[0] == packet.FirstTally }

func (w *window) takeTally(now time.Time, tally []byte) {
	w.owed, w.heard = w.owed || !w.heard, true
	if arrived := min(binary.BigEndian.Uint64(tally[1:]), w.written); arrived > w.arrived {
		w.lately, w.latelyAt, w.arrived = w.faded(now)+float64(arrived-w.arrived), now, arrived
	}
}
