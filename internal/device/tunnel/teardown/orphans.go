package teardown

import (
	"net/netip"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/wait"
	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/ippacket"
)

// A program here may be waiting to read from a connection that the gate does not track, and has refused. No rule
// lets the other end send it anything, not even a reset, so the kernel is asked whether there is such a socket, and aborts it.

const (
	maxOrphans = 4096
	// orphansRest bounds the work that made-up segments can cause, since each turn lists every socket.
	orphansRest = time.Second
)

type socketEnds struct{ local, remote netip.AddrPort }

// orphans are the connections whose segments have been refused since the last turn.
type orphans struct {
	mu    sync.Mutex
	ends  map[socketEnds]bool
	added chan struct{}
}

// addOrphan takes a segment from a peer whose connection is over.
func (r *Reaper) addOrphan(packet header.IPv4) {
	segment, whole := ippacket.Payload(packet, policy.TCP, header.TCPMinimumSize)
	if r.cfg.Kernel == nil || !whole || ippacket.Addr(packet.DestinationAddress()) != r.cfg.Self() {
		return
	}
	ends := socketEnds{
		local:  netip.AddrPortFrom(ippacket.Addr(packet.DestinationAddress()), header.TCP(segment).DestinationPort()),
		remote: netip.AddrPortFrom(ippacket.Addr(packet.SourceAddress()), header.TCP(segment).SourcePort()),
	}
	s := &r.orphans
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ends == nil {
		s.ends = map[socketEnds]bool{}
	}
	if len(s.ends) < maxOrphans {
		s.ends[ends] = true
	}
	wait.Signal(s.added)
}

func (s *orphans) take() (ends map[socketEnds]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	ends, s.ends = s.ends, nil
	return ends
}

func (r *Reaper) abortOrphans() {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.orphans.added:
		}
		refused := r.orphans.take()
		err := r.cfg.Kernel.Abort(func(local, remote netip.AddrPort) bool {
			return refused[socketEnds{local, remote}] && !r.cfg.Gate.Knows(local, remote) // or it has been opened since
		})
		if err != nil {
			r.cfg.Logger.Debug("a connection that is over stays open until it sends", "cause", err)
		}
		_ = wait.For(r.ctx, orphansRest) // the loop sees its end
	}
}
