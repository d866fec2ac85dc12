package wan

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"qmesh/internal/base/batch"
	wirepacket "qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
	"qmesh/internal/proof/lab/mapped"
)

// A host is one daemon's side of the network.
type host struct {
	table *table
	index int

	mu      sync.Mutex
	random  *rand.Rand
	lastDue [2]time.Time
	nat     nat
	// listeners holds the invented TCP ports, which share one real listener.
	listeners map[uint16]*listener
	acceptor  net.Listener

	listenReal func(netip.AddrPort) (net.Listener, error)
	dialReal   func(context.Context, netip.AddrPort) (net.Conn, error)
}

// Attach returns the network for one host of the WAN that was created in dir.
func Attach(dir string, index int) (transport.Network, error) {
	t, err := mapTable(dir, false)
	if err != nil {
		return nil, err
	}
	if t.version != tableVersion || index < 0 || index >= MaxHosts || t.host(index).port == 0 {
		return nil, errors.Join(fmt.Errorf("the network in %s has no host %d", dir, index), mapped.Close(t))
	}
	return newHost(t, index), nil
}

func newHost(t *table, index int) *host {
	return &host{
		table: t, index: index, random: rand.New(rand.NewPCG(t.seed, uint64(index))), listeners: map[uint16]*listener{},
		listenReal: func(addr netip.AddrPort) (net.Listener, error) { return net.Listen("tcp4", addr.String()) },
		dialReal: func(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp4", to.String())
		},
	}
}

func (h *host) locate() (place, *Site) {
	p := h.table.placeOf(h.index)
	return p, h.table.settingsOf(p.site())
}

// Resolve fails, since the lab has no DNS.
func (*host) Resolve(_ context.Context, name string) ([]netip.Addr, error) {
	return nil, &net.DNSError{Err: "the lab has no DNS", Name: name, IsNotFound: true}
}

// Source is never asked, since a host of the lab is on one network.
func (*host) Source(netip.AddrPort) netip.Addr { return netip.Addr{} }

func (h *host) ListenUDP(addr netip.AddrPort) (transport.Socket, error) {
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(h.table.host(h.index).real()))
	if err != nil {
		return nil, err
	}
	s := &socket{host: h, Sorter: transport.NewSorter(udp.Wrap(conn), headerSize), port: cmp.Or(addr.Port(), Listen.Port())}
	s.sendReal = s.Conns[0].Send
	for _, conn := range s.Conns {
		if err = errors.Join(conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)); err != nil {
			return nil, errors.Join(err, s.Close())
		}
	}
	return s, nil
}

const socketBuffer = 4 << 20

// A real datagram starts with its stage, its invented source and destination, and
// the microseconds that it has yet to spend on the sender's uplink. With that, a full
// WireGuard packet still fits a real MTU of 1500.
const headerSize = 1 + 2*packedSize + 4

// A stage is how far a packet has come.
type stage uint8

const (
	onLAN stage = iota
	broadcast
	atUplink
	atNAT
)

type packet struct {
	stage    stage
	from, to netip.AddrPort
	data     []byte
	due      time.Time
	// wire is its emulated delay so far, and unread how long it lay in the real socket.
	wire, unread time.Duration
}

// A Timer is a Receiver that also takes how long a removal's packet spent on the emulated wire, and how long past that it waited to be read.
type Timer interface {
	ReceiveTimed(data []byte, from netip.AddrPort, wire, late time.Duration)
}

type socket struct {
	*host
	*transport.Sorter
	port     uint16
	sendReal func(...udp.Datagram) (int, error)
}

// A lane is the reader of one of the Sorter's sockets.
type lane struct {
	*socket
	removals bool
	// waiting holds the packets in flight to it, soonest first.
	waiting  []packet
	deadline time.Time
	// unread is how long the datagram in hand lay in the real socket.
	unread time.Duration
}

func (s *socket) Port() uint16 { return s.port }

