package links

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/base/clock/clocktest"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
)

// A lan is one site's meshes, the gateway first, on a network in memory. It runs in a synctest bubble.
type lan struct {
	t      *testing.T
	roster *roster.Roster
	hosts  []*host
	// hints, if set, give the vouchers' addresses, which they advertise.
	hints []directory.Hint
	// lag is how much longer than a millisecond each packet takes.
	lag atomic.Int64

	mu sync.Mutex
	// lost, if set, sees every packet but broadcasts.
	lost func(from, to *host, packet []byte) bool
}

// A host is a device's socket and its Handler.
type host struct {
	transport.Network
	*Mesh
	lan     *lan
	private wire.PrivateKey
	// certified, if set, is the key that its links show in place of its own.
	certified *wire.PrivateKey
	// wrap, if set, stands between its Mesh and its port.
	wrap func(Port) Port
	mux  *transport.Mux
	key  wire.Key
	addr netip.AddrPort

	mostGuests int

	// These are under the lan's lock.
	inbox      chan datagram // nil while it is off
	got        [][]byte
	ups, downs int
}

type datagram struct {
	from netip.AddrPort
	data []byte
}

// newLAN starts size devices. The vouchers offSite never answer.
func newLAN(t *testing.T, size int, offSite ...wire.Key) *lan {
	l := &lan{t: t}
	var c roster.Change
	enrol := func(key wire.Key, name, network string) {
		c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: name, Networks: []string{network}})
	}
	for i := range size {
		name := fmt.Sprint("d", i)
		enrol(l.add(name).key, name, "site")
	}
	for i, key := range offSite {
		enrol(key, fmt.Sprint("far", i), "elsewhere")
	}
	c.AddVouchers = append([]wire.Key{l.hosts[0].key}, offSite...)
	var problems []error
	if l.roster, problems = roster.Empty().Apply(c); len(problems) > 0 {
		t.Fatal(problems)
	}
	for _, h := range l.hosts {
		h.start()
	}
	time.Sleep(5 * time.Second)
	return l
}

// add returns a new host, which the caller must start.
func (l *lan) add(name string) *host {
	addr := netip.MustParseAddrPort(fmt.Sprintf("192.168.0.%d:41820", len(l.hosts)+1))
	h := &host{lan: l, private: wire.KeyFromSeed(sha256.Sum256([]byte(name))), addr: addr}
	h.key = h.private.Public()
	h.note(func() { l.hosts = append(l.hosts, h) })
	l.t.Cleanup(h.stop)
	return h
}

func (l *lan) lose(lost func(from, to *host, packet []byte) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lost = lost
}

func (h *host) start() {
	v := &view.View{Self: h.key, Roster: h.lan.roster}
	current := func() *view.View { return v }
	config := transport.Config{Key: h.private, Listen: h.addr, View: current, Network: h, Hints: h.lan.hints, Clock: clocktest.New()}
	if i := slices.IndexFunc(config.Hints, func(hint directory.Hint) bool { return hint.Key == h.key }); i >= 0 {
		config.Advertise = config.Hints[i].Addrs
	}
	mux, err := transport.Open(config)
	var port Port = mux
	if h.mux = mux; h.wrap != nil {
		port = h.wrap(mux)
	}
	if err == nil {
		h.Mesh, err = New(Config{Key: *cmp.Or(h.certified, &h.private), Port: port, Packets: func() uint64 { return 0 }, View: current, MostGuests: h.mostGuests, Handler: h, Logger: slog.New(slog.DiscardHandler)})
	}
	if err == nil {
		err = h.Start()
	}
	if err != nil {
		h.lan.t.Fatal(err)
	}
}

// stop says no goodbyes, since the socket closes first.
func (h *host) stop() {
	_ = h.mux.Close()
	_ = h.Close()
}

func (h *host) note(f func()) {
	h.lan.mu.Lock()
	defer h.lan.mu.Unlock()
	f()
}

func (h *host) LinkUp(wire.Key)                  { h.note(func() { h.ups++ }) }
func (h *host) LinkDown(wire.Key)                { h.note(func() { h.downs++ }) }
func (h *host) Receive(_ wire.Key, body []byte)  { h.note(func() { h.got = append(h.got, body) }) }
func (*host) Survey(lease.Surroundings)          {}
func (*host) ReceiveOrder(wire.Key, []byte) bool { return true }

// take returns the messages that have come since it was last called.
func (h *host) take() (got [][]byte) {
	h.note(func() { got, h.got = h.got, nil })
	return got
}

func (*host) ListenTCP(netip.AddrPort) (net.Listener, error) { return nil, net.ErrClosed }

func (*host) DialTCP(context.Context, directory.Target) (net.Conn, error) { return nil, net.ErrClosed }

func (h *host) ListenUDP(netip.AddrPort) (transport.Socket, error) {
	s := socket{h, make(chan datagram, 1000)}
	h.note(func() { h.inbox = s.arrivals })
	return s, nil
}

type socket struct {
	h        *host
	arrivals chan datagram
}

func (s socket) Serve(r transport.Receiver) {
	for d := range s.arrivals {
		time.Sleep(time.Millisecond + time.Duration(s.h.lan.lag.Load()))
		r.Receive(d.data, len(d.data), d.from)
	}
}

// deliver needs the lan's lock.
func (h *host) deliver(from *host, packet []byte) {
	if h.inbox != nil && from.inbox != nil && h != from {
		select {
		case h.inbox <- datagram{from.addr, bytes.Clone(packet)}:
		default: // as a socket does when it is full
		}
	}
}

func (s socket) Send(packet []byte, to netip.AddrPort) {
	l := s.h.lan
	s.h.note(func() {
		i := slices.IndexFunc(l.hosts, func(h *host) bool { return h.addr == to })
		if i >= 0 && (l.lost == nil || !l.lost(s.h, l.hosts[i], packet)) {
			l.hosts[i].deliver(s.h, packet)
		}
	})
}

func (s socket) SendBatch(packets [][]byte, to netip.AddrPort, _ packet.TOS) {
	for _, packet := range packets {
		s.Send(packet, to)
	}
}

func (s socket) SendEach(datagrams []udp.Datagram) {
	for _, d := range datagrams {
		s.Send(d.Data, d.To)
	}
}

func (s socket) Broadcast(packet []byte) {
	s.h.note(func() {
		for _, h := range s.h.lan.hosts {
			if s.Prefixes()[0].Contains(h.addr.Addr()) {
				h.deliver(s.h, packet)
			}
		}
	})
}

func (s socket) Prefixes() []netip.Prefix {
	return []netip.Prefix{netip.PrefixFrom(s.h.addr.Addr(), 24)}
}
func (s socket) Port() uint16 { return s.h.addr.Port() }

func (s socket) Close() error {
	s.h.note(func() { s.h.inbox = nil })
	close(s.arrivals)
	return nil
}
