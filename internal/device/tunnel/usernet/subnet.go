package usernet

import (
	"errors"
	"net"
	"net/netip"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"
	"gvisor.dev/gvisor/pkg/waiter"
)

// maxOpening bounds the TCP connections being opened to subnet hosts, and the UDP flows
// that Relay has been given and has not accepted. Relay bounds those that it has.
const maxOpening = 1024

// newSubnetLayer returns a stack that ends every flow, whatever its address, and hands it to Relay.
func (s *Stack) newSubnetLayer() *layer {
	l := s.newLayer()
	must(l.SetPromiscuousMode(nic, true))
	must(l.SetSpoofing(nic, true))
	l.SetTransportProtocolHandler(tcp.ProtocolNumber, tcp.NewForwarder(l.Stack, 0, maxOpening, func(r *tcp.ForwarderRequest) { s.relayTCP(l, r) }).HandlePacket)
	opening := make(chan struct{}, maxOpening)
	l.SetTransportProtocolHandler(udp.ProtocolNumber, udp.NewForwarder(l.Stack, func(r *udp.ForwarderRequest) {
		select {
		case opening <- struct{}{}:
			s.relayUDP(r, sync.OnceFunc(func() { <-opening }))
		default:
		}
	}).HandlePacket)
	return l
}

func target(id stack.TransportEndpointID) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4(id.LocalAddress.As4()), id.LocalPort)
}

// relayTCP completes the handshake only once the host has answered, so that a closed port looks closed.
func (s *Stack) relayTCP(l *layer, r *tcp.ForwarderRequest) {
	accepted := false
	s.cfg.Relay("tcp", target(r.ID()), func() (net.Conn, error) {
		var queue waiter.Queue
		endpoint, err := r.CreateEndpoint(&queue)
		if err != nil {
			return nil, errors.New(err.String())
		}
		accepted = true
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
	c, to := gonet.NewUDPConn(&queue, endpoint), target(r.ID())
	go func() {
		defer opened()
		defer c.Close()
		s.cfg.Relay("udp", to, func() (net.Conn, error) {
			opened()
			return c, nil
		})
	}()
}
