package lease

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
)

// leastGap keeps the slowest voucher from being asked at the pace of the quickest quorum.
const leastGap = 500 * time.Millisecond

// A confirmer is a voucher's proof to itself that it is not cut off. It seeks one only to grant.
type confirmer struct {
	asOf    time.Duration
	answers latest // of sealers only
	backlog backlog

	// wanted is the confirmation that the requests on file need, until wantedTill.
	wanted, wantedTill time.Duration
	asked              time.Duration // when the latest round began. It lasts until asOf has caught up
	window             pace.Window
	spare              int           // how many to ask beyond the quorum
	paidAt             time.Duration // rounds may run one ahead of their gaps
}

// Granting reports whether this voucher has lately been asked for its own grant.
func (k *Keeper) Granting() bool { return k.now.Boot < k.confirm.wantedTill }

func (k *Keeper) stepConfirm() time.Duration {
	c, now, a := &k.confirm, k.now.Boot, k.facts.Roster.Authority()
	if c.asOf >= c.wanted || !k.Granting() {
		c.asked = min(c.asked, c.asOf)
		return pace.Never
	}
	if c.asOf >= c.asked {
		// The gap caps what lapsed devices, or a member that poses as one, can make a voucher send.
		gap := max(leastGap, pace.SendTime*time.Duration(len(a.Sealers())))
		if next := max(c.paidAt-gap, c.asked+1); now < next {
			return next
		}
		c.paidAt = max(c.paidAt, now) + gap
		k.openRound()
		return k.stepConfirm()
	}
	silent := func(v wire.Key) bool { return c.answers.at(v) < c.asked && !k.facts.Barred(v) }
	missing := a.Q()
	for _, at := range c.answers {
		if at >= c.asked {
			missing--
		}
	}
	if ask := c.window.Ask(now, lapsedRetry, missing+c.spare, silent); len(ask) > 0 {
		nonce := k.mint.nonce(now)
		for _, v := range ask {
			k.send(v, Message{Ask: &nonce})
		}
	}
	return c.window.Next(lapsedRetry)
}

// openRound asks at once a little over a quorum of those last heard from, or everyone if it is long since.
func (k *Keeper) openRound() {
	c, now, a := &k.confirm, k.now.Boot, k.facts.Roster.Authority()
	others := pace.Nearest(k.self, a.Sealers())
	slices.SortStableFunc(others, func(v, w wire.Key) int { return cmp.Compare(c.answers.at(w), c.answers.at(v)) })
	if c.spare = pace.Spare(a.Q()); now-c.asOf > k.facts.usualAge() {
		c.spare = len(others)
	}
	c.window.Open(now, others, a.Q()+c.spare)
	c.asked = now
	k.countAnswer(word{voucher: k.self, made: now})
}

func (k *Keeper) answered(from wire.Key, a *Answer) error {
	made, ok := k.mint.madeAt(a.Nonce)
	if !ok {
		return fmt.Errorf("%w: answer to a nonce that this device has not made since it booted", wire.ErrReplayed)
	}
	if len(a.Frontier.Barred) > maxNamed {
		return fmt.Errorf("%w: answer", wire.ErrOversized)
	}
	if k.mustering() {
		k.noteMustered(from, a.Frontier)
	}
	if a.Frontier.Digest == unsure && k.facts.counts(from) {
		k.recovering.raise(from, made)
		return nil
	}
	if made >= k.recovering.at(from) {
		delete(k.recovering, from)
	}
	if _, asked := k.roll[from]; asked {
		k.roll.raise(from, made)
	}
	if !k.facts.counts(from) || k.facts.outdated(a.Frontier) {
		return nil
	}
	w := word{voucher: from, made: made, frontier: a.Frontier}
	if k.facts.dated() {
		k.calendar.answered(w, k.now.Boot)
	}
	if k.facts.holds(w.frontier) {
		k.countAnswer(w)
	} else {
		k.confirm.backlog.add(w)
		k.cfg.Host.Fetch(from)
	}
	return nil
}

func (k *Keeper) countAnswer(w word) {
	c := &k.confirm
	k.witness(w)
	if !k.facts.counts(k.self) || !k.facts.confirms(w.voucher) {
		return
	}
	if c.answers.at(w.voucher) < c.asked && w.made >= c.asked {
		c.window.Heard(k.now.Boot, w.voucher)
	}
	c.answers.raise(w.voucher, w.made)
	if w.made <= c.asOf {
		return
	}
	if asOf := c.answers.nth(k.facts.Roster.Authority().Q()); asOf > c.asOf {
		c.asOf, k.granter.changed = asOf, true
	}
}

// Answering returns those of keys that have answered a question asked at since
// or later, and asks the others. Poll it.
func (k *Keeper) Answering(now time.Duration, keys []wire.Key, since time.Duration) (answering []wire.Key) {
	nonce := k.mint.nonce(now)
	for _, key := range keys {
		if key == k.self && k.forgetful() {
			continue
		}
		if key == k.self || k.roll.at(key) >= since {
			answering = append(answering, key)
			continue
		}
		k.roll.raise(key, longAgo)
		k.send(key, Message{Ask: &nonce})
	}
	return answering
}

// Recovering returns the restored sealers that have lately said that they wait to hear from others.
// They are not Answering, since they seal nothing in the present set, but they can in a new one.
func (k *Keeper) Recovering(now time.Duration) (keys []wire.Key) {
	const lately = 30 * time.Second
	for _, key := range k.facts.Roster.Authority().Sealers() {
		if key == k.self && k.forgetful() || now-k.recovering.at(key) < lately {
			keys = append(keys, key)
		}
	}
	return keys
}
