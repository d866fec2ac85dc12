package usernet

import (
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// A udpConn is gonet's, with a way to wait that needs no buffer.
type udpConn struct {
	*gonet.UDPConn
	endpoint tcpip.Endpoint
	queue    *waiter.Queue
	deadline atomic.Pointer[time.Time]
}

func newUDPConn(queue *waiter.Queue, endpoint tcpip.Endpoint) *udpConn {
	return &udpConn{UDPConn: gonet.NewUDPConn(queue, endpoint), endpoint: endpoint, queue: queue}
}

func (l *layer) dialUDP(to netip.AddrPort) (net.Conn, error) {
	var queue waiter.Queue
	endpoint, err := l.NewEndpoint(udp.ProtocolNumber, ipv4.ProtocolNumber, &queue)
	if err != nil {
		return nil, failure("dial", "udp", to, err)
	}
	if err := endpoint.Connect(full(to)); err != nil {
		endpoint.Close()
		return nil, failure("dial", "udp", to, err)
	}
	return newUDPConn(&queue, endpoint), nil
}

func (c *udpConn) SetReadDeadline(t time.Time) error {
	c.deadline.Store(&t)
	return c.UDPConn.SetReadDeadline(t)
}

// AwaitDatagram returns once Read would not block. It follows a deadline that is put off, but not one that is brought forward.
func (c *udpConn) AwaitDatagram() {
	entry, changed := waiter.NewChannelEntry(waiter.ReadableEvents)
	c.queue.EventRegister(&entry)
	defer c.queue.EventUnregister(&entry)
	for c.endpoint.Readiness(waiter.ReadableEvents) == 0 {
		var late <-chan time.Time
		if deadline := c.deadline.Load(); deadline != nil && !deadline.IsZero() {
			if time.Until(*deadline) <= 0 {
				return
			}
			late = time.After(time.Until(*deadline))
		}
		select {
		case <-changed:
		case <-late:
		}
	}
}
