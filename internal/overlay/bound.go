package overlay

import (
	"time"

	"qmesh/internal/timing"
)

// Promise is the longest that an order may take to a connected device. One that is cut off for longer says so.
const Promise = 30 * time.Second

// A Case is what the worst case depends on.
type Case struct {
	// RTT is the longest round trip.
	RTT time.Duration
	// Busy is set if the device is carrying tunnel traffic, and does not suffer a lie and a fault at once.
	Busy bool
	// Split is set if the device's part has no quorum of the reachable vouchers, and unset if the device or its site alone is at fault.
	Split bool
	// Private is set if the only way out of that part is that of a device which is no border node.
	Private bool
	// Reachable counts the reachable vouchers, and Site the devices on the LAN.
	Reachable, Site int
}

// Bound is how long an order can take to reach a device, from the later of its signing and the last change to the
// network, if no packet is lost. A voucher that holds the order must then be open to the device or its site, by UDP
// or TCP. If it is not among the first that they ask, add timing.FirstPass to a case that is not Split.
func Bound(c Case) time.Duration {
	timeout := timing.Presence{RTT: c.RTT}.Timeout()
	// A TLS connection and its check, the order, and its way over a LAN.
	fetch := 6*c.RTT + timing.Quiet + timing.Prompt
	switch {
	case !c.Split && c.Busy:
		return timing.BusyCheck + busyTimeouts*timeout + fetch
	case !c.Split:
		return timing.IdleCheck + idleTimeouts*timeout + fetch
	}
	// A link of the ring is missed, and a census follows.
	notice := timing.IdleCheck + timing.DownAfter + timing.FirstPass + timing.DownAfter
	pass := timing.Pass
	if c.Private {
		passes := 1 + privateRace(c.Site) // by UDP, and then by TCP too
		pass = time.Duration(passes*c.Reachable) * privateGap(c.Reachable, c.Site)
	}
	return notice + pass + fetch
}
