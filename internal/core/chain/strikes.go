package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// Lowering the quorum can complete an order with no new signature, so none says what was withdrawn (W1). The entry says it instead.

// maxStruck bounds the keys and changes in one admin's withdrawals that such an entry holds.
const maxStruck = 512

// A Strike is a withdrawal that was known when the quorum was lowered from K. The signatures
// that it took back count only among K or more, as in an order that was completed unawares before.
type Strike struct {
	_      struct{} `cbor:",toarray"`
	Admin  wire.Key
	Serial uint64
	Keys   []wire.Key
	K      int
}

// lowersQuorum reports whether an entry is one that holds withdrawals.
func (n *Node) lowersQuorum() bool {
	return n.Header.Format >= HeardFormat && n.mandate.Authority.K < n.judges.Authority.K
}

// withdrawnOrders returns the last words against removals that are not complete, as many as an entry may hold.
func (l *Ledger) withdrawnOrders() (words []Withdrawal) {
	size := map[wire.Key]int{}
	for _, w := range l.Withdrawals() {
		open := func(key wire.Key) bool { return l.Withdrew(w.Admin, key) && !l.Barred(key) }
		if !w.Renews && slices.ContainsFunc(w.Keys, open) && size[w.Admin]+w.size() <= maxStruck {
			words = append(words, w)
			size[w.Admin] += w.size()
		}
	}
	return words
}

// checkWithdrawn verifies the withdrawals in an entry, so that no proposer can make one up.
func (n *Node) checkWithdrawn(scope wire.Scope, words []Withdrawal) error {
	size := map[wire.Key]int{}
	for _, w := range words {
		size[w.Admin] += w.size()
		if allowed := n.lowersQuorum() && !w.Renews && size[w.Admin] <= maxStruck; !allowed {
			return fmt.Errorf("%w: entry %d holds withdrawals that it may not", ErrInvalid, n.Header.Position)
		}
		if !n.judges.isAdmin(w.Admin) {
			return fmt.Errorf("%w: entry %d holds a withdrawal by %s", ErrInvalid, n.Header.Position, w.Admin.Short())
		}
		if err := w.checkShape(); err != nil {
			return err
		}
		if err := w.Verify(scope); err != nil {
			return err
		}
	}
	return nil
}

// strikesWith returns m's strikes, and those of an entry that m judges.
func (m *Mandate) strikesWith(words []Withdrawal) []Strike {
	strikes := slices.Clip(m.Strikes)
	for _, w := range words {
		strikes = append(strikes, Strike{Admin: w.Admin, Serial: w.Serial, Keys: w.Keys, K: m.Authority.K})
	}
	return strikes
}

// struck reports whether a signature against a key counts only in a quorum larger than k.
func (m *Mandate) struck(s Signature, key wire.Key, k int) bool {
	return slices.ContainsFunc(m.Strikes, func(w Strike) bool {
		return w.K > k && w.Admin == s.Admin && w.Serial > s.Heard.Of(s.Admin) && has(w.Keys, key)
	})
}
