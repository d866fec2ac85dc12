package overlay

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/timing"
	"qmesh/internal/proof/sim/simnet"
)

const (
	rtt = 100 * time.Millisecond
	// lastTurn is when the last of a device's hubs sends it an order.
	lastTurn = (datagram.Turns - 1) * timing.Turn
	// settling is long enough for every first choice to be made.
	settling = 40 * time.Second
)

// A world joins Nodes by key, with no NATs and no routes to find: sim/reach has those.
type world struct {
	*simnet.Net
	t       *testing.T
	roster  *roster.Roster
	sites   [][]*device // the gateway first
	devices []*device
	byKey   map[wire.Key]*device
	// drops sees every datagram. For what crosses a link, the Send is empty.
	drops func(from, to *device, s Send) bool
	// forge may change a message that is about to be sent.
	forge func(from *device, m *Message)
	// queues holds how long what some devices send off site waits in their uplinks.
	queues map[*device]time.Duration
	// dials counts the links made.
	dials int
}

type device struct {
	*Node
	w          *world
	name       string
	key        wire.Key
	site       int
	v          *view.View
	off, lying bool
	links      map[wire.Key]bool
	// barredAt holds when it took each order.
	barredAt map[wire.Key]time.Duration
	wakeAt   time.Duration
	// lateBy delays each of its timers.
	lateBy time.Duration
}

// newWorld makes sites of the given sizes, and starts nothing.
func newWorld(t *testing.T, sizes ...int) *world {
	w := &world{Net: simnet.New(1), t: t, byKey: map[wire.Key]*device{}}
	var c roster.Change
	for site, size := range sizes {
		w.sites = append(w.sites, nil)
		for i := range size {
			d := w.add(site, fmt.Sprintf("d%d-%d", site, i))
			c.Add = append(c.Add, roster.Member{Key: d.key, Tunnel: wire.TunnelKey(d.key), Name: d.name, Networks: []string{fmt.Sprint("site", site)}})
		}
		c.AddVouchers = append(c.AddVouchers, w.sites[site][0].key)
	}
	var problems []error
	if w.roster, problems = roster.Empty().Apply(c); len(problems) > 0 {
		t.Fatal(problems)
	}
	return w
}

func (w *world) add(site int, name string) *device {
	d := &device{w: w, name: name, key: wire.Key(wire.Digest("test/1", name)), site: site}
	w.sites[site], w.devices, w.byKey[d.key] = append(w.sites[site], d), append(w.devices, d), d
	return d
}

func sortedKeys(devices []*device) (keys []wire.Key) {
	for _, d := range devices {
		keys = append(keys, d.key)
	}
	return slices.SortedFunc(slices.Values(keys), wire.Key.Compare)
}

// around says that the gateways of some sites are reachable, and the rest are not.
func (w *world) around(d *device, reachable []int) Surroundings {
	s := Surroundings{Nearby: slices.DeleteFunc(sortedKeys(w.sites[d.site]), func(key wire.Key) bool { return key == d.key })}
	lowest := sortedKeys(w.sites[d.site][1:])
	s.Borders = lists.Among(s.Nearby, lowest[:min(len(lowest), borders+1)])
	for i, site := range w.sites {
		if slices.Contains(reachable, i) {
			s.Hubs = append(s.Hubs, site[0].key)
		}
	}
	return s
}

func firstN(n int) (sites []int) {
	for i := range n {
		sites = append(sites, i)
	}
	return sites
}

// settled starts a world in which the first few sites are reachable, and lets it settle.
func settled(t *testing.T, reachable int, sizes ...int) *world {
	w := newWorld(t, sizes...)
	w.startAll(func(d *device) Surroundings { return w.around(d, firstN(reachable)) })
	return w
}

func (w *world) startAll(around func(*device) Surroundings) {
	for _, d := range w.devices {
		d.start(w.roster, around(d))
	}
	w.pass(settling)
}

func (w *world) pass(d time.Duration) { w.Run(w.Now() + d) }

func (d *device) start(r *roster.Roster, s Surroundings, contacts ...wire.Key) {
	d.v, d.links, d.barredAt = &view.View{Self: d.key, Roster: r}, map[wire.Key]bool{}, map[wire.Key]time.Duration{}
	d.wakeAt = -1
	random := rand.New(rand.NewPCG(uint64(d.key[0]), uint64(d.w.Now())))
	d.Node = New(Config{View: func() *view.View { return d.v }, Contacts: contacts, Rand: random}, d.w.Now())
	d.do(func(now time.Duration) { d.Survey(now, s) })
}

// do makes one call and carries out its effects.
func (d *device) do(call func(now time.Duration)) {
	if d.off {
		return
	}
	w := d.w
	call(w.Now())
	e := d.Drain()
	for _, s := range e.Sends {
		if w.forge != nil {
			w.forge(d, &s.Message)
		}
		w.carry(d, w.byKey[s.To], s, func(to *device) {
			m, err := Decode(s.Message.Encode())
			if err != nil {
				w.t.Fatal(err)
			}
			if m.Order != nil {
				to.take(m.Order, d.key)
			}
			to.do(func(now time.Duration) { to.Receive(now, d.key, m) })
		})
	}
	for _, key := range e.HangUp {
		delete(d.links, key)
		w.carry(d, w.byKey[key], Send{}, func(to *device) {
			delete(to.links, d.key)
			to.do(func(now time.Duration) { to.LinkDown(now, d.key) })
		})
	}
	for _, key := range e.Dial {
		w.After(2*w.delay(d, w.byKey[key]), func() { d.dial(w.byKey[key]) })
	}
	if e.Wake != d.wakeAt {
		d.wakeAt = e.Wake
		w.At(e.Wake+d.lateBy, func() {
			if d.wakeAt == e.Wake {
				d.wakeAt = -1
				d.do(d.Tick)
				d.wantNoAskOverdue()
			}
		})
	}
}

