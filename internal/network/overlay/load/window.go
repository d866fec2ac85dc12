package load

import (
	"maps"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
)

const (
	// A window holds what the uplink carries in windowTime, and at least leastWindow bytes.
	windowTime, leastWindow = 80 * time.Millisecond, 32 << 10
	// Writes of up to smallWrite bytes never wait, and nor do any while at most fewLinks have some in flight.
	smallWrite, fewLinks = 256, 4
	// A write that nothing has followed for lostAfter gives up its room.
	lostAfter = time.Second
)

// A window is the one queue of a hub's links: what they may have in flight between them.
//
// Each link has its own congestion control, but an entry starts hundreds at once, and their first packets alone would fill the router's
// queue for seconds. An order would then be dropped with them. So they wait here, and each acknowledgement lets the next one write.
// The pace is thus the uplink's own, even if that is much slower than the hub was told. Orders and checks never wait.
type window struct {
	flights map[wire.Key]flight
	bytes   int
}

// A flight is what one link has written since its peer last sent anything. The last of that left at some time.
type flight struct {
	bytes int
	at    time.Duration
}

func windowFor(uplink directory.Kbits) int {
	return max(leastWindow, int(uplink)/8*int(windowTime/time.Millisecond))
}

// take reports whether there is room for a write, and counts it if so. The second half of the room is for links that have nothing in flight.
func (w *window) take(now time.Duration, to wire.Key, bytes, room int) bool {
	if bytes <= smallWrite {
		return true
	}
	if w.bytes >= room/2 {
		w.expire(now)
	}
	own := w.flights[to].bytes
	if own > 0 {
		room /= 2
	}
	if w.bytes >= room && len(w.flights) > fewLinks {
		return false
	}
	if w.flights == nil {
		w.flights = map[wire.Key]flight{}
	}
	w.flights[to], w.bytes = flight{own + bytes, now}, w.bytes+bytes
	return true
}

func (w *window) expire(now time.Duration) {
	maps.DeleteFunc(w.flights, func(_ wire.Key, f flight) bool {
		lost := now-f.at >= lostAfter
		if lost {
			w.bytes -= f.bytes
		}
		return lost
	})
}

// release follows any packet on a link. One write's packets leave together, so the rest are close behind the first.
func (w *window) release(from wire.Key) {
	w.bytes -= w.flights[from].bytes
	delete(w.flights, from)
}
