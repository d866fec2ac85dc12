package links

import (
	"net"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/transport"
)

// A meteredConn charges QUIC's packets to a hub's budget.
type meteredConn struct {
	net.PacketConn
	mesh *Mesh
}

func (c meteredConn) WriteTo(data []byte, to net.Addr) (int, error) {
	m := c.mesh
	peer, _ := to.(transport.Addr)
	m.mu.Lock()
	m.node.Sent(time.Since(m.started), wire.Key(peer), len(data))
	m.mu.Unlock()
	return c.PacketConn.WriteTo(data, to)
}

func (c meteredConn) ReadFrom(data []byte) (int, net.Addr, error) {
	n, from, err := c.PacketConn.ReadFrom(data)
	if peer, ok := from.(transport.Addr); ok {
		c.mesh.mu.Lock()
		c.mesh.node.Received(wire.Key(peer))
		c.mesh.mu.Unlock()
	}
	return n, from, err
}

// QUIC prints a warning unless it can call these. The port sizes its own buffers.
func (meteredConn) SetReadBuffer(int) error  { return nil }
func (meteredConn) SetWriteBuffer(int) error { return nil }

func (m *Mesh) mayWrite(to wire.Key, bytes int) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.node.MayWrite(time.Since(m.started), to, bytes)
}
