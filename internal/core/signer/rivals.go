package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Only the vouchers can choose between two saved entries, and if they are gone no reseat is safe. So an
// admin passes over a saved entry, as a thaw may have to, only while they are there to choose.

// rivalsTheTip reports whether a child of parent, once saved, would be the first saved rival of the tip.
func (b *board) rivalsTheTip(parent *chain.Node) bool {
	return parent != nil && !b.Extends(parent, b.Tip) && !b.TipIsRivalled()
}

// spoilsAReseat reports whether an entry passes over one that a waiting reseat adopts. A few votes on each rule out any safe reseat (R2).
func (b *board) spoilsAReseat(h *chain.Header) bool {
	parent := b.Ledger.Node(h.Parent)
	passed := func(n *chain.Node) bool {
		return n.Hash != h.Hash() && n.Header.Position <= h.Position && !b.Extends(parent, n)
	}
	return parent != nil && slices.ContainsFunc(b.Motions(), func(motion *chain.Node) bool {
		return b.Stands(motion, parent) && slices.ContainsFunc(b.Adopts(b.Parent(motion)), passed)
	})
}

// RivalsASavedEntry reports whether all that approving an item does is a vote for which Session.CheckVouchers is asked.
func (s *Session) RivalsASavedEntry(item Item) bool {
	return !item.Reseat && len(item.Change().Remove) == 0 && s.rivalsTheTip(s.Base())
}

// leavesAWayOn refuses a vote that could leave the log with neither a seal nor a reseat.
func (s *Session) leavesAWayOn(e chain.Entry) error {
	h := &e.Header
	if h.Reseat || s.CheckVouchers == nil || !s.rivalsTheTip(s.Ledger.Node(h.Parent)) && !s.spoilsAReseat(h) {
		return nil
	}
	if err := s.rules.Check(e); err != nil { // asking takes time, and an order may be waiting to leave
		return err
	}
	return s.CheckVouchers(s.Ledger.Node(h.Hash()) == nil)
}

// Choosers lists the vouchers that seal, and that a ledger does not bar.
func Choosers(l *chain.Ledger) []wire.Key {
	return slices.DeleteFunc(slices.Clone(l.Roster().Authority().Sealing().Vouchers), l.Barred)
}

// QuorumAnswers says so if too few Choosers answer to seal an entry. Ask returns those of some keys that do.
func QuorumAnswers(l *chain.Ledger, ask func([]wire.Key) ([]wire.Key, error)) error {
	a, left := l.Roster().Authority().Sealing(), Choosers(l)
	if len(left) < a.Q() {
		return fmt.Errorf("only %d of the %d vouchers are not cut off", len(left), len(a.Vouchers))
	}
	answered, err := ask(left)
	if err == nil && len(answered) < a.Q() {
		err = fmt.Errorf("only %d of the %d vouchers answer this device", len(answered), len(a.Vouchers))
	}
	return err
}
