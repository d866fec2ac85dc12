package usernet

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/device/userspace/proxy"
)

func heapInUse() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Each flow crosses two proxies: one waits on this stack, and the other on the kernel's.
func TestAUDPFlowThatWaitsHoldsNoBuffer(t *testing.T) {
	const flows = 200
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	serve := func(c net.PacketConn, err error) net.PacketConn {
		check(err)
		t.Cleanup(func() { c.Close() })
		return c
	}
	a, b := pair(t)
	cable := road{queue: time.Second, kbit: 1e6}
	go cable.carry(a, b, 0, new(atomic.Int64))
	go cable.carry(b, a, 0, new(atomic.Int64))
	forwarded, exposed, service := serve(net.ListenPacket("udp", "127.0.0.1:0")), serve(b.ListenUDP(9)), serve(net.ListenPacket("udp", "127.0.0.1:0"))
	go proxy.Datagrams(t.Context(), forwarded, func(ctx context.Context) (net.Conn, error) {
		return a.Dial(ctx, "udp", netip.AddrPortFrom(server, 9))
	}, slog.Default())
	go proxy.Datagrams(t.Context(), exposed, proxy.Outside("udp", service.LocalAddr().String()), slog.Default())
	before, buf, deadline := heapInUse(), make([]byte, 100), time.Now().Add(time.Minute)
	check(service.SetDeadline(deadline))
	for range flows {
		c, err := net.Dial("udp", forwarded.LocalAddr().String())
		check(err)
		t.Cleanup(func() { c.Close() })
		check(c.SetDeadline(deadline))
		_, err = c.Write([]byte("question"))
		check(err)
		_, asker, err := service.ReadFrom(buf)
		check(err)
		_, err = service.WriteTo([]byte("answer"), asker)
		check(err)
		if n, err := c.Read(buf); string(buf[:n]) != "answer" {
			t.Fatalf("the answer is %q: %v", buf[:n], err)
		}
	}
	if each := (heapInUse() - before) / flows; each > 24<<10 {
		t.Errorf("each flow holds %d bytes", each)
	}
}

func TestSmallWritesInAnOutageTakeLittleMemory(t *testing.T) {
	var down atomic.Bool
	r := road{kbit: 100_000, queue: time.Second, drop: func([]byte) bool { return down.Load() }}
	s := r.open(t, 1, new(atomic.Int64), func(c net.Conn) { _, _ = c.Read(make([]byte, 1)) })
	c, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	down.Store(true)
	before := heapInUse()
	for err = c.SetWriteDeadline(time.Now().Add(time.Second / 2)); err == nil; {
		_, err = c.Write(make([]byte, 20))
	}
	if grown := heapInUse() - before; grown > 3<<20 {
		t.Errorf("one connection takes %d KiB", grown>>10)
	}
}
