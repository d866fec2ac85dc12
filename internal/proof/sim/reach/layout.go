package reach

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/proof/sim/simnet"
)

// A Size is a range of organisations.
type Size string

// The sizes.
const (
	Tiny    Size = "tiny"    // 4 to 8 sites of up to 4 devices
	Small   Size = "small"   // 4 to 16 sites of up to 14 devices
	Medium  Size = "medium"  // 17 to 60 sites of up to 9
	Wide    Size = "wide"    // 140 sites of up to 7
	Crowded Size = "crowded" // 8 sites of 28 to 112
	Campus  Size = "campus"  // 6 sites of up to 4, but for a hub's of 240, whose busy devices all call that hub
)

// Sizes lists them, the smallest first.
var Sizes = []Size{Tiny, Small, Medium, Wide, Crowded, Campus}

// drawSize favours the small, since each size costs about six times the one before. Crowded and Campus are run only when asked for.
func drawSize(r *rand.Rand, given Size) Size {
	switch n := r.IntN(1000); {
	case given != "":
		return given
	case n < 900:
		return Tiny
	case n < 990:
		return Small
	case n < 999:
		return Medium
	}
	return Wide
}

// A shape says what to lay out.
type shape struct {
	sites, fewest, most int
	// first, if set, is the number of devices at the first site.
	first int
	// reachable is how many gateways advertise an address, and on443 how many of those offer that port too.
	reachable, on443 int
	// lone is how many laptops are away from any site.
	lone int
	// These are shares: of sites with no UDP, of sites with a tethered laptop, and of devices that carry traffic.
	walled, tethered, busy float64
	lease                  time.Duration
	// sudden is set if all devices start within a second.
	sudden bool
}

func (w *world) drawShape() shape {
	r := w.random
	s := shape{sites: 8, fewest: 28, most: 112}
	switch w.Result.Size {
	case Tiny:
		s = shape{sites: between(r, 4, 8), fewest: 1, most: 4}
	case Small:
		s = shape{sites: between(r, 4, 16), fewest: 1, most: 14}
	case Medium:
		s = shape{sites: between(r, 17, 60), fewest: 1, most: 9}
	case Wide:
		s = shape{sites: 140, fewest: 1, most: 7}
	case Campus:
		s = shape{sites: 6, fewest: 1, most: 4, first: 240}
	}
	// The manual asks for at least four reachable vouchers, and one in ten.
	s.reachable = max(4, int(float64(s.sites)*oneOf(r, 0.1, 0.1, 0.25, 0.5, 1)))
	s.on443, s.lone = between(r, 1, 4), r.IntN(2+s.sites/5)
	s.walled, s.tethered, s.busy = oneOf(r, 0, 0.1, 0.3), oneOf(r, 0, 0, 0.15), oneOf(r, 0, 0.1, 0.3)
	if s.first > 0 {
		s.busy = 0.1
	}
	s.lease, s.sudden = roster.DefaultLease, w.chance(0.25)
	if w.chance(0.1) {
		s.lease = 2 * time.Minute
	}
	s.reachable, s.lease = min(cmp.Or(w.Hubs, s.reachable), s.sites), cmp.Or(w.Lease, s.lease)
	return s
}

const ms = time.Millisecond

// The uplinks that sites have. The first three can have a reachable gateway.
var uplinks = []simnet.Uplink{
	{Delay: 10 * ms, Jitter: 3 * ms, Loss: 0.001, Up: 100e6, Down: 100e6},
	{Delay: 25 * ms, Jitter: 5 * ms, Loss: 0.01, Up: 10e6, Down: 50e6, Queue: 200 * ms, NAT: simnet.Easy},
	{Delay: 25 * ms, Jitter: 5 * ms, Loss: 0.01, Up: 4e6, Down: 20e6, Queue: 200 * ms, NAT: simnet.Hard},
	{Delay: 25 * ms, Jitter: 10 * ms, Loss: 0.01, Up: 1e6, Down: 8e6, Queue: 400 * ms, NAT: simnet.Easy},
	{Delay: 30 * ms, Jitter: 10 * ms, Loss: 0.01, Up: 1e6, Down: 8e6, Queue: 400 * ms, NAT: simnet.Easy, NATTimeout: 20 * time.Second},
	mobile,
	mobile,
}

var (
	mobile    = simnet.Uplink{Delay: 45 * ms, Jitter: 20 * ms, Loss: 0.02, Burst: 100 * ms, Up: 2e6, Down: 10e6, Queue: 400 * ms, NAT: simnet.Hard}
	satellite = simnet.Uplink{Delay: 295 * ms, Jitter: 20 * ms, Loss: 0.01, Burst: 200 * ms, Up: 1e6, Down: 10e6, Queue: 600 * ms, NAT: simnet.Easy}
)

