package tunneltest

import (
	"maps"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/repair"
)

// ForceRepair has every tunnel act, until the test ends, as if its path were far and lossy: each packet is kept, and followed by parity.
func (w *World) ForceRepair() {
	go func() {
		for {
			time.Sleep(w.Delay / 2)
			select {
			case <-w.closed:
				return
			default:
			}
			nodes := w.Nodes()
			for _, n := range nodes {
				for _, peer := range nodes {
					n.forceRepair(peer)
				}
			}
		}
	}()
}

// Nodes returns those that have been started.
func (w *World) Nodes() []*Node {
	w.Mu.Lock()
	defer w.Mu.Unlock()
	return slices.Collect(maps.Values(w.nodes))
}

func (n *Node) forceRepair(peer *Node) {
	key, now, trip := peer.Member.Key, n.Sessions().Uptime(), 2*n.World.Delay
	p := n.Sessions().Known(key)
	if p == nil || policy.Tunnel(n.View(), n.World.Now(), key) != "" {
		return
	}
	n.Far.Store(true)
	p.Repair.Sending(now, 1, 1000)
	n.TakeEnvelope(key, envelope.Missed{Parity: repair.MaxParity}.Encode())
	n.TakeEnvelope(key, envelope.EchoRequest{Echo: envelope.Echo{Sent: now}, RepairTrip: uint16(trip.Milliseconds()), Keeps: true}.Encode())
}

// SetWritten sets Written while packets may be arriving.
func (r *Recorder) SetWritten(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Written = f
}

// Writing is Last, for use inside Written.
func (r *Recorder) Writing() header.IPv4 { return r.last }
