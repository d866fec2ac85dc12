package route_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/proof/sim/simnet"
)

const hop = 10 * time.Millisecond

var (
	public = simnet.Uplink{Delay: hop}
	easy   = simnet.Uplink{Delay: hop, NAT: simnet.Easy, NATTimeout: 20 * time.Second}
	hard   = simnet.Uplink{Delay: hop, NAT: simnet.Hard, NATTimeout: 20 * time.Second}
)

// A world is Nodes on the simulated network, with nothing above them.
type world struct {
	*simnet.Net
	t       *testing.T
	devices []*device
	members *roster.Roster
	serial  int
}

type spec struct {
	site    int
	voucher bool
}

type device struct {
	*route.Node
	cfg   route.Config
	host  *simnet.Host
	w     *world
	key   wire.Key
	links route.Links
	// missed counts the checks that each source has left unanswered.
	missed map[wire.Key]int
	inbox  map[string]wire.Key
	sent   []route.Send
	// deaf says which packets it loses, and may be nil. dials counts the connections that it has asked for.
	deaf  func(route.Hop, packet.Packet) bool
	dials int
	// saved is its last cache.
	saved []byte
	// signed counts its records.
	signed int
	// conns holds its TCP connections, at one less than their numbers.
	conns   []*simnet.Conn
	dialled map[*simnet.Conn]wire.Key
}

func keyOf(i int) wire.Key { return wire.KeyFromSeed(sha256.Sum256(fmt.Append(nil, i))).Public() }

// eachSeed runs a test in several worlds.
func eachSeed(t *testing.T, uplinks []simnet.Uplink, specs []spec, test func(*testing.T, *world)) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, newWorld(t, seed, uplinks, specs)) })
	}
}

func newWorld(t *testing.T, seed uint64, uplinks []simnet.Uplink, specs []spec) *world {
	w := &world{Net: simnet.New(seed), t: t}
	for _, u := range uplinks {
		w.AddSite(u)
	}
	change := roster.Change{AddAdmins: []roster.Admin{{Key: keyOf(-1), Name: "admin1"}}}
	var hints []directory.Hint
	advertise := map[int][]string{}
	for i, s := range specs {
		d := &device{host: w.Sites()[s.site].AddHost(), w: w, key: keyOf(i), inbox: map[string]wire.Key{}, missed: map[wire.Key]int{}, dialled: map[*simnet.Conn]wire.Key{}}
		w.devices = append(w.devices, d)
		change.Add = append(change.Add, roster.Member{Key: d.key, Tunnel: wire.TunnelKey(d.key), Name: fmt.Sprint("device", i), Networks: []string{fmt.Sprint("site", s.site)}})
		if s.voucher {
			change.AddVouchers = append(change.AddVouchers, d.key)
		}
		if s.voucher && uplinks[s.site].NAT == simnet.Public {
			d.host.Listen(443)
			advertise[i] = []string{d.host.Endpoint(simnet.Port).String(), "tcp://" + d.host.Endpoint(443).String()}
			hints = append(hints, directory.Hint{Key: d.key, Addrs: advertise[i]})
		}
	}
	members, problems := roster.Empty().Apply(change)
	if len(problems) > 0 {
		t.Fatal(problems)
	}
	w.members = members
	for i, d := range w.devices {
		v := &view.View{Self: d.key, Roster: members}
		d.cfg = route.Config{
			Config: directory.Config{
				Key: d.key, Rand: rand.New(rand.NewPCG(seed, uint64(i))), Hints: hints,
				Sign: func([]byte) wire.Sig { d.signed++; return wire.Sig{byte(d.signed)} }, Verify: func(wire.Claim) bool { return true },
			},
			Listen: netip.AddrPortFrom(netip.Addr{}, simnet.Port), Advertise: advertise[i], View: func() *view.View { return v },
		}
		d.Node = route.New(d.cfg, 0)
		d.host.Start(program{d})
		program{d}.Moved()
	}
	return w
}

type program struct{ *device }

func (p program) Moved() { p.SetPrefixes(p.w.Now(), p.host.Prefixes()); p.flush() }
func (p program) Wake()  { p.Tick(p.w.Now()); p.flush() }

func (d *device) hopOf(c *simnet.Conn) route.Hop {
	for i, other := range d.conns {
		if other == c {
			return route.Hop{Addr: c.Remote, Stream: uint64(i + 1)}
		}
	}
	return route.Hop{Addr: c.Remote}
}

func (p program) Opened(c *simnet.Conn) {
	if p.conns = append(p.conns, c); c.Dialled {
		p.Connected(p.w.Now(), p.dialled[c], p.hopOf(c))
		p.flush()
	}
}

func (p program) Closed(c *simnet.Conn) {
	delete(p.dialled, c)
	p.Disconnected(p.w.Now(), p.hopOf(c))
	p.flush()
}

func (p program) Receive(in simnet.Packet) {
	from := route.Hop{Addr: in.From}
	if in.Conn != nil {
		from = p.hopOf(in.Conn)
	}
	if pkt := in.Body.(packet.Packet); p.deaf == nil || !p.deaf(from, pkt) {
		p.take(from, pkt)
	}
}