// A site is a LAN and the devices that are on it at the start, any gateway first.
type site struct {
	*simnet.Site
	name string
	// altered is true while a fault has changed its uplink.
	altered bool
	seats   []*Seat
}

func (s *site) String() string { return s.name }

// reachable reports whether the site has a gateway that advertises an address.
func (s *site) reachable() bool { return len(s.seats[0].Advertise) > 0 }

type layout struct {
	sites []*site
	seats []*Seat
	// hubs holds the vouchers that advertise an address.
	hubs []*Seat
	org  *chaintest.Org
	// roster is that of the first entry.
	roster *roster.Roster
	// panel holds the hubs that the first entry names, if any.
	panel []wire.Key
	// rosters is set if the devices share theirs.
	rosters chain.Rosters
	// stolen holds the keys that the orders remove. They run nowhere.
	stolen []wire.Key
	// logged counts those that are in an entry, and entries holds those entries.
	logged  int
	entries []chain.Record
}

func (w *world) layOut(s shape) {
	for i := range s.sites {
		u := oneOf(w.random, uplinks[3:]...)
		switch {
		case i < s.reachable:
			u = oneOf(w.random, uplinks[:3]...)
		case w.chance(s.walled):
			u.NoUDP, u.OnlyPort = true, oneOf[uint16](w.random, 0, 443)
		case w.chance(0.05):
			u = satellite
		}
		at := w.addSite(fmt.Sprint("s", i), u)
		gateway := w.addSeat(at, at.name+"-gateway")
		gateway.Voucher = true
		if i < s.reachable {
			w.advertise(gateway, i < s.on443)
		}
		devices := between(w.random, s.fewest, s.most)
		if i == 0 {
			devices = cmp.Or(s.first, devices)
		}
		for j := range devices - 1 {
			w.addSeat(at, fmt.Sprint(at.name, "-", j+1))
		}
		if len(at.seats) > 1 && w.chance(s.tethered) {
			w.tether(oneOf(w.random, at.seats[1:]...))
		}
	}
	for i := range s.lone {
		at := w.addSite(fmt.Sprint("away", i), oneOf(w.random, uplinks[3:]...))
		w.addSeat(at, at.name+"-1")
	}
	w.Sites, w.Devices = s.sites, len(w.seats)
	w.invite()
	w.enrol(s.lease)
	w.watchLoad()
	w.connect(s.busy)
	w.trace("the lease is %v", s.lease)
	for _, at := range w.sites {
		w.trace("%s: %d devices, advertises %v, %+v", at, len(at.seats), at.seats[0].Advertise, at.Uplink())
	}
}

func (w *world) addSite(name string, u simnet.Uplink) *site {
	w.sites = append(w.sites, &site{Site: w.net.AddSite(u), name: name})
	return w.sites[len(w.sites)-1]
}

func (w *world) siteAt(uplink *simnet.Site) *site {
	if i, found := slices.BinarySearchFunc(w.sites, uplink.Index, func(s *site, index int) int { return s.Index - index }); found {
		return w.sites[i]
	}
	return nil
}

func (w *world) addSeat(at *site, name string) *Seat {
	key := chaintest.Key(w.Seed, name)
	s := &Seat{Name: name, Key: key.Public(), exchange: key.Exchange(), Host: at.AddHost(), Net: w.net, world: w, home: at}
	s.slowTo(oneOf(w.random, 1, 2, 4))
	w.seats, at.seats = append(w.seats, s), append(at.seats, s)
	return s
}

func (w *world) advertise(gateway *Seat, on443 bool) {
	gateway.Host.Forward()
	gateway.slowTo(cmp.Or(w.Slowness, gateway.slowness))
	gateway.Advertise = []string{gateway.Host.Endpoint(simnet.Port).String()}
	if on443 {
		gateway.Host.Listen(443)
		gateway.Advertise = append(gateway.Advertise, "tcp://"+gateway.Host.Endpoint(443).String())
	}
	w.hubs = append(w.hubs, gateway)
}

// tether sends a laptop's traffic through a phone.
func (w *world) tether(laptop *Seat) {
	u := mobile
	u.Subnet = 1
	laptop.Host.Tether(w.net.AddSite(u))
	w.trace("%s is tethered", laptop)
}

// contacts is how many vouchers an invitation names.
const contacts = 4

// invite gives each device its contacts. A site that has only port 443 is invited by a voucher that offers it.
func (w *world) invite() {
	for _, at := range w.sites {
		invitation := some(w.random, w.hubs, contacts, nil)
		if at.Uplink().OnlyPort != 0 && !slices.Contains(invitation, w.hubs[0]) {
			invitation[0] = w.hubs[0]
		}
		for _, s := range at.seats {
			s.Contacts = slices.DeleteFunc(slices.Clone(invitation), func(o *Seat) bool { return o == s })
		}
	}
}

