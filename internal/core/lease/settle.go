package lease

import (
	"time"

	"qmesh/internal/base/clock"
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
	// witnesses holds the other vouchers that have answered since.
	witnesses latest
}

// woke returns the time of the last start or wake.
func (s *settler) woke() time.Duration { return s.settled - Settle }

func (k *Keeper) settle() {
	h := &k.holder
	h.settler = settler{settling: true, settled: k.now.Boot + Settle, slept: k.now.Slept, witnesses: latest{}}
	h.renewAt(k.now.Boot)
	if k.facts.Roster.Authority().Q() == 1 && k.facts.Roster.Len() > 1 {
		k.granter.heldTill = k.now.Boot + soleWait
	}
}

// Online says that the device can only now hear news. If its start was slow, the wait for that begins again.
func (k *Keeper) Online(now clock.Time) {
	const slow = time.Second
	if k.observe(now); now.Boot-k.holder.woke() > slow {
		k.settle()
	}
}

// witness notes an answer or a grant whose frontier the device holds.
func (k *Keeper) witness(w word) {
	if h := &k.holder; h.settling && w.voucher != k.self && w.made >= h.woke() {
		h.witnesses.raise(w.voucher, w.made)
	}
}

func (k *Keeper) witnessesNeeded() (n int) {
	for _, v := range k.facts.Roster.Authority().Vouchers {
		if n < leastWitnesses && v != k.self && !k.facts.Barred(v) {
			n++
		}
	}
	return n
}
