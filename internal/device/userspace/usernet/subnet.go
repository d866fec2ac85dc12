package usernet

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// maxOpening bounds the TCP connections being opened to subnet hosts, and the UDP flows
// that Relay has been given and has not accepted. Relay bounds those that it has.
const maxOpening = 1024

// openingShare is one caller's part of those connections, so that a scan of silent ports holds up nobody else.
const openingShare = maxOpening / 8

// newSubnetLayer returns a stack that ends every flow, whatever its address, and hands it to Relay.
func (s *Stack) newSubnetLayer() *layer {
	l := s.newLayer()
	must(l.SetPromiscuousMode(nic, true))
	must(l.SetSpoofing(nic, true))
	l.SetTransportProtocolHandler(tcp.ProtocolNumber, l.forwardTCP(func(to netip.AddrPort, accept func() (net.Conn, error)) { s.cfg.Relay("tcp", to, accept) }))
	opening := make(chan struct{}, maxOpening)
	l.SetTransportProtocolHandler(udp.ProtocolNumber, udp.NewForwarder(l.Stack, func(r *udp.ForwarderRequest) {
		select {
		case opening <- struct{}{}:
			s.relayUDP(r, sync.OnceFunc(func() { <-opening }))
		default:
		}
	}).HandlePacket)
	l.SetTransportProtocolHandler(header.ICMPv4ProtocolNumber, s.relayEcho)
	return l
}

// relayEcho gets a request once gVisor has put it together. gVisor answers none in a host's name.
func (s *Stack) relayEcho(_ stack.TransportEndpointID, packet *stack.PacketBuffer) bool {
	if request := header.IPv4(slices.Concat(packet.AsSlices()...)); header.ICMPv4(request.Payload()).Type() == header.ICMPv4Echo {
		s.cfg.Echo(request)
	}
	return true
}

func target(id stack.TransportEndpointID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(id.LocalAddress.As4()), id.LocalPort)
}

// A carrier calls accept if it can carry a connection, and returns when that has ended.
type carrier func(to netip.AddrPort, accept func() (net.Conn, error))

// A segmentHandler takes the segments that belong to no connection or listener.
type segmentHandler = func(stack.TransportEndpointID, *stack.PacketBuffer) bool

func (l *layer) forwardTCP(carry carrier) segmentHandler {
	dialling := &dials{byCaller: map[tcpip.Address]int{}}
	return tcp.NewForwarder(l.Stack, leastBuffer, maxOpening, func(r *tcp.ForwarderRequest) { l.relayTCP(r, dialling, carry) }).HandlePacket
}

// relayTCP completes the handshake only once the host has answered, so that a closed port looks closed.
func (l *layer) relayTCP(r *tcp.ForwarderRequest, dialling *dials, carry carrier) {
	dialled, ok := dialling.begin(r.ID().RemoteAddress)
	if !ok {
		r.Complete(false) // the SYN will come again
		return
	}
	defer dialled()
	accepted := false
	carry(target(r.ID()), func() (net.Conn, error) {
		var queue waiter.Queue
		endpoint, err := r.CreateEndpoint(&queue)
		if err != nil {
			return nil, errors.New(err.String())
		}
		accepted = true
		dialled()
		r.Complete(false)
		return l.newConn(&queue, endpoint), nil
	})
	if !accepted {
		r.Complete(true)
	}
}

func (s *Stack) relayUDP(r *udp.ForwarderRequest, opened func()) {
	var queue waiter.Queue
	endpoint, err := r.CreateEndpoint(&queue)
	if err != nil {
		opened()
		return
	}
	c, to := newUDPConn(&queue, endpoint), target(r.ID())
	go func() {
		defer opened()
		defer c.Close()
		s.cfg.Relay("udp", to, func() (net.Conn, error) {
			opened()
			return c, nil
		})
	}()
}

// makeWay ends the TIME_WAIT of a connection whose ports a SYN wants again. gVisor does that only for a listener, and a Forwarder is none.
// One that the program still holds may have bytes to be read, which would go with it. The SYN then has to come again.
func (l *layer) makeWay(ip header.IPv4) {
	segment, ok := segmentOf(ip)
	if !ok || segment.Flags()&(header.TCPFlagSyn|header.TCPFlagAck) != header.TCPFlagSyn {
		return
	}
	id := stack.TransportEndpointID{LocalAddress: ip.DestinationAddress(), LocalPort: segment.DestinationPort(), RemoteAddress: ip.SourceAddress(), RemotePort: segment.SourcePort()}
	old, ok := l.FindTransportEndpoint(header.IPv4ProtocolNumber, tcp.ProtocolNumber, id, nic).(*tcp.Endpoint)
	if ok && old.EndpointState() == tcp.StateTimeWait && !l.open.holds(old) {
		old.Abort()
	}
}

// dials counts the TCP connections being opened for each caller.
type dials struct {
	mu       sync.Mutex
	byCaller map[tcpip.Address]int
}

// begin refuses a caller that has its share.
func (d *dials) begin(caller tcpip.Address) (done func(), ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.byCaller[caller] >= openingShare {
		return nil, false
	}
	d.byCaller[caller]++
	return sync.OnceFunc(func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.byCaller[caller]--; d.byCaller[caller] == 0 {
			delete(d.byCaller, caller)
		}
	}), true
}
