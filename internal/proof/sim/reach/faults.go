package reach

import (
	"fmt"
	"slices"

	"qmesh/internal/proof/sim/simnet"
)

type fault struct {
	kind   string
	strike func(*world) trouble
}

// FaultKinds returns the kind of each of the faults, in their order.
func FaultKinds() (kinds []string) {
	for _, f := range faults {
		kinds = append(kinds, f.kind)
	}
	return append(kinds, ThinHubs, BestHubsDie, TopTierDies)
}

// ThinHubs is a fault that no seed draws.
const ThinHubs = "thin hubs"

func thin(u *simnet.Uplink) { u.Up, u.Down, u.Queue = 256e3, 256e3, 400*ms }

// faults lists what can go wrong. Some are there twice, to be drawn more often.
var faults = []fault{
	{"partition", (*world).partition},
	{"partition", (*world).partition},
	{"partition", (*world).partition},
	{"partition", (*world).partition},
	{"one-way cut", (*world).cutOneWay},
	{"tangle", (*world).tangle},
	{"uplink off", firewall(func(u *simnet.Uplink) { u.Off = true })},
	{"no UDP", firewall(func(u *simnet.Uplink) { u.NoUDP = true })},
	{"only 443", firewall(func(u *simnet.Uplink) { u.NoUDP, u.OnlyPort = true, 443 })},
	{"thin uplink", firewall(thin)},
	{"renumber", (*world).renumber},
	{"gateways die", outage(true, (*simnet.Host).Stop, (*Seat).start)},
	{"gateways pause", outage(true, (*simnet.Host).Pause, (*Seat).resume)},
	{"hubs stall", (*world).stall},
	{"sites reboot", (*world).reboot},
	{"laptops die", outage(false, (*simnet.Host).Stop, (*Seat).start)},
	{"gateways lie", (*world).lie},
	{"gateways lie", (*world).lie},
	{"LAN lost", (*world).loseLAN},
	{"laptops move", (*world).move},
	{"laptops tether", (*world).tetherSome},
}

// share draws how many of n a fault strikes: one, a tenth, or up to half.
func (w *world) share(n int) int {
	return max(1, oneOf(w.random, 1, n/10, between(w.random, 1, max(1, n/2))))
}

func isLaptop(s *Seat) bool { return !s.Voucher }

// hostsAt returns the hosts that reach the internet through some sites. A tethered laptop is behind none.
func (w *world) hostsAt(sites ...*site) (hosts []*simnet.Host) {
	for _, h := range w.net.Hosts() {
		if slices.ContainsFunc(sites, func(s *site) bool { return s.Site == h.Way() }) {
			hosts = append(hosts, h)
		}
	}
	return hosts
}

// sides divides the sites in two.
func (w *world) sides() (few, rest []*site) {
	all := some(w.random, w.sites, len(w.sites), nil)
	n := oneOf(w.random, w.share(len(all)), w.share(len(all)), len(all)/2)
	return all[:n], all[n:]
}

// partition cuts some sites from the rest. It can heal in part, by one gateway, site or laptop at a time.
func (w *world) partition() trouble {
	few, rest := w.sides()
	here, there := w.hostsAt(few...), w.hostsAt(rest...)
	cuts := []*simnet.Cut{w.net.Cut(here, there), w.net.Cut(there, here)}
	ease := func() string {
		near, far := few, rest
		if w.chance(0.3) {
			near, far = rest, few
		}
		from, to, onlyTCP := oneOf(w.random, near...), oneOf(w.random, far...), w.chance(0.5)
		for _, s := range some(w.random, far, 1, (*site).reachable) {
			to = s
		}
		a, b, opener := w.hostsAt(from), []*simnet.Host{to.seats[0].Host}, from.name
		if w.chance(0.25) {
			s := oneOf(w.random, from.seats...)
			a, opener = []*simnet.Host{s.Host}, s.Name
		}
		for _, c := range cuts {
			c.Open(a, b, onlyTCP)
		}
		return fmt.Sprintf("heal in part: %s regains %s, by TCP alone: %v", opener, to.seats[0], onlyTCP)
	}
	return trouble{name: fmt.Sprint(few), undo: healCuts(cuts), ease: ease}
}

func healCuts(cuts []*simnet.Cut) func() {
	return func() {
		for _, c := range cuts {
			c.Heal()
		}
	}
}

func (w *world) cutOneWay() trouble {
	few, rest := w.sides()
	if w.chance(0.5) {
		return trouble{name: fmt.Sprint("from ", few), undo: w.net.Cut(w.hostsAt(few...), w.hostsAt(rest...)).Heal}
	}
	return trouble{name: fmt.Sprint("to ", few), undo: w.net.Cut(w.hostsAt(rest...), w.hostsAt(few...)).Heal}
}

// tangle cuts some sites from some others and leaves the rest, so that reach is not transitive.
func (w *world) tangle() trouble {
	few, rest := w.sides()
	rest = rest[:between(w.random, (len(rest)+1)/2, len(rest))]
	here, there := w.hostsAt(few...), w.hostsAt(rest...)
	return trouble{name: fmt.Sprint(few, " from ", rest), undo: healCuts([]*simnet.Cut{w.net.Cut(here, there), w.net.Cut(there, here)})}
}

