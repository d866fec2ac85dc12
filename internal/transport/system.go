package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/packet"
)

// socketBuffer holds a burst from a thousand peers. The kernel only takes what is in use.
const socketBuffer = 7 << 20

// system is the operating system's Network.
type system struct {
	// endpoint is set if others dial this machine, perhaps at an address that it would not reply from by itself.
	offload, endpoint bool
	nat64             nat64
}

func (*system) ListenTCP(addr netip.AddrPort) (net.Listener, error) {
	listener := net.ListenConfig{KeepAlive: -1, Control: limitUnsent}
	listener.SetMultipathTCP(false)
	return listener.Listen(context.Background(), "tcp", net.TCPAddrFromAddrPort(addr).String())
}

func (n *system) DialTCP(ctx context.Context, addr netip.AddrPort) (net.Conn, error) {
	dialer := net.Dialer{KeepAlive: -1, Control: limitUnsent}
	conn, err := dialer.DialContext(ctx, "tcp", addr.String())
	if translated, ok := n.nat64.detour(addr, err); ok {
		return dialer.DialContext(ctx, "tcp", translated.String())
	}
	return conn, err
}

func (*system) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	return net.DefaultResolver.LookupNetIP(ctx, "ip", host)
}

func (*system) Source(addr netip.AddrPort) netip.Addr {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return netip.Addr{}
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}

func (n *system) ListenUDP(addr netip.AddrPort) (Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	s := &systemSocket{system: n, conns: []*net.UDPConn{conn}, listen: addr.Addr(), local: conn.LocalAddr().(*net.UDPAddr).AddrPort()}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if err := s.tune(); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	for _, conn := range s.conns { // smaller buffers only cost packets in a burst
		growBuffers(conn)
	}
	return s, nil
}

type systemSocket struct {
	*system
	platform
	// conns share one port. There is one for each lane, where the system can sort packets among them.
	conns  []*net.UDPConn
	listen netip.Addr
	local  netip.AddrPort
	// everyone holds the broadcast addresses that Prefixes last found.
	everyone atomic.Pointer[[]netip.Addr]
	ctx      context.Context
	cancel   context.CancelFunc
}

func (s *systemSocket) Port() uint16 { return s.local.Port() }

func (s *systemSocket) Close() (err error) {
	s.cancel()
	for _, conn := range s.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (s *systemSocket) Send(data []byte, to netip.AddrPort) {
	if translated, ok := s.nat64.detour(to, s.write([][]byte{data}, to)); ok {
		_ = s.write([][]byte{data}, translated) // any error is a lost datagram
	}
}

func (s *systemSocket) Serve(r Receiver) {
	var readers sync.WaitGroup
	defer readers.Wait()
	if !s.listen.IsLoopback() {
		readers.Go(func() { watchAddrs(s.ctx, r.Moved) })
		// Given a multicast address, the net package binds the wildcard and shares the
		// port. A family that the machine lacks fails here, and is done without.
		for network, group := range map[string]net.IP{"udp4": net.IPv4allsys, "udp6": net.IPv6linklocalallnodes} {
			if conn, err := net.ListenUDP(network, &net.UDPAddr{IP: group, Port: BeaconPort}); err == nil {
				context.AfterFunc(s.ctx, func() { conn.Close() })
				readers.Go(func() { s.read(conn, make([]byte, 256), beaconsOnly{r}) })
			}
		}
	}
	for _, conn := range s.conns {
		readers.Go(func() { s.read(conn, make([]byte, largeBuffer), r) })
	}
}

type beaconsOnly struct{ Receiver }

func (b beaconsOnly) Receive(data []byte, segment int, from netip.AddrPort) {
	if packet.TypeOf(data) == packet.Beacon {
		b.Receiver.Receive(data, segment, from)
	}
}

func (s *systemSocket) read(conn *net.UDPConn, buf []byte, r Receiver) {
	for control := make([]byte, 128); ; {
		n, controlLen, _, from, err := conn.ReadMsgUDPAddrPort(buf, control)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err == nil:
			from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
			r.Receive(buf[:n], s.readControl(control[:controlLen], n, from), s.nat64.origin(from))
		}
	}
}

// Broadcast sends from the main socket, so that the source address is the one to reply to.
func (s *systemSocket) Broadcast(data []byte) {
	if everyone := s.everyone.Load(); everyone != nil {
		for _, addr := range *everyone {
			_ = s.write([][]byte{data}, netip.AddrPortFrom(addr, BeaconPort))
		}
	}
}

func (s *systemSocket) Prefixes() (all []netip.Prefix) {
	var everyone []netip.Addr
	interfaces, _ := net.Interfaces() // none is the right answer to an error
	for _, ifc := range interfaces {
		if ifc.Flags&net.FlagRunning == 0 || ifc.Flags&net.FlagLoopback != 0 {
			continue
		}
		prefixes := s.prefixesOf(ifc)
		all = append(all, prefixes...)
		if ifc.Flags&net.FlagBroadcast == 0 || len(prefixes) == 0 {
			continue
		}
		// One family is enough on each link.
		if i := slices.IndexFunc(prefixes, func(p netip.Prefix) bool { return p.Addr().Is4() && p.Bits() < 31 }); i >= 0 {
			last := prefixes[i].Addr().As4()
			for j, mask := range net.CIDRMask(prefixes[i].Bits(), 32) {
				last[j] |= ^mask
			}
			everyone = append(everyone, netip.AddrFrom4(last))
		} else {
			everyone = append(everyone, netip.IPv6LinkLocalAllNodes().WithZone(ifc.Name))
		}
	}
	s.everyone.Store(&everyone)
	s.nat64.setPrefixes(all)
	return all
}

func (s *systemSocket) prefixesOf(ifc net.Interface) (prefixes []netip.Prefix) {
	addrs, _ := ifc.Addrs()
	for _, addr := range addrs {
		p, err := netip.ParsePrefix(addr.String())
		if err == nil && (!s.listen.IsValid() || s.listen.IsUnspecified() || s.listen == p.Addr()) {
			prefixes = append(prefixes, p)
		}
	}
	return prefixes
}

// pollAddrs is for systems that do not announce changes of address.
func pollAddrs(ctx context.Context, moved func()) {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			moved()
		}
	}
}
