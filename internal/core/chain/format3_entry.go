package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/removal/format3"
	"qmesh/internal/core/roster"
)

// This file makes and checks what entries hold for package format3: handovers and strikes.

// Format3 returns the rule by which a mandate's admins removed devices before format 4.
func (m *Mandate) Format3() *format3.Rule {
	return &format3.Rule{Authority: m.Authority, Handovers: m.Handovers, Outgoing: m.Outgoing, Strikes: m.Strikes}
}

// HandedOver returns the members against whom an earlier quorum still stands after n, which must have a Roster.
// The next change of admins ends that unless it names them again. No ledger need hold a signature that says so.
func (n *Node) HandedOver() []wire.Key {
	return slices.DeleteFunc(n.mandate.Format3().HandedOver(), func(key wire.Key) bool {
		_, member := n.Roster.Member(key)
		return !member
	})
}

// retirees keeps of some orders the signatures of those whom an entry retires.
func retirees(n *Node, orders []Order) []Order {
	if n.Header.Format == 1 {
		return nil
	}
	return n.judges.Format3().Retirees(n.mandate.Authority, orders)
}

// checkHandover verifies what an entry says of the removals that wait.
func checkHandover(scope wire.Scope, h *Header, body *Body) error {
	switch {
	case len(body.Handover)+len(body.Signed) > 0 && h.Format >= CertificateFormat:
		return fmt.Errorf("%w: entry %d hands removals over, which its format does not", ErrInvalid, h.Position)
	case !ascending(body.Handover):
		return fmt.Errorf("%w: entry %d names removals out of order", wire.ErrMalformed, h.Position)
	case len(body.Signed) > 0 && h.Format == 1:
		return fmt.Errorf("%w: entry %d holds signatures, which its format cannot", ErrInvalid, h.Position)
	case len(body.Signed) > MaxOrders:
		return fmt.Errorf("%w: entry %d hands over more than %d orders", wire.ErrOversized, h.Position, MaxOrders)
	}
	for _, o := range body.Signed {
		if len(o.Sigs) > removal.MaxSignatures {
			return fmt.Errorf("%w: an order has at most %d signatures", wire.ErrOversized, removal.MaxSignatures)
		}
		if !o.Plain() && h.Format < HeardFormat {
			return fmt.Errorf("%w: entry %d holds signatures that need a later format", ErrInvalid, h.Position)
		}
		if err := o.Verify(scope); err != nil {
			return err
		}
	}
	return nil
}

// maxStruck bounds the keys and changes in one admin's withdrawals that such an entry holds.
const maxStruck = 512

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
			enough := withdrew+len(removal.SignersOf(l.meantAgainst(key))) >= after.K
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
func (m *Mandate) strikesWith(words []Withdrawal) []format3.Strike {
	strikes := slices.Clip(m.Strikes)
	for _, w := range words {
		strikes = append(strikes, format3.Strike{Admin: w.Admin, Serial: w.Serial, Keys: w.Keys, K: m.Authority.K})
	}
	return strikes
}
