package reach

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/roster"
	"qmesh/internal/network/directory"
	"qmesh/internal/proof/sim/simnet"
)

// A Region is a large, uneven organisation. A fifth of its devices roam alone. With 100,000 it has 1,400 sites, the largest with 3,000.
type Region struct {
	Devices int
	// Largest, if set, is the size of the first site.
	Largest int
	// Undeclared keeps the hubs from knowing the rates of their uplinks.
	Undeclared bool
	// Idle is how long to count idle traffic for.
	Idle time.Duration
}

// The sizes that a Region may have.
const LeastRegion, MostRegion, LargestSite = 1000, 120_000, 4000

// regionPatience is how long each step of a region's run may take.
const regionPatience = time.Minute

// Play starts every device at once, has one removed in calm and another as hubs and gateways die, and writes a line for each step.
// It returns an error if a step leaves a running device without its lease, the order or the entry.
func (r Region) Play(seed uint64, o Options, report io.Writer) error {
	w := newWorld(seed, o)
	w.rosters = chain.Rosters{}
	w.layOutRegion(r)
	fmt.Fprintf(report, "%d devices, %d sites, %d hubs; the largest site has %d\n", w.Devices, w.Sites, len(w.hubs), len(w.sites[0].seats))
	for _, step := range []func(io.Writer) error{w.startAtOnce, w.removeInCalm, w.awaitEntry, w.countIdle(r.Idle), w.removeAsHubsDie} {
		if err := step(report); err != nil {
			return err
		}
	}
	return nil
}

// layOutRegion sizes the sites by a power law. The hubs are at one site in 20, and a site of over 200 has a wide uplink.
func (w *world) layOutRegion(r Region) {
	const skew, hubEvery, wideFrom, shards = 0.7, 20, 200, 127
	roamers, total := r.Devices/5, 0.0
	w.Sites = r.Devices * 14 / 1000
	for i := range w.Sites {
		total += math.Pow(float64(i+1), -skew)
	}
	hubs := min(cmp.Or(w.Hubs, max(4, w.Sites/hubEvery)), w.Sites)
	for i := range w.Sites {
		size := int(float64(r.Devices-roamers) * math.Pow(float64(i+1), -skew) / total)
		if i == 0 {
			size = cmp.Or(r.Largest, size)
		}
		u, hub := oneOf(w.random, uplinks[3:]...), (i+1)*hubs/w.Sites > i*hubs/w.Sites
		switch {
		case hub:
			u = oneOf(w.random, uplinks[:3]...)
		case size > wideFrom:
			u = uplinks[0]
			u.NAT = simnet.Easy
		case w.chance(0.05):
			u = satellite
		}
		at := &site{Site: w.net.AddLargeSite(u), name: fmt.Sprint("s", i)}
		w.sites = append(w.sites, at)
		gateway := w.addSeat(at, at.name+"-gateway")
		if gateway.Voucher = true; hub {
			w.advertise(gateway, true)
		}
		if hub && u == uplinks[0] { // a server
			gateway.slowTo(cmp.Or(w.Slowness, 1))
		}
		if hub && !r.Undeclared {
			gateway.declared = directory.Kbits(u.Up / 1000)
		}
		for j := 1; j < size; j++ {
			w.addSeat(at, fmt.Sprint(at.name, "-", j))
		}
	}
	for i := range max(roamers, r.Devices-len(w.seats)) {
		at := w.addSite(fmt.Sprint("away", i), oneOf(w.random, uplinks[3:]...))
		w.addSeat(at, at.name+"-1")
	}
	w.Devices = len(w.seats)
	w.invite()
	w.enrol(cmp.Or(w.Lease, roster.DefaultLease))
	w.meter(w.sites[len(w.sites)-1].Site) // which makes them all
	w.net.OnUplink = func(site *simnet.Site, body any, size int) {
		w.meters[site.Index].total[purposeOf(body)] += float64(size)
	}
	w.net.Shard(shards)
	for _, s := range w.seats {
		s.Net = s.Host.Net()
	}
}

// enrolInBatches ends the log with a small entry, since each device decodes its head.
func (w *world) enrolInBatches(spec chaintest.Spec) {
	const batch = 10_000
	rest := lists.Filter(spec.Devices, func(d chaintest.Device) bool { return !d.Voucher })
	spec.Devices = lists.Filter(spec.Devices, func(d chaintest.Device) bool { return d.Voucher })
	w.org = chaintest.New(spec)
	for devices := range slices.Chunk(rest, batch) {
		w.org.Append(w.org.Add(devices...))
	}
	w.org.Fill(1, 0)
	w.rosters[w.org.Head.Roster.Root()] = w.org.Head.Roster
}

