package api

import (
	"slices"

	"qmesh/internal/core/account"
)

// Approvers returns the signatures that decided one of an entry's changes, or none if this device did not see them.
// Each device that it removes has an account of its own.
func (e Entry) Approvers(c Change) []account.Signature {
	switch {
	case c.Carried:
		return c.SavedBy
	case len(c.Approvals) > 0:
		return c.Approvals
	}
	return e.Signatures
}

// NameDeciders returns what Change.Deciders is to hold.
func (e Entry) NameDeciders(c Change, onlyRemoves bool) (names []string) {
	if !onlyRemoves {
		return account.Removal{Signers: e.Approvers(c)}.Names()
	}
	for _, r := range c.Removals {
		names = append(names, r.Names()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}
