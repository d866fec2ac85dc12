package usernet

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

// Each connection carries enough to earn large buffers both ways. Then neither end reads.
func TestOnePeersStalledConnectionsStayWithinItsBudget(t *testing.T) {
	t.Parallel()
	const stalled, earning = 600, 2 * sustained
	accepted := make(chan conn, stalled)
	s := road{kbit: 10_000_000, queue: time.Minute}.open(t, 1, new(atomic.Int64), func(c net.Conn) {
		_, _ = io.CopyN(io.Discard, c, earning)
		go func() { _, _ = c.Write(make([]byte, 1<<20)) }()
		accepted <- c.(conn)
	})
	var far []conn
	for _, c := range dialMany(t, s, stalled) {
		if _, err := c.Write(make([]byte, earning)); err != nil {
			t.Fatal(err)
		}
		far = append(far, <-accepted)
	}
	var receive, send int64
	for _, c := range far {
		receive, send = receive+c.endpoint.SocketOptions().GetReceiveBufferSize(), send+c.endpoint.SocketOptions().GetSendBufferSize()
	}
	if most := int64(peerBudget + stalled*leastBuffer); receive > most || send > most || receive < peerBudget/2 {
		t.Errorf("they may receive %d MiB and send %d, of %d each", receive>>20, send>>20, most>>20)
	}
	for _, c := range far {
		c.Close()
	}
	if b := &far[0].layer.link.stack.budgets; b.receiving.grow(&loan{peer: client}, peerBudget, fillingShare) != leastBuffer+peerBudget/fillingShare {
		t.Error("the budget has not come back")
	}
}

func TestASendBufferThatHasEmptiedGoesBackToTheBudget(t *testing.T) {
	t.Parallel()
	accepted := make(chan net.Conn, 2)
	s := road{kbit: 1_000_000, queue: time.Minute}.open(t, 1, new(atomic.Int64), func(c net.Conn) { accepted <- c })
	stalled := dialMany(t, s, 1)[0].(conn)
	<-accepted
	drained := dialMany(t, s, 1)[0].(conn)
	for _, c := range []conn{stalled, drained} {
		if _, err := c.Write(make([]byte, leastShare)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := io.CopyN(io.Discard, <-accepted, leastShare); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(30 * time.Second); drained.buffers.send.size() > leastBuffer; time.Sleep(time.Millisecond) {
		if s.budgets.sending.reclaim(); time.Now().After(deadline) {
			t.Fatal("it is kept")
		}
	}
	if stalled.buffers.send.size() < leastShare {
		t.Error("a buffer that is in use was taken back")
	}
}

func TestNoOrderOfLoansPassesABudget(t *testing.T) {
	var b budget
	random, loans := rand.New(rand.NewPCG(1, 1)), make([]*loan, 500)
	for range 20_000 {
		i := random.IntN(len(loans))
		if loans[i] == nil {
			loans[i] = &loan{peer: netip.AddrFrom4([4]byte{10, 0, 0, byte(random.IntN(8))})}
		}
		was := loans[i].size()
		if b.grow(loans[i], random.Int64N(2*maxWindow), fillingShare); loans[i].size() < was {
			t.Fatal("a promise was taken back")
		}
		if random.IntN(10) == 0 {
			b.repay(loans[i])
			b.grow(loans[i], tcpBuffer, usualShare) // as a Read that was under way may
			loans[i] = nil
		}
		var all int64
		var byPeer [8]int64
		for _, l := range loans {
			if l != nil {
				all += l.extra.Load()
				byPeer[l.peer.As4()[3]] += l.extra.Load()
			}
		}
		if all != b.lent || all > stackBudget || slices.Max(byPeer[:]) > peerBudget {
			t.Fatalf("%d are counted, and these are lent: %d", b.lent, byPeer)
		}
	}
}

// BenchmarkUploads times one upload on a new connection, beside 300 that have carried 64 KiB each and fallen idle.
func BenchmarkUploads(b *testing.B) {
	for _, rtt := range []time.Duration{0, 10 * time.Millisecond, 100 * time.Millisecond, 600 * time.Millisecond} {
		for _, size := range []int{100 << 10, 1 << 20, 32 << 20} {
			b.Run(fmt.Sprintf("%v/%dKiB", rtt, size>>10), func(b *testing.B) {
				done := make(chan struct{})
				s := road{rtt: rtt, kbit: 200_000, queue: time.Second}.open(b, 1, new(atomic.Int64), func(c net.Conn) {
					defer c.Close()
					if _, err := io.CopyN(io.Discard, c, int64(size)); err == nil {
						done <- struct{}{}
					}
				})
				for _, c := range dialMany(b, s, 300) {
					_, _ = c.Write(make([]byte, 64<<10)) // the buffer has room, or soon will
				}
				time.Sleep(time.Second + 8*rtt)
				for b.Loop() {
					c := dialMany(b, s, 1)[0]
					for chunk, sent := make([]byte, 32<<10), 0; sent < size; sent += len(chunk) {
						_, _ = c.Write(chunk) // the other end may have had enough
					}
					<-done
					c.Close()
				}
			})
		}
	}
}

func dialMany(t testing.TB, s *Stack, n int) (conns []net.Conn) {
	dialled := make(chan net.Conn)
	for range n {
		go func() {
			c, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
			if err != nil {
				t.Error(err)
			}
			dialled <- c
		}()
	}
	for range n {
		conns = append(conns, <-dialled)
	}
	return conns
}
