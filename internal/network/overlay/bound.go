package overlay

import (
	"time"

	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/search"
	"qmesh/internal/network/timing"
)

// Promise is the longest that an order may take to a connected device. One that is cut off for longer says so.
const Promise = 30 * time.Second

// A Case is what the worst case depends on.
type Case struct {
	// RTT is the longest round trip.
	RTT time.Duration
	// Busy is set if the device is carrying tunnel traffic, and does not suffer a lie and a fault at once.
	Busy bool
	// Split is set if the device's part has no quorum of the hubs, and unset if the device or its site alone is at fault.
	Split bool
	// Noticed is set if nothing has failed for Promise, so that all know which hubs are silent, and the change is a heal.
	Noticed bool
	// Neighbours is set if the only way out is that of one device which is no border. It counts the others on that LAN, but for
	// gateways. The way leads to one of Hubs, and OnlyTCP is set if it passes no UDP.
	Neighbours, Hubs int
	OnlyTCP          bool
}

// Bound is how long an order can take to reach a device, from the later of its signing and the last change to the
// network, if no packet is lost. A hub that holds the order must then be open to the device's site, by UDP
// or TCP. If it is not among the first that they ask, add Detour to a case that is not Split.
// In a mesh of over timing.LargeMesh, add timing.HeadStart if the only way is by TCP, and from a device that is no voucher and is not enlisted.
func Bound(c Case) time.Duration {
	timeout, crowd := timing.RTT(c.RTT).Timeout(), search.Crowd{Neighbours: c.Neighbours, Hubs: c.Hubs}
	// A TLS connection and its check, the order, and its way over a LAN.
	fetch := 6*c.RTT + timing.AfterOrder + timing.Prompt
	// A hub misses a link and asks all the others. Then it names the silent ones, and a border tries each.
	notice := timing.IdleCheck + 2*(peers.SilentAfter*timeout+timing.FirstPass) + time.Second
	if c.Noticed {
		notice = 0
	}
	if c.OnlyTCP && crowd.Large() { // a knock follows an unanswered look
		fetch += timeout
	}
	switch {
	case !c.Split && c.Busy:
		return timing.BusyCheck + peers.LateAfter*timeout + fetch
	case !c.Split:
		return timing.IdleCheck + timing.Round + peers.SilentAfter*timeout + fetch
	case crowd.Large() && (crowd.Roomy() || crowd.RoomyByUDP() && !c.OnlyTCP):
		return max(notice+timing.CrowdPass, timing.Pass+timing.CrowdPass) + fetch
	case crowd.Large():
		return notice + time.Duration(c.Hubs)*crowd.Turn() + fetch
	}
	return max(notice+timing.FirstPass, timing.Pass+peers.SilentAfter*timeout) + fetch
}

// Detour is how much longer a device takes to reach a hub that is not among the first that it asks. It gives the next one a timeout, and then tries all.
func Detour(rtt time.Duration) time.Duration { return timing.RTT(rtt).Timeout() + timing.FirstPass }
