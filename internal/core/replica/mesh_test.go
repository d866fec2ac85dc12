package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/view"
)

// hop is how long a message or a sync to disk takes in a mesh.
const hop = time.Millisecond

// A mesh runs replicas in simulated time, over links that the test makes.
type mesh struct {
	testing.TB
	org     *chaintest.Org
	now     time.Duration
	devices []*device
	queue   []task // by time
	// patient has disks wait for Effects.SyncAt. Otherwise they sync at once.
	patient bool
	// tamper may change a message, or drop it by returning nil.
	tamper func(from, to *device, body []byte) []byte
}

type task struct {
	at time.Duration
	do func()
}

type device struct {
	*replica.Replica               // nil while it is off
	behind           time.Duration // its wall clock
	m                *mesh
	name             string
	key              wire.Key
	pin              chain.Pin
	disk             *store.Memory
	links            []*device
	slept, wake      time.Duration
	// These take effect at the next boot.
	restored bool
	barred   []wire.Key
	machine  clock.Machine
	witness  replica.Witness
	arriving func(wire.Key) (uint64, bool)

	// full stops the disk from syncing.
	full     bool
	seq      uint64
	syncs    map[uint64]bool // by the last batch of each
	urgent   []replica.Urgent
	view     *view.View
	events   []view.Event
	received map[replica.Kind]int // bytes
	refusals map[wire.Refusal]int
}

func newMesh(t testing.TB, sites, size int) *mesh { return newMeshIn(t, 0, sites, size) }

func newMeshIn(t testing.TB, format uint64, sites, size int) *mesh {
	spec := chaintest.Spec{Format: format, Seed: 1, Admins: 9, Devices: chaintest.Clinics(sites, size), Cheap: true}
	return &mesh{TB: t, org: chaintest.New(spec), now: time.Hour}
}

func gateway(site int) string   { return fmt.Sprintf("clinic-%d-gateway", site) }
func laptop(site, i int) string { return fmt.Sprintf("clinic-%d-device-%d", site, i) }

// empty starts a device that holds nothing.
func (m *mesh) empty(name string) *device { return m.startOn(name, nil) }

// start starts a device that holds the organisation's history up to now.
func (m *mesh) start(name string) *device {
	return m.startOn(name, m.org.Disk(m.org.Key(name), m.org.History()))
}

func (m *mesh) startOn(name string, disk store.Batch) *device {
	d := &device{m: m, name: name, key: m.org.Key(name), disk: &store.Memory{}, refusals: map[wire.Refusal]int{}}
	d.disk.Write(disk)
	d.disk.Sync()
	m.devices = append(m.devices, d)
	d.boot()
	return d
}

func (d *device) time() clock.Time {
	return clock.Time{Boot: d.m.now, Slept: d.slept, Wall: time.Unix(1_800_000_000, 0).Add(-d.behind + d.m.now)}
}

func (d *device) open() (*replica.Replica, error) {
	o := d.m.org
	return replica.Open(replica.Config{
		Scope: o.Scope, Self: o.Signer(d.name), Exchange: chaintest.Key(o.Spec.Seed, d.name).Exchange(),
		Disk: d.disk, Rand: rand.NewChaCha8(wire.Digest("test/1", fmt.Sprint(d.name, d.m.now))), Pin: d.pin,
		Arriving: d.arriving, Machine: d.machine, Witness: d.witness, Barred: d.barred,
	}, d.time())
}

func (d *device) boot() {
	d.m.Helper()
	var err error
	if d.Replica, err = d.open(); err != nil {
		d.m.Fatalf("%s does not start: %v", d.name, err)
	}
	d.syncs = map[uint64]bool{}
	d.received, d.wake, d.seq = map[replica.Kind]int{}, 0, 0
	d.drain()
}

// crash stops a device and drops its unsynced writes.
func (d *device) crash() {
	for _, peer := range slices.Clone(d.links) {
		d.m.unlink(d, peer)
	}
	d.Replica = nil
	d.disk.Crash()
}

// link joins the first device to each of the others.
func (m *mesh) link(a *device, others ...*device) {
	for _, b := range others {
		a.links, b.links = append(a.links, b), append(b.links, a)
		for _, ends := range [][2]*device{{a, b}, {b, a}} {
			ends[0].LinkUp(ends[0].time(), ends[1].key)
			ends[0].drain()
		}
	}
}

func (m *mesh) unlink(a, b *device) {
	for _, ends := range [][2]*device{{a, b}, {b, a}} {
		ends[0].links = slices.DeleteFunc(ends[0].links, func(d *device) bool { return d == ends[1] })
		ends[0].LinkDown(ends[0].time(), ends[1].key)
		ends[0].drain()
	}
}

// at schedules something for this run of the device.
func (d *device) at(when time.Duration, do func()) {
	r, m := d.Replica, d.m
	i, _ := slices.BinarySearchFunc(m.queue, when, func(t task, when time.Duration) int {
		if t.at <= when {
			return -1
		}
		return 1
	})
	m.queue = slices.Insert(m.queue, i, task{when, func() {
		if r != nil && d.Replica == r {
			do()
			d.drain()
		}
	}})
}

