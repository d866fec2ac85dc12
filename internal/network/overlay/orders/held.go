// Package orders gets removal orders to a device's neighbours. An order travels in single datagrams, because a stream waits a round
// trip or more for a lost packet. A [Pusher] sends it once, checks then show who missed it, and a [Repairer] sends it again.
package orders

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/timing"
)

// Guesses is how many orders a repair sends, if the digest does not show which are missing.
const Guesses = 4

type order struct {
	name datagram.Name
	body []byte
	at   time.Duration
	// before is the last digest that this device had worked out when the order came.
	before datagram.Digest
	// suspends is nil unless that is all that the order does.
	suspends []wire.Key
}

// Held is what a device has to tell, and who is known to have it.
type Held struct {
	ev *event.Context
	// orders holds the newest, oldest first. The last came at newestAt.
	orders   []*order
	newestAt time.Duration

	// digest is that of digested.
	digest   datagram.Digest
	digested *view.View
	// agreed holds the partners and servers that have shown the digest agreedOn.
	agreed   map[wire.Key]bool
	agreedOn datagram.Digest
}

// NewHeld returns a set of no orders.
func NewHeld(ev *event.Context) *Held { return &Held{ev: ev, newestAt: event.LongAgo} }

// Digest is this device's. It is worked out when first needed after a change, off an order's path.
func (h *Held) Digest() datagram.Digest {
	if v := h.ev.View; v != h.digested {
		h.digested, h.digest = v, datagram.DigestOf(v)
	}
	return h.digest
}

// Agreed returns the keys that are noted as having shown that digest. The caller may add to it and delete from it.
func (h *Held) Agreed() map[wire.Key]bool {
	if h.agreedOn != h.Digest() {
		h.agreed, h.agreedOn = map[wire.Key]bool{}, h.Digest()
	}
	return h.agreed
}

// Add takes a new order. One that only suspends some keys is held for as long as they all stay suspended.
func (h *Held) Add(body []byte, suspends []wire.Key) {
	added := &order{name: datagram.NameOf(body), body: body, at: h.ev.Now, before: h.digest, suspends: suspends}
	h.orders, h.newestAt = append(h.orders[max(0, len(h.orders)-datagram.MaxNames+1):], added), h.ev.Now
}

// DropEnded forgets the suspensions that have ended. A peer that missed one would obey it until the links brought its withdrawal.
func (h *Held) DropEnded() {
	released := func(key wire.Key) bool {
		_, suspended := h.ev.View.Suspended[key]
		return !suspended && !h.ev.View.IsBarred(key)
	}
	h.orders = slices.DeleteFunc(h.orders, func(o *order) bool { return slices.ContainsFunc(o.suspends, released) })
}

// lackedBy returns the orders that a peer with a digest may lack, and how many of them to send. If this device has had that digest, they are
// all those since. If not they are the recent ones, the newest first and the rest in a new order each time, so that every one gets its turn.
func (h *Held) lackedBy(theirs datagram.Digest) (orders []*order, most int) {
	if i := slices.IndexFunc(h.orders, func(o *order) bool { return o.before == theirs }); i >= 0 {
		return h.orders[i:], len(h.orders)
	}
	least := h.Digest().Beyond(theirs) + 2
	for _, o := range slices.Backward(h.orders) {
		if len(orders) < least || h.ev.Now-o.at < timing.Recent {
			orders = append(orders, o)
		}
	}
	older := orders[1:]
	h.ev.Rand.Shuffle(len(older), func(i, j int) { older[i], older[j] = older[j], older[i] })
	return orders, Guesses
}

// TakeHave asks a member for those of the orders that it names which this device lacks.
func (h *Held) TakeHave(from wire.Key, names []datagram.Name) {
	lacked := slices.DeleteFunc(slices.Clone(names), func(name datagram.Name) bool {
		return slices.ContainsFunc(h.orders, func(o *order) bool { return o.name == name })
	})
	if len(lacked) > 0 {
		h.ev.Send(from, datagram.Message{Kind: datagram.Want, Names: lacked}, datagram.Routed)
	}
}

// TakeWant sends a member the orders that it names.
func (h *Held) TakeWant(from wire.Key, names []datagram.Name) {
	for _, o := range h.orders {
		if slices.Contains(names, o.name) {
			h.ev.Send(from, offer(o.body), datagram.Routed)
		}
	}
}

func offer(body []byte) datagram.Message { return datagram.Message{Kind: datagram.Offer, Order: body} }
