//go:build !linux

package transport

import (
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"

	"qmesh/internal/network/netmon"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

// sendBuffer is small, since an order cannot overtake what the port's one socket already holds.
const sendBuffer = 64 << 10

// readsECN is whether runs of packets come with their TOS.
const readsECN = false

// lans are the machine's, as of the last listLinks.
var lans atomic.Pointer[[]netmon.LAN]

func (p *systemPort) tune() error {
	_, _ = p.Conns[0].SetReadBuffer(socketBuffer), p.Conns[0].SetWriteBuffer(sendBuffer) // smaller ones only cost packets in a burst
	return nil
}

func tuneBeacons(*net.UDPConn) {}

func tuneTCP(string, string, syscall.RawConn) error { return nil }

func runLength([][]byte) int { return 1 }

func (p *systemPort) write(packets [][]byte, way wayOut, _ packet.TOS) error {
	to := way.to
	if packet.LaneOf(packets[0]) <= packet.LeaseLane {
		p.rightOfWay.Lock()
		defer p.rightOfWay.Unlock()
	} else {
		p.rightOfWay.RLock()
		defer p.rightOfWay.RUnlock()
	}
	if lan, ok := p.lanOf(to.Addr()); ok {
		if _, _, err := p.Conns[0].WriteMsgUDPAddrPort(packets[0], leaveBy(lan), to); err == nil { // otherwise the machine may just have left it
			return nil
		}
	}
	_, err := p.Conns[0].WriteToUDPAddrPort(packets[0], to)
	return err
}

// lanOf finds the LAN that a host is on. A packet must name that link, since the routes to a LAN
// with a clinic's numbers lead into the tunnel until its gateway has been reached and has proved itself.
func (p *systemPort) lanOf(host netip.Addr) (netmon.LAN, bool) {
	if known := lans.Load(); known != nil && p.local.Addr().IsUnspecified() {
		if at := slices.IndexFunc(*known, func(lan netmon.LAN) bool { return lan.Own.Contains(host) }); at >= 0 {
			return (*known)[at], true
		}
	}
	return netmon.LAN{}, false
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
	lans.Store(new(netmon.LANs()))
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
