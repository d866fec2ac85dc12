package chain

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/removal/format3"
)

// This file checks what entries hold for package format3: handovers and strikes.

// Format3 returns the rule by which a mandate's admins removed devices before format 4.
func (m *Mandate) Format3() *format3.Rule {
	return &format3.Rule{Authority: m.Authority, Handovers: m.Handovers, Outgoing: m.Outgoing, Strikes: m.Strikes}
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

// lowersQuorum reports whether an entry is one that holds withdrawals.
func (n *Node) lowersQuorum() bool {
	return n.live() && n.Header.Format == HeardFormat && n.mandate.Authority.K < n.judges.Authority.K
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
func (m *Mandate) strikesWith(words []Withdrawal) []format3.Strike {
	strikes := slices.Clip(m.Strikes)
	for _, w := range words {
		strikes = append(strikes, format3.Strike{Admin: w.Admin, Serial: w.Serial, Keys: w.Keys, K: m.Authority.K})
	}
	return strikes
}
