// Package resolver carries DNS queries to package names: this device's, from inside the tunnel or from a local port, and those of stock phones.
package resolver

import (
	"context"
	"net"
	"slices"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/names"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/userspace/proxy"
	"qmesh/internal/device/userspace/usernet"
)

// maxOwnStreams bounds the TCP connections from this device's own programs.
const maxOwnStreams = 256

// A Resolver answers at the resolver's address. Few devices ever ask by TCP, so the network stack for that is built by the first segment.
type Resolver struct {
	ctx     context.Context
	view    func() *view.View
	mtu     int
	deliver func(buf []byte)

	once    sync.Once
	streams *streams // nil if Close came first

	mu   sync.Mutex
	open []net.Conn
}

// New returns a resolver that gives its answers to deliver, as packets behind headroom.
func New(ctx context.Context, view func() *view.View, mtu int, deliver func(buf []byte)) *Resolver {
	return &Resolver{ctx: ctx, view: view, mtu: mtu, deliver: deliver}
}

// Take takes a packet from this device to the resolver's address, and reports
// whether it was one. No socket listens there, so nothing outside the device can ask.
func (r *Resolver) Take(v *view.View, packet []byte) bool {
	self, admitted := v.Member(v.Self)
	if !admitted {
		return false
	}
	h, address := header.IPv4(packet), policy.PoolOf(v.Roster, self).Resolver()
	if ippacket.Addr(h.SourceAddress()) != self.Addr || ippacket.Addr(h.DestinationAddress()) != address {
		return false
	}
	if h.Protocol() == policy.TCP {
		r.once.Do(func() { r.streams = serveStreams(r.ctx, address, r.mtu, r.deliver, r.serveStream) })
		r.streams.take(packet)
		return true
	}
	body, ok := ippacket.Payload(packet, policy.UDP, header.UDPMinimumSize)
	if !ok || header.UDP(body).DestinationPort() != names.Port {
		return false
	}
	if answer := names.Answer(v, header.UDP(body).Payload()); answer != nil {
		r.deliver(replyTo(h, answer))
	}
	return true
}

// replyTo returns the datagram that answers another, behind headroom.
func replyTo(request header.IPv4, answer []byte) []byte {
	buf, reply, sum := ippacket.NewReply(request, header.UDPMinimumSize+len(answer))
	header.UDP(reply).Encode(&header.UDPFields{SrcPort: names.Port, DstPort: header.UDP(request.Payload()).SourcePort(), Length: uint16(len(reply))})
	copy(reply[header.UDPMinimumSize:], answer)
	header.UDP(reply).SetChecksum(^checksum.Checksum(reply, sum))
	return buf
}

func (r *Resolver) answer(query []byte) []byte { return names.Answer(r.view(), query) }

// serveStream makes room by ending the oldest connection, since nothing tells one user's from another's.
func (r *Resolver) serveStream(c net.Conn) {
	r.mu.Lock()
	if r.open = append(r.open, c); len(r.open) > maxOwnStreams {
		usernet.Drain(r.open[0], 0)
		r.open = slices.Delete(r.open, 0, 1)
	}
	r.mu.Unlock()
	converse(r.ctx, c, r.answer)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.open = slices.DeleteFunc(r.open, func(other net.Conn) bool { return other == c })
}

// Close ends the conversations over TCP.
func (r *Resolver) Close() {
	r.once.Do(func() {})
	r.streams.close()
}

// Listen opens one of this machine's own addresses, for UDP and TCP. serve answers there until the resolver's context ends.
func (r *Resolver) Listen(address string) (serve func(), _ error) {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	l, err := net.Listen("tcp", c.LocalAddr().String())
	if err != nil {
		c.Close()
		return nil, err
	}
	return func() {
		var running sync.WaitGroup
		running.Go(func() { names.Serve(c, r.view) })
		running.Go(func() {
			proxy.AcceptAll(r.ctx, l, func(c net.Conn) {
				if c.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
					names.Converse(r.ctx, c, r.answer)
				}
			})
		})
		<-r.ctx.Done()
		c.Close()
		l.Close()
		running.Wait()
	}, nil
}
