package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/network/packet"
)

const proxyTick = 10 * time.Millisecond

// A proxiedWay is one direction through a proxy that takes all that it is given, and passes on so many bytes in each tick.
type proxiedWay struct {
	from, to       *stream
	perTick        int
	buffered, held []byte
	inFlight       [][]byte
}

func (w *proxiedWay) tick(deliver func(run []byte, segment int)) {
	for frames := w.from.next(nil); len(frames) > 0; frames = w.from.next(nil) {
		w.buffered = append(w.buffered, frames...)
	}
	n := min(w.perTick, len(w.buffered))
	w.inFlight, w.buffered = append(w.inFlight, w.buffered[:n]), w.buffered[n:]
	w.held, _ = w.to.take(append(w.held, w.inFlight[0]...), deliver)
	w.inFlight = w.inFlight[1:]
}

func TestAnOrderDoesNotWaitBehindWhatAProxyHasBuffered(t *testing.T) {
	t.Parallel()
	const offered = 6 // packets in a tick, or about 5 Mbit/s
	for _, c := range []struct {
		kbit   int
		delay  time.Duration
		upload bool
	}{{128, 50 * time.Millisecond, false}, {128, 50 * time.Millisecond, true}, {4000, 350 * time.Millisecond, false}} {
		synctest.Test(t, func(t *testing.T) {
			sender, receiver := &stream{window: newWindow(c.upload)}, &stream{window: newWindow(!c.upload)}
			way := func(from, to *stream) *proxiedWay {
				return &proxiedWay{from: from, to: to, perTick: c.kbit * 125 / int(time.Second/proxyTick), inFlight: make([][]byte, c.delay/proxyTick)}
			}
			there, back, carried, heard := way(sender, receiver), way(receiver, sender), 0, false
			pass := func(span time.Duration, packets int) {
				for range span / proxyTick {
					for range packets {
						sender.send([][]byte{slices.Repeat([]byte{tunnelData}, 1000)})
					}
					there.tick(func(run []byte, _ int) {
						carried, heard = carried+len(run), heard || slices.Contains(run, wanted)
					})
					back.tick(func([]byte, int) { t.Error("a tally was delivered as a packet") })
					time.Sleep(proxyTick)
				}
			}
			pass(3*c.delay, 0) // as the dialler proves its key
			pass(15*time.Second, offered)
			carried = 0
			sender.send([][]byte{sealedBy(Regular{}, packet.OrderLane, 500, wanted)})
			pass(5*time.Second, offered)
			if kbit := carried / 125 / 5; !heard || kbit < c.kbit*9/10 {
				t.Errorf("%+v: the order came in 5 s: %t, and the link carried %d kbit/s", c, heard, kbit)
			}
		})
	}
}

func TestAFarEndThatSendsNoTalliesGetsOneAndAllTheData(t *testing.T) {
	s, data := &stream{window: newWindow(true)}, slices.Repeat([]byte{tunnelData}, 998)
	written := 0
	for range 1000 {
		s.send([][]byte{data})
		frames := s.next(nil)
		written += len(frames)
		s.take(frames[len(frames)-1000:], func([]byte, int) {})
	}
	if want := 1000*1000 + 2 + tallySize; written != want {
		t.Errorf("it got %d bytes, and not %d", written, want)
	}
}
