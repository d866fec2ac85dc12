package resolver

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"qmesh/internal/device/names"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/userspace/proxy"
	"qmesh/internal/device/userspace/usernet"
)

// lastAnswers is how long a client has to take them, once its conversation is over.
const lastAnswers = 2 * time.Second

// converse answers on one of the stack's connections, and leaves nothing of it in memory.
func converse(ctx context.Context, c net.Conn, answer func(query []byte) []byte) {
	names.Converse(ctx, c, answer)
	usernet.Drain(c, lastAnswers)
}

// streams is a network stack that takes the TCP connections to one name server. A nil one drops them.
type streams struct {
	stack   *usernet.Stack
	running sync.WaitGroup
}

func serveStreams(ctx context.Context, address netip.Addr, mtu int, deliver func(buf []byte), handle func(net.Conn)) *streams {
	s := &streams{stack: usernet.New(usernet.Config{MTU: mtu, Terse: true, Self: func() netip.Addr { return address }})}
	l, _ := s.stack.Listen(names.Port) // a new stack has every port free
	s.running.Go(func() { proxy.AcceptAll(ctx, l, handle) })
	s.running.Go(func() {
		defer l.Close()
		for buf, size := make([]byte, ippacket.Headroom+mtu), []int{0}; ; {
			n, err := s.stack.Read([][]byte{buf}, size, ippacket.Headroom)
			if err != nil {
				return
			}
			if n > 0 {
				deliver(buf[:ippacket.Headroom+size[0]])
			}
		}
	})
	return s
}

func (s *streams) take(packet []byte) {
	if s != nil {
		_, _ = s.stack.Write([][]byte{append(make([]byte, ippacket.Headroom), packet...)}, ippacket.Headroom) // it fails only once closed
	}
}

func (s *streams) close() {
	if s != nil {
		s.stack.Close()
		s.running.Wait()
	}
}
