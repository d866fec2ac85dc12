package lease

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/pace/timeline"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/view"
)

const day = 24 * time.Hour

// A world is an organisation's keepers on a network. Its log never grows, but
// removal orders appear, and travel only when a device fetches them.
type world struct {
	timeline.Timeline
	org     *chaintest.Org
	source  *rand.ChaCha8
	rng     *rand.Rand
	devices []*device
	byKey   map[wire.Key]*device
	loss    float64
	// lanDelay, if set, is the trip within a site.
	lanDelay time.Duration
	size     int // of the first site
	// hubs is how many sites, counting from the last, have a reachable gateway.
	hubs int
	// paths holds who has sent to whom at another site.
	paths map[[2]*device]bool
	// tape holds every grant sent to a device while it records.
	tape []func()
	// signed is the date of the log's head.
	signed time.Time
}

// A device is a keeper's machine, clocks and disk.
type device struct {
	w      *world
	name   string
	key    wire.Key
	site   int
	keeper *Keeper // nil while it is off
	alarm  timeline.Alarm
	stored Stored
	orders map[wire.Key]bool
	around Surroundings
	events []view.Kind
	// uplink counts the bytes to and from other sites.
	uplink int
	// requests counts those for its own lease, and asked those that it has had.
	requests, asked      int
	bytes, sent, offSite int
	// stalling makes a liar answer every request with a word to wait.
	stalling bool
	// bridging puts an honest device on every side.
	bridging bool

	side                    int // only devices on one side reach each other
	lying, asleep, recorded bool
	arrived                 time.Duration
	lieAge                  time.Duration

	machine             clock.Machine
	booted, slept, skew time.Duration
}

func newWorld(t testing.TB, sites, m int, length time.Duration) *world {
	t.Helper()
	return seededWorld(t, 1, sites, m, length)
}

func seededWorld(t testing.TB, seed byte, sites, m int, length time.Duration) *world {
	t.Helper()
	return build(t, plan{seed: seed, sites: sites, m: m, length: length})
}

// A plan has size devices at its first site, and three at each other. With no hubs, every gateway is one.
type plan struct {
	seed                        byte
	sites, size, hubs, m, seats int
	length                      time.Duration
}

func build(t testing.TB, p plan) *world {
	t.Helper()
	seed, sites, size, m, length := p.seed, p.sites, cmp.Or(p.size, 3), p.m, p.length
	specs := append(chaintest.Clinics(1, size), chaintest.Clinics(sites, 3)[3:]...)
	w := &world{
		size: size, hubs: cmp.Or(p.hubs, sites), paths: map[[2]*device]bool{},
		org:    chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, M: m, Seats: p.seats, Lease: length, Devices: specs, Cheap: true}),
		source: rand.NewChaCha8([32]byte{seed}), byKey: map[wire.Key]*device{},
	}
	w.rng = rand.New(w.source)
	for _, spec := range specs {
		d := &device{w: w, name: spec.Name, key: w.org.Key(spec.Name), orders: map[wire.Key]bool{}}
		d.machine.Battery = true
		w.devices, w.byKey[d.key] = append(w.devices, d), d
	}
	for site := range sites {
		for _, d := range w.site(site + 1) {
			d.site = site + 1
		}
	}
	w.survey(func(*device) bool { return true })
	for _, d := range w.devices {
		d.boot()
	}
	if sites == 1 {
		w.Run(soleWait)
	}
	within := time.Second
	if p.hubs > 0 {
		within = 3 * time.Second // grants cross a hub as well
	}
	w.wantLeases(t, within, w.devices...)
	return w
}

