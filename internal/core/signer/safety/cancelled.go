package safety

import (
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Before format 4, earlier releases got past a rejected change by logging it together with its cancellation.
// This one drafts no such entry. It votes for one that still waits, which a reseat may have to adopt.

// Inert returns the places of the changes in one entry that have no effect: cancellations, and what they cancel.
func Inert(changes []roster.Change) map[int]bool {
	inert := roster.Cancelled(changes)
	for i := range changes {
		if changes[i].IsCancellation() {
			inert[i] = true
		}
	}
	return inert
}

// Cancelled reports whether a saved entry cancels a change.
func (v *View) Cancelled(c *roster.Change, id wire.Hash) bool {
	return v.IsSaved(id) && v.IsSaved(new(roster.Cancel(c.Base, id)).ID())
}

// mayLogInert reports whether the admin may sign a change in an entry where it is Inert.
func (s *Signer) mayLogInert(c *roster.Change, id wire.Hash) bool {
	if c.IsCancellation() {
		return s.IsSaved(id) || !s.signedByQuorum(c.Cancels)
	}
	return s.Abandons(c, id) || s.Cancelled(c, id) || s.wantsReseat // a reseat adopts an entry as it is
}
