package links

import (
	"context"
	"net"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay"
	"qmesh/internal/network/timing"
	"qmesh/internal/network/transport"
)

// A meteredConn shows QUIC's packets to a hub's window.
type meteredConn struct {
	net.PacketConn
	mesh *Mesh
}

func (c meteredConn) ReadFrom(data []byte) (int, net.Addr, error) {
	n, from, err := c.PacketConn.ReadFrom(data)
	if peer, ok := from.(transport.Addr); ok {
		c.mesh.mu.Lock()
		if c.mesh.node.Received(time.Since(c.mesh.started), wire.Key(peer)) {
			signal(c.mesh.room)
		}
		c.mesh.mu.Unlock()
	}
	return n, from, err
}

// QUIC prints a warning unless it can call these. The port sizes its own buffers.
func (meteredConn) SetReadBuffer(int) error  { return nil }
func (meteredConn) SetWriteBuffer(int) error { return nil }

// A relayMeter holds how many bytes of tunnel data the port had been given to relay by some time.
type relayMeter struct {
	bytes directory.Relayed
	at    time.Time
}

// glance tells the node of any that have come since.
func (r *relayMeter) glance(m *Mesh) {
	was := *r
	if *r = (relayMeter{m.cfg.Port.Relayed(), time.Now()}); r.bytes != was.bytes && !was.at.IsZero() {
		perSecond := func(bytes int64) int64 { return int64(float64(bytes) / r.at.Sub(was.at).Seconds()) }
		rate := directory.Relayed{Heeding: perSecond(r.bytes.Heeding - was.bytes.Heeding), Heedless: perSecond(r.bytes.Heedless - was.bytes.Heedless)}
		m.step(func(n *overlay.Node, now time.Duration) { n.Relaying(now, rate) })
	}
}

func (m *Mesh) mayWrite(to wire.Key, bytes int) bool {
	if !m.cfg.Port.MayWrite(to, bytes) {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.node.MayWrite(time.Since(m.started), to, bytes)
}

// awaitRoom returns false if ctx ends first. The links that wait are woken in turn, each by the one before, while there is room.
func (m *Mesh) awaitRoom(ctx context.Context, to wire.Key, bytes int) bool {
	var woken bool
	for !m.mayWrite(to, bytes) {
		select {
		case <-ctx.Done():
			return false
		case <-m.room:
			woken = true
		case <-time.After(timing.Settle):
		}
	}
	if woken {
		signal(m.room)
	}
	return true
}
