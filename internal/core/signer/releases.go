package signer

import (
	"fmt"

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

// losesARelease refuses a retirement that would undo a rejection of which its proposer had not heard.
func (b *board) losesARelease(c roster.Change) error {
	if len(b.releasesFor(&c)) == 0 {
		return nil
	}
	after, _ := b.Tip.Roster.Apply(c)
	lost := b.Ledger.ReleasesLostUnder(after)
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("%w: a quorum has since rejected the removal of %s, and this could suspend it again; reject this, and propose it afresh",
		roster.ErrOverrules, DeviceName(after, lost[0].Device))
}
