package lease

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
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
	asker
	arrived time.Duration
	// answered is true once a grant has gone out, and done once one of a usual age has.
	answered, done bool
}

func byAsker(a, b *request) int {
	return cmp.Or(a.device.Compare(b.device), cmp.Compare(a.purpose, b.purpose))
}

// A granter holds the latest request of each device that has asked this voucher for its own grant.
type granter struct {
	requests map[asker]*request
	changed  bool // some request may be ready
	signed   time.Duration
	heldTill time.Duration
}

func (k *Keeper) requested(from wire.Key, m Request) {
	k.redeliver(from)
	if k.facts.Stuck || m.Purpose > CheckIn {
		return // silence sends the asker to those who can help, or who show it that it is stuck too
	}
	r := &request{Request: m, asker: asker{from, m.Purpose}, arrived: k.now.Boot}
	if m.Fresh {
		k.freshTill = k.now.Boot + k.facts.onFile()
		k.relay.canvass.due = min(k.relay.canvass.due, k.now.Boot+lapsedRetry)
	}
	voucher := k.facts.counts(k.self)
	if voucher && m.Purpose != ForFile {
		k.tellTime(from, m.Nonce)
	}
	switch {
	case m.Purpose == CheckIn:
		k.checkedIn(from, m.Nonce)
	case m.Relay:
		k.enqueue(r)
	case voucher:
		k.file(r)
	}
}

// file takes a request for this voucher's own grant, and says what confirmation it needs.
func (k *Keeper) file(r *request) {
	g, c := &k.granter, &k.confirm
	earlier := g.requests[r.asker]
	repeated := earlier != nil && earlier.Nonce == r.Nonce
	if repeated {
		r.arrived, r.answered = earlier.arrived, earlier.answered && !earlier.done // an old grant is not worth repeating
	}
	overdue := c.asOf < c.asked && k.now.Boot-c.asked > relayPatience
	if repeated && !earlier.done || overdue {
		k.send(r.device, Message{Wait: &r.Nonce})
	}
	g.requests[r.asker], g.changed = r, true
	wanted := r.arrived
	if !r.Fresh {
		wanted = max(wanted-k.facts.confirmPeriod(), k.holder.woke())
	}
	c.wanted, c.wantedTill = max(c.wanted, wanted), k.now.Boot+k.facts.onFile()
}

func (k *Keeper) stepGrants() time.Duration {
	g, now := &k.granter, k.now.Boot
	if recovering := k.facts.confirms(k.self) && !k.facts.Recovered; recovering || !g.changed {
		return pace.Never
	}
	next := max(g.signed+batchGap, g.heldTill)
	if h := &k.holder; k.confirm.asOf < h.woke() {
		next = max(next, h.settled) // an age from before a sleep must not end anyone's settling
	}
	if now < next {
		return next
	}
	g.changed = false
	var fresh, aged []*request
	for who, r := range g.requests {
		age := r.arrived - k.confirm.asOf
		switch {
		case now-r.arrived > k.facts.length():
			delete(g.requests, who)
		case r.done:
		case age > 0 && (r.Fresh || r.answered || age >= k.facts.length()): // it needs a newer confirmation
		case k.facts.Barred(r.device): // asked last, since a hub holds thousands of requests
			delete(g.requests, who)
		case age <= 0:
			fresh = append(fresh, r)
		default:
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
	slices.SortFunc(batch, byAsker)
	arrived := longAgo
	nonces := make([]Nonce, len(batch))
	for i, r := range batch {
		nonces[i], arrived = r.Nonce, max(arrived, r.arrived)
	}
	age := max(arrived-k.confirm.asOf, 0)
	k.granter.signed = k.now.Boot
	replies, err := Sign(k.cfg.Scope, k.cfg.Self, nonces, age, k.frontierAt(k.medianClock(), arrived))
	if err != nil {
		k.cfg.Host.Emit(view.Event{Kind: view.Problem, Detail: err.Error()})
		return
	}
	for i, r := range batch {
		r.answered, r.done = true, age <= k.facts.usualAge()
		k.send(r.device, Message{Reply: &replies[i]})
	}
}