// timeUntil runs until every running device passes a test, and returns how long each took.
func (w *world) timeUntil(what string, done func(*Seat) bool) (map[*Seat]time.Duration, error) {
	began, took := w.net.Now(), map[*Seat]time.Duration{}
	w.markMeters()
	for waiting := lists.Filter(w.seats, (*Seat).running); len(waiting) > 0; {
		if w.net.Now()-began > regionPatience {
			return took, fmt.Errorf("%s had no %s after %v", names(waiting), what, regionPatience)
		}
		w.net.Run(w.net.Now() + 250*ms)
		waiting = slices.DeleteFunc(waiting, func(s *Seat) bool { took[s] = w.net.Now() - began; return done(s) })
		if w.net.Now()%time.Second == 0 {
			w.trace("%d have no %s; %s", len(waiting), what, w.hubLoads(1))
		}
	}
	return took, nil
}

// spread gives some quantiles of the times of the devices that fit.
func spread(took map[*Seat]time.Duration, fits func(*Seat) bool) string {
	var times []time.Duration
	for s, t := range took {
		if fits(s) {
			times = append(times, t.Round(ms))
		}
	}
	if slices.Sort(times); len(times) == 0 {
		return "none"
	}
	n := len(times)
	return fmt.Sprintf("half in %v, 99%% in %v, 99.9%% in %v, the last in %v", times[n/2], times[n*99/100], times[n*999/1000], times[n-1])
}

// hubLoads describes what the hubs have carried since the mark, times scale.
func (w *world) hubLoads(scale float64) string {
	var loads []volume
	for _, hub := range w.hubs {
		m := w.meter(hub.Host.Site())
		load := m.total.since(m.mark)
		for p := range load {
			load[p] *= scale
		}
		loads = append(loads, load)
	}
	slices.SortFunc(loads, func(a, b volume) int { return cmp.Compare(a.control(), b.control()) })
	return fmt.Sprintf("the busiest hub carried %v, and the median one %v", loads[len(loads)-1], loads[len(loads)/2])
}

func (w *world) startAtOnce(report io.Writer) error {
	for _, s := range w.seats {
		s.Net.At(between(w.random, 0, time.Second), s.start)
	}
	w.net.Run(time.Second)
	took, err := w.timeUntil("lease", func(s *Seat) bool { return s.device.Leased() })
	fmt.Fprintf(report, "start: %s\n  the largest site: %s\n  %s\n",
		spread(took, (*Seat).running), spread(took, func(s *Seat) bool { return s.home == w.sites[0] }), w.hubLoads(1))
	return err
}

func (w *world) removeInCalm(report io.Writer) error {
	w.net.Run(w.net.Now() + calmWithin)
	return w.timeRemoval(report, "removal in calm")
}

func (w *world) timeRemoval(report io.Writer, label string) error {
	o, desk, began := Order(w.logged), w.sites[1].seats[1], w.net.Now()
	w.issued, w.debts[o] = w.issued|1<<o, make([]debt, len(w.seats))
	desk.device.Take(o, w.sign(o, desk))
	took, err := w.timeUntil("order", func(s *Seat) bool { return s.held.Has(o) })
	for s := range took {
		if s.held.Has(o) {
			took[s] = s.learntAt - began
		}
	}
	fmt.Fprintf(report, "%s: %s\n  roamers: %s\n  %s\n", label,
		spread(took, (*Seat).running), spread(took, func(s *Seat) bool { return len(s.home.seats) == 1 }), w.hubLoads(1))
	return err
}

func (w *world) awaitEntry(report io.Writer) error {
	took, err := w.timeUntil("entry", func(s *Seat) bool { return s.device.Position() == w.org.Head.Header.Position })
	fmt.Fprintf(report, "its entry: %s\n  %s\n", spread(took, (*Seat).running), w.hubLoads(1))
	return err
}

func (w *world) countIdle(while time.Duration) func(io.Writer) error {
	return func(report io.Writer) error {
		if while > 0 {
			w.net.Run(w.net.Now() + while)
			w.markMeters()
			w.net.Run(w.net.Now() + while)
			fmt.Fprintf(report, "idle, for a day: %s\n", w.hubLoads(float64(24*time.Hour)/float64(while)))
		}
		return nil
	}
}

// removeAsHubsDie stops a quarter of the hubs and a twentieth of the other gateways, the largest site's among them.
func (w *world) removeAsHubsDie(report io.Writer) error {
	gateways := some(w.random, w.seats, w.Sites/20, func(s *Seat) bool { return s.Voucher && len(s.Advertise) == 0 })
	for _, s := range slices.Concat(some(w.random, w.hubs, len(w.hubs)/4, nil), gateways, w.seats[:1]) {
		s.Host.Stop()
	}
	return w.timeRemoval(report, "removal as hubs and gateways die")
}
