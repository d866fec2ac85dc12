package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// HeardFormat is the first format of the log in which signatures say what their admins had heard.
const HeardFormat = 3

// HeardOn returns what an admin must say in signing against some keys, or for some changes, at this ledger.
// It is empty if nothing was withdrawn.
func (l *Ledger) HeardOn(self wire.Key, keys []wire.Key, changes []wire.Hash) (heard Heard) {
	if l.head.Header.Format < HeardFormat {
		return nil
	}
	return l.HeardInAnyFormat(self, keys, changes)
}

// HeardInAnyFormat is HeardOn for an admin who knows that the log has switched, though this ledger may not.
func (l *Ledger) HeardInAnyFormat(self wire.Key, keys []wire.Key, changes []wire.Hash) (heard Heard) {
	if len(l.words.byID) == 0 {
		return nil
	}
	for _, admin := range l.head.mandate.Authority.Admins {
		var last uint64
		note := func(subject [32]byte, settled bool) {
			w := l.words.last[matter{admin.Key, subject}]
			if w != nil && (admin.Key == self || !w.Renews && !settled) {
				last = max(last, w.Serial)
			}
		}
		for _, key := range keys {
			note(key, l.Barred(key))
		}
		for _, id := range changes {
			note(id, l.settled(id))
		}
		if last > 0 {
			heard = append(heard, Serial{Admin: admin.Key, Serial: last})
		}
	}
	lists.Sort(heard, bySerialsAdmin)
	return heard
}

// recoveredWord is the RecoveredMark of the formats before RecoveredFormat.
// It has the form of a withdrawal by a key that is nobody's, which earlier releases pass on and ignore.
var recoveredWord = Serial{Admin: wire.Key(RecoveredMark)}

// WithRecoveredMark returns what a vote of those formats says if its admin's record was recovered.
func WithRecoveredMark(heard Heard) Heard {
	return lists.Sorted(slices.Values(append(slices.Clip(heard), recoveredWord)), bySerialsAdmin)
}

func bySerialsAdmin(a, b Serial) int { return a.Admin.Compare(b.Admin) }

// ConcurringVotes is Concurring for the votes on one entry.
func ConcurringVotes(votes []Vote) []Vote {
	if !slices.ContainsFunc(votes, func(v Vote) bool { return len(v.Heard) > 0 }) {
		return votes
	}
	sigs := make([]Signature, len(votes))
	for i := range votes {
		sigs[i] = votes[i].signature()
	}
	concurring := Order{Sigs: Concurring(sigs)}
	return slices.DeleteFunc(slices.Clone(votes), func(v Vote) bool { return !concurring.SignedBy(v.Admin) })
}

func (v *Vote) signature() Signature { return Signature{Admin: v.Admin, Sig: v.Sig, Heard: v.Heard} }
