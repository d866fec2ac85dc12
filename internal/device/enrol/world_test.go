package enrol

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// A world is four hubs, an admin's laptop and some new devices, on a network in simulated time. They run the code that ships, on real files.
type world struct {
	t     *testing.T
	org   *chaintest.Org
	hubs  []*machine
	admin *machine
	// added and barred are the keys that every view counts as such.
	added, barred atomic.Pointer[map[wire.Key]struct{}]

	mu       sync.Mutex
	rand     *rand.Rand
	loss     float64
	machines map[wire.Key]*machine
	reports  map[wire.Key]int
	// log holds the additions by code.
	log []Use
	// overhear, if it is set, is shown each message that arrives, but for the first hub's.
	overhear func(to *machine, body []byte)
}

// A machine's fields belong to the world's lock.
type machine struct {
	w    *world
	key  wire.Key
	dir  string
	node *Node
	slip Slip

	handler func(wire.Key, []byte)
	// reaches is nil, or says which others this machine can exchange packets with.
	reaches func(wire.Key) bool
	// lie changes what it sends.
	lie  func(*message)
	sent int
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		t: t, org: chaintest.New(chaintest.Spec{Seed: seed, Admins: 1, Devices: chaintest.Clinics(4, 2)}),
		rand: rand.New(rand.NewPCG(seed, 1)), machines: map[wire.Key]*machine{}, reports: map[wire.Key]int{},
	}
	w.added.Store(&map[wire.Key]struct{}{})
	w.barred.Store(&map[wire.Key]struct{}{})
	for i := range 4 {
		w.hubs = append(w.hubs, w.newMachine(w.org.Key(fmt.Sprintf("clinic-%d-gateway", i+1))))
	}
	w.admin = w.newMachine(w.org.Key("clinic-1-device-1"))
	for _, m := range append(w.hubs, w.admin) {
		m.start()
	}
	return w
}

func (w *world) newMachine(key wire.Key) *machine {
	m := &machine{w: w, key: key, dir: w.t.TempDir()}
	w.locked(func() { w.machines[key] = m })
	w.t.Cleanup(m.stop)
	return m
}

func (w *world) locked(f func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f()
}

func (w *world) hubKeys() (keys []wire.Key) {
	for _, hub := range w.hubs {
		keys = append(keys, hub.key)
	}
	return keys
}

func newSlip(code Code) Slip { return code.Sign(new(store.NewIdentity("laptop", nil))) }

// join makes a device that is still switched off.
func (w *world) join(code Code) *machine {
	slip := newSlip(code)
	m := w.newMachine(slip.Key)
	if m.slip = slip; slip.Save(m.dir) != nil {
		w.t.Fatal("cannot save a slip")
	}
	return m
}

func (w *world) issue(n int) (codes []Code, tickets []Ticket) {
	for range n {
		code := NewCode(w.org.Scope.Log)
		codes, tickets = append(codes, code), append(tickets, code.Ticket())
	}
	if roll := w.admin.node.Issue(w.t.Context(), w.hubKeys(), tickets, time.Now().Add(Lifetime)); len(roll.Failed) > 0 {
		w.t.Fatalf("issuing: %v", roll.Failed)
	}
	return codes, tickets
}

func (w *world) gather(tickets ...Ticket) Gathered {
	return w.admin.node.Gather(w.t.Context(), w.hubKeys(), Query{Tickets: tickets})
}

func include(set *atomic.Pointer[map[wire.Key]struct{}], key wire.Key) {
	next := map[wire.Key]struct{}{key: {}}
	for old := range *set.Load() {
		next[old] = struct{}{}
	}
	set.Store(&next)
}

// add logs a device's addition under its slip's code.
func (w *world) add(s Slip) {
	w.locked(func() { w.log = append(w.log, UsesIn(&roster.Change{Add: []roster.Member{s.Member()}})...) })
	include(&w.added, s.Key)
}

func (w *world) reportsOn(key wire.Key) (n int) {
	w.locked(func() { n = w.reports[key] })
	return n
}

// take hands a hub some slips, one after another.
func (m *machine) take(slips ...Slip) {
	for _, s := range slips {
		m.deliver(s.Key, wire.Encode(message{Deposit: &deposit{Slip: s}}))
		synctest.Wait()
	}
}

// wipe restarts a hub without its file.
func (m *machine) wipe() {
	m.stop()
	_ = os.Remove(m.shelfName())
	m.start()
}

func (m *machine) start() {
	w, r := m.w, m.w.org.Head.Roster
	if !r.Has(m.key) {
		r = roster.Empty()
	}
	read := 0
	m.node = Start(Config{
		Scope: w.org.Scope, Dir: m.dir, Port: m, Contacts: w.hubKeys(),
		View: func() *view.View {
			return &view.View{Self: m.key, Roster: r, Provisional: *w.added.Load(), Barred: *w.barred.Load()}
		},
		Date: func() (time.Time, bool) { return time.Now(), true },
		Report: func(_ context.Context, member, _ wire.Key) error {
			w.locked(func() { w.reports[member]++ })
			return nil
		},
		Logged: func() (news []Use, _ error) {
			w.locked(func() { news, read = w.log[read:], len(w.log) })
			return news, nil
		},
	})
}

// stop saves nothing, so it stands for a crash.
func (m *machine) stop() {
	if m.node != nil {
		m.w.locked(func() { m.handler = nil })
		_, m.node = m.node.Close(), nil
	}
}

func (m *machine) shelfName() string { return filepath.Join(m.dir, shelfFile) }

// tear leaves half a line at the end of the hub's file, as a power cut does.
func (m *machine) tear() {
	if _, err := os.Stat(m.shelfName()); err == nil && appendTo(m.shelfName(), []byte("\n"+recordPrefix+":hVgg")) != nil {
		m.w.t.Fatal("cannot append")
	}
}

func (m *machine) Handle(_ packet.Channel, f func(wire.Key, []byte)) {
	m.w.locked(func() { m.handler = f })
}

func (m *machine) Try(to wire.Key, c packet.Channel, body []byte, _ bool) { m.Send(to, c, body) }

// Send loses each of a long message's packets separately, and sometimes delivers twice.
func (m *machine) Send(to wire.Key, _ packet.Channel, body []byte) {
	w := m.w
	w.mu.Lock()
	defer w.mu.Unlock()
	if msg, err := wire.Decode[message](body); err == nil && m.lie != nil {
		m.lie(&msg)
		body = wire.Encode(msg)
	}
	m.sent += len(body)
	target := w.machines[to]
	if target == nil || m.handler == nil || !m.mayReach(to) || !target.mayReach(m.key) {
		return
	}
	for range slices.Chunk(body, packet.SafeSize) {
		if w.rand.Float64() < w.loss {
			return
		}
	}
	if w.overhear != nil && m != w.hubs[0] && target != w.hubs[0] {
		w.overhear(target, body)
	}
	for range 1 + w.rand.IntN(20)/19 {
		time.AfterFunc(time.Duration(10+w.rand.IntN(40))*time.Millisecond, func() { target.deliver(m.key, body) })
	}
}

func (m *machine) mayReach(other wire.Key) bool { return m.reaches == nil || m.reaches(other) }

func (m *machine) deliver(from wire.Key, body []byte) {
	var handler func(wire.Key, []byte)
	if m.w.locked(func() { handler = m.handler }); handler != nil {
		handler(from, body)
	}
}
