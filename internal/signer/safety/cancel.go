package safety

import (
	"slices"

	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// Cancel returns the change that keeps another, earlier in the same entry, from taking effect.
// Those who signed a change can never deny it (A4), so this is how they get past one that they regret.
func Cancel(base uint64, change wire.Hash) roster.Change {
	return roster.Change{Nonce: UndoNonce(change), Base: base, Cancels: change}
}

// Disowned reports whether a change has no quorum, and has been rejected by a quorum or by all who are known to have signed it.
func (v *View) Disowned(id wire.Hash) bool {
	var change *roster.Change
	var signers []wire.Key
	for _, n := range v.Nodes {
		i := slices.Index(n.IDs, id)
		if i < 0 {
			continue
		}
		change = &n.Changes[i]
		if !slices.ContainsFunc(n.Changes[i:], func(c roster.Change) bool { return c.Cancels == id }) {
			signers = append(signers, Voters(n)...)
		}
	}
	if change == nil || v.IsSaved(id) || v.Decided(id) {
		return false
	}
	rejecters := v.Rejecters(change, id)
	return len(rejecters) >= v.Head.Roster.Authority().K || len(rejecters) > 0 && len(lists.Without(signers, rejecters)) == 0
}

// Abandons reports whether the admin may leave out a Disowned replacement of a device with no denials. It cannot be
// cancelled, since a vote for it would sign its order. If it was saved after all, that bites, and the next opener carries it.
func (s *Signer) Abandons(c *roster.Change, id wire.Hash) bool {
	return len(c.Remove) > 0 && (len(c.Add) > 0 || c.Format > 0) && s.approved[id] == nil && !slices.ContainsFunc(c.Remove, s.Ledger.Barred) && s.Disowned(id)
}

// Rejecters returns the admins whose last word is against a change.
func (v *View) Rejecters(c *roster.Change, id wire.Hash) []wire.Key {
	return lists.Filter(AdminKeys(v.Head.Roster.Authority()), func(admin wire.Key) bool { return v.Ledger.Rejects(admin, c, id) })
}
