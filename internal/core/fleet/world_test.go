package fleet

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

// A world delivers each datagram at once, unless told to lose it. Its gateways are in key order, so the first five collect.
type world struct {
	testing.TB
	now               time.Duration
	rand              *rand.Rand
	roster            *roster.Roster
	gateways, laptops []*device
	byKey             map[wire.Key]*device
	hubs              []wire.Key
	// drops sees every datagram, and may keep it.
	drops func(from, to *device, body []byte) bool
}

type device struct {
	*Node
	key    wire.Key
	signer wire.Signer
	site   string
	around Surroundings
	tickAt time.Duration
	// An off device does nothing. leaseEnd is 0 while it renews.
	off      bool
	leaseEnd time.Duration
	lie      func(*answer)
	alerts   []string
	// messages and bytes count both ways.
	messages, bytes int
}

const step = 500 * time.Millisecond

// newWorld makes sites of a gateway and two laptops. Only the gateways run.
func newWorld(t testing.TB, sites int) *world {
	w := &world{TB: t, now: time.Hour, rand: rand.New(rand.NewPCG(1, 2)), byKey: map[wire.Key]*device{}}
	signers := map[wire.Key]wire.Signer{}
	newKey := func(name string) wire.Key {
		signer := wire.KeyFromSeed(wire.Digest("test/1", name))
		signers[signer.Public()] = signer
		return signer.Public()
	}
	for i := range sites {
		w.hubs = append(w.hubs, newKey(fmt.Sprint(i)))
	}
	slices.SortFunc(w.hubs, wire.Key.Compare)
	c := roster.Change{AddVouchers: w.hubs}
	add := func(key wire.Key, site string) *device {
		d := &device{key: key, signer: signers[key], site: site, around: Surroundings{Hubs: w.hubs}}
		c.Add = append(c.Add, roster.Member{Key: key, Tunnel: wire.TunnelKey(key), Name: fmt.Sprint("d", len(c.Add)), Networks: []string{site}})
		w.byKey[key] = d
		w.restart(d)
		return d
	}
	for i, key := range w.hubs {
		site := fmt.Sprint("site", i)
		w.gateways = append(w.gateways, add(key, site))
		for j := range 2 {
			laptop := add(newKey(fmt.Sprint(site, "/", j)), site)
			laptop.off, w.laptops = true, append(w.laptops, laptop)
		}
	}
	var problems []error
	if w.roster, problems = roster.Empty().Apply(c); len(problems) > 0 {
		t.Fatal(problems)
	}
	return w
}

func (w *world) restart(d *device) {
	d.Node, d.tickAt = New(Config{Release: "1.2.3", Self: d.signer, Secret: wire.Digest("test/1", w.rand.Uint32())}, w.now), w.now+time.Duration(w.rand.Int64N(int64(longestRound)))
}

func (w *world) viewOf(d *device) *view.View {
	v := &view.View{Self: d.key, Roster: w.roster, LeaseEnd: d.leaseEnd}
	if d.leaseEnd == 0 {
		v.LeaseEnd = w.now + w.roster.Authority().Lease*95/100
	}
	return v
}

func (w *world) run(span time.Duration) {
	for end := w.now + span; w.now < end; w.now += step {
		for _, d := range slices.Concat(w.gateways, w.laptops) {
			if !d.off && d.tickAt <= w.now {
				effects, again := d.Tick(w.now, w.viewOf(d), d.around)
				d.tickAt = w.now + again
				w.carry(d, effects)
			}
		}
	}
}

// headers is what IPv4, UDP, a relay and the seal add to a datagram.
const headers = 28 + 33 + packet.Overhead

func (w *world) carry(from *device, effects Effects) {
	for _, e := range effects.Events {
		from.alerts = append(from.alerts, fmt.Sprint(e.Kind, " ", e.Site))
	}
	for _, s := range effects.Sends {
		if from.lie != nil && s.Body[0] == kindAnswer {
			a, _ := wire.Decode[answer](s.Body[1:])
			from.lie(&a)
			s.Body = encode(kindAnswer, a)
		}
		to := w.byKey[s.To]
		for _, d := range []*device{from, to} {
			d.messages, d.bytes = d.messages+1, d.bytes+headers+len(s.Body)
		}
		if w.drops == nil || !w.drops(from, to, s.Body) {
			w.deliver(from, to, s.Body)
		}
	}
}

func (w *world) deliver(from, to *device, body []byte) {
	if !to.off {
		w.carry(to, to.Receive(w.now, w.viewOf(to), from.key, body))
	}
}

func (w *world) seen(by, of *device) Site {
	sites, _ := by.Sites(w.now, w.viewOf(by))
	return sites[of.site]
}

// want checks what some vouchers make of a site, and all the alerts that they have raised since the last check.
func (w *world) want(by []*device, of *device, health Health, alerts ...string) {
	w.Helper()
	for _, d := range by {
		if d.off || d.lie != nil {
			continue
		}
		if got := w.seen(d, of); got.Health != health || !slices.Equal(slices.Sorted(slices.Values(d.alerts)), alerts) {
			w.Fatalf("%s takes %s for %s (%s) with alerts %q; want %s and %q", d.site, of.site, got.Health, got.Why, d.alerts, health, alerts)
		}
		d.alerts = nil
	}
}

// cut has only the devices on one side hear each other.
func (w *world) cut(side ...*device) {
	w.drops = func(from, to *device, _ []byte) bool { return slices.Contains(side, from) != slices.Contains(side, to) }
}

func settled(t testing.TB, sites int) *world {
	w := newWorld(t, sites)
	w.run(3 * time.Minute)
	w.want(w.gateways, w.gateways[0], OK)
	return w
}