// firewall returns a fault that changes some uplinks.
func firewall(change func(*simnet.Uplink)) func(*world) trouble {
	return func(w *world) trouble {
		return alter(some(w.random, w.sites, w.share(len(w.sites)), func(s *site) bool { return !s.altered }), change)
	}
}

func alter(struck []*site, change func(*simnet.Uplink)) trouble {
	var before []simnet.Uplink
	for _, s := range struck {
		u := s.Uplink()
		before = append(before, u)
		change(&u)
		s.Set(u)
		s.altered = true
	}
	return trouble{name: fmt.Sprint(struck), undo: func() {
		for i, s := range struck {
			s.Set(before[i])
			s.altered = false
		}
	}}
}

// renumber spares the sites whose address is advertised.
func (w *world) renumber() trouble {
	struck := some(w.random, w.sites, w.share(len(w.sites)), func(s *site) bool { return !s.reachable() })
	for _, s := range struck {
		s.Renumber()
	}
	return trouble{name: fmt.Sprint(struck)}
}

// outage returns a fault that takes gateways or laptops out of service.
func outage(gateways bool, begin func(*simnet.Host), end func(*Seat)) func(*world) trouble {
	return func(w *world) trouble {
		n := w.share(len(w.seats))
		if gateways {
			n = w.share(w.Sites)
		}
		return halt(some(w.random, w.seats, n, func(s *Seat) bool { return s.Voucher == gateways && s.running() }), begin, end)
	}
}

func halt(struck []*Seat, begin func(*simnet.Host), end func(*Seat)) trouble {
	for _, s := range struck {
		begin(s.Host)
	}
	return trouble{name: names(struck), undo: func() {
		for _, s := range struck {
			end(s)
		}
	}}
}

// stall holds every hub still.
func (w *world) stall() trouble {
	return halt(some(w.random, w.hubs, len(w.hubs), (*Seat).running), (*simnet.Host).Pause, (*Seat).resume)
}

// reboot cuts the power at two thirds of the sites, or all. It comes back everywhere at once.
func (w *world) reboot() trouble {
	dark := some(w.random, w.sites, oneOf(w.random, len(w.sites), len(w.sites)*2/3), nil)
	struck := some(w.random, w.seats, len(w.seats), func(s *Seat) bool { return s.running() && slices.Contains(dark, s.home) })
	return halt(struck, (*simnet.Host).Stop, (*Seat).start)
}

// lie brings the liars up to M−1, and prefers those that others depend on.
func (w *world) lie() trouble {
	n := w.roster.Authority().M() - 1
	for _, s := range w.seats {
		if s.Lying {
			n--
		}
	}
	struck := some(w.random, oneOf(w.random, w.hubs, w.hubs, w.seats), n, func(s *Seat) bool { return s.Voucher && !s.Lying })
	set := func(lying bool) {
		for _, s := range struck {
			s.Lying = lying
		}
	}
	set(true)
	return trouble{name: names(struck), undo: func() { set(false) }}
}

// loseLAN cuts a laptop from its neighbours, and not from its way out.
func (w *world) loseLAN() trouble {
	var cuts []*simnet.Cut
	struck := some(w.random, w.seats, 1, isLaptop)
	for _, s := range struck {
		lan := slices.DeleteFunc(slices.Clone(w.net.Hosts()), func(h *simnet.Host) bool { return h.Site() != s.Host.Site() })
		cuts = append(cuts, w.net.Cut([]*simnet.Host{s.Host}, lan), w.net.Cut(lan, []*simnet.Host{s.Host}))
	}
	return trouble{name: names(struck), undo: healCuts(cuts)}
}

// move gives laptops a new address, at their own site or in a hotel until they come home.
func (w *world) move() trouble {
	struck := some(w.random, w.seats, min(w.share(len(w.seats)), 20), isLaptop)
	for _, s := range struck {
		to := s.home.Site
		if w.chance(0.5) {
			u := oneOf(w.random, uplinks[3:]...)
			u.NoUDP = w.chance(0.5)
			if u.NoUDP {
				u.OnlyPort = 443
			}
			to = w.net.AddSite(u)
			w.trace("%s is in a hotel, %+v", s, u)
		}
		s.Host.Move(to)
	}
	return trouble{name: names(struck), undo: func() {
		for _, s := range struck {
			if s.Host.Site() != s.home.Site {
				s.Host.Move(s.home.Site)
			}
		}
	}}
}

func (w *world) tetherSome() trouble {
	struck := some(w.random, w.seats, w.share(w.Sites), isLaptop)
	for _, s := range struck {
		w.tether(s)
	}
	return trouble{name: names(struck), undo: func() {
		for _, s := range struck {
			s.Host.Tether(nil)
		}
	}}
}

func names(seats []*Seat) string {
	if len(seats) > 20 {
		return fmt.Sprint(seats[:20], " and ", len(seats)-20, " more")
	}
	return fmt.Sprint(seats)
}
