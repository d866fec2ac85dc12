//go:build !linux

package transport

import (
	"errors"
	"net"
	"net/netip"
	"syscall"

	"qmesh/internal/network/udp"
)

func (p *systemPort) tune() error {
	_, _ = p.Conns[0].SetReadBuffer(socketBuffer), p.Conns[0].SetWriteBuffer(socketBuffer) // smaller ones only cost packets in a burst
	return nil
}

func tuneBeacons(*net.UDPConn) {}

func tuneTCP(string, string, syscall.RawConn) error { return nil }

func runLength([][]byte) int { return 1 }

func (p *systemPort) write(packets [][]byte, _ netip.Addr, to netip.AddrPort) error {
	_, err := p.Conns[0].WriteToUDPAddrPort(packets[0], to)
	return err
}

func (*datagram) readControl([]byte) {}

func awaitRoom(net.Conn) {}

func hungUp(net.Conn) bool { return false }

// routeTo connects a socket and sends nothing. It cannot tell the link, so every link has the index zero.
func routeTo(to, _ netip.Addr) hostRoute {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, DefaultPort)))
	if err != nil {
		return hostRoute{}
	}
	defer conn.Close()
	return hostRoute{source: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()}
}

func listLinks() (links []hostLink, err error) {
	interfaces, err := net.Interfaces()
	for _, ifc := range interfaces {
		if ifc.Flags&(net.FlagRunning|net.FlagLoopback) != net.FlagRunning {
			continue
		}
		l := hostLink{name: ifc.Name, broadcast: ifc.Flags&net.FlagBroadcast != 0}
		addrs, _ := ifc.Addrs() // it has just gone
		for _, addr := range addrs {
			if p, err := netip.ParsePrefix(addr.String()); err == nil {
				l.prefixes = append(l.prefixes, p)
			}
		}
		links = append(links, l)
	}
	return links, err
}

// shareInKernel returns conn alone, since only Linux can sort one port's packets among several sockets.
func shareInKernel(conn *udp.Conn, _ program) []*udp.Conn { return []*udp.Conn{conn} }

func attach(*udp.Conn, program) error { return errors.ErrUnsupported }
