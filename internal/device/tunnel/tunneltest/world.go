// Package tunneltest runs real tunnels on a network in memory, for the tests of package tunnel and of its parts.
package tunneltest

import (
	"bytes"
	"crypto/ecdh"
	"errors"
	"io"
	"net"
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
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/ippacket"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// Simulate runs a test in simulated time. It turns the collector off for good:
// wireguard-go's finalizers touch channels that belong to the bubble.
func Simulate(t *testing.T, test func(t *testing.T)) {
	debug.SetGCPercent(-1)
	synctest.Test(t, test)
}

func SimulateCase(t *testing.T, name string, test func(t *testing.T)) {
	t.Run(name, func(t *testing.T) { Simulate(t, test) })
}

// A World is real tunnels, on a network in memory.
type World struct {
	t         testing.TB
	Org       *chaintest.Org
	start     time.Time
	Delay     time.Duration
	Envelopes atomic.Int64
	Slept     atomic.Int64
	// Mu is held while the function of SetLoss runs.
	Mu     sync.Mutex
	nodes  map[wire.Key]*Node
	lose   func(from, to *Node, body []byte) bool
	closed chan struct{}
	// Cost is what each packet takes of one processor that all nodes share, which is busy until then.
	Cost time.Duration
	busy time.Time
}

// NewWorld has one network, whose first device is a voucher.
func NewWorld(t testing.TB, names ...string) *World {
	var devices []chaintest.Device
	for i, name := range names {
		devices = append(devices, chaintest.Device{Name: name, Networks: []string{"clinic"}, Voucher: i == 0})
	}
	w := &World{t: t, start: time.Now(), Delay: 20 * time.Millisecond, nodes: map[wire.Key]*Node{}, closed: make(chan struct{})}
	w.Org = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Devices: devices, Cheap: true})
	t.Cleanup(func() {
		close(w.closed)
		w.Mu.Lock()
		backlog := max(time.Until(w.busy), 0)
		w.Mu.Unlock()
		time.Sleep(backlog + 2*w.Delay)
	})
	return w
}

func (w *World) Machine() clock.Machine { return clock.Machine{} }

func (w *World) Now() clock.Time {
	slept := time.Duration(w.Slept.Load())
	return clock.Time{Boot: time.Since(w.start) + slept, Slept: slept, Wall: time.Now()}
}

func (w *World) SetLoss(lose func(from, to *Node, body []byte) bool) {
	w.Mu.Lock()
	defer w.Mu.Unlock()
	w.lose = lose
}

// Change accepts a change everywhere.
func (w *World) Change(c roster.Change, on ...*Node) {
	w.Org.Append(w.Org.Change(c))
	for _, n := range on {
		n.Publish(func(v *view.View) { v.Roster = w.Org.Head.Roster })
	}
}

type flight struct {
	due      time.Time
	from     wire.Key
	body     []byte
	envelope bool
}

// A Node is a tunnel, its Mux and, unless it is in userspace, a stack that records what it is given.
type Node struct {
	*tunnel.Tunnel
	World    *World
	Member   *roster.Member
	view     atomic.Pointer[view.View]
	Wants    atomic.Int64
	handler  atomic.Pointer[func(wire.Key, []byte)]
	flights  chan flight
	Receiver atomic.Pointer[func(...packet.Run) func()]
	Host     *Recorder
	Phone    atomic.Pointer[Stock]
	Sent     int
	// DataComplaints counts its complaints of data alone, and OtherComplaints the others.
	DataComplaints, OtherComplaints    atomic.Int64
	LossComplaints, MildLossComplaints atomic.Int64
	// Acks counts the calls of Acknowledged.
	Acks atomic.Int64
	// Stall is how long the thread that has sent something stays off the CPU, as a time.Duration.
	Stall atomic.Int64
	// LastTOS is the packet.TOS that it last sent data with. Packets come to it with ArrivingTOS.
	LastTOS, ArrivingTOS atomic.Uint32
	// Far puts its peers beyond the LAN.
	Far atomic.Bool
	// BlindToECN makes ReadsECN false.
	BlindToECN atomic.Bool
	// PeersTurn is what Turn returns.
	PeersTurn atomic.Int64
}

func (w *World) Prepare(name string, cfg *tunnel.Config) *Node {
	m, _ := w.Org.Head.Roster.ByName(name)
	n := &Node{World: w, Member: m, flights: make(chan flight, 1<<14)}
	n.Host = &Recorder{Out: make(chan []byte, 1<<12), wake: make(chan struct{}, 1), closed: make(chan struct{}), counts: map[netip.Addr]int{}}
	n.view.Store(&view.View{Self: m.Key, Roster: w.Org.Head.Roster, LeaseEnd: 48 * time.Hour, Secrets: Secrets(1)})
	cfg.Key, cfg.Mux, cfg.View, cfg.Clock, cfg.Userspace = chaintest.TunnelKey(1, name), n, n.view.Load, w, true
	cfg.WantSecret = func(wire.Key) { n.Wants.Add(1) }
	w.Mu.Lock()
	w.nodes[m.Key] = n
	w.Mu.Unlock()
	go n.land()
	return n
}