// drain does what the daemon would. Urgent messages flood the links.
func (d *device) drain() {
	e := d.Drain()
	if e.View != nil {
		d.view = e.View
	}
	d.urgent = append(d.urgent, e.Urgent...)
	for _, u := range e.Urgent {
		for _, peer := range d.links {
			if peer.key != u.From && d.view.Known(peer.key) {
				if u.Brief != nil {
					d.send(peer, u.Brief)
				}
				d.send(peer, u.Body)
			}
		}
	}
	for _, s := range e.Sends {
		peers := d.links
		if s.Direct {
			peers = d.m.devices
		}
		if i := slices.IndexFunc(peers, func(p *device) bool { return p.key == s.To }); i >= 0 {
			d.send(peers[i], s.Body)
		}
	}
	for _, peer := range d.m.devices {
		if slices.Contains(e.Invites, peer.key) {
			d.at(d.m.now+hop, func() { d.m.link(d, peer) })
		}
	}
	d.events = append(d.events, e.Events...)
	if len(e.Writes) > 0 {
		d.disk.Write(e.Writes)
		d.seq = e.Seq
		if !d.m.patient {
			e.SyncAt = d.m.now
		}
		d.at(e.SyncAt+hop, d.sync)
	}
	if e.Wake != d.wake {
		d.wake = e.Wake
		d.at(max(e.Wake, d.m.now), func() {
			if d.wake == e.Wake {
				d.wake = 0
				d.Tick(d.time())
			}
		})
	}
}

func (d *device) sync() {
	if !d.full {
		d.disk.Sync()
		d.syncs[d.seq] = true
		d.Synced(d.time(), d.seq)
	}
}

func (d *device) send(to *device, body []byte) {
	if d.m.tamper != nil {
		if body = d.m.tamper(d, to, body); body == nil {
			return
		}
	}
	to.at(d.m.now+hop, func() { _ = to.hear(d.key, body) }) // refusals are counted
}

// hear hands the device a message at once.
func (d *device) hear(from wire.Key, body []byte) error {
	d.received[kindOf(body)] += len(body)
	err := d.Receive(d.time(), from, body)
	if err != nil {
		d.refusals[wire.Reason(err)]++
	}
	d.drain()
	return err
}

func kindOf(body []byte) replica.Kind {
	kind, _, _ := replica.Unframe(body)
	return kind
}

func (d *device) try(b chain.Bundle) (replica.Outcome, error) {
	b.Log = d.m.org.Scope.Log
	defer d.drain()
	return d.Import(d.time(), b.Encode())
}

func (d *device) take(b chain.Bundle) {
	d.m.Helper()
	if _, err := d.try(b); err != nil {
		d.m.Fatalf("%s refuses an import: %v", d.name, err)
	}
}

func (d *device) saw(kind view.Kind) (events []view.Event) {
	return slices.DeleteFunc(slices.Clone(d.events), func(e view.Event) bool { return e.Kind != kind })
}

// run lets time pass until done, which may be nil, and reports whether it came.
func (m *mesh) run(limit time.Duration, done func() bool) bool {
	end := m.now + limit
	for done == nil || !done() {
		if len(m.queue) == 0 || m.queue[0].at > end {
			m.now = end
			return false
		}
		next := m.queue[0]
		m.queue, m.now = m.queue[1:], max(m.now, next.at)
		next.do()
	}
	return true
}

func (m *mesh) await(what string, limit time.Duration, done func() bool) {
	m.Helper()
	if !m.run(limit, done) {
		for _, d := range m.devices[:min(len(m.devices), 20)] {
			m.Logf("%s is at %d and has refused %v", d.name, d.view.Position, d.refusals)
		}
		m.Fatalf("not within %v: %s", limit, what)
	}
}

// every returns a condition that holds once it does for all the devices given.
func every(holds func(*device) bool, devices ...*device) func() bool {
	return func() bool { return !slices.ContainsFunc(devices, func(d *device) bool { return !holds(d) }) }
}

func (d *device) atHead() bool { return d.view.Head == d.m.org.Head.Hash }

// order returns a complete removal order.
func (m *mesh) order(name string) chain.Bundle {
	return m.org.Removal([]wire.Key{m.org.Key(name)}, m.org.Admins[:5]...)
}

// clinics starts every device of the first few sites, linked as gossip would
// link them: each to its gateway and in a ring, and the gateways to each other.
func (m *mesh) clinics(sites, size int) (gateways, laptops []*device) {
	for site := 1; site <= sites; site++ {
		g := m.start(gateway(site))
		m.link(g, gateways...)
		gateways = append(gateways, g)
		for i := 1; i < size; i++ {
			d := m.start(laptop(site, i))
			m.link(d, g)
			m.link(d, laptops[len(laptops)-min(i-1, 2):]...)
			laptops = append(laptops, d)
		}
	}
	m.run(time.Second, nil)
	return gateways, laptops
}

func records(r ...chain.Record) chain.Bundle { return chain.Bundle{Records: r} }

func newcomer(name string) chaintest.Device {
	return chaintest.Device{Name: name, Networks: []string{"clinic-1"}}
}
