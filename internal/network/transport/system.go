package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/time/rate"

	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/netmon"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/udp"
)

// system is the operating system's Network. It serves one Socket.
type system struct {
	// endpoint is set if others dial this machine, perhaps at an address that it would not reply from by itself.
	endpoint bool
	noDSCP   bool
	host     hostWatch
	nat64    nat64
	proxy    *webProxy
	// view may be nil.
	view func() *view.View
	// newSorter lets tests on Linux run what other systems do.
	newSorter func(*udp.Conn, uint32) *Sorter
}

func newSystem(endpoint bool, logger *slog.Logger) *system {
	proxy, err := newWebProxy(httpproxy.FromEnvironment(), logger)
	if err != nil { // a device that did not start would miss removals
		logger.Warn("not using a proxy", "cause", err)
	}
	n := &system{endpoint: endpoint, host: hostWatch{dials: newDialler()}, proxy: proxy, newSorter: NewSorter}
	n.nat64.lookUp = net.DefaultResolver.LookupNetIP
	proxy.isLocal = func(addr netip.Addr) bool { return n.host.now().isLocal(addr.Unmap()) }
	return n
}

func (*system) ListenTCP(addr netip.AddrPort) (net.Listener, error) {
	listener := net.ListenConfig{KeepAlive: -1, Control: tuneTCP}
	listener.SetMultipathTCP(false)
	return listener.Listen(context.Background(), "tcp", net.TCPAddrFromAddrPort(addr).String())
}

var errInMesh = errors.New("that is a member's mesh address")

func (n *system) DialTCP(ctx context.Context, to directory.Target) (net.Conn, error) {
	if n.isMembers(to.Addr.Addr(), n.host.now()) { // the guards let this dial past them too
		return nil, errInMesh
	}
	conn, err := n.proxy.dial(ctx, to, n.host.dials.dial)
	if translated, ok := n.nat64.detour(to.Addr, err); ok {
		to.Addr = translated
		return n.proxy.dial(ctx, to, n.host.dials.dial)
	}
	return conn, err
}

func (n *system) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	return n.proxy.resolve(ctx, host, netmon.LookupIP)
}

func (*system) Source(addr netip.AddrPort) netip.Addr {
	return routeTo(addr.Addr(), netip.Addr{}).source
}

func (n *system) ListenUDP(addr netip.AddrPort) (Socket, error) {
	s := &systemSocket{system: n, listen: addr.Addr(), copies: rate.NewLimiter(rate.Every(copyEvery), copyBurst)}
	var err error
	if s.main, err = s.openPort(addr.Port()); err != nil {
		return nil, err
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.main.proved.Store(true)
	s.latest.Store(s.main)
	n.host.start(s.listen, n.nat64.setPrefixes)
	return s, nil
}

// A systemSocket is the device's port, and the spare ones that stand in for it where it gets no answers.
type systemSocket struct {
	*system
	spares
	listen  netip.Addr
	main    *systemPort
	remotes remotes
	copies  *rate.Limiter
	readers sync.WaitGroup
	ctx     context.Context
	cancel  context.CancelFunc
}

func (s *systemSocket) Port() uint16 { return s.main.local.Port() }

func (s *systemSocket) Prefixes() []netip.Prefix { return s.host.now().prefixes }

func (s *systemSocket) Close() error {
	s.cancel()
	return s.main.close()
}

func (s *systemSocket) Send(data []byte, to netip.AddrPort) {
	s.sendOne(data, to, 0)
}

func (s *systemSocket) sendOne(data []byte, to netip.AddrPort, tos packet.TOS) {
	s.retry(data, to, tos, s.write([][]byte{data}, to, tos))
}

func (s *systemSocket) retry(data []byte, to netip.AddrPort, tos packet.TOS, err error) {
	if translated, ok := s.nat64.detour(to, err); ok {
		_ = s.write([][]byte{data}, translated, tos) // any error is a lost datagram
	}
}

// SendEach hands the kernel in one call each run of datagrams that leave by one socket and need nothing else.
func (s *systemSocket) SendEach(datagrams []udp.Datagram) {
	var conn *udp.Conn
	run := make([]udp.Datagram, 0, len(datagrams))
	for _, d := range datagrams {
		switch way := s.wayOut(d.Data, d.To); {
		case !way.plain(), runtime.GOOS != "linux": // no other system takes several at once
			s.retry(d.Data, d.To, 0, s.depart(way, [][]byte{d.Data}, 0))
		case way.port.connFor(d.Data) == conn:
			run = append(run, d)
		default:
			s.sendRun(conn, run)
			conn, run = way.port.connFor(d.Data), append(run[:0], d)
		}
	}
	s.sendRun(conn, run)
}

func (s *systemSocket) sendRun(conn *udp.Conn, run []udp.Datagram) {
	for len(run) > 0 {
		sent, err := conn.Send(run...)
		if err == nil {
			return
		}
		s.retry(run[sent].Data, run[sent].To, 0, err)
		run = run[sent+1:]
	}
}

// SendBatch hands the kernel each run of equal packets in one call. That fails on an
// interface with no checksum offload or a smaller MTU.
func (s *systemSocket) SendBatch(packets [][]byte, to netip.AddrPort, tos packet.TOS) {
	for len(packets) > 0 {
		n := runLength(packets)
		if n == 1 || s.write(packets[:n], to, tos) != nil {
			for _, data := range packets[:n] {
				s.sendOne(data, to, tos)
			}
		}
		packets = packets[n:]
	}
}

// Broadcast sends from the main port, so that the source address is the one to reply to.
func (s *systemSocket) Broadcast(data []byte) {
	for _, addr := range s.host.now().everyone {
		_ = s.main.write([][]byte{data}, wayOut{to: netip.AddrPortFrom(addr, BeaconPort)}, 0)
	}
}

func (s *systemSocket) Serve(r Receiver) {
	s.serve(s.main, r)
	if !s.listen.IsLoopback() {
		s.readers.Go(func() { s.host.monitor.Follow(s.ctx, func() bool { return s.host.scan(r.Moved) }) })
		s.hearBeacons(r)
		s.allowSpares(r)
	}
	<-s.ctx.Done()
	s.allowSpares(nil)
	s.readers.Wait()
}

// hearBeacons does without a family that the machine lacks.
func (s *systemSocket) hearBeacons(r Receiver) {
	for network, group := range map[string]net.IP{"udp4": net.IPv4allsys, "udp6": net.IPv6linklocalallnodes} {
		// Given a multicast address, the net package binds the wildcard and shares the port.
		conn, err := net.ListenUDP(network, &net.UDPAddr{IP: group, Port: BeaconPort})
		if err != nil {
			continue
		}
		tuneBeacons(conn)
		context.AfterFunc(s.ctx, func() { conn.Close() })
		s.readers.Go(func() {
			readUDP(udp.Wrap(conn), 256, func(d datagram) {
				if packet.TypeOf(d.data) != packet.Beacon {
					return
				}
				if !s.host.now().own[d.from.Addr().WithZone("")] { // a broadcast comes back to its sender
					s.host.heardOn(d.at.link, r.Moved)
				}
				r.Receive(d.data, d.segment, d.from)
			})
		})
	}
}
