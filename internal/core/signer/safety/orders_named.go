package safety

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
)

// In every format, an admin's signature against a key names the newest authority that the admin has seen accepted.
// The record keeps that one, so that the signature means the same at a device which is behind.

// noteAuthority keeps a ledger's authority, if it is the newest that the admin has seen.
func (r *Record) noteAuthority(l *chain.Ledger) {
	present := l.Judges().Present()
	if r.Authority == nil || r.Authority.Position < present.Position {
		r.Authority = present
	}
}

func (s *Signer) sign(keys []wire.Key, at uint32, reason string) (chain.Order, error) {
	return chain.Statement{Keys: keys, Under: s.Record.Authority, Time: at, Heard: s.heardOn(keys), Reason: reason}.Sign(s.Ledger.Scope(), s.key)
}

func (s *Signer) heardOn(keys []wire.Key) chain.Heard {
	return s.Ledger.StrikingConvicts(s.Ledger.HeardInAnyFormat(s.Self, keys, nil))
}

// reasonFor returns the reason in the last removal of all of some keys that the owner approved with one.
func (s *Signer) reasonFor(keys []wire.Key) string {
	for _, a := range slices.Backward(s.Record.Approved) {
		if reason := removal.ReasonFor(&a.Change); reason != "" && len(lists.Without(keys, a.Change.Remove)) == 0 {
			return reason
		}
	}
	return ""
}

// retired reports whether the admin has seen itself out of office, whatever this ledger says.
func (s *Signer) retired() bool { return !s.Record.Authority.Has(s.Self) }

// nameNewAuthority signs again each of the admin's open orders that names an earlier authority than it knows, or none, and keeps its time.
// Approvals that all predate a change of admins would otherwise never add up under it.
func (s *Signer) nameNewAuthority() error {
	for _, o := range lists.Filter(s.Record.Orders, s.stale) {
		var delegated string
		if o.Sigs[0].Delegated() {
			delegated = o.Sigs[0].Reason.Text
		}
		if err := s.signOrderAt(o.Keys, removal.ApprovalTime(int64(o.Sigs[0].Time)), delegated); err != nil {
			return err
		}
		s.Record.Orders = lists.Filter(s.Record.Orders, func(other chain.Order) bool { return !other.Equal(o) })
		s.read(s.Ledger)
	}
	return nil
}

// stale reports whether nameNewAuthority signs one of the record's orders again.
func (s *Signer) stale(o chain.Order) bool {
	serves := !s.retired() && s.Head.Roster.Authority().IsAdmin(s.Self) && !s.Ledger.Disqualified(s.Self)
	if !serves || !o.SignedBy(s.Self) || o.Sigs[0].Under.Equal(s.Record.Authority) {
		return false
	}
	open := !s.withheld(s.Ledger, o.Keys) && !Removed(s.Head.Roster, lists.Without(o.Keys, s.Unlogged)...)
	return open && s.meansUnderTodaysQuorum(o) && o.Verify(s.Ledger.Scope()) == nil
}

// meansUnderTodaysQuorum reports whether one of the admin's orders may name the newest authority. Its owner gave it as one
// of a quorum, and it counts towards a smaller one only if the owner asks again, or was shown that in approving the fall.
func (s *Signer) meansUnderTodaysQuorum(o chain.Order) bool {
	known := cmp.Or(o.Sigs[0].Under, s.Ledger.Judges().Unnamed)
	if !s.heldBack(s.Ledger, o) && (known == nil || known.K <= s.Record.Authority.K) {
		return true
	}
	meant := lists.Set(slices.Concat(s.askedRemovals(), s.foreseen))
	return lists.Every(o.Keys, func(key wire.Key) bool { return meant[key] || s.Ledger.Barred(key) })
}

// Joins returns the keys against which the admin's next round may add a signature that counts, without the owner's asking.
func (s *Signer) Joins() (keys []wire.Key) {
	for _, o := range s.Record.Orders {
		if s.stale(o) {
			keys = append(keys, o.Keys...)
		}
	}
	for _, a := range s.Approvals() {
		if s.Unsigned(a.Change.Remove) {
			keys = append(keys, a.Change.Remove...)
		}
	}
	return keys
}
