package signer

import (
	"math"
	"slices"

	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// Outgrows returns the positions of the open authorities that a change would close by growth or retirements.
// It leaves out a sole admin's, who signs that change too, and so brings along any removal that it has completed.
func (s *Session) Outgrows(c roster.Change) (positions []uint64) {
	after := s.afterStep(c)
	if after == nil {
		return nil
	}
	open := s.Ledger.Judges().Open
	left := removal.Open(append([]*removal.Authority{removal.Installed(math.MaxUint64, after.Authority())}, open...), 0, after.KeptOpen()...)
	for _, a := range open {
		if a.K > 1 && !slices.Contains(left, a) {
			positions = append(positions, a.Position)
		}
	}
	return positions
}

// RetiresAQuorum reports whether a change of admins leaves enough retired keys to make a quorum that is open today.
func (s *Session) RetiresAQuorum(c roster.Change) bool {
	after := s.afterStep(c)
	if after == nil {
		return false
	}
	next := removal.Installed(math.MaxUint64, after.Authority())
	return slices.ContainsFunc(s.Ledger.Judges().Open, func(a *removal.Authority) bool { return a.RetiredBy(next) })
}

// afterStep returns the roster once c and the changes of admins that wait have landed, or nil if c can close no authority.
// An older log takes only a thaw, and cannot keep one open.
func (s *Session) afterStep(c roster.Change) *roster.Roster {
	if len(c.AddAdmins)+len(c.DropAdmins) == 0 || s.Head.Header.Format < safety.FirstWorkingFormat {
		return nil
	}
	beside := plain(inOrder(changesOf(others(s.Beside(), &c, (*roster.Change).TouchesAdmins))))
	after := s.Tip.Roster
	for _, step := range append(beside, c, roster.Change{Seat: true}) {
		after, _ = after.Apply(step)
	}
	return after
}

// AdminsChangeAfter reports whether the admins have changed since a position, or a change of them waits.
func (s *Session) AdminsChangeAfter(position uint64) bool {
	touches := func(item Item) bool { return new(item.Change()).TouchesAdmins() }
	return s.Head.AdminsEntry().Position > position || slices.ContainsFunc(s.Survey().Waiting, touches)
}