// survey gives each device the surroundings that the network layer would, once it knows who is
// answering. Tests that don't call it after a fault leave every device's view stale.
func (w *world) survey(answering func(*device) bool) {
	a, byKey := w.org.Head.Roster.Authority(), func(a, b *device) int { return a.key.Compare(b.key) }
	sites, m := len(a.Vouchers), a.M()
	var hubs []wire.Key
	for site := sites - w.hubs + 1; site <= sites; site++ {
		if g := w.gateway(site); answering(g) {
			hubs = append(hubs, g.key)
		}
	}
	slices.SortFunc(hubs, wire.Key.Compare)
	for site := 1; site <= sites; site++ {
		g := w.gateway(site)
		lan := slices.DeleteFunc(slices.SortedFunc(slices.Values(w.site(site)), byKey), func(d *device) bool { return !answering(d) })
		turn := site % max(len(hubs), 1)
		ways := keep(slices.Concat(hubs[turn:], hubs[:turn]), func(hub wire.Key) bool { return hub != g.key })
		var nearby, gateway []wire.Key
		for _, d := range lan {
			nearby = append(nearby, d.key)
		}
		borders := m + 1
		if g.around = (Surroundings{Sources: ways[:min(m, len(ways))], Nearby: nearby, Hubs: hubs}); answering(g) {
			gateway, borders = []wire.Key{g.key}, max(m-1, 1)
		}
		others := keep(nearby, func(key wire.Key) bool { return key != g.key })
		for i, key := range others {
			d := w.byKey[key]
			d.around = Surroundings{Sources: slices.Clone(gateway), Nearby: nearby, Hubs: hubs}
			if i < borders && len(ways) > 0 {
				d.around.Sources = append(d.around.Sources, ways[(m+i)%len(ways)])
			}
			for _, j := range rand.New(rand.NewPCG(uint64(i), 0)).Perm(i)[:min(i, max(borders, 2))] {
				d.around.Sources = append(d.around.Sources, others[j])
			}
		}
	}
	for _, d := range w.devices {
		if d.up() {
			d.keeper.Moved()
			d.step()
		}
	}
}

func (w *world) gateway(site int) *device {
	return w.byKey[w.org.Key(fmt.Sprintf("clinic-%d-gateway", site))]
}

func (w *world) laptop(site int) *device {
	return w.byKey[w.org.Key(fmt.Sprintf("clinic-%d-device-1", site))]
}

func (w *world) site(site int) []*device {
	if site == 1 {
		return w.devices[:w.size]
	}
	return w.devices[w.size+(site-2)*3:][:3]
}

func move(side int, devices ...*device) {
	for _, d := range devices {
		d.side = side
	}
}

// remove gives a fresh order to the devices on side 0 that are up.
func (w *world) remove() wire.Key {
	var key wire.Key
	_, _ = w.source.Read(key[:])
	for _, d := range w.devices {
		if d.side == 0 && d.up() {
			d.learn(map[wire.Key]bool{key: true})
		}
	}
	return key
}

func (w *world) wantLeases(t testing.TB, within time.Duration, devices ...*device) {
	t.Helper()
	lapsed := func(d *device) bool { return !d.lying && !d.leased() }
	if !w.Until(within, func() bool { return !slices.ContainsFunc(devices, lapsed) }) {
		t.Fatalf("%s has no lease after %v", devices[slices.IndexFunc(devices, lapsed)].name, within)
	}
}

// lasts returns how long d's lease stays valid, up to limit.
func (w *world) lasts(d *device, limit time.Duration) time.Duration {
	start := w.Now
	w.Until(limit, func() bool { return !d.leased() })
	return w.Now - start
}

func (d *device) up() bool { return d.keeper != nil && !d.asleep }

func (d *device) now() clock.Time {
	return clock.Time{Boot: d.w.Now - d.booted, Slept: d.slept, Wall: time.Unix(1_800_000_000, 0).Add(d.w.Now + d.skew)}
}

// leased asks as the packet gate does, with no Step first.
func (d *device) leased() bool {
	if !d.up() {
		return false
	}
	var v view.View
	d.keeper.Fill(&v)
	return v.Leased(d.now())
}

func (d *device) facts() Facts {
	orders := maps.Clone(d.orders)
	return Facts{
		Roster: d.w.org.Head.Roster, Signed: d.w.signed, Recovered: true, Barred: func(k wire.Key) bool { return orders[k] },
		Frontier: NewFrontier(0, d.w.org.Scope.Log, slices.Collect(maps.Keys(orders))),
	}
}

func (d *device) boot() {
	d.machine.BootID, d.booted, d.slept, d.asleep = fmt.Sprint(d.w.rng.Uint64()), d.w.Now, 0, false
	d.restart()
}

