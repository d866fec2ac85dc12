package lease

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/wire"
)

const (
	// thriftyFor is how long a routine round makes do with a bare quorum.
	thriftyFor = 10 * time.Second
	// Up to manyVouchers, a day's rounds cost a relay less than a few links do.
	manyVouchers = 32
)

// A confirmer is a voucher's proof to itself that it is not cut off.
type confirmer struct {
	asOf    time.Duration
	answers tally
	backlog backlog

	due   time.Duration // when the next routine round starts
	asked time.Duration // when the latest round did. It lasts until asOf has caught up
	// wanted is the arrival of the latest request that needs a later confirmation.
	wanted time.Duration
	urgent bool // a lapsed device is waiting

	window pace.Window
	spare  int // how many to ask beyond the quorum
	// Until thriftyTill it asks none beyond, unless the round becomes urgent.
	thriftyTill time.Duration
	// reached is how far round the others the routine rounds have got.
	reached int
	rounds  int
	paidAt  time.Duration // rounds may run one ahead of their gaps
}

func (k *Keeper) stepConfirm() time.Duration {
	c, now, a := &k.confirm, k.now.Boot, k.facts.Roster.Authority()
	if c.asOf >= c.asked {
		next := c.due
		if c.urgent {
			next = c.wanted
		}
		// The gap caps what lapsed devices, or a member that poses as one, can make a voucher send.
		gap := pace.SendTime * time.Duration(len(a.Vouchers))
		if next = max(next, c.paidAt-gap, c.asked+1); now < next {
			return next
		}
		c.paidAt = max(c.paidAt, now) + gap
		k.openRound()
		return k.stepConfirm()
	}
	limit := min(k.facts.period(), 30*time.Second)
	if c.urgent {
		limit = time.Second
	}
	missing, spare := a.Q(), c.spare
	if now < c.thriftyTill && !c.urgent {
		spare = 0
	}
	for _, at := range c.answers {
		if at >= c.asked {
			missing--
		}
	}
	silent := func(v wire.Key) bool { return c.answers.at(v) < c.asked && !k.facts.Barred(v) }
	if ask := c.window.Ask(now, limit, missing+spare, silent); len(ask) > 0 {
		nonce := k.mint.nonce(now)
		for _, v := range ask {
			k.send(v, Message{Ask: &nonce})
		}
	}
	return c.window.Next(limit)
}

// confirmGap returns the time from one confirmation to the next. Among many vouchers, rounds
// are most of what renewals cost, so rare ones come as late as keeps the age usual.
func (k *Keeper) confirmGap() time.Duration {
	if usual := k.facts.usualAge(); k.facts.rareRounds() && len(k.facts.Roster.Authority().Vouchers) > manyVouchers {
		return usual*17/20 + k.upTo(usual/10)
	}
	return k.jittered(k.facts.confirmPeriod())
}

func (k *Keeper) openRound() {
	c, now, a := &k.confirm, k.now.Boot, k.facts.Roster.Authority()
	rare := !c.urgent && k.facts.rareRounds()
	if c.spare, c.thriftyTill = pace.Spare(a.Q()), now; rare {
		c.spare = len(a.Vouchers)
	}
	if rare && now-c.asOf <= k.facts.usualAge() && now >= k.holder.settled {
		k.openRoutineRound()
	} else {
		k.openQuickRound()
	}
	c.asked = now
	k.countAnswer(word{voucher: k.self, made: now})
}

// openRoutineRound is in no hurry, so it asks a bare quorum, and others only after a silence.
// Each goes on where the last ended. A quorum is over half, so any two in a row hear from all.
func (k *Keeper) openRoutineRound() {
	c, a := &k.confirm, k.facts.Roster.Authority()
	i, _ := a.VoucherIndex(k.self)
	others := slices.Concat(a.Vouchers[i+1:], a.Vouchers[:i])
	first := c.reached % max(len(others), 1)
	c.reached, c.thriftyTill = first+a.Q()-1, k.now.Boot+thriftyFor
	c.window.Open(k.now.Boot, slices.Concat(others[first:], others[:first]), a.Q())
}

// openQuickRound asks at once a quorum of those that answered the last round. The
// spare questions go round the others, so that each is heard from now and then.
func (k *Keeper) openQuickRound() {
	c, now, a := &k.confirm, k.now.Boot, k.facts.Roster.Authority()
	var alive, rest []wire.Key
	for _, v := range pace.Nearest(k.self, a.Vouchers) {
		if at := c.answers.at(v); at >= c.asked && at != longAgo && len(alive) < a.Q()+c.spare/2 {
			alive = append(alive, v)
		} else {
			rest = append(rest, v)
		}
	}
	if !c.urgent && len(alive) > 0 && len(rest) > 0 {
		c.rounds++
		turn := c.rounds * (c.spare / 2) % len(rest)
		rest = slices.Concat(rest[turn:], rest[:turn])
	}
	c.window.Open(now, append(alive, rest...), len(alive)+2*pace.Trickle)
}

func (k *Keeper) answered(from wire.Key, a *Answer) error {
	made, ok := k.mint.madeAt(a.Nonce)
	if !ok {
		return fmt.Errorf("%w: answer to a nonce that this device has not made since it booted", wire.ErrReplayed)
	}
	if len(a.Standing.Barred) > maxNamed {
		return fmt.Errorf("%w: answer", wire.ErrOversized)
	}
	if _, asked := k.roll[from]; asked {
		k.roll.raise(from, made)
	}
	if !k.facts.counts(from) {
		return nil
	}
	if w := (word{voucher: from, made: made, standing: a.Standing}); k.facts.holds(w.standing) {
		k.countAnswer(w)
	} else {
		k.confirm.backlog.add(w)
		k.cfg.Host.Fetch(from)
	}
	return nil
}

func (k *Keeper) countAnswer(w word) {
	c := &k.confirm
	if k.witness(w); !k.facts.counts(k.self) {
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
		c.asOf, c.due = asOf, asOf+k.confirmGap()
		c.urgent = c.urgent && c.wanted > asOf
		k.granter.changed = true
	}
}

// Answering returns those of keys that have answered a question asked at since
// or later, and asks the others. Poll it.
func (k *Keeper) Answering(now time.Duration, keys []wire.Key, since time.Duration) (answering []wire.Key) {
	nonce := k.mint.nonce(now)
	for _, key := range keys {
		if key == k.self || k.roll.at(key) >= since {
			answering = append(answering, key)
			continue
		}
		k.roll.raise(key, longAgo)
		k.send(key, Message{Ask: &nonce})
	}
	return answering
}
