package tunnel

import (
	"bytes"
	"crypto/ecdh"
	"net/netip"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// simulate runs a test in simulated time. It turns the collector off for good:
// wireguard-go's finalizers touch channels that belong to the bubble.
func simulate(t *testing.T, test func(t *testing.T)) {
	debug.SetGCPercent(-1)
	synctest.Test(t, test)
}

func simulateCase(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) { simulate(t, test) })
}

// A world is real tunnels, on a network in memory.
type world struct {
	t      testing.TB
	org    *chaintest.Org
	start  time.Time
	delay  time.Duration
	notes  atomic.Int64
	slept  atomic.Int64
	mu     sync.Mutex
	nodes  map[wire.Key]*node
	lose   func(from, to *node, body []byte) bool
	closed chan struct{}
	// cost is what each packet takes of one processor that all nodes share, which is busy until then.
	cost time.Duration
	busy time.Time
}

// newWorld has one network, whose first device is a voucher.
func newWorld(t testing.TB, names ...string) *world {
	var devices []chaintest.Device
	for i, name := range names {
		devices = append(devices, chaintest.Device{Name: name, Networks: []string{"clinic"}, Voucher: i == 0})
	}
	w := &world{t: t, start: time.Now(), delay: 20 * time.Millisecond, nodes: map[wire.Key]*node{}, closed: make(chan struct{})}
	w.org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: devices, Cheap: true})
	t.Cleanup(func() {
		close(w.closed)
		w.mu.Lock()
		backlog := max(time.Until(w.busy), 0)
		w.mu.Unlock()
		time.Sleep(backlog + 2*w.delay)
	})
	return w
}

func (w *world) Machine() clock.Machine { return clock.Machine{} }

func (w *world) Now() clock.Time {
	slept := time.Duration(w.slept.Load())
	return clock.Time{Boot: time.Since(w.start) + slept, Slept: slept, Wall: time.Now()}
}

func (w *world) setLoss(lose func(from, to *node, body []byte) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.lose = lose
}

// change accepts a change everywhere.
func (w *world) change(c roster.Change, on ...*node) {
	w.org.Append(w.org.Change(c))
	for _, n := range on {
		n.publish(func(v *view.View) { v.Roster = w.org.Head.Roster })
	}
}

type flight struct {
	due  time.Time
	from wire.Key
	body []byte
	note bool
}

// A node is a tunnel, its Mux and, unless it is in userspace, a stack that records what it is given.
type node struct {
	*Tunnel
	w        *world
	member   *roster.Member
	view     atomic.Pointer[view.View]
	wants    atomic.Int64
	handler  atomic.Pointer[func(wire.Key, []byte)]
	flights  chan flight
	receiver atomic.Pointer[func(packet.Run) func()]
	host     *recorder
	phone    atomic.Pointer[stock]
	sent     int
	// withheld counts its complaints of data alone, and ignored the others.
	withheld, ignored atomic.Int64
	// stall is how long the thread that has sent something stays off the CPU, as a time.Duration.
	stall atomic.Int64
}

func (w *world) prepare(name string, cfg *Config) *node {
	m, _ := w.org.Head.Roster.ByName(name)
	n := &node{w: w, member: m, flights: make(chan flight, 1<<14)}
	n.view.Store(&view.View{Self: m.Key, Roster: w.org.Head.Roster, LeaseEnd: 48 * time.Hour, Secrets: secrets(1)})
	cfg.Key, cfg.Mux, cfg.View, cfg.Clock, cfg.Userspace = chaintest.TunnelKey(1, name), n, n.view.Load, w, true
	cfg.WantSecret = func(wire.Key) { n.wants.Add(1) }
	w.mu.Lock()
	w.nodes[m.Key] = n
	w.mu.Unlock()
	go n.land()
	return n
}

func (n *node) opened(t *Tunnel, err error) *node {
	if err != nil {
		n.w.t.Fatal(err)
	}
	n.Tunnel = t
	n.w.t.Cleanup(func() { t.Close() })
	return n
}

func (w *world) up(name string, former ...*ecdh.PrivateKey) *node {
	return w.upWith(name, Config{FormerKeys: former})
}

func (w *world) upWith(name string, cfg Config) *node {
	n := w.prepare(name, &cfg)
	n.host = &recorder{out: make(chan []byte, 1<<12), wake: make(chan struct{}, 1), closed: make(chan struct{}), got: map[netip.Addr]int{}}
	return n.opened(open(cfg, func(t *Tunnel) error { t.stack = n.host; return nil }))
}

func (w *world) upUserspace(name string, cfg Config) *node {
	n := w.prepare(name, &cfg)
	return n.opened(Open(cfg))
}

func secrets(epochs ...uint64) (list []view.Secret) {
	for _, epoch := range epochs {
		list = append(list, view.Secret{Epoch: epoch, Key: wire.Digest("test", epoch)})
	}
	return list
}

