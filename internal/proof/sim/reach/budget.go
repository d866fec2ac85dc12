package reach

import "time"

// What work costs on a quick machine. A Seat multiplies these by its slowness.
const (
	packetCost    = 25 * time.Microsecond
	signCost      = 30 * time.Microsecond
	verifyCost    = 70 * time.Microsecond
	handshakeCost = time.Millisecond
	// receiveQueue is about what the daemon's socket holds.
	receiveQueue = 4000
)

// After the last fault has ended, traffic must be idle within calmWithin, and each device must hold
// a lease and every entry within wholeWithin. The traffic is counted for calmFor, two rounds of checks.
const calmWithin, wholeWithin, calmFor = 10 * time.Second, 20 * time.Second, 20 * time.Second

// A site may put fewEntries in its NAT. One that is lost may use what it needs to find any one way out, up to mostEntries.
const fewEntries, mostEntries = 300, 5200

// entriesLast is the longest that a NAT keeps an unused entry.
const entriesLast = 2 * time.Minute

// maxEntries allows each device of a lost site three entries for each hub, by UDP and on two TCP ports, and one for its tunnels.
func maxEntries(devices, hubs int, lost bool) int {
	const fewDevices = 14
	if devices <= fewDevices || !lost {
		return fewEntries
	}
	return min(max(fewEntries, devices*(3*hubs+1)), mostEntries)
}

// A Place is what an uplink's budget depends on.
type Place struct {
	// Hub is set if there is one behind it.
	Hub bool
	// Uplinks, Hubs, Vouchers and M are the organisation's.
	Uplinks, Hubs, Vouchers, M int
}

// A Budget is the most control traffic that an uplink may carry, in IP bytes and both directions.
// In any t seconds with r removals it carries at most Burst + (idle + Extra)·t + Removal·r, and
// from calmWithin after the last change it keeps to idle + Extra.
type Budget struct {
	Burst, Extra, Removal float64
	// Idle is the most that idle may be under the default lease. Once a fault is over, the uplink
	// carries at most twice its idle level, and Tail for the links that move back.
	Idle, Tail float64
}

const (
	kB   = 1000
	kbit = 1000.0 / 8
	// linkCost is a link's handshake and first comparison, over TLS if need be.
	linkCost = 10 * kB
)

// Budget gives the formulas. A site's does not grow with its devices. A hub bears its own site's load, its share of the others', which
// it both takes in and passes on, and a look from each of them.
func (p Place) Budget() Budget {
	b := Budget{
		Burst: 250 * kB, Extra: 30 * kbit, Removal: 12*kB + float64(p.Vouchers)*1.5*kB,
		Idle: 50e6 / (24 * time.Hour).Seconds(), Tail: float64(p.M+2) * linkCost,
	}
	if !p.Hub {
		return b
	}
	share := 1 + 2*float64(p.Uplinks)/float64(p.Hubs)
	return Budget{share * b.Burst, share*b.Extra + float64(p.Uplinks)*3*kbit, share * b.Removal, share * b.Idle, share * b.Tail}
}
