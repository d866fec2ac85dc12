package transport

import (
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/timing"
)

// An Addr is a device's address on PacketConn.
type Addr wire.Key

// Network implements net.Addr.
func (Addr) Network() string { return "qmesh" }

func (a Addr) String() string { return wire.Key(a).String() }

// PacketConn returns quic-go's view of the Mux. Its addresses are Addrs. Packets go
// on the wire as they are, so the Addr that one comes from is a strong hint and no
// proof: check it against the key in the TLS handshake. Closing it leaves the Mux open.
func (m *Mux) PacketConn() net.PacketConn { return m.quic }

// MayWrite reports whether the congested hubs have room for a write on the link to a peer.
func (m *Mux) MayWrite(to wire.Key, bytes int) bool {
	if len(m.links.Load().Budgets) == 0 {
		return true
	}
	return ask(m, func(n *route.Node) bool { return n.MayWrite(to, bytes) })
}

type packetConn struct {
	m      *Mux
	queue  *queue
	closed chan struct{}
	close  func()

	mu       sync.Mutex
	deadline time.Time
	// rescheduled is closed and replaced when deadline changes.
	rescheduled chan struct{}
}

func newPacketConn(m *Mux) *packetConn {
	c := &packetConn{m: m, queue: newQueue(timing.Queued), closed: make(chan struct{}), rescheduled: make(chan struct{})}
	c.close = sync.OnceFunc(func() { close(c.closed) })
	return c
}

func (c *packetConn) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		c.mu.Lock()
		deadline, rescheduled := c.deadline, c.rescheduled
		c.mu.Unlock()
		var expired <-chan time.Time
		if !deadline.IsZero() {
			left := time.Until(deadline)
			if left <= 0 {
				return 0, nil, os.ErrDeadlineExceeded
			}
			expired = time.After(left)
		}
		select {
		case <-c.queue.ready:
			a, ok := c.queue.take()
			if !ok {
				continue
			}
			n, from := copy(b, a.Data[a.Skip:]), Addr(a.From.Key)
			freeBuffer(a.buf)
			return n, from, nil
		case <-expired:
			return 0, nil, os.ErrDeadlineExceeded
		case <-c.closed:
			return 0, nil, net.ErrClosed
		case <-rescheduled:
		}
	}
}

// WriteTo succeeds when there is no route, as UDP does, since QUIC takes an error as final.
func (c *packetConn) WriteTo(data []byte, addr net.Addr) (int, error) {
	to, ok := addr.(Addr)
	if !ok || packet.TypeOf(data) != packet.Link || len(data) > packet.MaxMessage {
		return 0, fmt.Errorf("%w: want a QUIC packet for a transport.Addr", wire.ErrMalformed)
	}
	c.m.send(wire.Key(to), packet.Link, 0, data)
	return len(data), nil
}

func (c *packetConn) SetReadDeadline(t time.Time) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	close(c.rescheduled)
	c.deadline, c.rescheduled = t, make(chan struct{})
	return nil
}

func (c *packetConn) Close() error                  { c.close(); return nil }
func (c *packetConn) LocalAddr() net.Addr           { return Addr(c.m.key) }
func (c *packetConn) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// SetWriteDeadline has nothing to do, since writes never block.
func (*packetConn) SetWriteDeadline(time.Time) error { return nil }