// enrol makes the log's first entry, and puts it on every disk.
func (w *world) enrol(lease time.Duration) {
	spec := chaintest.Spec{Seed: w.Seed, Admins: 9, Lease: lease, Cheap: true}
	for i, at := range w.sites {
		for _, s := range at.seats {
			spec.Devices = append(spec.Devices, chaintest.Device{Name: s.Name, Networks: []string{w.sites[i%w.Sites].name}, Voucher: s.Voucher})
		}
	}
	for i := range maxOrders {
		name := fmt.Sprint("stolen-", i)
		w.stolen = append(w.stolen, chaintest.Key(w.Seed, name).Public())
		spec.Devices = append(spec.Devices, chaintest.Device{Name: name, Networks: []string{w.sites[w.random.IntN(w.Sites)].name}})
	}
	if w.panel != nil {
		spec.Extra = []roster.Change{{Panel: &w.panel}}
	}
	if listed := w.listHubs(); listed != nil {
		spec.Extra = append(spec.Extra, roster.Change{AddHubs: listed})
	}
	if w.rosters == nil {
		w.org = chaintest.New(spec)
	} else {
		w.enrolInBatches(spec)
	}
	w.roster = w.org.Head.Roster
	disks := map[bool]store.Batch{true: w.org.Disk(w.hubs[0].Key, w.org.History()), false: w.org.Disk(w.stolen[0], w.org.Checkpoint())}
	for _, s := range w.seats {
		s.disk.Write(disks[s.Voucher])
	}
}

// ListedFrom is the first seed whose log lists the hubs. A third of those leave out the last, and a third have it at an address that it has left.
const ListedFrom = 1_000_000

func (w *world) listHubs() (listed []roster.Hub) {
	if w.Seed < ListedFrom {
		return nil
	}
	for _, hub := range w.hubs {
		listed = append(listed, roster.Hub{Key: hub.Key, Endpoints: hub.Advertise, Weight: uint32(cmp.Or(hub.declared/1000, 20))})
	}
	switch last := len(listed) - 1; w.Seed % 3 {
	case 0:
		listed = listed[:last]
	case 2:
		listed[last].Endpoints = []string{"192.0.2.1:7100"}
	}
	return listed
}

// sign returns the file in which the admins hand a device an order. It has an entry too, for all the orders that
// are in none, unless the device lacks one of them and would so be told of it.
func (w *world) sign(o Order, at *Seat) chain.Bundle {
	org := w.org
	file := org.Removal(w.stolen[o:o+1], org.Admins[:w.roster.Authority().K]...)
	if at.held == 1<<o-1 {
		removed := slices.SortedFunc(slices.Values(w.stolen[w.logged:o+1]), wire.Key.Compare)
		org.Head, w.logged = chaintest.Child(org.Head, org.Change(roster.Change{Remove: removed})), int(o)+1
		w.entries = append(w.entries, org.Vote(org.Head.Entry, org.Quorum(org.Head)...))
		file.Records = lists.Filter(w.entries, func(r chain.Record) bool { return r.Entry.Header.Position > at.device.Position() })
		if w.rosters != nil {
			w.rosters[org.Head.Roster.Root()] = org.Head.Roster
		}
	}
	return file
}

// connect gives a share of the devices a peer to exchange tunnel packets with. One in five is at another site.
func (w *world) connect(share float64) {
	for _, s := range w.seats {
		if !w.chance(share) {
			continue
		}
		if w.Result.Size == Campus {
			s.peer = w.hubs[0]
		} else if s.peer = oneOf(w.random, s.home.seats...); s.peer == s || w.chance(0.2) {
			s.peer = oneOf(w.random, w.seats...)
		}
	}
}

// boot starts the gateways in the first 2 s and the rest in the 8 s after, or all of them in the last of those seconds.
// It returns once the mesh has had time to form, and its idle traffic is known.
func (w *world) boot(sudden bool) {
	for _, s := range w.seats {
		at := between(w.random, 2*time.Second, bootTime)
		switch {
		case sudden:
			at = bootTime - at/10
		case s.Voucher:
			at /= 5
		}
		w.net.At(at, s.start)
		if s.peer != nil && s.peer != s {
			w.net.At(at+bootTime/2, s.carry)
		}
	}
	w.calmAt = bootTime + ms
	w.net.After(time.Second, w.sample)
	w.net.Run(bootTime + calmWithin)
	w.markMeters()
	w.net.Run(bootTime + calmWithin + calmFor)
	w.measureIdle()
	w.net.Run(warmUp)
}
