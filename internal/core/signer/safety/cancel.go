package safety

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Cancel returns the change that keeps another, earlier in the same entry, from taking effect.
// Those who signed a change can never deny it (A4), so this is how they get past one that they regret.
func Cancel(base uint64, change wire.Hash) roster.Change {
	return roster.Change{Nonce: UndoNonce(change), Base: base, Cancels: change}
}

// A proposal is a change that some entries hold, with the admins who voted for it other than to cancel it.
type proposal struct {
	change  *roster.Change
	signers []wire.Key
}

// proposed finds a held change, or returns no change.
func (v *View) proposed(id wire.Hash) proposal {
	if v.proposals != nil {
		return v.proposals[id]
	}
	v.proposals = map[wire.Hash]proposal{}
	for _, n := range v.Nodes {
		voters, cancelled := Voters(n), map[wire.Hash]bool{}
		for i, held := range slices.Backward(n.IDs) {
			p := v.proposals[held]
			if !cancelled[held] {
				p.signers, cancelled[n.Changes[i].Cancels] = append(p.signers, lists.Without(voters, p.signers)...), true
			}
			p.change = &n.Changes[i]
			v.proposals[held] = p
		}
	}
	return v.proposals[id]
}

// Signers returns the admins who have voted for a held change, other than to cancel it.
func (v *View) Signers(id wire.Hash) []wire.Key { return v.proposed(id).signers }

// TurnedDown reports whether a quorum has rejected a change by its id, and none has signed it. Approvals of it then lapse.
func (v *View) TurnedDown(id wire.Hash) bool {
	return len(v.Rejecters(&roster.Change{}, id)) >= v.Head.Roster.Authority().K && !v.signedByQuorum(id)
}

// Disowned reports whether a change has no quorum, and has been rejected by a quorum or by all who are known to have signed it.
func (v *View) Disowned(id wire.Hash) bool {
	p := v.proposed(id)
	if p.change == nil || v.signedByQuorum(id) {
		return false
	}
	rejecters := v.Rejecters(p.change, id)
	return len(rejecters) >= v.Head.Roster.Authority().K || len(lists.Without(p.signers, rejecters)) == 0
}

// Root returns the change that a chain of cancellations starts from, or nil if that is not held.
func (v *View) Root(c *roster.Change) (root *roster.Change, id wire.Hash) {
	for c != nil && c.Cancels != (wire.Hash{}) {
		c, id = v.proposed(c.Cancels).change, c.Cancels
	}
	return c, id
}

// mayCancel reports whether the admin may sign a cancellation that no quorum has. The signers of a cancellation
// cannot deny it, so to have the change after all they cancel that in turn. Only the change at the root of such a
// chain is ever decided: every link does what the link two before it does.
func (s *Signer) mayCancel(c *roster.Change, id wire.Hash) bool {
	switch root, rootID := s.Root(c); {
	case root == nil:
		return s.approved[id] != nil
	case s.approved[id] != nil && s.wantsReseat: // a reseat adopts an entry as it is
		return true
	case s.Ledger.Fate(rootID, root.Base, s.Base().Hash) == chain.Landed: // the chain does nothing any more
		return true
	case s.signedByQuorum(c.Cancels):
		return false
	case c.Cancels == rootID:
		return s.approved[rootID] == nil && s.Disowned(rootID)
	}
	before := s.proposed(c.Cancels).change.Cancels
	return s.Allowed(s.proposed(before).change, before)
}

func (v *View) signedByQuorum(id wire.Hash) bool { return v.IsSaved(id) || v.Decided(id) }

// cancelled reports whether one of the later changes in an entry cancels a change, and is not cancelled itself.
func cancelled(id wire.Hash, later []roster.Change) bool {
	for i := range later {
		if later[i].Cancels == id && !cancelled(later[i].ID(), later[i+1:]) {
			return true
		}
	}
	return false
}

// Abandons reports whether the admin may leave out, with no denials, a change that removes a device. It cannot be
// cancelled, since a vote for it would sign its order. If it was saved after all, that bites, and the next opener carries it.
//
// It must be Disowned, or a plain removal with one known vote that still counts. Otherwise whoever signs a removal alone
// could be part of no other quorum until that was decided.
func (s *Signer) Abandons(c *roster.Change, id wire.Hash) bool {
	if c.OnlyRemoves() {
		return s.Disowned(id) || !s.IsSaved(id) && len(lists.Without(s.Signers(id), s.Rejecters(c, id))) <= 1
	}
	mixed := len(c.Remove) > 0 && (len(c.Add) > 0 || c.Format > 0)
	return mixed && s.approved[id] == nil && !slices.ContainsFunc(c.Remove, s.Ledger.Barred) && s.Disowned(id)
}

// Rejecters returns the admins whose last word is against a change.
func (v *View) Rejecters(c *roster.Change, id wire.Hash) []wire.Key {
	return lists.Filter(AdminKeys(v.Head.Roster.Authority()), func(admin wire.Key) bool { return v.Ledger.Rejects(admin, c, id) })
}
