package partners

import (
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/datagram"
)

// With the hubs down an order may have many tunnels to cross in a row, so no step may wait for a round. A device then checks
// its partners at once, the most lately heard first. The first few get the order with the check, so a step takes one trip.
// Each answer pays for two more checks, as in TCP's slow start, so the
// pace is the network's own and dead tunnels cost little. Overload also makes a device feel lost, so it floods once in a round at most.

// A flood is one such pass over the partners.
type flood struct {
	// all holds the partners, the most lately heard first, and rest those that the pass has yet to look at.
	all, rest []wire.Key
	// asked holds those that it has checked, and is true until they answer. It is nil between floods.
	asked map[wire.Key]bool
	// sent counts its checks since the last Consult.
	sent int
	// wanted is set by each order. The next flood may begin at nextAt.
	wanted bool
	nextAt time.Duration
}

// FloodIfDue begins a flood, if an order calls for one and it is time.
func (r *Rounds) FloodIfDue() {
	f := &r.flood
	if !f.wanted || len(f.all) == 0 {
		return
	}
	if r.linksFailed() && r.ev.Due(f.nextAt) {
		*f = flood{all: f.all, asked: map[wire.Key]bool{}, nextAt: r.ev.Now + r.roundLength()}
		r.resumeFlood()
	}
}

// resumeFlood starts again from the partners that were heard last, in case those checked so far are all dead.
func (r *Rounds) resumeFlood() {
	f := &r.flood
	if r.ev.Now >= f.nextAt {
		f.asked, f.rest = nil, nil
		return
	}
	f.rest = f.all
	r.floodTo(LeastChecks)
}

// Answered follows a partner's answer to a poll.
func (r *Rounds) Answered(from wire.Key) {
	if r.flood.asked[from] {
		r.flood.asked[from] = false
		r.floodTo(2)
	}
}

func (r *Rounds) floodTo(checks int) {
	f, agreed := &r.flood, r.needs.Agreed()
	for end := f.sent + checks; f.sent < end && len(f.rest) > 0; f.rest = f.rest[1:] {
		key := f.rest[0]
		if _, asked := f.asked[key]; !asked && !agreed[key] && !r.ev.Near(key) { // the LAN's links still stand
			if len(f.asked) < LeastChecks {
				r.needs.Offer(key)
			}
			f.asked[key], f.sent = true, f.sent+1
			r.needs.Poll(key, datagram.Routed)
		}
	}
}
