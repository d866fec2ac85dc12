package safety

import (
	"fmt"
	"slices"
	"strings"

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

// StandingBy returns the admins who still back a change in an entry that their votes may be saving out of sight.
func (v *View) StandingBy(c *roster.Change, id wire.Hash, in *chain.Header) []wire.Key {
	if c.OnlyRemoves() || c.IsCancellation() {
		return nil
	}
	if in.Admins == v.Head.AdminsEntry() && v.mostVotes(id, in) < v.Head.Roster.Authority().K {
		return nil
	}
	return v.Backers(c, id)
}

// mostVotes bounds the votes that can count together on an entry, by the words against one of its changes. It leaves out each rejecter
// whose word shows that it had cast no vote so late. Of any other, and a voter whose first vote names that word, only one counts (W1).
func (v *View) mostVotes(id wire.Hash, in *chain.Header) int {
	var votes []chain.Vote
	if n := v.Ledger.Node(in.Hash()); n != nil {
		votes = n.Votes
	}
	most, paired := len(v.Head.Roster.Authority().Admins), map[wire.Key]bool{}
	for _, w := range v.Ledger.WithdrawalsFor(wire.Key(id)) {
		hearer := slices.IndexFunc(votes, func(vote chain.Vote) bool {
			return !paired[vote.Admin] && vote.Heard.Of(vote.Admin) == 0 && vote.Heard.Of(w.Admin) >= w.Serial
		})
		switch {
		case w.Renews || paired[w.Admin]:
		case Above(in.Slot, w.Through) && !slices.Contains(v.Signers(id), w.Admin):
			most--
		case hearer >= 0:
			paired[w.Admin], paired[votes[hearer].Admin] = true, true
			most--
		}
	}
	return most
}

// checkAbandoned refuses to leave out, with no denials, a change that the admin has voted for and may not give up (A4).
func (s *Signer) checkAbandoned(c *roster.Change, id wire.Hash, in *chain.Header) error {
	if !s.Abandons(c, id) {
		return Undroppable(c)
	}
	if !slices.Contains(s.StandingBy(c, id, in), s.Self) {
		return nil
	}
	refusal, spoken := &StillBacked{ID: id.Short()}, slices.Concat(s.Signers(id), s.Rejecters(c, id))
	for _, admin := range s.Head.Roster.Authority().Admins {
		if !slices.Contains(spoken, admin.Key) {
			refusal.Silent = append(refusal.Silent, admin.Name)
		}
	}
	slices.Sort(refusal.Silent)
	return refusal
}

// StillBacked is the ErrMayBeSaved of one change. Silent names the admins who have neither signed nor rejected it here.
type StillBacked struct {
	ID     string
	Silent []string
}

func (e *StillBacked) Error() string {
	text := fmt.Sprintf("%v: a quorum has rejected change %s, but your vote may have saved it at a site that is cut off", ErrMayBeSaved, e.ID)
	if len(e.Silent) > 0 {
		text += ", and there is no word on it from " + strings.Join(e.Silent, ", ")
	}
	return text
}

func (e *StillBacked) Unwrap() error { return ErrMayBeSaved }

// Rejecters returns the admins whose last word is against a change.
func (v *View) Rejecters(c *roster.Change, id wire.Hash) []wire.Key {
	return lists.Filter(AdminKeys(v.Head.Roster.Authority()), func(admin wire.Key) bool { return v.Ledger.Rejects(admin, c, id) })
}
