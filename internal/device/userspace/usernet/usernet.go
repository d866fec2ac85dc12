// Package usernet is a TCP/IP stack inside the process, for a daemon without root.
package usernet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/icmp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
)

const (
	nic         = 1
	tcpBuffer   = 512 << 10
	terseBuffer = 16 << 10
	// maxRTO is twice the round trip of a satellite link with full queues. Unbounded,
	// gVisor's timeout starts at 6 s there, and two lost repairs stall a transfer for 18.
	maxRTO   = 3 * time.Second
	retryFor = 15 * time.Minute
)

// Config is what New needs.
type Config struct {
	MTU int
	// Self returns the device's address, which is zero at first and then never changes.
	Self func() netip.Addr
	// Terse is for a server of short messages, and gives each connection the least buffers. gVisor does not count the
	// overhead of a segment that waits to be sent, which can be twenty times its size.
	Terse bool
	// Relay is given each flow to another address, on a goroutine of its own. It
	// calls accept if it can carry the flow, and returns when the flow has ended.
	Relay func(proto string, target netip.AddrPort, accept func() (net.Conn, error))
	// Echo is given each echo request for another address, in one piece. It must not block.
	Echo func(request header.IPv4)

	// clock runs gVisor's timers. Nil is real time.
	clock tcpip.Clock
}

// A Stack costs almost nothing until its first use.
type Stack struct {
	cfg      Config
	wake     chan struct{}
	closed   chan struct{}
	outbox   outbox
	repeater repeater
	budgets  budgets
	// offered holds a segmentHandler for each port that was given to Offer.
	offered sync.Map
	// Read owns this.
	reader reader

	mu    sync.Mutex
	built atomic.Pointer[built]
}

type built struct {
	own  *layer
	self netip.Addr
	// subnets takes the packets for hosts behind this device. It is separate so
	// that a listener on this device's own port never gets their flows.
	subnets *layer
}

// A layer is a gVisor stack with one interface.
type layer struct {
	*stack.Stack
	link    *link
	writers writerCount
	open    register
}

// New returns a stack.
func New(cfg Config) *Stack {
	s := &Stack{cfg: cfg, wake: make(chan struct{}, 1), closed: make(chan struct{})}
	s.repeater.send = s.post
	return s
}

func must(err tcpip.Error) {
	if err != nil {
		panic(err.String()) // the arguments are constant
	}
}

func (s *Stack) newLayer() *layer {
	l := &layer{link: s.newLink(), Stack: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol, icmp.NewProtocol4},
		Clock:              s.cfg.clock,
	})}
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPSACKEnabled(true))))
	send, receive, mostReceived := leastBuffer, leastBuffer, 2*maxWindow
	if s.cfg.Terse {
		send, receive, mostReceived = tcp.MinBufferSize, terseBuffer, terseBuffer
	}
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: receive, Max: mostReceived}))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: send, Max: send}))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRTOOption(maxRTO))))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRetriesOption(retryFor/maxRTO))))
	// With RACK, a burst of loss can leave gVisor repairing one segment for each timeout.
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPRecovery(0))))
	must(l.CreateNIC(nic, l.link))
	l.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: nic})
	return l
}

func (s *Stack) newOwnLayer() *layer {
	l := s.newLayer()
	l.SetTransportProtocolHandler(tcp.ProtocolNumber, func(id stack.TransportEndpointID, packet *stack.PacketBuffer) bool {
		forward, offered := s.offered.Load(id.LocalPort)
		return offered && forward.(segmentHandler)(id, packet)
	})
	return l
}

// ready builds what is missing, and gives the stack its address once there is one.
func (s *Stack) ready(subnets bool) (*built, error) {
	if b := s.built.Load(); b != nil && b.self.IsValid() && (b.subnets != nil || !subnets) {
		return b, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	select {
	case <-s.closed:
		return nil, net.ErrClosed
	default:
	}
	var b built
	if old := s.built.Load(); old != nil {
		b = *old
	} else {
		b.own = s.newOwnLayer()
	}
	if self := s.cfg.Self(); self.IsValid() && !b.self.IsValid() {
		b.self = self
		address := tcpip.ProtocolAddress{Protocol: ipv4.ProtocolNumber, AddressWithPrefix: tcpip.AddrFrom4(self.As4()).WithPrefix()}
		must(b.own.AddProtocolAddress(nic, address, stack.AddressProperties{}))
	}
	if subnets && b.subnets == nil {
		b.subnets = s.newSubnetLayer()
	}
	s.built.Store(&b)
	s.Wake()
	return &b, nil
}

// Dial connects over "tcp" or "udp".
func (s *Stack) Dial(ctx context.Context, proto string, to netip.AddrPort) (net.Conn, error) {
	b, err := s.ready(false)
	if err != nil {
		return nil, err
	}
	switch proto {
	case "tcp":
		return b.own.dialTCP(ctx, to)
	case "udp":
		return b.own.dialUDP(to)
	}
	return nil, fmt.Errorf("%w: protocol %.20q", errors.ErrUnsupported, proto)
}

// orNil keeps a nil pointer out of an interface.
func orNil[T any](v T, err error) (none T, _ error) {
	if err != nil {
		return none, err
	}
	return v, nil
}

// Listen accepts TCP connections.
func (s *Stack) Listen(port uint16) (net.Listener, error) {
	b, err := s.ready(false)
	if err != nil {
		return nil, err
	}
	return b.own.listenTCP(port)
}

// Offer is Config.Relay for one of this device's own TCP ports. Each has its own bounds, so that a service which hangs holds up no other.
func (s *Stack) Offer(port uint16, carry func(accept func() (net.Conn, error))) error {
	b, err := s.ready(false)
	if err != nil {
		return err
	}
	forward := b.own.forwardTCP(func(_ netip.AddrPort, accept func() (net.Conn, error)) { carry(accept) })
	if _, taken := s.offered.LoadOrStore(port, forward); taken {
		return syscall.EADDRINUSE
	}
	return nil
}

// ListenUDP opens a UDP port.
func (s *Stack) ListenUDP(port uint16) (net.PacketConn, error) {
	b, err := s.ready(false)
	if err != nil {
		return nil, err
	}
	return orNil[net.PacketConn](gonet.DialUDP(b.own.Stack, &tcpip.FullAddress{Port: port}, nil, ipv4.ProtocolNumber))
}

// Refresh gives the stack its address, if it is in use and now has one.
func (s *Stack) Refresh() {
	if s.built.Load() != nil {
		_, _ = s.ready(false) // it fails only once closed
	}
}

// Close aborts every connection. Read returns their resets before it fails.
func (s *Stack) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer close(s.closed)
	s.outbox.mu.Lock()
	s.outbox.last = true
	s.outbox.mu.Unlock()
	defer s.repeater.forget(func(netip.Addr) bool { return true })
	if b := s.built.Load(); b != nil {
		b.own.Destroy()
		if b.subnets != nil {
			b.subnets.Destroy()
		}
	}
	return nil
}
