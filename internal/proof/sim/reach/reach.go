// Package reach runs each device's routes, links, log, seals and leases over a simulated internet, and makes that
// network fail and heal. It checks that removal orders reach every connected device in time, that no uplink passes
// its budget meanwhile, and that all is as before once the faults end. Who is connected comes from the network's settings alone.
//
// A seed fixes the sites, the faults and every packet.
package reach

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/proof/sim/simnet"
)

// Every device has started by bootTime, and the first fault comes at warmUp.
const bootTime, warmUp = 10 * time.Second, 45 * time.Second

// A Check is something that a run requires.
type Check string

// The checks.
const (
	// CutOff requires each order to reach each connected device within overlay.Bound.
	CutOff Check = "cut-off"
	// Recovery requires each uplink to be back to about twice its idle traffic, 10 s after the faults end.
	Recovery Check = "recovery"
	// Leased and Sealed require every device to have a lease and every entry, 20 s after the faults end.
	Leased Check = "leased"
	Sealed Check = "sealed"
	// SiteLoad lets a site's control traffic take 250 kB in a burst, 30 kbit/s above idle, and a little for each removal.
	// HubLoad lets a hub spend its share of that for every site.
	SiteLoad Check = "site-load"
	HubLoad  Check = "hub-load"
	// NATEntries allows a site 300 entries in its NAT. A large site that is lost gets three for each device and hub, up to 5,200.
	NATEntries Check = "nat-entries"
	NoCrash    Check = "no-crash"
)

// A Device is one run of a daemon under test.
type Device interface {
	simnet.Program
	// Take hands it an order's deciding signature, in a file.
	Take(Order, chain.Bundle)
	// Leased reports whether it may use tunnels, and Position how many entries it has accepted after the first.
	Leased() bool
	Position() uint64
	// Carry sends one tunnel packet.
	Carry(to *Seat)
}

// A Design is a way of spreading orders, and what it promises.
type Design struct {
	// Start makes a device, and starts it on the seat's Host.
	Start func(*Seat) Device
	// Bound is the longest that an order may take by any route but a Hidden one. Only a Scarce one may exceed 30 s.
	Bound func(Case) time.Duration
}

// A Case is what a bound may depend on.
type Case struct {
	Kind Kind
	// Busy is true if the device is taking tunnel packets.
	Busy bool
	// Compound is true if gateways lie and something else has just changed, which is more than one fault.
	Compound bool
	// Noticed is true if all that has happened in the last 30 s is one heal, or several at once.
	Noticed bool
	// These are set for a step that only one ordinary device can take. Neighbours counts the others on its LAN, but for gateways.
	Neighbours, Hubs int
	OnlyTCP          bool
	// RTT is the longest round trip between two sites, with their queues empty.
	RTT time.Duration
}

// Options say what to run. Only Design is required.
type Options struct {
	Design Design
	// Size is drawn by the seed if it is empty.
	Size Size
	// So are Hubs, Lease and the hubs' Slowness, which multiplies the time of all their work.
	Hubs, Slowness int
	Lease          time.Duration
	// Fault, if set, is the one kind that strikes, once, for 20 s.
	Fault string
	// Draw picks the losses, the delays and the devices' own random numbers. The sites and the faults stay those of the seed.
	Draw uint64
	// OneWay has the flows get no replies. A silence is then the time between two arrivals.
	OneWay bool
	// Trace gets the layout, the faults, and who learnt each order when.
	Trace io.Writer
	// Watch is a pattern for the names of devices whose packets go in the trace too.
	Watch string
}

// A Result is what one seed showed.
type Result struct {
	Seed           uint64
	Size           Size
	Sites, Devices int
	// Faults counts the faults and heals of each kind.
	Faults map[string]int
	// Waits holds how long orders took.
	Waits [kinds][2]Waits
	// Flows holds the longest silence of each flow of tunnel packets, from one change to the next. SatelliteFlows holds those with an end on such a link.
	Flows, SatelliteFlows Waits
	// Recoveries holds how long it took, after the start and each calm, until all had a lease and every entry.
	Recoveries Waits
	// Calms counts the times that the traffic was checked after a fault.
	Calms int
	Costs [classes]Costs
	// Misses holds the first failure of each check.
	Misses map[Check]string
	// Events and Digest are the network's, by which a replay can be told from another run.
	Events, Digest uint64
}

// A world is one run.
type world struct {
	Options
	Result
	net *simnet.Net
	// random draws the sites and the faults, and nothing else, so that every design meets the same.
	random *rand.Rand
	layout
	oracle
	troubles
	seatsByKey map[wire.Key]*Seat
	load
}

func newWorld(seed uint64, o Options) *world {
	w := &world{Options: o, net: simnet.New(seed ^ o.Draw<<40), random: rand.New(rand.NewPCG(seed, 1))}
	w.Result = Result{Seed: seed, Size: drawSize(w.random, o.Size), Faults: map[string]int{}, Misses: map[Check]string{}}
	return w
}

// Run plays one seed.
func Run(seed uint64, o Options) (r Result) {
	w := newWorld(seed, o)
	defer func() {
		if p := recover(); p != nil {
			w.miss(NoCrash, "panic: %v\n%s", p, debug.Stack())
		}
		r, r.Events, r.Digest = w.Result, w.net.Events(), w.net.Digest()
	}()
	s := w.drawShape()
	w.layOut(s)
	w.boot(s.sudden)
	switch o.Fault {
	case "":
		w.storm()
	case ThinHubs:
		w.thinHubs()
	case BestHubsDie:
		w.atPeak(w.bestHubs)
	case TopTierDies:
		w.atPeak(w.topTier)
	default:
		w.strikeOnce()
	}
	w.healAll()
	return r
}

func (w *world) trace(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.3f %s\n", w.net.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) miss(c Check, format string, args ...any) {
	if w.Misses[c] == "" {
		w.Misses[c] = fmt.Sprintf(format, args...)
		w.trace("MISS of %s: %s", c, w.Misses[c])
	}
}

func (w *world) chance(p float64) bool { return w.random.Float64() < p }

// between draws from low to high, both included.
func between[T ~int | ~int64](r *rand.Rand, low, high T) T {
	return low + T(r.Int64N(int64(high-low)+1))
}

func oneOf[T any](r *rand.Rand, items ...T) T { return items[r.IntN(len(items))] }

// some draws n of the items that fit, or all of those if they are fewer.
func some[T any](r *rand.Rand, items []T, n int, fits func(T) bool) (drawn []T) {
	for _, i := range r.Perm(len(items)) {
		if len(drawn) < n && (fits == nil || fits(items[i])) {
			drawn = append(drawn, items[i])
		}
	}
	return drawn
}
