package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/receipt"
)

// ErrNotBarred means that there are no receipts to gather, because this device holds no order against the key.
const ErrNotBarred wire.Refusal = "not-removed"

func (v *vouching) receiptFacts() receipt.Facts {
	l := v.r.ledger
	return receipt.Facts{Times: v.r.witnessed, Roster: l.Roster(), Barred: func(key wire.Key) bool { return l.Barred(key) || receipt.KnownFormat(key) }}
}

func (v *vouching) newClerk() *receipt.Clerk {
	r := v.r
	v.told.barred = r.ledger.BarredKeys() // receipts for these were offered before the restart
	return receipt.New(r.cfg.Scope, r.cfg.Self, v.receiptFacts(), r.now.Boot, func(to wire.Key, m receipt.Message) {
		r.sendDirect(to, VoucherMessage{Receipt: &m}.Frame())
	})
}

// tellClerk passes on a change to the ledger, given its sorted barred keys before and after.
func (v *vouching) tellClerk(before, after []wire.Key) {
	fresh := slices.DeleteFunc(slices.Clone(after), func(key wire.Key) bool {
		_, old := slices.BinarySearchFunc(before, key, wire.Key.Compare)
		return old
	})
	v.clerk.Update(v.receiptFacts(), fresh)
	barred := v.r.now.Wall
	v.r.afterSync(func() {
		v.r.witness(fresh, barred)
		v.clerk.Synced(v.r.now.Boot)
	})
}

// Receipts is the proof so far that a key is cut off.
type Receipts struct {
	receipt.Report
	// LeasesEnd is the latest time, by this device's clock, at which a device that
	// has not heard of the removal can hold a lease. It is zero until that is known.
	LeasesEnd time.Time
}

// Receipts reports on a barred key, and goes on gathering for a while. Call it again for more.
func (r *Replica) Receipts(now clock.Time, key wire.Key) (Receipts, error) {
	r.begin(now)
	defer r.finish()
	if !r.isBarred(key) && !receipt.KnownFormat(key) {
		return Receipts{}, fmt.Errorf("%w: this device holds no complete order to remove %s", ErrNotBarred, r.ledger.Roster().Label(key))
	}
	if err := r.v.refresh(); err != nil {
		return Receipts{}, err
	}
	r.v.soon()
	out := Receipts{Report: r.v.clerk.Inquire(now.Boot, key)}
	// An order that a change of admins has outdated is never needed for a lease, so it bounds none.
	_, logged := r.ledger.Roster().Removed(key)
	if out.Contained && (logged || slices.Contains(r.ledger.Unlogged(), key)) {
		out.LeasesEnd = now.Wall.Add(out.Since - now.Boot + r.ledger.LongestLease())
	}
	return out, nil
}
