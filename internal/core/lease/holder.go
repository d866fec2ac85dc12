package lease

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// patience is the least that a device waits for its best relay, before it asks the others too.
const patience = time.Second

// A holder is the state of a device's own lease.
type holder struct {
	end     time.Duration // longAgo while lapsed
	grants  latest
	backlog backlog

	settler
	phase phase
	// firstBy is when a new device's first lease is overdue. It is 0 once the device has had one, or may have.
	firstBy time.Duration

	// A renewal is in progress from due until M vouchers have answered promptly:
	// with a usual age, for a nonce made at since or later. A liar can therefore
	// not end it with a grant that is true to form and nearly worthless.
	due     time.Duration
	canvass canvass
	since   time.Duration
	nonceAt time.Duration
	prompt  latest
	// calledAt is when the site last renewed together.
	calledAt time.Duration
	// bringer passed on its last fresh grant, which may have come in a file.
	bringer wire.Key
}

func (h *holder) lapsed() bool { return h.end == longAgo }

// failures counts the tries of the present renewal that have come to nothing.
func (h *holder) failures() int {
	if !h.canvass.open {
		return 0
	}
	return h.canvass.tries - 1
}

// lapse forgets every grant, so that reopening takes M new ones.
func (h *holder) lapse(now time.Duration) {
	h.end = longAgo
	clear(h.grants)
	h.renewAt(now)
}

func (h *holder) renewAt(at time.Duration) {
	h.due, h.canvass.open = at, false
	clear(h.prompt)
}

// retryLimit keeps a device that is cut off quiet while its lease has long to run.
func (k *Keeper) retryLimit() time.Duration {
	if h := &k.holder; !h.lapsed() && !h.settling {
		return max(lapsedRetry, min(k.facts.period(), (h.end-k.now.Boot)/8))
	}
	return lapsedRetry
}

func (k *Keeper) nextRenewal() time.Duration {
	switch h := &k.holder; {
	case k.facts.Stuck:
		return pace.Never
	case h.canvass.open:
		return h.canvass.next()
	default:
		return h.due
	}
}

func (k *Keeper) stepRenewal() {
	h, now := &k.holder, k.now.Boot
	if now < k.nextRenewal() {
		return
	}
	relays := k.relays()
	deserted := h.failures() > 1 && len(h.canvass.working) < k.facts.Roster.Authority().M()
	if deserted {
		relays = union(relays, []wire.Key{k.self})
	}
	if !h.canvass.open {
		h.canvass.start(now)
		h.since, h.nonceAt = now, now
		k.callClients()
	} else if now-h.nonceAt > k.facts.nonceLife() {
		h.since, h.nonceAt = h.nonceAt, now
		clear(h.canvass.quiet)
	}
	if k.gathers() {
		relays = union([]wire.Key{k.self}, relays)
	}
	relays = union(relays, k.detour(relays))
	request := k.ownRequest()
	for _, relay := range h.canvass.ask(now, relays, 1, min(patience, k.facts.nonceLife()), k.retryLimit()) {
		k.send(relay, Message{Request: &request})
	}
}

func (k *Keeper) ownRequest() Request {
	return Request{Nonce: k.mint.nonce(k.holder.nonceAt), Fresh: k.holder.lapsed() || k.lacksDate(), Relay: true}
}

func (k *Keeper) toldToWait(from wire.Key, nonce Nonce) {
	if f := k.relay.flight; f != nil && f.request.Nonce == nonce {
		k.relay.canvass.wait(k.now.Boot, from, k.runningOut())
	} else if made, ok := k.mint.madeAt(nonce); ok && made == k.holder.nonceAt {
		k.holder.canvass.wait(k.now.Boot, from, false)
	}
}

func (k *Keeper) replied(from wire.Key, r *Reply) error {
	if e := k.courier.errand; e != nil && e.root == r.Nonce {
		return k.errandReplied(from, r)
	}
	if f := k.relay.flying(r.Nonce); f != nil {
		return k.relayReplied(f, from, r)
	}
	made, ok := k.mint.madeAt(r.Nonce)
	if !ok && slices.Contains(k.relay.flown[:], r.Nonce) {
		return nil // a spare
	}
	if !ok {
		return fmt.Errorf("%w: lease grant for a nonce that this device has not made since it booted", wire.ErrReplayed)
	}
	if k.now.Boot-made >= k.facts.length() {
		return fmt.Errorf("%w: lease grant for a nonce made more than a lease ago", wire.ErrOlder)
	}
	w := word{voucher: r.Grant.Voucher, made: made, age: r.Grant.Age, frontier: r.Grant.Frontier}
	if err := r.verify(k.cfg.Scope); err != nil {
		return err
	}
	if w.age <= k.facts.usualAge() {
		k.holder.canvass.granted(k.now.Boot, from)
		k.holder.bringer = from
		k.lent(from)
	}
	if !k.facts.holds(w.frontier) {
		k.cfg.Host.Fetch(from)
		if k.facts.counts(w.voucher) {
			k.holder.backlog.add(w)
		}
	} else if k.facts.counts(w.voucher) {
		k.countGrant(w)
	}
	return nil
}

// releaseGrants counts the grants whose frontier the device has come to hold.
func (k *Keeper) releaseGrants() {
	for _, w := range k.holder.backlog.release(&k.facts) {
		k.countGrant(w)
	}
}

// countGrant takes in a grant from an unbarred voucher whose frontier the device holds.
func (k *Keeper) countGrant(w word) {
	h, length, m := &k.holder, k.facts.length(), k.facts.Roster.Authority().M()
	if k.facts.outdated(w.frontier) {
		return
	}
	k.witness(w)
	k.calendar.granted(w, k.now.Boot, m)
	// An aged grant may come from a voucher that is cut off and has missed a
	// removal. That may prolong a lease, within L, but must not reopen a tunnel.
	if w.age >= length || w.age > 0 && h.lapsed() {
		return
	}
	h.grants.raise(w.voucher, w.made-w.age)
	// After L is shortened, the old lease stands until a sound one can replace it.
	if end := h.grants.nth(m) + length; end > max(h.end, k.now.Boot) || end > k.now.Boot+length/2 && h.end > k.now.Boot+length {
		h.end, k.timekeeper.inherited = end, nil
		k.cfg.Restored = k.forgetful() // any other device has now caught up
	}
	if h.canvass.open && w.age <= k.facts.usualAge() {
		h.prompt.raise(w.voucher, w.made)
	}
}

// finishRenewal ends a renewal that has its grants, and the settling that waited for it.
func (k *Keeper) finishRenewal() {
	h := &k.holder
	renewed := h.canvass.open && !h.lapsed() && h.prompt.nth(k.facts.Roster.Authority().M()) >= h.since
	if renewed && (!h.settling || len(h.witnesses) >= k.witnessesNeeded()) {
		h.settling = false
		k.relay.withdraw(k.self)
		h.renewAt(k.now.Boot + min(k.renewalGap(), k.dateRetry()))
	}
}
