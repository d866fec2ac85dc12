package lease

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// batchGap is the least time between signings. Requests that arrive meanwhile share one.
const batchGap = 20 * time.Millisecond

// soleWait is how long a sole voucher grants nothing after a start or a wake. It
// has no quorum to hear from, so it gives its devices time to bring it what it missed.
const soleWait = 2 * time.Second

// An asker has one request on file for each purpose, so the membership bounds them.
type asker struct {
	device  wire.Key
	purpose Purpose
}

type request struct {
	Request
	device  wire.Key
	arrived time.Duration
	// answered is true once a grant has gone out, and done once one of a usual age has.
	answered, done bool
	relaying       bool
}

// A granter holds the latest request of each device that has asked this voucher.
type granter struct {
	requests map[asker]*request
	changed  bool // some request may be ready
	signed   time.Duration
	heldTill time.Duration
}

func (k *Keeper) requested(from wire.Key, r Request) {
	if k.redeliver(from); k.facts.Stuck {
		return // silence sends the asker to those who can help, or who show it that it is stuck too
	}
	if k.deputise(from, r); !k.facts.counts(k.self) || r.Purpose > ForSite {
		return
	}
	if r.Purpose != ForFile {
		k.tellTime(from, r.Nonce)
	}
	g, c, who := &k.granter, &k.confirm, asker{from, r.Purpose}
	arrived, earlier := k.now.Boot, g.requests[who]
	repeated := earlier != nil && earlier.Nonce == r.Nonce
	if repeated {
		arrived = earlier.arrived
	}
	outOfTouch := arrived-c.asOf > k.facts.usualAge() || !k.facts.Recovered
	if r.Purpose == Own && (outOfTouch || repeated && (!earlier.done || earlier.relaying)) {
		k.send(from, Message{Wait: &r.Nonce})
	}
	if repeated && earlier.relaying {
		return
	}
	g.requests[who], g.changed = &request{Request: r, device: from, arrived: arrived}, true
	if r.Fresh && arrived > c.asOf {
		c.wanted, c.urgent = max(c.wanted, arrived), true
	}
}

func (k *Keeper) stepGrants() time.Duration {
	g, now := &k.granter, k.now.Boot
	if !g.changed || !k.facts.Recovered {
		return pace.Never
	}
	next := max(g.signed+batchGap, g.heldTill)
	if h := &k.holder; k.confirm.asOf < h.settled-Settle {
		next = max(next, h.settled) // an age from before a sleep must not end anyone's settling
	}
	if now < next {
		return next
	}
	g.changed = false
	var fresh, aged []*request
	for who, r := range g.requests {
		age := r.arrived - k.confirm.asOf
		if r.Relay && age <= k.facts.usualAge() {
			k.enqueue(r)
		}
		switch {
		case now-r.arrived > k.facts.length() || k.facts.Barred(r.device):
			delete(g.requests, who)
		case r.done:
		case age <= 0:
			fresh = append(fresh, r)
		case !r.Fresh && !r.answered && age < k.facts.length():
			aged = append(aged, r)
		}
	}
	k.grant(fresh)
	k.grant(aged)
	return pace.Never
}

func (k *Keeper) grant(batch []*request) {
	if len(batch) == 0 {
		return
	}
	slices.SortFunc(batch, func(a, b *request) int {
		return cmp.Or(a.device.Compare(b.device), wire.Hash(a.Nonce).Compare(wire.Hash(b.Nonce)))
	})
	var age time.Duration
	nonces := make([]Nonce, len(batch))
	for i, r := range batch {
		nonces[i], age = r.Nonce, max(age, r.arrived-k.confirm.asOf)
	}
	k.granter.signed = k.now.Boot
	replies, err := Sign(k.cfg.Scope, k.cfg.Self, nonces, age, k.facts.Standing)
	if err != nil {
		k.cfg.Host.Emit(view.Event{Kind: view.Problem, Detail: err.Error()})
		return
	}
	for i, r := range batch {
		r.answered, r.done = true, age <= k.facts.usualAge()
		k.send(r.device, Message{Reply: &replies[i]})
	}
}

// tickets returns the latest nonce of each other device at this voucher's site.
func (k *Keeper) tickets() (tickets []Ticket) {
	byDevice := func(a, b asker) int { return a.device.Compare(b.device) }
	for _, who := range slices.SortedFunc(maps.Keys(k.granter.requests), byDevice) {
		if who.purpose == Own && who.device != k.self && k.nearby(who.device) && !k.facts.Barred(who.device) {
			tickets = append(tickets, Ticket{Device: who.device, Nonce: k.granter.requests[who].Nonce})
		}
	}
	return tickets
}
