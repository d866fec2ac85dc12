package repair

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	// A packet of over bulkSize bytes makes an offer, which lasts for offerLasts.
	bulkSize, offerLasts = 600, 3 * time.Second
	// Loss is not holding back a tunnel that sends over mostPaced packets in paceWindow, which is 120 Mbit/s. It makes no offer for tooFastFor.
	mostPaced, paceWindow, tooFastFor = 3000, 250 * time.Millisecond, 10 * time.Second
	// Keeping costs processor time. So it lasts only for an upload's first keptAtFirst packets, where one loss would end TCP's slow start,
	// and for keptOnRequest after each request.
	keptAtFirst, keptOnRequest = 2000, 30_000
	// unknownTrip stands for the round trip until an echo has shown it.
	unknownTrip = time.Second
)

// An Offer is the sender's state for one peer: whether it offers repairs, and whether it keeps what it sends. The zero value is ready for use. It takes no lock.
type Offer struct {
	trip, until, notBefore atomic.Int64
	// paced counts the packets since pacedSince.
	paced, pacedSince atomic.Int64
	// sent counts all the packets, which are kept up to keptUpTo. The last upload began at the count began.
	sent, keptUpTo, began atomic.Int64
}

// Measured takes the path's least round trip.
func (o *Offer) Measured(trip time.Duration) { o.trip.Store(int64(trip)) }

func (o *Offer) roundTrip() time.Duration { return cmp.Or(time.Duration(o.trip.Load()), unknownTrip) }

func (o *Offer) suits(now time.Duration) bool {
	trip := o.roundTrip()
	return trip >= nearest && trip <= farthest && int64(now) >= o.notBefore.Load()
}

// Covers reports whether the offer is for the packets that begin with this one, if they leave the LAN.
func (o *Offer) Covers(now time.Duration, ip []byte) bool {
	return o.suits(now) && (int64(now) < o.until.Load() || len(ip) > bulkSize && Repeatable(ip))
}

// Keeps reports whether to keep such packets.
func (o *Offer) Keeps(now time.Duration) bool {
	return o.rested(now) || o.sent.Load() < max(o.keptUpTo.Load(), o.began.Load()+keptAtFirst)
}

func (o *Offer) rested(now time.Duration) bool {
	lastBulk := time.Duration(o.until.Load()) - offerLasts
	return now-lastBulk > restedAfter
}

// Wanted reports whether the peer has lately asked for a repair.
func (o *Offer) Wanted() bool { return o.sent.Load() < o.keptUpTo.Load() }

// Requested notes that the peer has met a loss that it would repair.
func (o *Offer) Requested() { o.keptUpTo.Store(o.sent.Load() + keptOnRequest) }

// Sending notes packets that the offer covers, and their bytes.
func (o *Offer) Sending(now time.Duration, packets, bytes int) {
	if o.rested(now) {
		o.began.Store(o.sent.Load())
	}
	o.sent.Add(int64(packets))
	if bytes > packets*bulkSize {
		o.until.Store(int64(now + offerLasts))
	}
	if now-time.Duration(o.pacedSince.Load()) > paceWindow {
		o.pacedSince.Store(int64(now))
		o.paced.Store(0)
	}
	if o.paced.Add(int64(packets)) > mostPaced {
		o.notBefore.Store(int64(now + tooFastFor))
	}
}

// Trip returns the round trip to tell the peer while the offer stands, and otherwise 0.
func (o *Offer) Trip(now time.Duration) time.Duration {
	if o.suits(now) && int64(now) < o.until.Load() {
		return o.roundTrip()
	}
	return 0
}