func (n *Node) Opened(t *tunnel.Tunnel, err error) *Node {
	if err != nil {
		n.World.t.Fatal(err)
	}
	n.Tunnel = t
	n.World.t.Cleanup(func() { t.Close() })
	return n
}

func (w *World) Up(name string, former ...*ecdh.PrivateKey) *Node {
	return w.UpWith(name, tunnel.Config{FormerKeys: former})
}

func (w *World) UpWith(name string, cfg tunnel.Config) *Node {
	n := w.Prepare(name, &cfg)
	cfg.Stack = n.Host
	return n.Opened(tunnel.Open(cfg))
}

func (w *World) UpUserspace(name string, cfg tunnel.Config) *Node {
	n := w.Prepare(name, &cfg)
	return n.Opened(tunnel.Open(cfg))
}

func Secrets(epochs ...uint64) (list []view.Secret) {
	for _, epoch := range epochs {
		list = append(list, view.Secret{Epoch: epoch, Key: wire.Digest("test", epoch)})
	}
	return list
}

// View returns the view in force.
func (n *Node) View() *view.View { return n.view.Load() }

// Quietly publishes a view without telling the tunnel, so that only the gate can act on it.
func (n *Node) Quietly(edit func(*view.View)) {
	v := *n.view.Load()
	edit(&v)
	n.view.Store(&v)
}

func (n *Node) Publish(edit func(*view.View)) {
	n.Quietly(edit)
	n.ViewChanged()
}

func Bar(n *Node) func(*view.View) {
	return func(v *view.View) { v.Barred = map[wire.Key]struct{}{n.Member.Key: {}} }
}

func (n *Node) land() {
	for {
		select {
		case f := <-n.flights:
			time.Sleep(time.Until(f.due)) // a timer's channel can crash the race detector in simulated time
			if handle := n.handler.Load(); f.envelope && handle != nil {
				(*handle)(f.from, f.body)
			} else if !f.envelope {
				n.Take(f.body, packet.Remote{Key: f.from})
			}
		case <-n.World.closed:
			return
		}
	}
}

func (n *Node) fly(to wire.Key, body []byte, envelope bool) {
	n.World.Mu.Lock()
	defer n.World.Mu.Unlock()
	if far := n.World.nodes[to]; far != nil && (n.World.lose == nil || !n.World.lose(n, far, body)) && len(far.flights) < cap(far.flights) {
		n.World.busy = time.Now().Add(max(time.Until(n.World.busy), 0) + n.World.Cost)
		far.flights <- flight{n.World.busy.Add(n.World.Delay), n.Member.Key, bytes.Clone(body), envelope}
	}
}

func (n *Node) Send(to wire.Key, _ packet.Channel, body []byte) {
	n.World.Envelopes.Add(1)
	n.fly(to, body, true)
	time.Sleep(time.Duration(n.Stall.Load()))
}

func (n *Node) Handle(_ packet.Channel, f func(wire.Key, []byte)) { n.handler.Store(&f) }
func (n *Node) HandleTunnel(f func(...packet.Run) func())         { n.Receiver.Store(&f) }
func (n *Node) HandleCallers(func(wire.Key))                      {}
func (n *Node) LocalAddr() netip.AddrPort                         { return netip.AddrPortFrom(netip.IPv4Unspecified(), 1) }

func (n *Node) SendTunnel(to packet.Remote, tos packet.TOS, packets ...[]byte) {
	if len(packets[0]) > wg.Overhead {
		n.LastTOS.Store(uint32(tos))
	}
	for _, packet := range packets {
		if phone := n.Phone.Load(); to.Addr.IsValid() {
			phone.hear(packet, to.Addr)
		} else {
			n.fly(to.Key, packet, false)
		}
	}
	time.Sleep(time.Duration(n.Stall.Load()))
}

// TakeEnvelope is the Mux's reader of packet.Handshakes.
func (n *Node) TakeEnvelope(from wire.Key, body []byte) { (*n.handler.Load())(from, body) }

// Take is the Mux's reader of tunnels' packets.
func (n *Node) Take(message []byte, from packet.Remote) {
	if receive := n.Receiver.Load(); receive != nil {
		if rest := (*receive)(packet.Run{Data: message, Segment: len(message), From: from, TOS: packet.TOS(n.ArrivingTOS.Load())}); rest != nil {
			rest()
		}
	}
}

