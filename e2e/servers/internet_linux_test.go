package servers

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"

	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
)

const (
	// The whole round trip is spent on the way out of a client, which halves the timers.
	roundTrip, jitter, loss = 60 * time.Millisecond, 20 * time.Millisecond, 0.01
	// So many real ports carry the hosts' datagrams to and from the server.
	ports, firstPort = 32, 20000
)

var (
	serverAddr = netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), transport.DefaultPort)
	// carrier holds the other hosts' addresses.
	carrier = netip.MustParsePrefix("198.18.0.0/15")
)

// addressOf is where a host is seen, after some changes of address. Only a hub keeps its own.
func addressOf(host int, changes int32) netip.AddrPort {
	if host < hubs {
		changes = 0
	}
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18 + byte(changes%2), byte((host + 1) >> 8), byte(host + 1)}), uint16(firstPort+host%ports))
}

// An internet joins the hosts to each other in memory, and to the server by real sockets.
type internet struct {
	hosts   []*host
	changes atomic.Int32
	// beyondData counts the server's datagrams that are no report.
	beyondData atomic.Int64
}

func newInternet(hosts int) *internet {
	n := &internet{}
	var conns []*ipv4.PacketConn
	for i := range ports {
		conn := must(net.ListenUDP("udp4", &net.UDPAddr{Port: firstPort + i}))
		check(must(conn.SyscallConn()).Control(func(fd uintptr) { // SetReadBuffer stops at rmem_max
			check(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUFFORCE, 4<<20))
		}))
		conns = append(conns, ipv4.NewPacketConn(conn))
		check(conns[i].SetControlMessage(ipv4.FlagDst, true))
	}
	for i := range hosts {
		n.hosts = append(n.hosts, &host{net: n, index: i, conn: conns[i%ports]})
	}
	for i, conn := range conns {
		go n.read(conn, uint16(firstPort+i))
	}
	return n
}

func (n *internet) renumber() { n.changes.Add(1) }

func (n *internet) read(conn *ipv4.PacketConn, port uint16) {
	for buf := make([]byte, 1<<16); ; {
		size, control, _, err := conn.ReadFrom(buf)
		check(err)
		to, _ := netip.AddrFromSlice(control.Dst.To4())
		n.beyondData.Add(1)
		n.deliver(buf[:size], serverAddr, netip.AddrPortFrom(to, port))
	}
}

func (n *internet) deliver(data []byte, from, to netip.AddrPort) {
	ip := to.Addr().As16()
	i := int(ip[14])<<8 + int(ip[15]) - 1
	if i < 0 || i >= len(n.hosts) || to != addressOf(i, n.changes.Load()) {
		return
	}
	if r := n.hosts[i].receiver.Load(); r != nil && !n.hosts[i].loses() {
		(*r).Receive(data, len(data), from)
	}
}

// A host is a transport.Network, and its one Socket.
type host struct {
	net      *internet
	index    int
	conn     *ipv4.PacketConn
	receiver atomic.Pointer[transport.Receiver]
}

func (h *host) loses() bool { return h.index >= hubs && rand.Float64() < loss }

func (h *host) Send(data []byte, to netip.AddrPort) {
	if h.loses() {
		return
	}
	data, from, delay := bytes.Clone(data), addressOf(h.index, h.net.changes.Load()), time.Millisecond
	if h.index >= hubs {
		delay = roundTrip + rand.N(jitter)
	}
	time.AfterFunc(delay, func() {
		if to != serverAddr {
			h.net.deliver(data, from, to)
			return
		}
		if p := packet.Parse(data, nil); p.Type != packet.Tunnel || p.Keepalive() {
			h.net.beyondData.Add(1)
		}
		_, _ = h.conn.WriteTo(data, &ipv4.ControlMessage{Src: from.Addr().AsSlice()}, net.UDPAddrFromAddrPort(to)) // the server may be down
	})
}

func (h *host) SendBatch(packets [][]byte, to netip.AddrPort, _ packet.TOS) {
	for _, data := range packets {
		h.Send(data, to)
	}
}

func (h *host) SendEach(datagrams []udp.Datagram) {
	for _, d := range datagrams {
		h.Send(d.Data, d.To)
	}
}

func (h *host) Prefixes() []netip.Prefix {
	if h.index < hubs {
		return []netip.Prefix{netip.PrefixFrom(addressOf(h.index, 0).Addr(), 32)}
	}
	return []netip.Prefix{netip.MustParsePrefix("192.168.1.2/24")}
}

func (h *host) ListenUDP(netip.AddrPort) (transport.Socket, error) { return h, nil }
func (h *host) Serve(r transport.Receiver)                         { h.receiver.Store(&r) }
func (h *host) Source(netip.AddrPort) netip.Addr                   { return h.Prefixes()[0].Addr() }
func (h *host) Broadcast([]byte)                                   {}
func (h *host) Port() uint16                                       { return transport.DefaultPort }
func (h *host) Close() error                                       { return nil }

func (h *host) ListenTCP(netip.AddrPort) (net.Listener, error) { return deaf{}, nil }

func (h *host) DialTCP(context.Context, directory.Target) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}

func (h *host) Resolve(context.Context, string) ([]netip.Addr, error) {
	return nil, errors.ErrUnsupported
}

// deaf is a listener that nobody calls.
type deaf struct{ net.Listener }

func (deaf) Accept() (net.Conn, error) { select {} }
