package lease

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/wire"
)

const (
	// lapsedRetry is the longest that a lapsed device waits between tries.
	lapsedRetry = 2 * time.Second
	// spares is how many vouchers past its first M a device asks when those fail it.
	spares = 3
	// homeWait is how long a device gives its site's voucher to say anything,
	// before it asks the others itself. It turns to spares at twice that.
	homeWait = 800 * time.Millisecond
	// longestWait is the longest that it stays with the same spares, the same nonce
	// or a voucher's word to wait.
	longestWait = 30 * time.Second
)

// A holder is the state of a device's own lease.
type holder struct {
	end     time.Duration // longAgo while lapsed
	grants  tally
	backlog backlog

	settler
	phase phase

	// A renewal is in progress from due until M vouchers have answered promptly:
	// with a usual age, for a nonce made at since or later. A liar can therefore
	// not end it with a grant that is true to form and nearly worthless.
	due     time.Duration
	asking  bool
	began   time.Duration
	since   time.Duration
	nonceAt time.Duration
	prompt  tally
	busy    tally // until when not to ask again a voucher that has the nonce on file
	retry   pace.Retry
	// The device leaves the renewal to its site's voucher until leftTill, but tries
	// one other at probeAt in case that one lies. If so, bypass is set for the renewal.
	leftTill, probeAt time.Duration
	bypass            bool
	appeal            appeal
	// spareFrom says which spares are asked, until spareTill.
	spareFrom int
	spareTill time.Duration
	// calledAt is when the site last renewed together.
	calledAt time.Duration
}

func (h *holder) lapsed() bool { return h.end == longAgo }

// lapse forgets every grant, so that reopening takes M new ones.
func (h *holder) lapse(now time.Duration) {
	h.end = longAgo
	clear(h.grants)
	h.renewAt(now)
}

func (h *holder) renewAt(at time.Duration) {
	h.due, h.asking, h.appeal = at, false, appeal{}
	clear(h.prompt)
	clear(h.busy)
	h.retry.Reset()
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
	if !h.asking {
		h.asking, h.began, h.since, h.nonceAt = true, now, now, now
		h.spareFrom, h.spareTill = 0, pace.Never
		h.leftTill, h.probeAt, h.bypass = now+homeWait, k.nextProbe(), false
		if h.lapsed() {
			h.leftTill += homeWait // everyone may be starting at once
		}
		k.callSite()
	} else if now-h.nonceAt > k.facts.nonceLife() {
		h.since, h.nonceAt, h.bypass = h.nonceAt, now, false
		h.appeal.quietTill = now
		clear(h.busy)
	}
	home, hasHome := k.home()
	if hasHome {
		k.appeal()
	}
	for _, v := range k.askees() {
		request := Request{Nonce: k.mint.nonce(h.nonceAt), Fresh: h.lapsed(), Relay: hasHome && v == home}
		if (request.Relay || h.prompt.at(v) < h.nonceAt) && h.busy.at(v) <= now && !h.backlog.has(v, h.nonceAt) {
			k.send(v, Message{Request: &request})
		}
	}
}

// home returns the voucher of this device's site, which may be the device itself.
func (k *Keeper) home() (wire.Key, bool) {
	if all := k.vouchers(); len(all) > 0 && k.nearby(all[0]) {
		return all[0], true
	}
	return wire.Key{}, false
}

// askees returns the vouchers to ask on one try. While the site's voucher is at
// work, or is cut off, asking others would only open paths in vain.
func (k *Keeper) askees() []wire.Key {
	h, now := &k.holder, k.now.Boot
	_, hasHome := k.home()
	// Before it falls back on a stored lease, a device tries for itself.
	lastChance := h.settling && !h.lapsed() && now-h.began > 2*homeWait
	if !hasHome || h.bypass || lastChance || now >= h.leftTill {
		return k.turnTo(k.spares())
	}
	if now < h.probeAt {
		return pick(k.vouchers(), 1, 0, 0)
	}
	h.probeAt = k.nextProbe()
	h.spareFrom++
	return pick(k.vouchers(), 1, h.spareFrom, 1)
}

func (k *Keeper) nextProbe() time.Duration {
	if k.holder.lapsed() {
		return k.now.Boot + k.jittered(longestWait*5/6)
	}
	return k.now.Boot + k.jittered(k.facts.nonceLife())
}

// spares says which vouchers past the first M to ask. It changes them ever more
// slowly, because each new one costs a path, and the cause may be congestion.
func (k *Keeper) spares() (from, count int) {
	h, now := &k.holder, k.now.Boot
	waited := now - h.began
	if waited < 2*homeWait {
		return 0, min(h.retry.Tries()-1, 1)
	}
	count = max(spares, k.facts.Roster.Authority().M()/2)
	if now >= h.spareTill {
		h.spareFrom += count
	}
	if now >= h.spareTill || h.spareTill == pace.Never {
		h.spareTill = now + min(max(waited, lapsedRetry), longestWait)
	}
	return h.spareFrom, count
}

