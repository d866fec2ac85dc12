package replica

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/receipt"
)

// ErrNotBarred means that there are no receipts to gather, because this device holds no order against the key.
const ErrNotBarred wire.Refusal = "not-removed"

func (v *vouching) receiptFacts() receipt.Facts {
	l := v.r.ledger
	facts := receipt.Facts{Times: v.r.witnessed, Roster: l.Roster(), PassedOver: l.PassedOver(), Barred: func(key wire.Key) bool { return l.Barred(key) || receipt.KnownFormat(key) }}
	v.noteSeating()
	facts.SeatedBy, facts.BarredBy, facts.RemovedWith = v.seating.by, v.dated, v.r.removedWith
	facts.LoggedBy = func(key wire.Key) (time.Duration, bool) { return v.dated(logging(key)) }
	if v.around != nil {
		facts.Neighbours = len(v.around.Nearby)
	}
	return facts
}

// removedWith is receipt.Facts.RemovedWith.
func (r *Replica) removedWith(key wire.Key) []wire.Key {
	if d, _ := account.ReadDecision(r, key); d.Certificate != nil { // a note that is lost only costs more receipts
		return d.Certificate.Keys()
	}
	if held := r.ledger.Certificates(key); held != nil {
		return held[0].Keys()
	}
	return nil
}

func (v *vouching) newReceipts() *receipt.Service {
	r := v.r
	v.told.barred = r.ledger.BarredKeys() // receipts for these were offered before the restart
	v.resumeOdometer()
	receipts := receipt.New(r.cfg.Scope, r.cfg.Self, v.receiptFacts(), r.now.Boot, func(to wire.Key, m receipt.Message) {
		r.sendDirect(to, VoucherMessage{Receipt: &m}.Frame())
	})
	filed, verified := receiptStorage{r, receiptPrefix}, receiptStorage{r, verifiedPrefix}
	receipts.Resume(filed, filed.all())
	receipts.ResumeVerified(verified, verified.all())
	return receipts
}

// tellReceipts passes on a change to the ledger, given its sorted barred keys before and after.
func (v *vouching) tellReceipts(before, after []wire.Key) {
	fresh := slices.DeleteFunc(slices.Clone(after), func(key wire.Key) bool {
		_, old := slices.BinarySearchFunc(before, key, wire.Key.Compare)
		return old
	})
	v.receipts.Update(v.receiptFacts(), fresh)
	logged := v.removed
	barred, shut := v.r.now.Wall, slices.Concat(fresh, v.removedUnbarred(before))
	v.r.afterSync(func() {
		v.r.witness(shut, barred)
		v.dateRemovals(shut, logged)
		v.receipts.Synced(v.r.now.Boot)
	})
}

// removedUnbarred returns the members that the log has removed since the last change, with no bar
// before that: their entries came sealed, as in a file or a checkpoint. It takes the bars that there were.
func (v *vouching) removedUnbarred(barred []wire.Key) (keys []wire.Key) {
	was, is := v.told.roster, v.r.ledger.Roster()
	if v.told.roster = is; was == nil || was == is {
		return nil
	}
	candidates := v.removed
	if v.jumped {
		candidates = slices.AppendSeq(candidates, is.Changed(was))
	}
	v.removed, v.jumped = nil, false
	return lists.Filter(candidates, func(key wire.Key) bool {
		if lists.Has(barred, key) {
			return false
		}
		_, removed := is.Removed(key)
		return removed && was.Has(key)
	})
}

// noteRemovals gathers what removedUnbarred is to look at.
func (v *vouching) noteRemovals(news chain.News) {
	for _, n := range news.Accepted {
		v.removed = append(v.removed, n.Removes...)
	}
	v.jumped = v.jumped || news.Jumped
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
	out := Receipts{Report: r.v.receipts.Inquire(now.Boot, key)}
	// An order that a change of admins has outdated is never needed for a lease, so it bounds none.
	_, logged := r.ledger.Roster().Removed(key)
	if out.Contained && (logged || slices.Contains(r.ledger.Unlogged(), key)) {
		out.LeasesEnd = now.Wall.Add(out.Since - now.Boot + r.ledger.LongestLease())
	}
	return out, nil
}

// Readers is receipt.Service.Readers, for the members among keys.
func (r *Replica) Readers(now clock.Time, format uint64, keys []wire.Key, since time.Duration) []wire.Key {
	r.begin(now)
	defer r.finish()
	if r.v.receipts == nil {
		return nil
	}
	return r.v.receipts.Readers(now.Boot, format, lists.Filter(keys, r.v.member), since)
}