func (d *device) restart() {
	cfg := Config{Scope: d.w.org.Scope, Self: d.w.org.Signer(d.name), Machine: d.machine, Rand: d.w.source, Host: d, Stored: d.stored, Arrived: d.arrived}
	cfg.Reread = func() clock.Machine { return d.machine }
	cfg.Unlogged = func() []wire.Key { return slices.Collect(maps.Keys(d.orders)) }
	var err error
	if d.keeper, err = Open(cfg, d.facts(), d.now()); err != nil {
		panic(err)
	}
	d.step()
}

// sleep leaves d awake again, before any timer has fired.
func (d *device) sleep(length time.Duration, meanwhile func()) {
	d.asleep = true
	meanwhile()
	d.w.Run(length)
	d.asleep, d.slept = false, d.slept+length
	d.w.After(time.Millisecond, d.step)
}

func (d *device) step() {
	if d.up() && !d.lying {
		wake := d.keeper.Step(d.now())
		d.alarm.Set(&d.w.Timeline, min(wake, 1<<62)+d.booted, d.step)
	}
}

func (d *device) learn(orders map[wire.Key]bool) {
	maps.Copy(d.orders, orders)
	d.keeper.Update(d.now(), d.facts())
	d.step()
}

func (d *device) everywhere() bool { return d.lying || d.bridging }

// carry runs deliver at a peer after a one-way trip. Liars sit on every side at once.
func (d *device) carry(to *device, deliver func()) {
	delay := time.Duration(30+d.w.rng.IntN(40)) * time.Millisecond
	if d.site == to.site {
		delay = cmp.Or(d.w.lanDelay, delay)
	}
	if (d.side == to.side || d.everywhere() || to.everywhere()) && d.w.rng.Float64() >= d.w.loss {
		d.w.After(delay, func() {
			if to.up() {
				deliver()
			}
		})
	}
}

func (d *device) receive(from *device, m Message) {
	switch {
	case !d.lying:
		_ = d.keeper.Receive(d.now(), from.key, m) // replays are refused
		d.step()
	case m.Ask != nil:
		d.Send(from.key, Message{Answer: &Answer{Nonce: *m.Ask, Frontier: d.lie()}})
	case m.Request != nil && d.stalling:
		d.Send(from.key, Message{Wait: &m.Request.Nonce})
	case m.Request != nil:
		replies, _ := Sign(d.w.org.Scope, d.w.org.Signer(d.name), []Nonce{m.Request.Nonce}, d.lieAge, d.lie())
		d.Send(from.key, Message{Reply: &replies[0]})
	}
}

func (d *device) Send(key wire.Key, m Message) {
	const overhead = 100 // IP, UDP and the path's header
	to, size := d.w.byKey[key], len(wire.Encode(m))+overhead
	if d.site != to.site {
		d.uplink, to.uplink = d.uplink+size, to.uplink+size
		d.offSite++
		d.w.paths[[2]*device{d, to}] = true
		d.cross(to, size)
		to.cross(d, size)
	}
	d.bytes += size
	d.sent++
	if m.Request != nil && m.Request.Purpose == Own {
		d.requests++
	}
	deliver := func() {
		if to.bytes += size; m.Request != nil {
			to.asked++
		}
		to.receive(d, m)
	}
	if to.recorded && m.Reply != nil {
		d.w.tape = append(d.w.tape, deliver)
	}
	d.carry(to, deliver)
}

// cross bills the hub through which a voucher behind NAT reaches a peer that it has no link to.
func (d *device) cross(peer *device, size int) {
	if s := d.around.Sources; len(s) > 0 && d == d.w.site(d.site)[0] && !d.around.isHub(d.key) && !slices.Contains(s, peer.key) {
		d.w.byKey[s[0]].uplink += 2 * size
	}
}

func (d *device) Fetch(key wire.Key) {
	if from := d.w.byKey[key]; !from.lying {
		from.carry(d, func() { d.learn(from.orders) })
	}
}

func (d *device) Surroundings() Surroundings { return d.around }

func (d *device) Save(s Stored) {
	if s.Errands == nil {
		s.Errands = d.stored.Errands
	}
	d.stored = s
}

func (d *device) Emit(e view.Event) { d.events = append(d.events, e.Kind) }
