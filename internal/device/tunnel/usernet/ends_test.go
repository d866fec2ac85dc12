package usernet

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

// Under the race detector this also shows that no frame is touched by two goroutines.
func TestEachFrameHasOneOwnerUnderLoadAndLoss(t *testing.T) {
	t.Parallel()
	r := fast
	r.loss = 0.05
	s := r.open(t, 1, new(atomic.Int64), func(c net.Conn) {
		defer c.Close()
		_, _ = io.Copy(c, c)
	})
	s.repeater.send = func(f frame) {
		for _, c := range s.repeater.flows {
			for _, kept := range c.unacked {
				if kept.PacketBuffer == f.PacketBuffer {
					t.Error("the repeater and the reader share a frame")
				}
			}
		}
		s.post(f)
	}
	var running sync.WaitGroup
	for range 40 {
		running.Go(func() {
			c, err := s.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9))
			if err != nil {
				t.Error(err)
				return
			}
			defer c.Close()
			sent, got := make([]byte, 10_000), make([]byte, 10_000)
			_, _ = rand.Read(sent)
			_, _ = c.Write(sent)
			_ = c.SetDeadline(time.Now().Add(2 * time.Minute))
			if _, err := io.ReadFull(c, got); err != nil || !bytes.Equal(sent, got) {
				t.Errorf("the echo differs: %v", err)
			}
		})
	}
	running.Wait()
}

func TestAStackThatClosesSendsEveryReset(t *testing.T) {
	t.Parallel()
	const open = 300
	var resets atomic.Int64
	b := New(Config{MTU: 1380, Self: func() netip.Addr { return server }})
	a := New(Config{MTU: 1380, Self: func() netip.Addr { return client }})
	defer b.Close()
	r, ended := fast, make(chan struct{})
	r.drop = func(packet []byte) bool {
		if header.TCP(header.IPv4(packet).Payload()).Flags().Contains(header.TCPFlagRst) {
			resets.Add(1)
		}
		return false
	}
	go func() {
		defer close(ended)
		r.carry(a, b, 1, new(atomic.Int64))
	}()
	go r.carry(b, a, 1, new(atomic.Int64))
	l, err := b.Listen(9)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for range open {
		if _, err := a.Dial(t.Context(), "tcp", netip.AddrPortFrom(server, 9)); err != nil {
			t.Fatal(err)
		}
	}
	a.Close()
	if <-ended; resets.Load() < open {
		t.Errorf("%d of %d connections were reset", resets.Load(), open)
	}
}
