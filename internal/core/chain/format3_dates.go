package chain

import (
	"iter"
	"slices"

	"qmesh/internal/base/wire"
)

// An order names no time, so one that was completed out of sight before an admin retired looks just like one
// that the retired key completed afterwards. The admins who still serve tell them apart: with each signature on
// an order, an admin signs a date, which says how far the log had come. It travels as a word that withdraws nothing.

// Date returns the word that dates a signature against some keys, to be signed.
func (l *Ledger) Date(keys []wire.Key) Withdrawal {
	return Withdrawal{Keys: keys, Renews: true, Position: l.head.Header.Position}
}

// IsDate reports whether the word only dates a signature.
func (w Withdrawal) IsDate() bool { return w.Renews && w.Serial == 0 }

// Idle reports whether a word is a date that decides nothing, because the admins have not changed since.
// It is in no hurry, and travels with the signature.
func (l *Ledger) Idle(w Withdrawal) bool { return w.IsDate() && w.Position >= l.head.admins.Position }

// Judge returns what judges removal orders here: the head's mandate, and the earlier quorums that dates keep in force.
func (l *Ledger) Judge() *Mandate { return l.judge }

// reviewDates works out the judge. Against each key, an earlier quorum stands if most of it can be made up of admins
// who still serve and signed in its time. Only they count in it, beside those who have retired.
func (l *Ledger) reviewDates() {
	present := l.head.mandate
	l.judge = present
	var keys []wire.Key
	oldest := l.head.admins.Position
	for m, w := range l.dates.last {
		if !l.Idle(w.Withdrawal) {
			keys, oldest = append(keys, m.subject), min(oldest, w.Position)
		}
	}
	if keys = sortedSet(keys); len(keys) == 0 {
		return
	}
	var dated handovers
	for end, earlier := range l.Predecessors() {
		if end <= oldest {
			break
		}
		for _, key := range keys {
			if quorum, stands := l.datedQuorum(key, earlier, end); stands {
				dated.add(key, quorum, present.Authority)
			}
		}
	}
	if found := dated.sorted(); len(found) > 0 {
		l.judge = new(*present)
		l.judge.Outgoing = slices.Concat(present.Outgoing, found)
	}
}

// A Succession yields each earlier set of admins, newest first, with the position at which its time ended.
type Succession = iter.Seq2[uint64, *Mandate]

// Predecessors returns the admins before the present ones.
func (l *Ledger) Predecessors() Succession {
	if l.Empty() {
		return succession(Ref{}, l.step)
	}
	return succession(l.head.admins, l.step)
}

// Predecessors is the ledger's.
func (a *Archive) Predecessors() Succession { return a.l.Predecessors() }

// Predecessors returns the admins before those who judged the head of a checkpoint that starts at genesis.
func (c *Checkpoint) Predecessors() Succession {
	return succession(c.Head.Entry.Header.Admins, func(position uint64) (Step, bool) {
		i := slices.IndexFunc(c.Steps, func(s Step) bool { return s.Header.Position == position })
		if i < 0 {
			return Step{}, false
		}
		return c.Steps[i], true
	})
}

func succession(present Ref, stepAt func(position uint64) (Step, bool)) Succession {
	return func(yield func(uint64, *Mandate) bool) {
		for end := present.Position; end > 0; {
			successor, _ := stepAt(end)
			earlier, ok := stepAt(successor.Header.Admins.Position)
			if !ok || earlier.checkMandate() != nil || !yield(end, &earlier.Mandate) {
				return
			}
			end = min(earlier.Header.Position, end-1)
		}
	}
}

// datedQuorum returns who counts against a key among some admins whose time ended at a position.
//
// Admins date their own signatures, so dates never make a few of them a quorum. Those who still serve must be most of
// today's quorum too, and any quorum but the last one, which shares an admin with each of today's (A5), must be as large as a majority is today.
func (l *Ledger) datedQuorum(key wire.Key, earlier *Mandate, end uint64) (quorum Handover, stands bool) {
	today := l.head.mandate.Authority
	quorum.K = earlier.Authority.K
	if end < l.head.admins.Position {
		quorum.K = max(quorum.K, len(today.Admins)/2+1)
	}
	serving := 0
	for _, admin := range earlier.Authority.Admins {
		switch date := l.dates.last[matter{admin.Key, key}]; {
		case !l.head.mandate.isAdmin(admin.Key):
		case date != nil && date.Position < end:
			serving++
		default:
			continue
		}
		quorum.Admins = append(quorum.Admins, admin.Key)
	}
	return quorum, 2*serving > max(earlier.Authority.K, today.K)
}

// weighDate draws the consequences of a new date.
func (l *Ledger) weighDate(w *word) {
	if !l.Idle(w.Withdrawal) {
		l.reviewDates()
		l.enforce(w.Keys)
	}
}

// DatesOf returns the dates of the signatures in some orders against a key.
func (l *Ledger) DatesOf(key wire.Key, orders []Order) (dates []Withdrawal) {
	var sigs []Signature
	for _, o := range orders {
		sigs = append(sigs, o.Sigs...)
	}
	for _, admin := range signersOf(sigs) {
		if date := l.dates.last[matter{admin, key}]; date != nil {
			dates = append(dates, date.Withdrawal)
		}
	}
	return dates
}
