package transport_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/clock/clocktest"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
	"qmesh/internal/proof/lab/wan"
)

var testLog = wire.Hash{1}

// patience bounds waits that assert only that something happens at all.
const patience = 15 * time.Second

// A spec describes one device. Each site is a network.
type spec struct {
	noDSCP            bool
	site              int
	voucher, stranger bool
	// advertise is added to a public voucher's own address, which replaces any %s.
	advertise string
}

type device struct {
	*transport.Mux
	index, site int
	key         wire.Key
	config      transport.Config
	view        atomic.Pointer[view.View]
	tap         *tap
	overlay     *overlay

	mu    sync.Mutex
	inbox map[string]wire.Key
	saved []byte
}

// A mesh is Muxes in one process, on the lab's network.
type mesh struct {
	*wan.WAN
	t       *testing.T
	devices []*device
	serial  atomic.Int64
}

func keyOf(i int) wire.PrivateKey { return wire.KeyFromSeed(sha256.Sum256(fmt.Append(nil, i))) }

func rosterOf(tb testing.TB, specs []spec) *roster.Roster {
	change := roster.Change{AddAdmins: []roster.Admin{{Key: keyOf(-1).Public(), Name: "admin1"}}}
	for i, s := range specs {
		key := keyOf(i).Public()
		if s.voucher {
			change.AddVouchers = append(change.AddVouchers, key)
		}
		if !s.stranger {
			change.Add = append(change.Add, roster.Member{
				Key: key, Tunnel: wire.TunnelKey(key), Name: fmt.Sprint("device", i), Networks: []string{fmt.Sprint("site", s.site)},
			})
		}
	}
	r, problems := roster.Empty().Apply(change)
	if len(problems) > 0 {
		tb.Fatal(problems)
	}
	return r
}

// inVirtualTime runs a test on a clock that a busy machine cannot hurry.
func inVirtualTime(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // the clock stops with the test, so let what sleeps end first
		test(t)
	})
}

func newMesh(t *testing.T, sites []wan.Site, specs ...spec) *mesh {
	var hosts []wan.Host
	for i, addr := range wan.Loopback(len(specs)) {
		hosts = append(hosts, wan.Host{Site: specs[i].site, Real: addr})
	}
	w, err := wan.Create(t.TempDir(), 1, sites, hosts)
	if errors.Is(err, errors.ErrUnsupported) && runtime.GOOS == "windows" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	m, members := &mesh{WAN: w, t: t}, rosterOf(t, specs)
	var hints []directory.Hint
	for i, s := range specs {
		d := &device{index: i, site: s.site, key: keyOf(i).Public(), inbox: map[string]wire.Key{}, tap: &tap{Network: w.AttachInMemory(i)}}
		d.view.Store(&view.View{Self: d.key, Roster: members})
		d.config = transport.Config{Key: keyOf(i), Log: testLog, Listen: wan.Listen, View: d.view.Load, Network: d.tap, Save: d.save, Clock: clocktest.New()}
		if s.voucher && sites[s.site].NAT == wan.Public {
			d.config.Advertise = []string{w.Endpoint(i).String()}
			if s.advertise != "" {
				d.config.Advertise = append(d.config.Advertise, fmt.Sprintf(s.advertise, w.Endpoint(i).Addr()))
			}
			hints = append(hints, directory.Hint{Key: d.key, Addrs: d.config.Advertise})
		}
		m.devices = append(m.devices, d)
	}
	for _, d := range m.devices {
		d.config.Hints = hints
		m.start(d)
	}
	return m
}

func (d *device) save(data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.saved = data
}

func (m *mesh) start(d *device) {
	d.config.Saved = d.saved
	mux, err := transport.Open(d.config)
	if err != nil {
		m.t.Fatal(err)
	}
	m.t.Cleanup(func() { mux.Close() })
	keep := func(from wire.Key, body []byte) {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.inbox[string(body)] = from
	}
	mux.Handle(packet.Replica, keep)
	mux.Handle(packet.Handshakes, keep)
	d.Mux, d.overlay = mux, newOverlay(mux, d.config.Key.Public())
}

// link makes one device a source of another, which then checks it every second.
func (m *mesh) link(d, source *device) {
	m.t.Helper()
	o := d.overlay
	o.follow(source.overlay, d.site != source.site)
	o.check(source.key)
	m.every(time.Second, func() { o.check(source.key) })
	m.until(fmt.Sprintf("device %d hears its source %d", d.index, source.index), func() bool { return o.answers(source.key) })
}

