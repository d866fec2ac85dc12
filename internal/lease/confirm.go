package lease

import (
	"fmt"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/wire"
)

// askGap is the least time between rounds, for each voucher asked. It caps what
// lapsed devices, or a member that poses as one, can make a voucher send.
const askGap = 5 * time.Millisecond

// A confirmer is a voucher's proof to itself that it is not cut off.
type confirmer struct {
	asOf    time.Duration
	answers tally
	backlog backlog

	due   time.Duration // when the next routine round starts
	asked time.Duration // when the latest round did
	// wanted is the arrival of the latest request that needs a later confirmation.
	wanted time.Duration
	urgent bool // a lapsed device is waiting
	retry  pace.Retry
}

// stepConfirm asks every other voucher at once, and again those that stay silent.
func (k *Keeper) stepConfirm() time.Duration {
	c, now := &k.confirm, k.now.Boot
	vouchers := k.facts.Roster.Authority().Vouchers
	if c.asOf >= c.asked {
		next := c.due
		if c.urgent {
			next = c.wanted
		}
		if next = max(next, c.asked+askGap*time.Duration(len(vouchers))); now < next {
			return next
		}
		c.asked = now
		c.retry.Reset()
	}
	limit := max(time.Second, min(k.facts.period(), 30*time.Second))
	if c.urgent {
		limit = time.Second
	}
	if c.retry.Try(now, limit) {
		// After an outage, answers from before it would make a confirmation that is already old.
		if now-c.asked > min(k.facts.period(), 30*time.Second)+Settle {
			c.asked = now
		}
		var silent []wire.Key
		for _, v := range vouchers {
			if v != k.self && !k.facts.Barred(v) && c.answers.at(v) < c.asked {
				silent = append(silent, v)
			}
		}
		nonce := k.mint.nonce(now)
		for _, v := range c.retry.Thin(silent) {
			k.send(v, Message{Ask: &nonce})
		}
		k.countAnswer(word{voucher: k.self, made: now})
	}
	if c.asOf >= c.asked {
		return k.stepConfirm()
	}
	return c.retry.Next(limit)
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
	if !k.facts.counts(from) || !k.facts.counts(k.self) {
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
	if w.voucher != k.self && c.answers.at(w.voucher) < c.asked && w.made >= c.asked && c.asOf < c.asked {
		c.retry.Hurry()
	}
	c.answers.raise(w.voucher, w.made)
	if w.made <= c.asOf {
		return
	}
	if asOf := c.answers.nth(k.facts.Roster.Authority().Q()); asOf > c.asOf {
		c.asOf, c.due = asOf, asOf+k.jittered()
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
