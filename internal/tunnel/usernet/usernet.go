// Package usernet is a TCP/IP stack inside the process, for a daemon without root.
package usernet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
)

const (
	nic = 1
	// queued is the number of packets that wait for Read. TCP's buffers are
	// sized so that a few busy connections fit.
	queued    = 4096
	tcpBuffer = 512 << 10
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
	// Relay is given each flow to another address, on a goroutine of its own. It
	// calls accept if it can carry the flow, and returns when the flow has ended.
	Relay func(proto string, target netip.AddrPort, accept func() (net.Conn, error))
	// Echo is lent each ICMP packet for another address. It must not block.
	Echo func(packet []byte)
}

// A Stack costs almost nothing until its first use.
type Stack struct {
	cfg    Config
	wake   chan struct{}
	closed chan struct{}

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
	link    *channel.Endpoint
	writers census
	open    register
}

// New returns a stack.
func New(cfg Config) *Stack {
	return &Stack{cfg: cfg, wake: make(chan struct{}, 1), closed: make(chan struct{})}
}

func must(err tcpip.Error) {
	if err != nil {
		panic(err.String()) // the arguments are constant
	}
}

func (s *Stack) newLayer() *layer {
	l := &layer{link: channel.New(queued, uint32(s.cfg.MTU), ""), Stack: stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})}
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPSACKEnabled(true))))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: tcpBuffer, Max: tcpBuffer}))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, &tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: tcpBuffer, Max: tcpBuffer}))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRTOOption(maxRTO))))
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPMaxRetriesOption(retryFor/maxRTO))))
	// With RACK, a burst of loss can leave gVisor repairing one segment for each timeout.
	must(l.SetTransportProtocolOption(tcp.ProtocolNumber, new(tcpip.TCPRecovery(0))))
	l.link.AddNotify(s)
	must(l.CreateNIC(nic, l.link))
	l.AddRoute(tcpip.Route{Destination: header.IPv4EmptySubnet, NIC: nic})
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
		b.own = s.newLayer()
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
		return orNil[net.Conn](gonet.DialUDP(b.own.Stack, nil, new(full(to)), ipv4.ProtocolNumber))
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

// Read waits for a packet that the stack sends, or for Wake.
func (s *Stack) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	if packet := s.next(); packet != nil {
		defer packet.DecRef()
		sizes[0] = 0
		for _, part := range packet.AsSlices() {
			sizes[0] += copy(bufs[0][offset+sizes[0]:], part)
		}
		return 1, nil
	}
	select {
	case <-s.wake:
		return 0, nil
	case <-s.closed:
		return 0, os.ErrClosed
	}
}

func (s *Stack) next() *stack.PacketBuffer {
	b := s.built.Load()
	if b == nil {
		return nil
	}
	if packet := b.own.link.Read(); packet != nil || b.subnets == nil {
		return packet
	}
	return b.subnets.link.Read()
}

// Wake makes Read return.
func (s *Stack) Wake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// WriteNotify implements channel.Notification.
func (s *Stack) WriteNotify() { s.Wake() }

// Write hands the stack IPv4 packets that the gate has passed.
func (s *Stack) Write(bufs [][]byte, offset int) (int, error) {
	for _, buf := range bufs {
		b, err := s.ready(false)
		if err != nil {
			return 0, err
		}
		h, l := header.IPv4(buf[offset:]), b.own
		if netip.AddrFrom4(h.DestinationAddress().As4()) != b.self {
			// gVisor would answer an echo in the host's name, whether or not the host is there.
			if h.TransportProtocol() == header.ICMPv4ProtocolNumber {
				s.cfg.Echo(h)
				continue
			}
			if b, err = s.ready(true); err != nil {
				return 0, err
			}
			l = b.subnets
		}
		packet := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(h)})
		l.link.InjectInbound(ipv4.ProtocolNumber, packet)
		packet.DecRef()
	}
	return len(bufs), nil
}

// BatchSize is 1, since Read returns one packet at a time.
func (s *Stack) BatchSize() int { return 1 }

// Close aborts every connection.
func (s *Stack) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.closed)
	if b := s.built.Load(); b != nil {
		b.own.Destroy()
		if b.subnets != nil {
			b.subnets.Destroy()
		}
	}
	return nil
}
