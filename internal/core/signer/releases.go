package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// releasesFor returns the Releases of a new change.
func (b *board) releasesFor(c *roster.Change) []roster.Release {
	if len(c.DropAdmins) == 0 {
		return nil
	}
	releases := b.Ledger.Releases()
	if b.Head.Roster.CheckFormat(&roster.Change{Releases: releases}) != nil {
		return nil
	}
	return releases
}

// losesARelease refuses a retirement that would undo a rejection.
func (b *board) losesARelease(c roster.Change) error {
	if len(c.DropAdmins) == 0 {
		return nil
	}
	after, _ := b.Tip.Roster.Apply(c)
	lost := b.Ledger.ReleasesLostUnder(after)
	if len(lost) > 0 && len(b.releasesFor(&c)) > 0 {
		return fmt.Errorf("%w: a quorum has since rejected the removal of %s, and this could suspend it again; reject this, and propose it afresh",
			roster.ErrOverrules, DeviceName(after, lost[0].Device))
	}
	for _, r := range lost { // the log's format cannot hold them
		if slices.Contains(b.Ledger.SuspendedUnder(after), r.Device) && b.Ledger.Suspenders(r.Device) == nil {
			shortest := slices.MinFunc(b.Ledger.OrdersFor(r.Device), func(x, y chain.Order) int { return len(x.Keys) - len(y.Keys) })
			return fmt.Errorf("%w: this would suspend %s again, since it retires an admin who rejected that; first have %s run '%s', or so many others that %d who stay have",
				roster.ErrOverrules, DeviceName(after, r.Device), AdminName(after.Authority(), r.Signer),
				rejecting(chain.RemovalID(shortest.Keys).Short()), after.Authority().K)
		}
	}
	return nil
}

// missesARelease reports whether a retirement would undo a rejection that a fresh one would log.
func (b *board) missesARelease(c roster.Change) bool {
	return len(b.releasesFor(&c)) > 0 && b.losesARelease(c) != nil
}
