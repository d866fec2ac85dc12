package safety

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A proposal is a change that some entries hold, with the admins in office who voted for it other than to be rid of it.
type proposal struct {
	change  *roster.Change
	signers []wire.Key
	// last is the highest entry that holds it.
	last *chain.Node
}

// proposed finds a held change, or returns no change.
func (v *View) proposed(id wire.Hash) proposal {
	if v.proposals != nil {
		return v.proposals[id]
	}
	v.proposals = map[wire.Hash]proposal{}
	note := func(n *chain.Node, c *roster.Change, id wire.Hash, voters []wire.Key) {
		signers := v.proposals[id].signers
		v.proposals[id] = proposal{c, append(signers, lists.Without(voters, signers)...), n}
	}
	for _, n := range v.Nodes {
		voters, undone := Voters(n), UndoneIn(n)
		if n.Roster == nil { // a retired admin's rejections are not kept, so neither is its backing
			voters = lists.Filter(voters, v.Head.Roster.Authority().IsAdmin)
		}
		for i, held := range n.IDs {
			if undone[held] {
				note(n, &n.Changes[i], held, nil)
			} else {
				note(n, &n.Changes[i], held, voters)
			}
		}
		for _, c := range v.Revivals[n] {
			note(n, &c.Change, c.ID(), lists.Filter(votersIn(c.Votes), v.Head.Roster.Authority().IsAdmin))
		}
	}
	return v.proposals[id]
}

// UndoneIn returns the changes of an entry that a later one there is marked as cancelling or undoing.
// Its voters may have wanted only the two together.
func UndoneIn(n *chain.Node) (undone map[wire.Hash]bool) {
	if len(n.IDs) < 2 {
		return nil
	}
	undone = map[wire.Hash]bool{}
	marks := map[[8]byte]bool{}
	for i, id := range slices.Backward(n.IDs) {
		if undone[id] = marks[UndoNonce(id)]; !undone[id] {
			marks[n.Changes[i].Nonce] = true
		}
	}
	return undone
}

// Signers returns the admins who have voted for a held change, other than to cancel it.
func (v *View) Signers(id wire.Hash) []wire.Key { return v.proposed(id).signers }

// TurnedDown reports whether a quorum has rejected a change by its id, and none has signed it. Approvals of it then lapse.
func (v *View) TurnedDown(id wire.Hash) bool {
	return v.quorumAgainst(id, v.Rejecters(&roster.Change{}, id)) && !v.signedByQuorum(id)
}

// quorumAgainst reports whether a change's rejecters are a quorum, or may have been one before the admins changed.
// The words of those who have retired are not kept, so they count as against it. It can be proposed afresh.
func (v *View) quorumAgainst(id wire.Hash, rejecters []wire.Key) bool {
	now := v.Head.Roster.Authority()
	if len(rejecters) == 0 || len(rejecters) >= now.K {
		return len(rejecters) > 0
	}
	last := v.proposed(id).last
	return last != nil && last.Roster == nil && len(rejecters)+Retired(last.Judges(), now) >= last.Judges().K
}

// Retired counts the admins of one time who are not admins at a later one.
func Retired(then, now *roster.Authority) int {
	return len(lists.Without(AdminKeys(then), AdminKeys(now)))
}

// Disowned reports whether a change has no quorum, and has been rejected by a quorum or by all who are known to have signed it.
func (v *View) Disowned(id wire.Hash) bool {
	p := v.proposed(id)
	if p.change == nil || v.signedByQuorum(id) {
		return false
	}
	rejecters := v.Rejecters(p.change, id)
	return v.quorumAgainst(id, rejecters) || len(lists.Without(p.signers, rejecters)) == 0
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
		// If each voter has asked for it and rejected the change, their quorum has Disowned that.
		asked := s.approved[id] != nil && s.Record.Rejects(rootID)
		return s.approved[rootID] == nil && (asked || s.Disowned(rootID))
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

// Abandons reports whether the admin may leave out, with no denials, a change that cannot be cancelled: one that removes
// a device, since a vote for it would sign its order, or a switch of format. If it was saved after all, the next opener carries it.
func (s *Signer) Abandons(c *roster.Change, id wire.Hash) bool {
	if c.OnlyRemoves() {
		unheard := s.proposed(id).change == nil // only this admin's record holds it
		return s.Disowned(id) || unheard && s.Ledger.Rejects(s.Self, c, id)
	}
	return c.Uncancellable() && s.approved[id] == nil && s.Disowned(id)
}

// Rejecters returns the admins whose last word is against a change.
func (v *View) Rejecters(c *roster.Change, id wire.Hash) []wire.Key {
	return lists.Filter(AdminKeys(v.Head.Roster.Authority()), func(admin wire.Key) bool { return v.Ledger.Rejects(admin, c, id) })
}
