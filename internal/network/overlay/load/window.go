package load

import (
	"cmp"
	"maps"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
)

const (
	// A window grows to what the uplink carries in windowTime, and at least to leastWindow bytes.
	windowTime, leastWindow = 80 * time.Millisecond, 32 << 10
	// It starts from one part in firstPart of that, and at least from firstWindow. It does so again once no link has written for restartAfter.
	firstPart, firstWindow, restartAfter = 32, 8000, 2 * time.Second
	// Writes of up to smallWrite bytes never wait, and nor do those of the only link that has any in flight.
	smallWrite = 256
	// A write that nothing has followed for lostAfter gives up its room.
	lostAfter = time.Second
	// While an order's copies take their turns, the links have at most one part in yieldPart of the largest window.
	yieldPart, yieldFor = 4, datagram.Turns * timing.Turn
)

// A window is the one queue of a hub's links: what they may have in flight between them.
//
// Each link has its own congestion control, but an entry starts hundreds at once, and their first packets alone would fill the router's
// queue for seconds. An order would then be dropped with them. So they wait here, and each acknowledgement lets the next one write.
// The pace is thus the uplink's own, even if that is much slower than the hub was told. Orders and checks never wait.
//
// The window starts small and grows with each acknowledgement that has met no queue. So an order has the uplink to itself before its entry follows.
// Once leastWindow bytes have met none, the uplink is not thin, and the window triples in each round trip.
type window struct {
	flights map[wire.Key]flight
	// bytes are in flight, and size may be.
	bytes, size int
	usedAt      time.Duration
	// quickest is the shortest flight since it started.
	quickest time.Duration
	// yieldsUntil follows an order. A full window keeps the router's queue too full for its copies.
	yieldsUntil time.Duration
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
// A write to another hub has some room of its own, since all that hub's callers wait for it.
func (w *window) take(now time.Duration, to wire.Key, toHub bool, bytes, most int) bool {
	if bytes <= smallWrite {
		return true
	}
	if w.size == 0 || now-w.usedAt > restartAfter {
		w.size, w.quickest = max(firstWindow, most/firstPart), 0
	}
	w.size, w.usedAt = min(w.size, most), now
	room := w.size
	if now < w.yieldsUntil {
		room = min(room, most/yieldPart)
	}
	if w.bytes >= room/2 {
		w.expire(now)
	}
	if toHub {
		room += min(room, leastWindow)
	}
	own := w.flights[to].bytes
	if own > 0 {
		room /= 2
	}
	if w.bytes >= room && w.bytes > own {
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
func (w *window) release(now time.Duration, from wire.Key) bool {
	f, ok := w.flights[from]
	if !ok {
		return false
	}
	took := now - f.at
	if w.quickest = min(took, cmp.Or(w.quickest, took)); took < w.quickest+queueDelay {
		w.size += w.growth(f.bytes)
	}
	w.bytes -= f.bytes
	delete(w.flights, from)
	return true
}

// growth is what an acknowledgement of some bytes adds to the window.
func (w *window) growth(bytes int) int {
	if w.size < leastWindow {
		return bytes / 2
	}
	return 2 * bytes
}
