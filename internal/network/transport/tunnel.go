package transport

import (
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// tunnelData is the type of WireGuard's transport packets.
const tunnelData = 4

const maxPhones = 1 << 16

// A TunnelHandler takes a batch of WireGuard's packets, in the order in which each socket received them. It returns the work
// that may overlap with later batches, or nil. That is always done, and the runs are not touched until it has been.
type TunnelHandler = func(runs ...packet.Run) (rest func())

// tunnels is the Mux's end of WireGuard.
type tunnels struct {
	handler atomic.Pointer[TunnelHandler]
	// queue is for packets whose reader also reads removal orders, and so must not wait for the handler.
	queue *queue
	// phones holds the addresses that have lately been written to, and is emptied after maxPhones have been added.
	phones concurrent[netip.AddrPort, bool]
	added  atomic.Uint64
}

// HandleTunnel sets the handler. Until then WireGuard's packets are dropped.
func (m *Mux) HandleTunnel(handler TunnelHandler) { m.tunnels.handler.Store(&handler) }

// SendTunnel sends WireGuard's packets. It never blocks, and keeps no reference to them.
// They carry as much of tos as their route allows.
func (m *Mux) SendTunnel(to packet.Remote, tos packet.TOS, packets ...[]byte) {
	if !to.Addr.IsValid() {
		m.send(to.Key, packet.Tunnel, tos, packets...)
		return
	}
	if t := &m.tunnels; !t.phones.get(to.Addr) {
		if t.added.Add(1)%maxPhones == 0 {
			t.phones.Clear()
		}
		t.phones.Store(to.Addr, true)
	}
	if m.mayContact(to.Addr) {
		if s, ok := m.socket.(*systemSocket); ok {
			s.pin(to.Addr)
		}
		m.writeAll(&entry{Snapshot: route.Snapshot{Hop: route.Hop{Addr: to.Addr}, Limit: largeBuffer}}, nil, packets, tos, &m.counts.tunnel)
	}
}

// Acknowledged is route.Node's.
func (m *Mux) Acknowledged(peer wire.Key) {
	m.stepIn(int(packet.DataLane), func(now time.Duration) { m.node.Acknowledged(now, peer) })
}

// Way says how packets reach the other end of a tunnel. It waits for no lock.
func (m *Mux) Way(to packet.Remote) packet.Way {
	if ip := to.Addr.Addr(); ip.IsValid() {
		return packet.Way{Local: ip.IsLoopback() || slices.ContainsFunc(m.socket.Prefixes(), func(lan netip.Prefix) bool { return lan.Contains(ip) })}
	}
	if e := m.table.byID.get(packet.IDOf(to.Key)); e != nil {
		return e.Way
	}
	return packet.Way{}
}

// ReadsECN reports whether the handler learns of a router's marks of congestion.
func (m *Mux) ReadsECN() bool {
	_, system := m.socket.(*systemSocket)
	return system && readsECN
}

// A worker is a goroutine that reads only tunnels' packets, and so can run the handler itself.
type worker struct {
	handler *TunnelHandler
	runs    []packet.Run
}

// take adds to the batch.
func (w *worker) take(t *tunnels, run packet.Run) {
	if w.handler = t.handler.Load(); w.handler != nil {
		w.runs = append(w.runs, run)
	}
}

// hand gives the batch to the handler. The rest of the work must be done before the next take.
func (w *worker) hand() (rest func()) {
	if len(w.runs) > 0 {
		rest, w.runs = (*w.handler)(w.runs...), w.runs[:0]
	}
	return rest
}

// finish does all of the batch's work, and lets go of its bytes.
func (w *worker) finish() {
	defer clear(w.runs)
	if rest := w.hand(); rest != nil {
		rest()
	}
}

// drainTunnels is the worker for the queue.
func (m *Mux) drainTunnels() {
	m.tunnels.queue.drain(m.ctx.Done(), func(w *worker, run packet.Run) { w.take(&m.tunnels, run) })
}