// wantNoAskOverdue follows a tick, which may have passed over the callers that rest.
func (d *device) wantNoAskOverdue() {
	if d.off || len(d.peers.Awake()) == len(d.peers.All()) {
		return
	}
	for _, p := range d.peers.All() {
		if at := d.liveness.NextAsk(p); at < d.w.Now()-timing.Grain {
			d.w.t.Fatalf("at %v, %s has yet to make the ask that was due at %v", d.w.Now(), d.name, at)
		}
	}
}

func (w *world) delay(a, b *device) time.Duration {
	if a.site == b.site {
		return time.Millisecond
	}
	return rtt/2 + w.queues[a]
}

func (w *world) passes(from, to *device, s Send) bool {
	return !from.off && (w.drops == nil || !w.drops(from, to, s)) && !to.off
}

func (w *world) carry(from, to *device, s Send, deliver func(to *device)) {
	if w.passes(from, to, s) {
		w.After(w.delay(from, to), func() { deliver(to) })
	}
}

func (d *device) dial(to *device) {
	w := d.w
	if !w.passes(d, to, Send{}) || !w.passes(to, d, Send{}) {
		d.do(func(now time.Duration) { d.LinkDown(now, to.key) })
		return
	}
	if d.links[to.key] {
		return
	}
	w.dials++
	for _, ends := range [][2]*device{{d, to}, {to, d}} {
		a, b := ends[0], ends[1]
		a.links[b.key] = true
		a.do(func(now time.Duration) { a.LinkUp(now, b.key, a == d) })
	}
	d.sync(to)
}

// sync stands for the replicas, which trade orders on a new link and every 10 s after.
func (d *device) sync(to *device) {
	if !d.links[to.key] || !to.links[d.key] {
		return
	}
	for _, ends := range [][2]*device{{d, to}, {to, d}} {
		a := ends[0]
		d.w.carry(a, ends[1], Send{}, func(b *device) {
			b.do(func(now time.Duration) { b.Heard(now, a.key) })
			for _, key := range slices.SortedFunc(maps.Keys(a.barredAt), wire.Key.Compare) {
				b.take(key[:], a.key)
			}
		})
	}
	d.w.After(10*time.Second, func() { d.sync(to) })
}

// take bars the key that an order's body is, and passes it on.
func (d *device) take(body []byte, from wire.Key) {
	if len(body) != len(wire.Key{}) {
		return
	}
	key := wire.Key(body)
	if d.off || d.lying || d.v.IsBarred(key) {
		return
	}
	d.barredAt[key] = d.w.Now()
	d.v = &view.View{Self: d.key, Roster: d.v.Roster, Barred: map[wire.Key]struct{}{}}
	for barred := range d.barredAt {
		d.v.Barred[barred] = struct{}{}
	}
	d.do(func(now time.Duration) { d.Spread(now, Order{Body: body, From: from, Bars: []wire.Key{key}}) })
}

// sign makes a new order at d.
func (d *device) sign() wire.Key {
	key := wire.Key(wire.Digest("order/1", fmt.Sprint(d.name, len(d.barredAt))))
	d.take(key[:], d.key)
	return key
}

// keepBusy has d carry tunnel traffic from now on.
func (d *device) keepBusy() {
	d.do(d.Carrying)
	d.w.After(time.Second, d.keepBusy)
}

// wantBarred fails unless every honest device that runs holds an order by the end of limit.
func (w *world) wantBarred(order wire.Key, limit time.Duration, devices ...*device) {
	w.t.Helper()
	w.pass(limit)
	if len(devices) == 0 {
		devices = w.devices
	}
	for _, d := range devices {
		if !d.off && !d.lying && !d.v.IsBarred(order) {
			w.t.Fatalf("%s lacks the order after %v", d.name, limit)
		}
	}
}

// count returns how many datagrams that match are sent in a while.
func (w *world) count(while time.Duration, matches func(from, to *device, s Send) bool) (n int) {
	drops := w.drops
	w.drops = func(from, to *device, s Send) bool {
		if s.Message.Kind != 0 && matches(from, to, s) {
			n++
		}
		return drops != nil && drops(from, to, s)
	}
	w.pass(while)
	w.drops = drops
	return n
}

// crossing matches what crosses a site's uplink.
func crossing(site int) func(from, to *device, _ Send) bool {
	return func(from, to *device, _ Send) bool { return (from.site == site) != (to.site == site) }
}

// looksFrom matches what a site sends off site, but for the checks of its links.
func looksFrom(site int) func(from, to *device, _ Send) bool {
	return func(from, to *device, s Send) bool {
		return from.site == site && to.site != site && beyondLinks(from, to, s)
	}
}

// beyondLinks matches what is not a check between linked devices, or between neighbours.
func beyondLinks(from, to *device, s Send) bool {
	return s.Message.Kind < Ask || from.site != to.site && !from.links[to.key]
}

// plain returns a device of a site that is neither its gateway nor a border node.
func (w *world) plain(site int) *device {
	return slices.MaxFunc(w.sites[site][1:], func(a, b *device) int { return a.key.Compare(b.key) })
}

// linksOffSite returns the devices of other sites to which some have links.
func linksOffSite(devices ...*device) (peers []*device) {
	for _, d := range devices {
		for _, key := range lists.SortedKeys(d.links) {
			if peer := d.w.byKey[key]; peer.site != d.site {
				peers = append(peers, peer)
			}
		}
	}
	return peers
}