// turnTo returns the device's first M vouchers, and some of the rest.
func (k *Keeper) turnTo(from, count int) []wire.Key {
	return pick(k.vouchers(), k.facts.Roster.Authority().M(), from, count)
}

// pick returns the first few of keys, and count of the rest, starting at from and going round.
func pick(keys []wire.Key, first, from, count int) []wire.Key {
	first = min(first, len(keys))
	picked, rest := slices.Clone(keys[:first]), keys[first:]
	for i := range min(count, len(rest)) {
		picked = append(picked, rest[(from+i)%len(rest)])
	}
	return picked
}

func (k *Keeper) toldToWait(from wire.Key, nonce Nonce) {
	switch made, ok := k.mint.madeAt(nonce); {
	case ok && k.facts.counts(from):
		k.wait(from, made)
	case ok && from == k.holder.appeal.to:
		k.holder.appeal.heard, k.holder.appeal.quietTill = true, k.patience()
	}
}

// patience returns when to ask again one that has said to wait: later, the longer the renewal has taken.
func (k *Keeper) patience() time.Duration {
	return k.now.Boot + min(max((k.now.Boot-k.holder.began)/2, time.Second), longestWait)
}

func (k *Keeper) wait(voucher wire.Key, made time.Duration) {
	h := &k.holder
	if !h.asking || made != h.nonceAt {
		return
	}
	h.busy[voucher] = k.patience()
	if home, ok := k.home(); ok && home == voucher {
		h.leftTill = h.busy[voucher] + 3*lapsedRetry // time to ask it twice more
	}
}

func (k *Keeper) replied(from wire.Key, r *Reply) error {
	if e := k.courier.errand; e != nil && e.root == r.Nonce {
		return k.errandReplied(from, r)
	}
	if f := k.relay.flight; f != nil && f.request.Nonce == r.Nonce {
		return k.relayReplied(from, r)
	}
	made, ok := k.mint.madeAt(r.Nonce)
	if !ok {
		return fmt.Errorf("%w: lease grant for a nonce that this device has not made since it booted", wire.ErrReplayed)
	}
	if k.now.Boot-made >= k.facts.length() {
		return fmt.Errorf("%w: lease grant for a nonce made more than a lease ago", wire.ErrOlder)
	}
	w := word{voucher: r.Grant.Voucher, made: made, age: r.Grant.Age, standing: r.Grant.Standing}
	if err := r.verify(k.cfg.Scope); err != nil {
		return err
	}
	if from == k.holder.appeal.to {
		k.holder.appeal.quietTill = k.now.Boot // the rest may have been lost
	}
	if !k.facts.holds(w.standing) {
		k.cfg.Host.Fetch(from)
		if k.facts.counts(w.voucher) {
			k.holder.backlog.add(w)
		}
	} else if k.facts.counts(w.voucher) {
		if from == w.voucher && !k.nearby(from) && made == k.holder.nonceAt && w.age <= k.facts.usualAge() {
			k.holder.bypass = true
		}
		k.countGrant(w)
	}
	return nil
}

// countGrant takes in a grant from an unbarred voucher whose standing the device holds.
func (k *Keeper) countGrant(w word) {
	h, length, m := &k.holder, k.facts.length(), k.facts.Roster.Authority().M()
	k.witness(w)
	// An aged grant may come from a voucher that is cut off and has missed a
	// removal. That may prolong a lease, within L, but must not reopen a tunnel.
	if w.age >= length || w.age > 0 && h.lapsed() {
		return
	}
	h.grants.raise(w.voucher, w.made-w.age)
	// After L is shortened, the old lease stands until a sound one can replace it.
	if end := h.grants.nth(m) + length; end > max(h.end, k.now.Boot) || end > k.now.Boot+length/2 && h.end > k.now.Boot+length {
		h.end, k.timekeeper.inherited = end, nil
	}
	if !h.asking || w.age > k.facts.usualAge() {
		k.wait(w.voucher, w.made) // it grants again once it is confirmed
		return
	}
	delete(h.busy, w.voucher)
	if h.prompt.at(w.voucher) == longAgo || w.made > h.prompt.at(w.voucher) && w.age == 0 && k.nearby(w.voucher) {
		// The uplink may have come back. If so, it is time to leave dead spares.
		h.retry.Hurry()
		if h.spareTill != pace.Never {
			h.spareTill = min(h.spareTill, k.now.Boot+lapsedRetry)
		}
	}
	h.prompt.raise(w.voucher, w.made)
	if h.prompt.nth(m) >= h.since && !h.lapsed() {
		h.renewed = true
		h.renewAt(k.now.Boot + k.renewalGap())
	}
}

// nearby reports whether key is this device or shares a network with it.
func (k *Keeper) nearby(key wire.Key) bool {
	self, ok := k.facts.Roster.Member(k.self)
	other, known := k.facts.Roster.Member(key)
	return ok && known && self.Shares(other)
}
