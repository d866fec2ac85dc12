package tunnel

import (
	"sync/atomic"
	"time"
)

// stallAfter is how long a full window waits without progress before it takes
// its packets for lost inside WireGuard, as forged and replayed ones are.
const stallAfter = 5 * time.Millisecond

// If they come out after all, WireGuard was only short of CPU. Then the next
// wait, if it comes within starvedFor, is starvedStall.
const starvedStall, starvedFor = 100 * time.Millisecond, 2 * time.Second

// A window bounds the packets inside wireguard-go in one direction. Its queues
// take a thousand for each peer, at 64 KiB apiece, so the backlog has to wait
// outside, where a packet costs its own size.
type window struct {
	size     int64
	inside   atomic.Int64
	drained  chan struct{}
	progress atomic.Bool
	// mistaken is when more packets last left than the window thought were inside, or nil.
	mistaken atomic.Pointer[time.Time]
}

func newWindow(batch int) *window {
	return &window{size: int64(2 + 8*batch), drained: make(chan struct{}, 1)}
}

// await returns when there is room for another batch. A full window drains by
// half first, so that a few lost packets cannot leave it nearly shut for good.
func (w *window) await() {
	if w.inside.Load() < w.size {
		return
	}
	for w.inside.Load() > w.size/2 {
		wait := stallAfter
		if at := w.mistaken.Load(); at != nil && time.Since(*at) < starvedFor {
			wait = starvedStall
		}
		w.progress.Store(false)
		select {
		case <-w.drained:
		case <-time.After(wait):
			if !w.progress.Load() {
				w.mistaken.Store(nil)
				w.inside.Store(0)
			}
		}
	}
}

func (w *window) enter(packets int) { w.inside.Add(int64(packets)) }

func (w *window) leave(packets int) {
	w.progress.Store(true)
	left := w.inside.Add(-int64(packets))
	if left < 0 {
		w.mistaken.Store(new(time.Now()))
		w.inside.CompareAndSwap(left, 0)
	}
	if left <= w.size/2 {
		signal(w.drained)
	}
}
