package lease

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/wire"
)

const (
	// Settle is how long a device tries to renew after a start or a wake, before
	// it falls back on the lease that it had.
	Settle = 5 * time.Second
	// lapsedRetry is the longest that a lapsed device waits between tries.
	lapsedRetry = 2 * time.Second
	// spares is how many further vouchers each retry turns to.
	spares = 3
)

// A holder is the state of a device's own lease.
type holder struct {
	end     time.Duration // longAgo while lapsed
	grants  tally
	backlog backlog

	settling bool
	settled  time.Duration // when settling gives up
	slept    time.Duration
	phase    phase

	// A renewal is in progress from due until M vouchers have answered promptly:
	// with a usual age, for a nonce made at since or later. A liar can therefore
	// not end it with a grant that is true to form and nearly worthless.
	due     time.Duration
	asking  bool
	since   time.Duration
	nonceAt time.Duration
	prompt  tally
	retry   pace.Retry
}

func (h *holder) lapsed() bool { return h.end == longAgo }

// lapse forgets every grant, so that reopening takes M new ones.
func (h *holder) lapse(now time.Duration) {
	h.end = longAgo
	clear(h.grants)
	h.renewAt(now)
}

func (h *holder) renewAt(at time.Duration) {
	h.due, h.asking = at, false
	clear(h.prompt)
	h.retry.Reset()
}

// settle holds the lease back until a renewal has brought the device up to date.
// Syncing with just any peer would not do: that peer may be the stolen one.
func (k *Keeper) settle() {
	h := &k.holder
	h.settling, h.settled, h.slept = true, k.now.Boot+Settle, k.now.Slept
	h.renewAt(k.now.Boot)
	k.confirm.due = k.now.Boot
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
	case h.asking:
		return h.retry.Next(k.retryLimit())
	default:
		return h.due
	}
}

func (k *Keeper) stepRenewal() {
	h, now := &k.holder, k.now.Boot
	if k.facts.Stuck || !h.asking && now < h.due || !h.retry.Try(now, k.retryLimit()) {
		return
	}
	// Retries reuse a nonce for a while, so that they don't restart the voucher's work on it.
	if !h.asking {
		h.asking, h.since, h.nonceAt = true, now, now
	} else if now-h.nonceAt > min(k.facts.length()/8, 10*time.Second) {
		h.since, h.nonceAt = h.nonceAt, now
	}
	request := Request{Nonce: k.mint.nonce(h.nonceAt), Fresh: h.lapsed()}
	for _, v := range k.turnTo(&h.retry, h.lapsed() || h.settling) {
		if h.prompt.at(v) < h.nonceAt && !h.backlog.has(v, h.nonceAt) {
			k.send(v, Message{Request: &request})
		}
	}
}

// turnTo returns the vouchers to ask on one try: the device's first M, and on a
// retry a few of the rest in turn.
func (k *Keeper) turnTo(retry *pace.Retry, urgent bool) []wire.Key {
	all := k.vouchers()
	m := min(k.facts.Roster.Authority().M(), len(all))
	more := 0
	if retry.Tries() > 1 {
		more = max(spares, m/2)
	} else if urgent {
		more = 1
	}
	return slices.Concat(all[:m], retry.Some(all[m:], more))
}

func (k *Keeper) replied(from wire.Key, r *Reply) error {
	if e := k.courier.errand; e != nil && e.root == r.Nonce {
		return k.errandReplied(from, r)
	}
	made, ok := k.mint.madeAt(r.Nonce)
	if !ok {
		return fmt.Errorf("%w: lease grant for a nonce that this device has not made since it booted", wire.ErrReplayed)
	}
	w := word{voucher: r.Grant.Voucher, made: made, age: r.Grant.Age, standing: r.Grant.Standing}
	if err := r.verify(k.cfg.Scope); err != nil {
		return err
	}
	if !k.facts.holds(w.standing) {
		k.cfg.Host.Fetch(from)
		if k.facts.counts(w.voucher) {
			k.holder.backlog.add(w)
		}
	} else if k.facts.counts(w.voucher) {
		k.countGrant(w)
	}
	return nil
}

// countGrant takes in a grant from an unbarred voucher whose standing the device holds.
func (k *Keeper) countGrant(w word) {
	h, length, m := &k.holder, k.facts.length(), k.facts.Roster.Authority().M()
	// An aged grant may come from a voucher that is cut off and has missed a
	// removal. That may prolong a lease, within L, but must not reopen a tunnel.
	if w.age >= length || w.age > 0 && h.lapsed() {
		return
	}
	h.grants.raise(w.voucher, w.made-w.age)
	// After L is shortened, the old lease stands until a sound one can replace it.
	if end := h.grants.nth(m) + length; end > max(h.end, k.now.Boot) || end > k.now.Boot+length/2 && h.end > k.now.Boot+length {
		h.end = end
	}
	if !h.asking || w.age > k.facts.usualAge() {
		return
	}
	if h.prompt.at(w.voucher) == longAgo || w.made > h.prompt.at(w.voucher) && w.age == 0 && k.nearby(w.voucher) {
		h.retry.Hurry() // the site's uplink may have come back
	}
	h.prompt.raise(w.voucher, w.made)
	if h.prompt.nth(m) >= h.since && !h.lapsed() {
		h.settling = false
		h.renewAt(k.now.Boot + k.jittered())
	}
}

// nearby reports whether key is this device or shares a network with it.
func (k *Keeper) nearby(key wire.Key) bool {
	self, ok := k.facts.Roster.Member(k.self)
	other, known := k.facts.Roster.Member(key)
	return ok && known && self.Shares(other)
}
