package released

import (
	"encoding/binary"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/gossip"
	"qmesh/internal/path"
	"qmesh/internal/sim/reach"
	"qmesh/internal/sim/simnet"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// tick is how often the devices' goroutines and the network take turns.
const tick = 2 * time.Millisecond

// A bubble keeps the network's clock in step with that of the goroutines.
type bubble struct {
	devices map[*reach.Seat]*device
	closing sync.WaitGroup

	mu    sync.Mutex
	calls []func()
}

// post has the network's goroutine call f.
func (b *bubble) post(f func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls = append(b.calls, f)
}

func (b *bubble) pump(n *simnet.Net) {
	time.Sleep(tick)
	b.mu.Lock()
	calls := b.calls
	b.calls = nil
	b.mu.Unlock()
	for _, f := range calls {
		f()
	}
	n.After(tick, func() { b.pump(n) })
}

func (b *bubble) close() {
	for _, d := range b.devices {
		b.closing.Go(d.stop)
	}
	b.closing.Wait()
	time.Sleep(time.Hour)
}

// A device is the released code, with a stand-in for the replica that compares
// its orders with each neighbour's when a link opens and every 10 s.
type device struct {
	*reach.Seat
	bubble *bubble
	mux    *path.Mux
	mesh   *gossip.Mesh
	view   atomic.Pointer[view.View]
	done   chan struct{}
	machine
}

func (b *bubble) start(s *reach.Seat) reach.Device {
	if b.devices == nil {
		b.devices = map[*reach.Seat]*device{}
		s.Net.After(0, func() { b.pump(s.Net) })
	}
	if old := b.devices[s]; old != nil {
		b.closing.Go(old.stop)
	}
	d := &device{Seat: s, bubble: b, done: make(chan struct{}), machine: newMachine()}
	b.devices[s] = d
	d.view.Store(s.View())
	d.Moved()
	config := path.Config{
		Key: s.Private, Listen: netip.AddrPortFrom(netip.Addr{}, simnet.Port), Advertise: s.Advertise,
		View: d.view.Load, Network: d, Clock: bubbleClock{time.Now()}, Saved: s.Saved, Logger: slog.New(slog.DiscardHandler),
		Save: func(saved []byte) { d.do(func() { s.Saved = saved }) },
	}
	var contacts []wire.Key
	for _, c := range s.Contacts {
		contacts, config.Hints = append(contacts, c.Key), append(config.Hints, path.Hint{Key: c.Key, Addrs: c.Advertise})
	}
	var err error
	if d.mux, err = path.Open(config); err != nil {
		panic(err)
	}
	if d.mesh, err = gossip.New(gossip.Config{Key: config.Key, Mux: d.mux, View: d.view.Load, Contacts: contacts, Handler: neighbours{d}, Logger: config.Logger}); err == nil {
		err = d.mesh.Start()
	}
	if err != nil {
		panic(err)
	}
	s.Host.Start(d)
	s.Host.WakeAt(s.Net.Now() + 10*time.Second)
	return d
}

// do calls f on the network's goroutine, unless the device is stopped or paused.
func (d *device) do(f func()) {
	d.bubble.post(func() {
		if d.bubble.devices[d.Seat] == d && d.Host.Running() {
			f()
		}
	})
}

func (d *device) stop() {
	close(d.done)
	_ = d.mux.Close()
	_ = d.mesh.Close()
}

func (d *device) Carry(*reach.Seat) {}

func (d *device) Take(o reach.Order) { d.learn(o, d.Key) }

func (d *device) learn(o reach.Order, from wire.Key) {
	if d.Learn(o) {
		d.view.Store(d.View())
		d.mux.ViewChanged()
		d.mesh.Spread(o.Body(), from, false)
	}
}

func (d *device) Wake() {
	for _, peer := range d.mesh.Peers() {
		d.summarise(peer)
	}
	d.Host.WakeAt(d.Net.Now() + 10*time.Second)
}

func (d *device) summarise(peer wire.Key) {
	d.mesh.Send(peer, binary.BigEndian.AppendUint16(nil, uint16(d.Held())))
}

type neighbours struct{ *device }

func (n neighbours) LinkUp(peer wire.Key) { n.do(func() { n.summarise(peer) }) }
func (n neighbours) LinkDown(wire.Key)    {}

func (n neighbours) ReceiveOrder(from wire.Key, body []byte) bool {
	o := reach.Order(body[0])
	n.do(func() { n.learn(o, from) })
	return true
}

func (n neighbours) Receive(from wire.Key, body []byte) {
	if len(body) != 2 {
		n.ReceiveOrder(from, body)
		return
	}
	theirs := reach.Orders(binary.BigEndian.Uint16(body))
	n.do(func() {
		if n.Lying {
			return
		}
		for o := range (n.Held() &^ theirs).All {
			n.mesh.Send(from, o.Body())
		}
		if theirs&^n.Held() != 0 && !n.asked[from].Add(5*time.Second).After(time.Now()) {
			n.asked[from] = time.Now()
			n.summarise(from)
		}
	})
}
