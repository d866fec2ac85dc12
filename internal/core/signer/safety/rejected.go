package safety

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A proposal is a change that some entries hold, with the admins in office who voted for it to take effect.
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
		voters, inert := Voters(n), Inert(n.Changes)
		if n.Roster == nil { // a retired admin's rejections are not kept, so neither is its backing
			voters = lists.Filter(voters, v.Head.Roster.Authority().IsAdmin)
		}
		for i, held := range n.IDs {
			if inert[i] {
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

// Signers returns the admins who have voted for a held change to take effect.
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
	return v.quorumAgainst(id, rejecters) || len(v.Backers(p.change, id)) == 0
}

// Backers returns the admins who have approved or voted for a held change, and have not rejected it since.
func (v *View) Backers(c *roster.Change, id wire.Hash) []wire.Key {
	signers := v.Signers(id)
	return lists.Without(slices.Concat(signers, lists.Without(v.Ledger.Willing(id), signers)), v.Rejecters(c, id))
}

func (v *View) signedByQuorum(id wire.Hash) bool { return v.IsSaved(id) || v.Decided(id) }

// Abandons reports whether the admin may leave a change out of an opener with no denials. If it was saved after all, the next opener carries it.
func (s *Signer) Abandons(c *roster.Change, id wire.Hash) bool {
	switch {
	case c.IsCancellation():
		return !s.IsSaved(id)
	case s.proposed(id).change == nil: // only this admin's record holds it
		return s.Ledger.Rejects(s.Self, c, id)
	}
	return s.Disowned(id) && (c.OnlyRemoves() || s.approved[id] == nil)
}

// Rejecters returns the admins whose last word is against a change.
func (v *View) Rejecters(c *roster.Change, id wire.Hash) []wire.Key {
	return lists.Filter(AdminKeys(v.Head.Roster.Authority()), func(admin wire.Key) bool { return v.Ledger.Rejects(admin, c, id) })
}