// quietly publishes a view without telling the tunnel, so that only the gate can act on it.
func (n *node) quietly(edit func(*view.View)) {
	v := *n.view.Load()
	edit(&v)
	n.view.Store(&v)
}

func (n *node) publish(edit func(*view.View)) {
	n.quietly(edit)
	n.ViewChanged()
}

func bar(n *node) func(*view.View) {
	return func(v *view.View) { v.Barred = map[wire.Key]struct{}{n.member.Key: {}} }
}

func (n *node) land() {
	for {
		select {
		case f := <-n.flights:
			time.Sleep(time.Until(f.due)) // a timer's channel can crash the race detector in simulated time
			if handle := n.handler.Load(); f.note && handle != nil {
				(*handle)(f.from, f.body)
			} else if !f.note {
				n.take(f.body, packet.Remote{Key: f.from})
			}
		case <-n.w.closed:
			return
		}
	}
}

func (n *node) fly(to wire.Key, body []byte, note bool) {
	n.w.mu.Lock()
	defer n.w.mu.Unlock()
	if far := n.w.nodes[to]; far != nil && (n.w.lose == nil || !n.w.lose(n, far, body)) && len(far.flights) < cap(far.flights) {
		n.w.busy = time.Now().Add(max(time.Until(n.w.busy), 0) + n.w.cost)
		far.flights <- flight{n.w.busy.Add(n.w.delay), n.member.Key, bytes.Clone(body), note}
	}
}

func (n *node) Send(to wire.Key, _ packet.Channel, body []byte) {
	n.w.notes.Add(1)
	n.fly(to, body, true)
	time.Sleep(time.Duration(n.stall.Load()))
}

func (n *node) Handle(_ packet.Channel, f func(wire.Key, []byte)) { n.handler.Store(&f) }
func (n *node) HandleTunnel(f func(packet.Run) func())            { n.receiver.Store(&f) }
func (n *node) LocalAddr() netip.AddrPort                         { return netip.AddrPortFrom(netip.IPv4Unspecified(), 1) }

func (n *node) SendTunnel(to packet.Remote, packets ...[]byte) {
	for _, packet := range packets {
		if phone := n.phone.Load(); to.Addr.IsValid() {
			phone.hear(packet, to.Addr)
		} else {
			n.fly(to.Key, packet, false)
		}
	}
	time.Sleep(time.Duration(n.stall.Load()))
}

// take is the Mux's reader of tunnels' packets.
func (n *node) take(message []byte, from packet.Remote) {
	if receive := n.receiver.Load(); receive != nil {
		if rest := (*receive)(packet.Run{Data: message, Segment: len(message), From: from}); rest != nil {
			rest()
		}
	}
}

// A recorder counts the packets that pass the gate, by source.
type recorder struct {
	out          chan []byte
	wake, closed chan struct{}
	mu           sync.Mutex
	got          map[netip.Addr]int
	// written may be called after each packet.
	written func()
}

func (r *recorder) Wake()          { signal(r.wake) }
func (r *recorder) Refresh()       {}
func (r *recorder) BatchSize() int { return 1 }
func (r *recorder) Close() error   { close(r.closed); return nil }

func (r *recorder) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	select {
	case packet := <-r.out:
		sizes[0] = copy(bufs[0][offset:], packet)
		return 1, nil
	case <-r.wake:
		return 0, nil
	case <-r.closed:
		return 0, os.ErrClosed
	}
}

func (r *recorder) Write(bufs [][]byte, offset int) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.got[ip(header.IPv4(bufs[0][offset:]).SourceAddress())]++
	if r.written != nil {
		r.written()
	}
	return 1, nil
}

func (n *node) gotFrom(source netip.Addr) int {
	n.host.mu.Lock()
	defer n.host.mu.Unlock()
	return n.host.got[source]
}

func (n *node) got(from *node) int { return n.gotFrom(from.member.Addr) }

func datagram(source, target netip.Addr) []byte {
	buf, body := newPacket(tcpip.AddrFrom4(source.As4()), tcpip.AddrFrom4(target.As4()), policy.UDP, 1000)
	header.UDP(body).Encode(&header.UDPFields{SrcPort: 7, DstPort: 7, Length: uint16(len(body))})
	return buf[headroom:]
}

func (n *node) sendAs(source, target netip.Addr) {
	n.sent++
	n.host.out <- datagram(source, target)
}

func (n *node) send(to *node) { n.sendAs(n.member.Addr, to.member.Addr) }

// passes sends one packet and reports whether it arrived within half a second.
func passes(from, to *node) bool {
	before := to.got(from)
	from.send(to)
	time.Sleep(500 * time.Millisecond)
	return to.got(from) > before
}

// stream sends ten packets a second until one arrives, and returns how long that took.
func stream(from, to *node) time.Duration {
	began, before := time.Now(), to.got(from)
	for to.got(from) == before && time.Since(began) < time.Minute {
		from.send(to)
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began)
}