// take gives the device a packet, unless it is a message that it could not have opened.
func (d *device) take(from route.Hop, pkt packet.Packet) {
	if pkt.Type != packet.Message || !pkt.Arrived() || pkt.To == d.key {
		d.Receive(d.w.Now(), from, pkt)
		d.flush()
	}
}

func (d *device) flush() {
	out := d.Flush()
	d.sent = append(d.sent, out.Sends...)
	if out.Save != nil {
		d.saved = out.Save
	}
	for _, s := range out.Sends {
		if s.Hop.Stream == 0 {
			d.host.Send(s.Hop.Addr, s.Packet, s.Packet.Size())
		} else {
			d.conns[s.Hop.Stream-1].Send(s.Packet, s.Packet.Size())
		}
	}
	for _, p := range out.Broadcasts {
		d.host.Broadcast(p, p.Size())
	}
	for _, hop := range out.Hangups {
		for c := range d.dialled {
			if d.hopOf(c) == hop {
				c.Close()
				delete(d.dialled, c)
			}
		}
	}
	d.dials += len(out.Dials)
	for _, dial := range out.Dials {
		d.dialled[d.host.Dial(dial.Addr)] = dial.Key
	}
	for _, p := range out.Delivered {
		d.inbox[string(p.Body)] = p.From
		switch string(p.Body) {
		case "ask":
			d.Send(d.w.Now(), p.From, packet.Gossip, []byte("answer"))
			d.flush()
		case "answer":
			d.missed[p.From] = 0
			d.tellLinks()
		}
	}
	d.host.WakeAt(d.Deadline())
}

// tunnel sends what looks like WireGuard's data, and returns it.
func (d *device) tunnel(to *device, size int) string {
	data := append([]byte{4}, make([]byte, size-1)...)
	d.SendPacket(d.w.Now(), to.key, packet.Packet{Type: packet.Tunnel, Body: data})
	d.flush()
	return string(data)
}

func (d *device) send(to *device, channel packet.Channel, body []byte) {
	if d.host.Running() {
		d.Send(d.w.Now(), to.key, channel, body)
		d.flush()
	}
}

// tellLinks says which of its sources answer.
func (d *device) tellLinks() {
	l := d.links
	l.Silent = lists.Filter(l.Sources, func(key wire.Key) bool { return d.missed[key] > 2 })
	l.Sources = lists.Without(l.Sources, l.Silent)
	d.SetLinks(d.w.Now(), l)
	d.flush()
}

func (d *device) routeTo(to *device) route.Route { return d.At(d.w.Now()).Route(to.key) }

// count returns how many of the messages in sent are on a channel.
func (d *device) count(channel packet.Channel) int {
	return len(lists.Filter(d.sent, func(s route.Send) bool { return s.Packet.Type == packet.Message && s.Packet.Channel == channel }))
}

func (w *world) device(key wire.Key) *device {
	return w.devices[slices.IndexFunc(w.devices, func(d *device) bool { return d.key == key })]
}

// every calls f now, and then periodically.
func (w *world) every(period time.Duration, f func()) {
	f()
	w.After(period, func() { w.every(period, f) })
}

func (w *world) wait(d time.Duration) { w.Run(w.Now() + d) }

func (w *world) until(what string, done func() bool) {
	w.t.Helper()
	for start := w.Now(); !done(); w.wait(2 * hop) {
		if w.Now()-start > 15*time.Second {
			w.t.Fatalf("timed out waiting until %s", what)
		}
	}
}

// link stands in for the overlay: a device checks its source every second, in every way once an answer is late.
func (w *world) link(d, source *device) {
	w.t.Helper()
	d.links.Sources, source.links.Followers = append(d.links.Sources, source.key), append(source.links.Followers, d.key)
	d.links.Border = d.links.Border || d.host.Site() != source.host.Site()
	source.tellLinks()
	w.every(time.Second, func() {
		if d.host.Running() {
			d.Try(w.Now(), source.key, packet.Gossip, []byte("ask"), d.missed[source.key] > 0)
			d.missed[source.key]++
			d.tellLinks()
		}
	})
	w.until("the source answers", func() bool { return d.missed[source.key] == 0 })
	w.wait(time.Second / 2) // for its record to be published
}

// once sends one message, which must arrive.
func (w *world) once(from, to *device, channel packet.Channel) {
	w.t.Helper()
	w.serial++
	body := fmt.Appendf(nil, "%400d", w.serial)
	from.send(to, channel, body)
	w.until("one message arrives", func() bool { return to.inbox[string(body)] == from.key })
}

// settle keeps a tunnel between two devices busy until both use a kind of route.
func (w *world) settle(a, b *device, kind route.Kind) {
	w.t.Helper()
	w.until(fmt.Sprint("the route is ", kind), func() bool {
		w.once(a, b, packet.Handshakes)
		w.once(b, a, packet.Handshakes)
		return a.routeTo(b).Kind == kind && b.routeTo(a).Kind == kind
	})
}
