package proxy

import (
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A port is a socket that answers from the address at which it was called. One that is bound
// to every address would otherwise answer from the first, and a connected caller drops that.
type port struct {
	net.PacketConn
	// wild is the same socket, if it is the kernel's and bound to every address.
	wild    *net.UDPConn
	control []byte
}

func openPort(c net.PacketConn) *port {
	p := &port{PacketConn: c}
	if udp, ok := c.(*net.UDPConn); ok && addrPort(c.LocalAddr()).Addr().Unmap().IsUnspecified() {
		// A socket may lack either family, and some systems tell of neither.
		err4, err6 := ipv4.NewPacketConn(udp).SetControlMessage(ipv4.FlagDst, true), ipv6.NewPacketConn(udp).SetControlMessage(ipv6.FlagDst, true)
		if err4 == nil || err6 == nil {
			p.wild, p.control = udp, append(ipv4.NewControlMessage(ipv4.FlagDst), ipv6.NewControlMessage(ipv6.FlagDst)...)
		}
	}
	return p
}

// read also returns the address that was called, if the socket has several. It is for one goroutine.
func (p *port) read(buf []byte) (n int, sender net.Addr, called netip.Addr, err error) {
	if p.wild == nil {
		n, sender, err = p.ReadFrom(buf)
		return n, sender, called, err
	}
	n, size, _, sender, err := p.wild.ReadMsgUDP(buf, p.control)
	if err != nil {
		return 0, nil, called, err
	}
	if v4, v6 := new(ipv4.ControlMessage), new(ipv6.ControlMessage); v4.Parse(p.control[:size]) == nil && v4.Dst != nil {
		called, _ = netip.AddrFromSlice(v4.Dst)
	} else if v6.Parse(p.control[:size]) == nil {
		called, _ = netip.AddrFromSlice(v6.Dst)
	}
	return n, sender, called.Unmap(), nil
}

// answer leaves the source to the kernel if the address that was called can be none, as a broadcast's.
func (p *port) answer(reply []byte, sender net.Addr, called netip.Addr) {
	if called.IsValid() {
		source := (&ipv6.ControlMessage{Src: called.AsSlice()}).Marshal()
		if called.Is4() {
			source = (&ipv4.ControlMessage{Src: called.AsSlice()}).Marshal()
		}
		if _, _, err := p.wild.WriteMsgUDP(reply, source, sender.(*net.UDPAddr)); err == nil {
			return
		}
	}
	_, _ = p.WriteTo(reply, sender)
}
