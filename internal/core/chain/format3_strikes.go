package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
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

// LowersQuorum reports whether an entry is one that holds withdrawals.
func (n *Node) LowersQuorum() bool {
	return n.live() && n.Header.Format == HeardFormat && n.mandate.Authority.K < n.judges.Authority.K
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

// Unstruck returns the keys that an entry's lower quorum, which is that of after, would leave to signatures known here to be
// withdrawn. The entry's proposer had not heard of that, and an old file could bring them back.
func (l *Ledger) Unstruck(h *Header, body *Body, before, after *roster.Authority) (keys []wire.Key) {
	if h.Format != HeardFormat || after.K >= before.K {
		return nil
	}
	for _, w := range l.withdrawnOrders() {
		for _, key := range w.Keys {
			named := func(held Withdrawal) bool {
				return held.Admin == w.Admin && held.Serial >= w.Serial && has(held.Keys, key)
			}
			withdrew := countFunc(before.Admins, func(a roster.Admin) bool { return l.Withdrew(a.Key, key) })
			enough := withdrew+len(signersOf(l.meantAgainst(key))) >= after.K
			if enough && !l.Barred(key) && before.IsAdmin(w.Admin) && !slices.ContainsFunc(body.Withdrawn, named) {
				keys = append(keys, key)
			}
		}
	}
	return sortedSet(keys)
}

// checkWithdrawn verifies the withdrawals in an entry, so that no proposer can make one up.
func (n *Node) checkWithdrawn(scope wire.Scope, words []Withdrawal) error {
	size := map[wire.Key]int{}
	for _, w := range words {
		size[w.Admin] += w.size()
		if allowed := n.LowersQuorum() && !w.Renews && size[w.Admin] <= maxStruck; !allowed {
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
