// Package reach runs the code that chooses routes and links over a simulated internet,
// makes that network fail and heal, and checks that removal orders reach every device that
// it connects, in time. Who is connected comes from the network's settings alone.
//
// A seed fixes the sites, the faults and every packet.
package reach

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"qmesh/internal/sim/simnet"
)

// warmUp is how long the mesh has to form before the first fault.
const warmUp = 45 * time.Second

// A Device is one run of a daemon under test.
type Device interface {
	simnet.Program
	// Take hands it an order's deciding signature.
	Take(Order)
	// Carry sends one tunnel packet.
	Carry(to *Seat)
}

// A Design is a way of spreading orders, and what it promises.
type Design struct {
	// Start makes a device, and starts it on the seat's Host.
	Start func(*Seat) Device
	// Bound is the longest that an order may take by a route of the Private kind, or an easier one.
	Bound func(Case) time.Duration
}

// A Case is what a bound may depend on.
type Case struct {
	Kind Kind
	// Busy is true if the device is taking tunnel packets.
	Busy bool
	// Compound is true if gateways lie and something else has just changed, which is more than one fault.
	Compound bool
	// Vouchers counts them all, and Reachable those that advertise an address.
	Vouchers, Reachable int
	// Site counts the devices on the device's LAN.
	Site int
	// RTT is the longest round trip between two sites, with their queues empty.
	RTT time.Duration
}

// Options say what to run. Only Design is required.
type Options struct {
	Design Design
	// Size is drawn by the seed if it is empty.
	Size Size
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
	// Flows holds the longest silence of each flow of tunnel packets, from one change to the next.
	Flows Waits
	// Miss is the first broken bound, or empty.
	Miss string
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
}

func newWorld(seed uint64, o Options) *world {
	w := &world{Options: o, net: simnet.New(seed), random: rand.New(rand.NewPCG(seed, 1))}
	w.Result = Result{Seed: seed, Size: drawSize(w.random, o.Size), Faults: map[string]int{}}
	return w
}

// Run plays one seed.
func Run(seed uint64, o Options) (r Result) {
	w := newWorld(seed, o)
	defer func() {
		if p := recover(); p != nil {
			w.miss("panic: %v\n%s", p, debug.Stack())
		}
		r, r.Events, r.Digest = w.Result, w.net.Events(), w.net.Digest()
	}()
	w.layOut(w.drawShape())
	w.boot()
	w.net.Run(warmUp)
	w.storm()
	return r
}

func (w *world) trace(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.3f %s\n", w.net.Now().Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) miss(format string, args ...any) {
	w.trace("MISS: "+format, args...)
	if w.Miss == "" {
		w.Miss = fmt.Sprintf(format, args...)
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
