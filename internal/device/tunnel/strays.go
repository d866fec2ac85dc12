package tunnel

import (
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/osnet"
)

// A program here may be waiting to read from a connection that the gate has no note of, and has refused. No rule
// lets the other end send it anything, not even a reset, so the kernel is asked whether there is such a socket, and aborts it.

const (
	maxStrays = 4096
	// straysRest bounds the work that made-up segments can cause, since each turn lists every socket.
	straysRest = time.Second
)

type socketEnds struct{ local, remote netip.AddrPort }

// strays are the connections whose segments have been refused since the last turn.
type strays struct {
	mu    sync.Mutex
	ends  map[socketEnds]bool
	noted chan struct{}
}

// noteStray takes a segment from a peer whose connection is over.
func (t *Tunnel) noteStray(verdict policy.Verdict, packet header.IPv4) {
	segment, whole := payload(packet, policy.TCP, header.TCPMinimumSize)
	if t.host == nil || !whole || verdict.Abandoned || ip(packet.DestinationAddress()) != t.self() {
		return
	}
	ends := socketEnds{
		local:  netip.AddrPortFrom(ip(packet.DestinationAddress()), header.TCP(segment).DestinationPort()),
		remote: netip.AddrPortFrom(ip(packet.SourceAddress()), header.TCP(segment).SourcePort()),
	}
	s := &t.strays
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ends == nil {
		s.ends = map[socketEnds]bool{}
	}
	if len(s.ends) < maxStrays {
		s.ends[ends] = true
	}
	signal(s.noted)
}

func (s *strays) take() (ends map[socketEnds]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ends, s.ends = s.ends, nil
	return ends
}

func (t *Tunnel) endStrays() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.strays.noted:
		}
		refused := t.strays.take()
		err := osnet.Evict(t.self(), func(local, remote netip.AddrPort) bool {
			return refused[socketEnds{local, remote}] && !t.policy.Knows(local, remote) // or it has been opened since
		})
		if err != nil {
			t.cfg.Logger.Debug("a connection that is over stays open until it sends", "cause", err)
		}
		_ = wait.For(t.ctx, straysRest) // the loop sees its end
	}
}
