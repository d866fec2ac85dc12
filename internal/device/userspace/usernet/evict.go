package usernet

import (
	"context"
	"net/netip"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// A register lists the TCP connections that a program holds. gVisor forgets one
// that has finished, even if it still has bytes for the program to read.
type register struct {
	mu    sync.Mutex
	conns map[tcpip.Endpoint]context.CancelFunc
}

func (r *register) add(e tcpip.Endpoint) (evicted context.Context) {
	evicted, evict := context.WithCancel(context.Background())
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.conns == nil {
		r.conns = map[tcpip.Endpoint]context.CancelFunc{}
	}
	r.conns[e] = evict
	return evicted
}

func (r *register) remove(e tcpip.Endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.conns, e)
}

func (r *register) holds(e tcpip.Endpoint) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.conns[e] != nil
}

// Evict aborts every flow whose other end is gone, and drops what it had received.
// That includes connections that wait to be accepted.
func (s *Stack) Evict(gone func(remote netip.Addr) bool) {
	b := s.built.Load()
	if b == nil {
		return
	}
	defer s.repeater.forget(gone)
	b.own.evict(gone)
	if b.subnets != nil {
		b.subnets.evict(gone)
	}
}

func (l *layer) evict(gone func(remote netip.Addr) bool) {
	doomed := func(e tcpip.Endpoint) bool {
		remote := e.Info().(*stack.TransportEndpointInfo).ID.RemoteAddress
		return remote.Len() > 0 && gone(netip.AddrFrom4(remote.As4()))
	}
	l.open.mu.Lock()
	for e, evict := range l.open.conns {
		if doomed(e) {
			evict()
		}
	}
	l.open.mu.Unlock()
	for _, registered := range l.RegisteredEndpoints() {
		if e, ok := registered.(tcpip.Endpoint); ok && doomed(e) {
			e.Abort()
		}
	}
}
