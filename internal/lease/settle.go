package lease

import (
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/wire"
)

// Settle is how long a device waits for news after a start or a wake, before it
// falls back on the lease that it had.
const Settle = 5 * time.Second

// leastWitnesses is how many other vouchers must have answered, even if a lease takes
// fewer grants. A single one may be the device that was stolen meanwhile.
const leastWitnesses = 2

// A settler keeps every tunnel shut from a start or a wake until the device has heard the news:
// until it has renewed, and holds all that enough vouchers did when they answered.
type settler struct {
	settling bool
	settled  time.Duration // when settling gives up
	slept    time.Duration

	renewed   bool
	witnesses tally
	asks      pace.Retry
}

func (k *Keeper) settle() {
	h := &k.holder
	h.settler = settler{settling: true, settled: k.now.Boot + Settle, slept: k.now.Slept, witnesses: tally{}}
	h.renewAt(k.now.Boot)
	k.confirm.due = k.now.Boot
	if k.facts.Roster.Authority().Q() == 1 && k.facts.Roster.Len() > 1 {
		k.granter.heldTill = k.now.Boot + soleWait
	}
}

// witness notes an answer or a grant whose standing the device holds.
func (k *Keeper) witness(w word) {
	if h := &k.holder; h.settling && w.made >= h.settled-Settle {
		h.witnesses.raise(w.voucher, w.made)
	}
}

// stepSettle returns when it next has work.
func (k *Keeper) stepSettle() time.Duration {
	h, now := &k.holder, k.now.Boot
	if h.settling = h.settling && now < h.settled; !h.settling {
		return pace.Never
	}
	if !h.renewed {
		return h.settled
	}
	others := slices.DeleteFunc(k.vouchers(), func(v wire.Key) bool { return v == k.self })
	silent := slices.DeleteFunc(slices.Clone(others), func(v wire.Key) bool { return h.witnesses.at(v) != longAgo })
	if len(others)-len(silent) >= min(leastWitnesses, len(others)) {
		h.settling = false
		return pace.Never
	}
	if h.asks.Try(now, time.Second) {
		nonce := k.mint.nonce(now)
		for _, v := range silent[:min(len(silent), leastWitnesses+spares)] {
			k.send(v, Message{Ask: &nonce})
		}
	}
	return min(h.settled, h.asks.Next(time.Second))
}
