package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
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

// A proxiedLink carries a flow of packets there, and acks back.
type proxiedLink struct {
	t           *testing.T
	there, back *proxiedWay
}

// video is the packets in a tick that make about 5 Mbit/s.
const video = 6

func perTick(kbit int) int { return kbit * 125 / int(time.Second/proxyTick) }

func openProxiedLink(t *testing.T, kbit int, delay time.Duration, upload bool) proxiedLink {
	sender, receiver := &stream{window: newWindow()}, &stream{window: newWindow()}
	sender.owner.Store(new(stream)) // they are the ends of a bulk connection
	receiver.owner.Store(new(stream))
	sender.end = func() { t.Fatal("the connection is clogged") }
	map[bool]*stream{true: sender, false: receiver}[upload].openWindow()
	way := func(from, to *stream) *proxiedWay {
		return &proxiedWay{from: from, to: to, perTick: perTick(kbit), inFlight: make([][]byte, delay/proxyTick)}
	}
	l := proxiedLink{t, way(sender, receiver), way(receiver, sender)}
	l.pass(3*delay, 0) // as the dialler proves its key
	return l
}

// pass offers some packets in each tick. It returns the rate that arrived, and whether an order did.
func (l proxiedLink) pass(span time.Duration, packets int) (kbit int, heard bool) {
	carried := 0
	for range span / proxyTick {
		for range packets {
			l.there.from.send([][]byte{slices.Repeat([]byte{tunnelData}, 1000)})
		}
		l.there.tick(func(run []byte, _ int) { carried, heard = carried+len(run), heard || slices.Contains(run, wanted) })
		l.back.tick(func([]byte, int) { l.t.Error("an ack was delivered as a packet") })
		time.Sleep(proxyTick)
	}
	return carried * 8 / int(span.Milliseconds()), heard
}

func (l proxiedLink) sendOrder() {
	l.there.from.send([][]byte{sealedBy(Regular{}, packet.OrderLane, 500, wanted)})
}

func TestAnOrderDoesNotWaitBehindWhatAProxyHasBuffered(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		kbit int
		// The way back has a queue as well, once the connection is open.
		delay, queue time.Duration
		upload       bool
	}{
		{kbit: 128, delay: 50 * time.Millisecond},
		{kbit: 128, delay: 50 * time.Millisecond, upload: true},
		{kbit: 128, delay: 50 * time.Millisecond, queue: 3 * time.Second},
		{kbit: 1000, delay: 50 * time.Millisecond, queue: 3 * time.Second},
		{kbit: 4000, delay: 350 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := openProxiedLink(t, c.kbit, c.delay, c.upload)
			l.back.inFlight = append(l.back.inFlight, make([][]byte, c.queue/proxyTick)...)
			l.pass(15*time.Second, video)
			l.sendOrder()
			if kbit, heard := l.pass(5*time.Second, video); !heard || kbit < c.kbit*9/10 {
				t.Errorf("%+v: the order came in 5 s: %t, and the link carried %d kbit/s", c, heard, kbit)
			}
		})
	}
}

// The way back stands still, as while TCP repeats what a full modem has dropped.
func TestStalledAcksDoNotHoldBackAProxiedDownload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		l := openProxiedLink(t, 20_000, 50*time.Millisecond, false)
		before, _ := l.pass(10*time.Second, 1)
		l.back.perTick = 0
		if after, _ := l.pass(6*time.Second, 1); after < before*9/10 {
			t.Errorf("only %d of %d kbit/s arrive", after, before)
		}
	})
}

// Release 9ee9c0cb sends none on a direct connection.
func TestACallerThatSendsNoAckGetsNoneAndHasNoWindow(t *testing.T) {
	s, data := &stream{window: newWindow()}, slices.Repeat([]byte{tunnelData}, 998)
	written := 0
	for range 1000 {
		s.send([][]byte{data})
		frames := s.next(nil)
		written += len(frames)
		s.take(frames, func([]byte, int) {})
	}
	if want := 1000 * 1000; written != want {
		t.Errorf("it got %d bytes, and not %d", written, want)
	}
}

func TestAnOrderDoesNotWaitBehindMessagesThatAreRelayed(t *testing.T) {
	t.Parallel()
	for lane := range packet.DataLane {
		synctest.Test(t, func(t *testing.T) {
			l := openProxiedLink(t, 128, 50*time.Millisecond, false)
			relayed := packet.Packet{Type: packet.Sealed, Relays: []packet.Header{{Kind: packet.Forwarded, Key: wire.Key{1}}}, Body: sealedBy(Regular{}, lane, 1000, 0)}
			data := relayed.Append(nil, packet.Pair{})
			if packet.LaneOf(data) != lane {
				t.Fatalf("the packet is not in lane %d", lane)
			}
			for range 1000 {
				l.there.from.send(slices.Repeat([][]byte{data}, video))
				l.pass(proxyTick, 0)
			}
			l.sendOrder()
			if _, heard := l.pass(5*time.Second, 0); !heard {
				t.Errorf("the order waits behind lane %d", lane)
			}
		})
	}
}
