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

// ManyKeys is how many an order lists. One against more leaves their list to a link.
// Its receiver stays behind until that has come, and quick repeats would crowd it out.
const ManyKeys = 128

// An Order is an order or a proof that is new to a device.
type Order struct {
	Body []byte
	// Brief is a short form that holds its whole list of keys, or nil. Nearly every device can read it, but a repair does not count on that.
	Brief []byte
	// From brought it. That is the device itself if it began here.
	From wire.Key
	// Old is set if the hubs have had it.
	Old bool
	// Bars holds the keys that it has barred. If it only suspends some, they are in Suspends.
	Bars, Suspends []wire.Key
}

type order struct {
	name datagram.Name
	// first is what is sent before a check has shown that it is lacked: its brief form, or else its body.
	body, first []byte
	at          time.Duration
	// part is what it has added to this device's digest.
	part     datagram.Digest
	suspends []wire.Key
	// long is set if it bars over ManyKeys, so that its body only names their list. It has a brief form if brief is.
	long, brief bool
	// waves is how many each of its turns takes.
	waves int
	// rising is set if it came from below, until a hub of the main part of the mesh is seen to hold it.
	rising bool
}

// awaitsLink reports whether no datagram holds its list.
func (o *order) awaitsLink() bool { return o.long && !o.brief }

// Held is what a device has to tell, and who is known to have it.
type Held struct {
	ev *event.Context
	// orders holds the newest, oldest first. The last came at newestAt.
	orders   []*order
	newestAt time.Duration

	// tally is that of digested.
	tally    datagram.Tally
	digested *view.View
	// lacks holds what some other digests lack of it.
	lacks map[datagram.Digest]lack
	// agreed holds the partners and servers that have shown the digest agreedOn.
	agreed   map[wire.Key]bool
	agreedOn datagram.Digest
}

// NewHeld returns a set of no orders.
func NewHeld(ev *event.Context) *Held { return &Held{ev: ev, newestAt: event.LongAgo} }

// Digest is this device's. It is worked out when first needed after a change, off an order's path.
func (h *Held) Digest() datagram.Digest {
	if v := h.ev.View; v != h.digested {
		h.digested, h.tally, h.lacks = v, datagram.TallyOf(v), nil
	}
	return h.tally.Digest
}

// gap returns where this device stands beside another's digest.
func (h *Held) gap(theirs datagram.Digest) datagram.Gap {
	h.Digest()
	return h.tally.Compare(theirs)
}

// Agreed returns the keys that are noted as having shown that digest. The caller may add to it and delete from it.
func (h *Held) Agreed() map[wire.Key]bool {
	if h.agreedOn != h.Digest() {
		h.agreed, h.agreedOn = map[wire.Key]bool{}, h.Digest()
	}
	return h.agreed
}

func (h *Held) add(o Order, rising bool) *order {
	added := &order{
		name: datagram.NameOf(o.Body), body: o.Body, first: o.Body, at: h.ev.Now, part: datagram.PartOf(o.Bars, o.Suspends),
		suspends: o.Suspends, long: len(o.Bars) > ManyKeys, brief: o.Brief != nil, rising: rising,
	}
	if added.brief {
		added.first = o.Brief
	}
	h.orders, h.newestAt, h.lacks = append(h.orders[max(0, len(h.orders)-datagram.MaxNames+1):], added), h.ev.Now, nil
	return added
}

// DropEnded forgets the suspensions that have ended. A peer that missed one would obey it until the links brought its withdrawal.
func (h *Held) DropEnded() {
	released := func(key wire.Key) bool {
		_, suspended := h.ev.View.Suspended[key]
		return !suspended && !h.ev.View.IsBarred(key)
	}
	h.orders = slices.DeleteFunc(h.orders, func(o *order) bool { return slices.ContainsFunc(o.suspends, released) })
}

// isFresh reports whether an order is so new that it is worth repeating to a peer that may have it.
func (h *Held) isFresh(o *order) bool { return h.ev.Now-o.at < timing.Early }

// arrived notes the digest of a hub that is not lost. What that holds is on its way to everyone.
func (h *Held) arrived(theirs datagram.Digest) {
	for _, o := range h.orders {
		o.rising = o.rising && h.mayLack(theirs, o)
	}
}

// OfferNewest sends a member the newest order, if there is one.
func (h *Held) OfferNewest(to wire.Key) {
	if len(h.orders) > 0 && h.ev.View.Known(to) {
		h.ev.Send(to, offer(h.orders[len(h.orders)-1].body), datagram.Routed)
	}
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
