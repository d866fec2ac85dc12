package chain

import (
	"slices"

	"qmesh/internal/core/roster"
)

// An order names no position, so signatures that are short of today's quorum look complete to a device that
// knows only an earlier, smaller one. So whatever carries such signatures states Bundle.Under.

// Stating returns a bundle that is qualified and has Under set, unless its orders are complete for every key that they name.
// Those are obeyed by any device that finds them a quorum, however far behind it is.
func (l *Ledger) Stating(b Bundle) Bundle {
	if l.LeavesOpen(b.Orders) {
		b.Under = l.head.admins.Position
	}
	return l.Qualify(b)
}

// adminsEntry returns the position of the entry that installed the last admins in a checkpoint, which may be nil. It checks no signature.
func (c *Checkpoint) adminsEntry() (position uint64) {
	for i := 1; c != nil && i < len(c.Steps); i++ {
		before, after := c.Steps[i-1].Mandate.Authority, c.Steps[i].Mandate.Authority
		if before != nil && after != nil && !after.SameAdmins(before) {
			position = c.Steps[i].Header.Position
		}
	}
	return position
}

// LaxerUntil returns the position that ended the last admins who could make a quorum of signatures that are none
// today, or 0. Theirs was smaller, or one of them has retired, which is reported too.
func (l *Ledger) LaxerUntil() (position uint64, retired bool) {
	now := l.head.mandate
	for end, earlier := range l.Predecessors() {
		retired = slices.ContainsFunc(earlier.Authority.Admins, func(a roster.Admin) bool { return !now.isAdmin(a.Key) })
		if retired || earlier.Authority.K < now.Authority.K {
			position = max(position, end)
		}
		if retired {
			break
		}
	}
	return position, retired
}
