package orders

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// rollCall is how long a roll takes. It begins after timing.FirstPass, by when the tiers have usually done the work.
const rollCall = 20 * time.Second

// A check that gets no answer is made again after recallAfter, up to recalls times.
const recallAfter, recalls = time.Second, 3

// A Roll has a gateway check every device on its LAN once, at an even pace, whenever its digest changes. A device
// of a large site seldom checks its gateway, and all its sources may withhold an order.
// A roll goes on from where it stands, so that a run of orders starves no device.
type Roll struct {
	ev   *event.Context
	site *place.Site
	held *Held
	poll datagram.Poll

	digest datagram.Digest
	// next counts the checks so far, and left those still to make. The next is due at dueAt.
	next, left int
	dueAt      time.Duration
	// unanswered holds the checks that may be made again, the soonest first.
	unanswered []recall
}

type recall struct {
	key  wire.Key
	at   time.Duration
	left int
}

// NewRoll returns one that has nothing to ask about.
func NewRoll(ev *event.Context, site *place.Site, held *Held, poll datagram.Poll) *Roll {
	return &Roll{ev: ev, site: site, held: held, poll: poll, digest: held.Digest()}
}

// Call makes the checks that are due.
func (r *Roll) Call() {
	members := r.site.Members
	if !r.site.Voucher || r.site.ReserveCheck() <= rollCall {
		return
	}
	if r.digest != r.held.Digest() {
		if r.left == 0 {
			r.dueAt = r.ev.Now + timing.FirstPass
		}
		r.digest, r.left = r.held.Digest(), len(members)
	}
	for ; r.left > 0 && r.ev.Due(r.dueAt); r.left-- {
		key := members[r.next%len(members)]
		r.next, r.dueAt = r.next+1, r.dueAt+rollCall/time.Duration(len(members))
		r.call(key, recalls)
	}
	for len(r.unanswered) > 0 && r.ev.Due(r.unanswered[0].at) {
		again := r.unanswered[0]
		r.unanswered = r.unanswered[1:]
		r.call(again.key, again.left-1)
	}
}

func (r *Roll) call(key wire.Key, repeats int) {
	if r.poll(key, datagram.Direct); repeats > 0 {
		r.unanswered = append(r.unanswered, recall{key, r.ev.Now + recallAfter, repeats})
	}
}

// Answered follows an answer that shows this device's digest. After any other, the order itself may be lost.
func (r *Roll) Answered(key wire.Key) {
	r.unanswered = slices.DeleteFunc(r.unanswered, func(c recall) bool { return c.key == key })
}

// Covers reports whether a roll would include a key.
func (r *Roll) Covers(key wire.Key) bool { return r.site.Voucher && event.Among(r.site.Members, key) }