func (s *socket) Close() (err error) {
	for _, conn := range s.Conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

func (s *socket) Prefixes() []netip.Prefix {
	p, site := s.locate()
	return p.prefixes(site)
}

func (s *socket) SendBatch(packets [][]byte, to netip.AddrPort, _ wirepacket.TOS) {
	f := frames.Get().(*framer)
	defer s.flush(f)
	for _, data := range packets {
		s.route(f, data, to)
	}
}

func (s *socket) SendEach(datagrams []udp.Datagram) {
	f := frames.Get().(*framer)
	defer s.flush(f)
	size := 0
	for _, d := range datagrams {
		size += headerSize + len(d.Data)
	}
	f.bytes = slices.Grow(f.bytes, size)
	for _, d := range datagrams {
		s.route(f, d.Data, d.To)
	}
}

func (s *socket) Send(data []byte, to netip.AddrPort) { s.SendBatch([][]byte{data}, to, 0) }

func (s *socket) route(f *framer, data []byte, to netip.AddrPort) {
	p, site := s.locate()
	own, ok := p.addr(site, to.Addr().Is6())
	if !ok {
		return
	}
	size := ipSize(len(data), own)
	s.table.host(s.index).meter[out].Add(uint64(size))
	pk := packet{from: netip.AddrPortFrom(own, s.port), to: to, data: data}
	target, near := s.table.holder(p, to)
	var wait time.Duration
	if !near || site.NAT == Public && privateRange.Contains(to.Addr()) {
		pk.stage, pk.from = atUplink, s.translate(p, site, pk.from, to)
		if wait, ok = s.cross(p.site(), out, size); !ok || near {
			return
		}
	}
	if target >= 0 {
		s.frame(f, target, pk, wait)
	}
}

func (s *socket) Broadcast(data []byte) {
	f := frames.Get().(*framer)
	defer s.flush(f)
	p, site := s.locate()
	from := netip.AddrPortFrom(p.prefixes(site)[0].Addr(), s.port)
	s.table.host(s.index).meter[out].Add(uint64(ipSize(len(data), from.Addr())))
	for target := range s.table.seated(p.site()) {
		if target != s.index {
			s.frame(f, target, packet{stage: broadcast, from: from, to: from, data: data}, 0)
		}
	}
}

// A framer gathers real datagrams for one system call.
type framer struct {
	bytes     []byte
	datagrams []udp.Datagram
}

// frames keeps the emulation from making garbage for each packet, which would count as the daemon's memory.
var frames = sync.Pool{New: func() any { return new(framer) }}

func (s *socket) frame(f *framer, target int, pk packet, wait time.Duration) {
	if s.table.blocked(s.index, target) {
		return
	}
	start := len(f.bytes)
	f.bytes = appendAddr(appendAddr(append(f.bytes, byte(pk.stage)), pk.from), pk.to)
	f.bytes = append(binary.BigEndian.AppendUint32(f.bytes, uint32(wait.Microseconds())), pk.data...)
	f.bytes = s.table.appendReceiver(f.bytes, target)
	f.datagrams = append(f.datagrams, udp.Datagram{Data: f.bytes[start:], To: s.table.host(target).real()})
}

func (s *socket) flush(f *framer) {
	for left := f.datagrams; len(left) > 0; {
		sent, _ := s.sendReal(left...) // one that fails is lost
		left = left[min(sent+1, len(left)):]
	}
	f.bytes, f.datagrams = f.bytes[:0], f.datagrams[:0]
	frames.Put(f)
}

func (s *socket) Serve(r transport.Receiver) {
	var readers sync.WaitGroup
	s.Guard(realRegulars{r, s})
	for i, conn := range s.Conns {
		l := &lane{socket: s, removals: i == transport.RemovalQueue}
		switch batcher, batches := r.(transport.Batcher); {
		case l.removals:
			readers.Go(func() { conn.ServeUrgently(func() { l.serve(conn, r) }) })
		case batches && s.ForTunnels(i):
			readers.Go(func() { l.serveTunnels(conn, r, batcher) })
		default:
			readers.Go(func() { l.serve(conn, r) })
		}
	}
	readers.Wait()
}

// realRegulars gives the Sorter the addresses that the kernel sees.
type realRegulars struct {
	transport.Receiver
	s *socket
}

func (r realRegulars) Regulars() []transport.Regular {
	p, _ := r.s.locate()
	regulars := r.Receiver.Regulars()
	for i := range regulars {
		for _, addr := range []*netip.AddrPort{&regulars[i].Addr, &regulars[i].Relay} {
			if !addr.IsValid() {
				continue
			}
			if holder, _ := r.s.table.holder(p, *addr); holder >= 0 {
				*addr = r.s.table.host(holder).real()
			}
		}
	}
	return regulars
}

// serve holds delayed packets itself, so an undelayed one meets no other goroutine.
func (s *lane) serve(conn *udp.Conn, r transport.Receiver) {
	for reader := udp.NewReader(64 << 10); ; {
		m, err := reader.Read(conn)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err == nil {
			if s.removals {
				s.unread = unreadFor(conn)
			}
			s.take(m.Data, r)
		}
		s.wakeAt(conn, s.release(r))
	}
}

func (s *lane) wakeAt(conn *udp.Conn, next time.Time) {
	if !next.Equal(s.deadline) {
		s.deadline = next
		_ = conn.SetReadDeadline(next) // fails only once closed, which Read reports
	}
}

// serveTunnels is serve with the product's own workers, which take each batch into the tunnel themselves.
func (s *lane) serveTunnels(conn *udp.Conn, r transport.Receiver, batcher transport.Batcher) {
	batch.Serve(func() batch.Read {
		gatherer, b := udp.NewGatherer(conn, 64<<10), &batched{r, batcher.NewTunnelBatch()}
		return func() (rest func(), ok bool) {
			messages, err := gatherer.Gather()
			for _, m := range messages {
				s.take(m.Data, b)
			}
			s.wakeAt(conn, s.release(b))
			return b.Hand(), !errors.Is(err, net.ErrClosed)
		}
	})
}

type batched struct {
	transport.Receiver
	transport.TunnelBatch
}

func (b *batched) Receive(data []byte, segment int, from netip.AddrPort) { b.Add(data, segment, from) }

// take reads one real datagram.
func (s *lane) take(buf []byte, r transport.Receiver) {
	if len(buf) <= headerSize {
		r.Moved()
		return
	}
	pk := packet{stage: stage(buf[0]), from: readAddr(buf[1:]), to: readAddr(buf[1+packedSize:]), data: buf[headerSize:], unread: s.unread}
	s.advance(pk, time.Duration(binary.BigEndian.Uint32(buf[headerSize-4:]))*time.Microsecond, r)
}

// release advances the packets that are due, and returns when the next will be, if any waits.
func (s *lane) release(r transport.Receiver) (next time.Time) {
	for len(s.waiting) > 0 && !s.waiting[0].due.After(time.Now()) {
		pk := s.waiting[0]
		s.waiting[0], s.waiting = packet{}, s.waiting[1:]
		s.advance(pk, 0, r)
	}
	if len(s.waiting) > 0 {
		next = s.waiting[0].due
	}
	return next
}

// advance takes a packet through its stages, once it has waited.
func (s *lane) advance(pk packet, wait time.Duration, r transport.Receiver) {
	if wait > 0 {
		if pk.due.IsZero() {
			pk.data, pk.due = bytes.Clone(pk.data), time.Now()
		}
		pk.due, pk.wire = pk.due.Add(wait), pk.wire+wait
		i, _ := slices.BinarySearchFunc(s.waiting, pk.due, func(w packet, due time.Time) int { return cmp.Or(w.due.Compare(due), -1) })
		s.waiting = slices.Insert(s.waiting, i, pk)
		return
	}
	p, site := s.locate()
	size := ipSize(len(pk.data), pk.to.Addr())
	own, ok := p.addr(site, pk.to.Addr().Is6())
	switch {
	case !ok:
	case pk.stage == atUplink:
		if wait, ok = s.cross(p.site(), in, size); ok {
			pk.stage = atNAT
			s.advance(pk, wait, r)
		}
		return
	case pk.stage == atNAT:
		pk.to, ok = s.letsIn(p, site, pk.from, pk.to, s.port)
	}
	if ok && (pk.stage == broadcast || pk.to == netip.AddrPortFrom(own, s.port)) {
		s.table.host(s.index).meter[in].Add(uint64(size))
		if !s.removals {
			r.Receive(pk.data, len(pk.data), pk.from)
		} else if s.Admit(pk.data, len(pk.data), pk.from, r) {
			pk.deliver(r)
		}
	}
}

func (pk *packet) deliver(r transport.Receiver) {
	timer, timed := r.(Timer)
	switch {
	case !timed:
		r.Receive(pk.data, len(pk.data), pk.from)
	case pk.due.IsZero():
		timer.ReceiveTimed(pk.data, pk.from, 0, pk.unread)
	default:
		timer.ReceiveTimed(pk.data, pk.from, pk.wire, pk.unread+time.Since(pk.due))
	}
}
