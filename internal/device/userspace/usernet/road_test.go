package usernet

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/device/tunnel/offload"
)

// A road is a link between two stacks. Each end has its own outages, drawn for each second.
type road struct {
	rtt, queue   time.Duration
	kbit         int
	loss, outage float64
	// drop, if set, is asked about each packet from the client.
	drop func(packet []byte) bool
}

// carry takes one stack's packets to the other, until the first is closed.
func (r road) carry(from, to *Stack, seed uint64, sent *atomic.Int64) {
	type flying struct {
		buf []byte
		due time.Time
	}
	down := func(s *Stack, at time.Time) bool {
		return rand.New(rand.NewPCG(seed<<8|uint64(s.cfg.Self().As4()[3]), uint64(at.Sub(began)/time.Second)*0x9e3779b97f4a7c15)).Float64() < r.outage
	}
	flight, random := make(chan flying, 4096), rand.New(rand.NewPCG(seed, 0))
	defer close(flight)
	go func() {
		for p := range flight {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write([][]byte{p.buf}, offload.HeaderSize)
		}
	}()
	for free, sizes := time.Now(), []int{0}; ; {
		buf := make([]byte, offload.HeaderSize+from.cfg.MTU)
		n, err := from.Read([][]byte{buf}, sizes, offload.HeaderSize)
		if err != nil {
			return
		}
		buf, now := buf[:offload.HeaderSize+sizes[0]], time.Now()
		if n == 0 || r.drop != nil && from.cfg.Self() == client && r.drop(buf[offload.HeaderSize:]) {
			continue
		}
		if sent.Add(int64(sizes[0])); free.Sub(now) > r.queue {
			continue
		}
		free = now.Add(max(free.Sub(now), 0) + time.Duration(sizes[0])*8*time.Millisecond/time.Duration(r.kbit))
		if due := free.Add(r.rtt / 2); random.Float64() >= r.loss && !down(from, now) && !down(to, due) {
			flight <- flying{buf, due}
		}
	}
}

var (
	began          = time.Now()
	client, server = netip.MustParseAddr("100.96.0.1"), netip.MustParseAddr("100.96.0.2")
)

// pair returns the stacks of the client and the server.
func pair(t testing.TB) (a, b *Stack) {
	a, b = New(Config{MTU: 1380, Self: func() netip.Addr { return client }}), New(Config{MTU: 1380, Self: func() netip.Addr { return server }})
	t.Cleanup(func() {
		a.Close()
		b.Close()
	})
	return a, b
}

// open returns the client's stack, and gives serve each connection to port 9 of the server. It counts the bytes that both send.
func (r road) open(t testing.TB, seed uint64, sent *atomic.Int64, serve func(net.Conn)) *Stack {
	a, b := pair(t)
	go r.carry(a, b, seed, sent)
	go r.carry(b, a, seed, sent)
	l, err := b.Listen(9)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go serve(c)
		}
	}()
	return a
}

type ack struct{ *atomic.Int64 }

func (t ack) Write(b []byte) (int, error) {
	t.Add(int64(len(b)))
	return len(b), nil
}

// BenchmarkRoads runs 20 connections for a minute on each kind of link, and reports the longest that a dial or a write of 32 KiB took.
func BenchmarkRoads(b *testing.B) {
	const ms, links = time.Millisecond, 20
	roads := []struct {
		name  string
		flows int
		road
	}{
		{"dsl-outages", 1, road{rtt: 200 * ms, queue: 400 * ms, kbit: 2000, outage: 0.2}},
		{"satellite-outages", 1, road{rtt: 700 * ms, queue: 600 * ms, kbit: 1500, outage: 0.2}},
		{"dsl-1%", 1, road{rtt: 50 * ms, queue: 100 * ms, kbit: 2000, loss: 0.01}},
		{"dsl-10%", 1, road{rtt: 50 * ms, queue: 100 * ms, kbit: 2000, loss: 0.1}},
		{"satellite", 1, road{rtt: 620 * ms, queue: 1200 * ms, kbit: 2000, loss: 0.002}},
		{"crowded", 20, road{rtt: 50 * ms, queue: 100 * ms, kbit: 1000}},
	}
	var running sync.WaitGroup
	ctx, cancel := context.WithTimeout(b.Context(), time.Minute)
	defer cancel()
	var mu sync.Mutex
	sent, got, worst := make([]atomic.Int64, len(roads)), make([]atomic.Int64, len(roads)), make([][]time.Duration, len(roads))
	for i, r := range roads {
		var s *Stack
		for n := range links {
			if n%r.flows == 0 {
				s = r.open(b, uint64(n), &sent[i], func(c net.Conn) { _, _ = io.Copy(ack{&got[i]}, c) })
			}
			s := s
			running.Go(func() {
				last := time.Now()
				c, err := s.Dial(ctx, "tcp", netip.AddrPortFrom(server, 9))
				longest := time.Since(last)
				if err == nil {
					context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Now()) })
				}
				for chunk := make([]byte, 32<<10); err == nil; longest = max(longest, time.Since(last)) {
					last = time.Now()
					_, err = c.Write(chunk)
				}
				mu.Lock()
				defer mu.Unlock()
				worst[i] = append(worst[i], longest.Round(100*ms))
			})
		}
	}
	running.Wait()
	for i, r := range roads {
		slices.Sort(worst[i])
		b.Logf("%-18s %5d kbit/s a link, %.2f bytes sent for each delivered; longest wait: median %v, worst %v", r.name,
			got[i].Load()*8/60_000*int64(r.flows)/links, float64(sent[i].Load())/float64(got[i].Load()), worst[i][links/2], worst[i][links-1])
	}
}
