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

// losesARelease refuses a retirement that would undo a rejection.
func (b *board) losesARelease(c roster.Change) error {
	if len(c.DropAdmins) == 0 {
		return nil
	}
	after, _ := b.Tip.Roster.Apply(c)
	if lost := b.Ledger.ReleasesLostUnder(after); len(lost) > 0 {
		return fmt.Errorf("%w: a quorum has since rejected the removal of %s, and this could suspend it again; reject this, and propose it afresh",
			roster.ErrOverrules, DeviceName(after, lost[0].Device))
	}
	return nil
}

// missesARelease reports whether a retirement would undo a rejection that a fresh one would log.
func (b *board) missesARelease(c roster.Change) bool {
	return len(b.releasesFor(&c)) > 0 && b.losesARelease(c) != nil
}