// A Recorder counts the packets that pass the gate, by source.
type Recorder struct {
	Out          chan []byte
	wake, closed chan struct{}
	mu           sync.Mutex
	counts       map[netip.Addr]int
	last         []byte
	// Written may be called after each packet.
	Written func()
}

func (r *Recorder) Wake()          { wait.Signal(r.wake) }
func (r *Recorder) Refresh()       {}
func (r *Recorder) BatchSize() int { return 1 }
func (r *Recorder) Close() error   { close(r.closed); return nil }

func (r *Recorder) Read(bufs [][]byte, sizes []int, offset int) (int, error) {
	select {
	case packet := <-r.Out:
		sizes[0] = copy(bufs[0][offset:], packet)
		return 1, nil
	case <-r.wake:
		return 0, nil
	case <-r.closed:
		return 0, os.ErrClosed
	}
}

func (r *Recorder) Write(bufs [][]byte, offset int) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counts[ippacket.Addr(header.IPv4(bufs[0][offset:]).SourceAddress())]++
	r.last = append(r.last[:0], bufs[0][offset:]...)
	if r.Written != nil {
		r.Written()
	}
	return 1, nil
}

// Last returns the last packet that was written.
func (r *Recorder) Last() header.IPv4 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return bytes.Clone(r.last)
}

func (n *Node) GotFrom(source netip.Addr) int {
	n.Host.mu.Lock()
	defer n.Host.mu.Unlock()
	return n.Host.counts[source]
}

func (n *Node) Got(from *Node) int { return n.GotFrom(from.Member.Addr) }

func Datagram(source, target netip.Addr) []byte {
	buf, body := ippacket.New(tcpip.AddrFrom4(source.As4()), tcpip.AddrFrom4(target.As4()), policy.UDP, 1000)
	header.UDP(body).Encode(&header.UDPFields{SrcPort: 7, DstPort: 7, Length: uint16(len(body))})
	return buf[ippacket.Headroom:]
}

func (n *Node) SendAs(source, target netip.Addr) {
	n.Sent++
	n.Host.Out <- Datagram(source, target)
}

func (n *Node) SendTo(to *Node) { n.SendAs(n.Member.Addr, to.Member.Addr) }

// Passes sends one packet and reports whether it arrived within half a second.
func Passes(from, to *Node) bool {
	before := to.Got(from)
	from.SendTo(to)
	time.Sleep(500 * time.Millisecond)
	return to.Got(from) > before
}

// Stream sends ten packets a second until one arrives, and returns how long that took.
func Stream(from, to *Node) time.Duration {
	began, before := time.Now(), to.Got(from)
	for to.Got(from) == before && time.Since(began) < time.Minute {
		from.SendTo(to)
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began)
}

func (n *Node) Withheld(_ wire.Key, onlyData bool) {
	if onlyData {
		n.DataComplaints.Add(1)
	} else {
		n.OtherComplaints.Add(1)
	}
}

func (n *Node) Acknowledged(wire.Key) { n.Acks.Add(1) }

func (n *Node) Lossy(wire.Key) { n.LossComplaints.Add(1) }

func (n *Node) ReadsECN() bool { return !n.BlindToECN.Load() }

func (n *Node) Way(packet.Remote) packet.Way { return packet.Way{Local: !n.Far.Load()} }

func (n *Node) LosesData(wire.Key) { n.MildLossComplaints.Add(1) }

func (n *Node) Turn(wire.Key) time.Duration { return time.Duration(n.PeersTurn.Load()) }

func Everything(*Node, *Node, []byte) bool { return true }

func LeaseUntil(end time.Duration) func(*view.View) {
	return func(v *view.View) { v.LeaseEnd = end }
}

func TCPSegment(source, target netip.Addr, flags header.TCPFlags) []byte {
	buf, body := ippacket.New(tcpip.AddrFrom4(source.As4()), tcpip.AddrFrom4(target.As4()), policy.TCP, header.TCPMinimumSize)
	ippacket.EncodeTCP(body, 0, header.TCPFields{SrcPort: 7, DstPort: 7, Flags: flags, AckNum: 1})
	return buf[ippacket.Headroom:]
}

func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func EchoStreams(l net.Listener) {
	for {
		c, err := l.Accept()
		if err != nil {
			return
		}
		go func() {
			defer c.Close()
			_, _ = io.Copy(c, c)
		}()
	}
}

func Exchange(c net.Conn, size int) error {
	sent, got := bytes.Repeat([]byte("qmesh"), size/5), make([]byte, size/5*5)
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	written := make(chan error, 1)
	go func() { _, err := c.Write(sent); written <- err }()
	if _, err := io.ReadFull(c, got); errors.Is(err, io.EOF) {
		return errors.Join(err, <-written) // the kernel tells only one call of a reset, and later reads see an end
	} else if err != nil {
		return err
	}
	if !bytes.Equal(sent, got) {
		return errors.New("the echo differs")
	}
	return nil
}
