package usernet

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/device/tunnel/offload"
)

var fast = road{queue: time.Second, kbit: 1_000_000}

func carries(packet []byte) bool {
	return len(header.TCP(header.IPv4(packet).Payload()).Payload()) > 0
}

// gVisor alone would take over 20 s for the twelve tries that are lost, and 2 minutes for the seven SYNs.
func TestAConnectionIsRepairedSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	var syns, segments int
	r := fast
	r.drop = func(packet []byte) bool {
		if !carries(packet) {
			syns++
			return syns <= 7
		}
		segments++
		return segments <= 10+12
	}
	got, want := make(chan []byte, 1), make([]byte, 300_000)
	_, _ = rand.Read(want)
	s := r.open(t, 1, new(atomic.Int64), func(c net.Conn) {
		data, _ := io.ReadAll(c)
		got <- data
	})
	go func() {
		if c, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9)); err == nil {
			_, _ = c.Write(want)
			c.Close()
		}
	}()
	select {
	case data := <-got:
		if !bytes.Equal(data, want) {
			t.Errorf("%d bytes arrived, and not those that were sent", len(data))
		}
	case <-time.After(18 * time.Second):
		t.Error("the transfer is still stuck")
	}
}

func TestNothingIsRepeatedToAnEvictedHost(t *testing.T) {
	t.Parallel()
	var lost atomic.Int64
	r := fast
	r.drop = func(packet []byte) bool { return carries(packet) && lost.Add(1) > 0 }
	s := r.open(t, 1, new(atomic.Int64), func(net.Conn) {})
	c, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
	if err != nil {
		t.Fatal(err)
	}
	for _, _ = c.Write([]byte("a record")); lost.Load() < 2; {
		time.Sleep(time.Millisecond)
	}
	s.Evict(func(a netip.Addr) bool { return a == server })
	s.repeater.mu.Lock()
	defer s.repeater.mu.Unlock()
	if n := len(s.repeater.flows); n > 0 {
		t.Errorf("%d flows are still repeated", n)
	}
}

// The two stacks are joined batch by batch, so frames are both cut and joined.
func TestBatchesArriveWholeAndADamagedPacketIsNotJoined(t *testing.T) {
	t.Parallel()
	a, b := pair(t)
	var joined atomic.Bool
	carry := func(from, to *Stack) {
		bufs, sizes := make([][]byte, from.BatchSize()), make([]int, from.BatchSize())
		for round := 0; ; round++ {
			for i := range bufs {
				bufs[i] = make([]byte, offload.HeaderSize+from.cfg.MTU)
			}
			n, err := from.Read(bufs, sizes, offload.HeaderSize)
			for i := range n {
				bufs[i] = bufs[i][:offload.HeaderSize+sizes[i]]
			}
			if n > 8 && round%8 == 0 {
				bufs[3][len(bufs[3])-1]++
			}
			for rest, took := bufs[:n], 0; len(rest) > 0 && err == nil; rest = rest[took:] {
				took, err = to.Write(rest, offload.HeaderSize)
				joined.CompareAndSwap(false, took > 8)
			}
			if err != nil {
				return
			}
		}
	}
	go carry(a, b)
	go carry(b, a)
	l, err := b.Listen(9)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	want := make([]byte, 2<<20)
	_, _ = rand.Read(want)
	go func() {
		if c, err := a.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9)); err == nil {
			_, _ = c.Write(want)
			c.Close()
		}
	}()
	c, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(c); err != nil || !bytes.Equal(got, want) || !joined.Load() {
		t.Errorf("got %d bytes, equal: %v, joined: %v, error: %v", len(got), bytes.Equal(got, want), joined.Load(), err)
	}
}

func TestADialThatIsGivenUpIsNotRepeatedAndNorIsItsAnswer(t *testing.T) {
	t.Parallel()
	var packets int
	r := fast
	r.drop = func([]byte) bool {
		packets++
		return packets > 1
	}
	r.rtt = 200 * time.Millisecond
	var sent atomic.Int64
	s := r.open(t, 1, &sent, func(net.Conn) {})
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := s.Dial(ctx, "tcp", netip.AddrPortFrom(server, 9)); err == nil {
		t.Fatal("it connected")
	}
	s.repeater.mu.Lock()
	if n := len(s.repeater.flows); n > 0 {
		t.Errorf("%d flows are still repeated", n)
	}
	s.repeater.mu.Unlock()
	time.Sleep(2500 * time.Millisecond)
	if got := sent.Load(); got > 4*60 { // the SYN, its answer, and gVisor's own repeats of that
		t.Errorf("%d bytes were sent", got)
	}
}

func TestATimerThatFiresAsItsFlowEndsTouchesNoFreedPacket(t *testing.T) {
	t.Parallel()
	r := fast
	r.drop = func([]byte) bool { return true }
	s := r.open(t, 1, new(atomic.Int64), func(net.Conn) {})
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error, 1)
	go func() {
		_, err := s.Dial(ctx, "tcp", netip.AddrPortFrom(server, 9))
		ended <- err
	}()
	var id flowID
	var waiting *flow
	for ; waiting == nil; time.Sleep(time.Millisecond) {
		s.repeater.mu.Lock()
		for id, waiting = range s.repeater.flows {
			break
		}
		s.repeater.mu.Unlock()
	}
	cancel()
	if err := <-ended; err == nil {
		t.Fatal("the dial got through")
	}
	s.repeater.forget(func(netip.Addr) bool { return true })
	s.repeater.expire(id, waiting)
	if len(waiting.unacked) > 0 {
		t.Error("the flow still refers to its packets")
	}
}
