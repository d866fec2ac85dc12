package tunnel

import (
	"net"
	"net/netip"
	"sync"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/policy"
	"qmesh/internal/core/view"
	"qmesh/internal/device/names"
	"qmesh/internal/device/tunnel/proxy"
	"qmesh/internal/device/tunnel/usernet"
)

// A resolver is the TCP side of the name server at the resolver's address. Few
// devices ever use it, so its network stack is built by the first segment.
type resolver struct {
	once    sync.Once
	stack   *usernet.Stack // nil if the tunnel closed first
	running sync.WaitGroup
}

// serveNames takes a packet from this device to the resolver's address, and reports
// whether it was one. No socket listens there, so nothing outside the device can ask.
func (t *Tunnel) serveNames(v *view.View, packet []byte) bool {
	self, admitted := v.Member(v.Self)
	if !admitted {
		return false
	}
	h, address := header.IPv4(packet), policy.PoolOf(v.Roster, self).Resolver()
	if ip(h.SourceAddress()) != self.Addr || ip(h.DestinationAddress()) != address {
		return false
	}
	if h.Protocol() == policy.TCP {
		t.resolver.once.Do(func() { t.startResolver(address) })
		if t.resolver.stack != nil {
			_, _ = t.resolver.stack.Write([][]byte{append(make([]byte, headroom), packet...)}, headroom) // it fails only once closed
		}
		return true
	}
	body, ok := payload(packet, policy.UDP, header.UDPMinimumSize)
	if !ok || header.UDP(body).DestinationPort() != names.Port {
		return false
	}
	if answer := names.Answer(v, header.UDP(body).Payload()); answer != nil {
		buf, reply, sum := newReply(h, header.UDPMinimumSize+len(answer))
		header.UDP(reply).Encode(&header.UDPFields{SrcPort: names.Port, DstPort: header.UDP(body).SourcePort(), Length: uint16(len(reply))})
		copy(reply[header.UDPMinimumSize:], answer)
		header.UDP(reply).SetChecksum(^checksum.Checksum(reply, sum))
		t.deliver(buf)
	}
	return true
}

func (t *Tunnel) startResolver(address netip.Addr) {
	r := &t.resolver
	r.stack = usernet.New(usernet.Config{MTU: t.cfg.MTU, Self: func() netip.Addr { return address }})
	l, _ := r.stack.Listen(names.Port) // a new stack has every port free
	r.running.Go(func() { proxy.AcceptAll(t.ctx, l, func(c net.Conn) { names.Converse(t.ctx, c, t.cfg.View) }) })
	r.running.Go(func() {
		defer l.Close()
		for buf, size := make([]byte, headroom+t.cfg.MTU), []int{0}; ; {
			n, err := r.stack.Read([][]byte{buf}, size, headroom)
			if err != nil {
				return
			}
			if n > 0 {
				t.deliver(buf[:headroom+size[0]])
			}
		}
	})
}

func (r *resolver) close() {
	r.once.Do(func() {})
	if r.stack != nil {
		r.stack.Close()
	}
	r.running.Wait()
}

// openResolver also answers this machine at one of its own addresses, by UDP and TCP.
func (t *Tunnel) openResolver(address string) error {
	c, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	t.run(c, func() { names.Serve(c, t.cfg.View) })
	l, err := net.Listen("tcp", c.LocalAddr().String())
	if err != nil {
		return err
	}
	t.run(l, func() {
		proxy.AcceptAll(t.ctx, l, func(c net.Conn) {
			if c.RemoteAddr().(*net.TCPAddr).IP.IsLoopback() {
				names.Converse(t.ctx, c, t.cfg.View)
			}
		})
	})
	return nil
}