// every calls f periodically until the test ends.
func (m *mesh) every(period time.Duration, f func()) { every(m.t, period, f) }

func every(t *testing.T, period time.Duration, f func()) {
	go func() {
		ticker := time.NewTicker(period)
		defer ticker.Stop()
		for {
			select {
			case <-t.Context().Done():
				return
			case <-ticker.C:
				f()
			}
		}
	}()
}

func (m *mesh) until(what string, done func() bool) {
	m.t.Helper()
	for start := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > patience {
			for _, d := range m.devices[:min(len(m.devices), 10)] {
				m.t.Logf("device %d: %+v", d.index, d.Stats())
			}
			m.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func (m *mesh) message(size int) []byte {
	return append(fmt.Append(nil, m.serial.Add(1), ":"), bytes.Repeat([]byte("patient data "), size/13)...)
}

func (d *device) got(body []byte, from *device) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.inbox[string(body)] == from.key
}

// deliver sends a control message again and again until it arrives.
func (m *mesh) deliver(from, to *device) { m.t.Helper(); m.deliverOn(packet.Replica, from, to, 100) }

// shake is deliver for a tunnel's handshake, which searches for a route.
func (m *mesh) shake(from, to *device, size int) {
	m.t.Helper()
	m.deliverOn(packet.Handshakes, from, to, size)
}

func (m *mesh) deliverOn(channel packet.Channel, from, to *device, size int) {
	m.t.Helper()
	body := m.message(size)
	var sent time.Time
	m.until(fmt.Sprintf("device %d reaches %d", from.index, to.index), func() bool {
		if time.Since(sent) > 100*time.Millisecond {
			sent = time.Now()
			from.Send(to.key, channel, body)
		}
		return to.got(body, from)
	})
}

// settle keeps a tunnel between two devices busy until both use a kind of route.
func (m *mesh) settle(a, b *device, kind route.Kind) {
	m.t.Helper()
	m.until(fmt.Sprintf("the route between %d and %d is %s", a.index, b.index, kind), func() bool {
		m.shake(a, b, 100)
		m.shake(b, a, 100)
		return a.Route(b.key).Kind == kind && b.Route(a.key).Kind == kind
	})
}

func (d *device) bar(key wire.Key) {
	v := *d.view.Load()
	v.Barred = map[wire.Key]struct{}{key: {}}
	d.view.Store(&v)
}

// A tap records what a device sends, and can drop what it receives or feed it more.
type tap struct {
	transport.Network
	transport.Socket
	mu       sync.Mutex
	receiver transport.Receiver
	sent     []datagram
	drop     func(data []byte) bool
}

type datagram struct {
	data []byte
	to   netip.AddrPort
}

func (t *tap) ListenUDP(addr netip.AddrPort) (_ transport.Socket, err error) {
	socket, err := t.Network.ListenUDP(addr)
	return &tapSocket{Socket: socket, tap: t}, err
}

// Resolve knows one name, that of the first host.
func (t *tap) Resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if host == "gateway.example" {
		return []netip.Addr{netip.MustParseAddr("240.0.0.0")}, nil
	}
	return t.Network.Resolve(ctx, host)
}

type tapSocket struct {
	transport.Socket
	tap *tap
	transport.Receiver
}

func (s *tapSocket) Serve(r transport.Receiver) {
	s.tap.mu.Lock()
	s.Receiver, s.tap.receiver, s.tap.Socket = r, r, s.Socket
	s.tap.mu.Unlock()
	s.Socket.Serve(s)
}

func (s *tapSocket) Receive(data []byte, segment int, from netip.AddrPort) {
	s.tap.mu.Lock()
	drop := s.tap.drop
	s.tap.mu.Unlock()
	if drop == nil || !drop(data) {
		s.Receiver.Receive(data, segment, from)
	}
}

func (s *tapSocket) Send(data []byte, to netip.AddrPort) {
	s.tap.mu.Lock()
	s.tap.sent = append(s.tap.sent, datagram{bytes.Clone(data), to})
	s.tap.mu.Unlock()
	s.Socket.Send(data, to)
}

func (s *tapSocket) SendEach(datagrams []udp.Datagram) {
	for _, d := range datagrams {
		s.Send(d.Data, d.To)
	}
}

func (t *tap) history() []datagram {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.sent)
}

func (t *tap) dropIf(f func(data []byte) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.drop = f
}

// forge hands the device a packet as if it came from an address.
func (t *tap) forge(data []byte, from netip.AddrPort) {
	t.mu.Lock()
	r := t.receiver
	t.mu.Unlock()
	r.Receive(data, len(data), from)
}
