package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// checkProposable lets an older log take a reseat or a thaw too, since its switch may have to wait for those.
func (s *Session) checkProposable(p Proposal) error {
	if s.unblocks(p) {
		return nil
	}
	return safety.CheckProposable(s.Head.Roster, &p.Change)
}

// awaitsTheSwitch refuses a change which an earlier release has left waiting, if an older log can misapply its kind.
// Such a log takes any other as it is, so that the switch need not pass it. A reseat may have to adopt whatever waits.
func (b *board) awaitsTheSwitch(c *roster.Change, q *queue) error {
	format := b.Head.Roster.Format()
	if format >= safety.FirstWorkingFormat || q.reseating {
		return nil
	}
	moves := func(e roster.MemberEdit) bool { return len(e.Join)+len(e.Leave)+len(e.AddRoutes) > 0 }
	if c.TouchesAdmins() && !c.Seat || c.Panel != nil || slices.ContainsFunc(c.Edit, moves) {
		return fmt.Errorf("%w: a log in format %d could misapply this; reject it, run 'qmesh set format %d', and then propose it afresh",
			roster.ErrOldFormat, format, roster.LatestFormat)
	}
	return nil
}
