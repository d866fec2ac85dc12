package safety

import (
	"math"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A recovered record may lack votes, and bears a mark until a change that its key has proposed since is accepted.
// That entry is newer than every forgotten vote, whatever any clock says, so none of those can be for an entry that follows it.
//
// The mark and those proposals are kept among the rejections, where earlier releases preserve them.
var recovery = wire.Digest("recovered/1", 0)

// Lasting is the At of the rejections that stand for the mark and those proposals.
const Lasting = math.MaxInt64

func proposedSince(change wire.Hash) wire.Hash {
	return wire.Digest("proposed-since-recovery/1", change)
}

// MarkRecovered notes that the record may lack votes. Each new vote and answer says so.
func (s *Signer) MarkRecovered() {
	s.Record.unmark()
	s.Record.Rejected = append(s.Record.Rejected, Rejection{ID: recovery, At: Lasting})
}

// abstention marks a recovered record whose forgotten votes may be on a device that has not answered. Any new vote could
// then be evidence against the admin. It names no slot to approve or to sign an order, so the key still does both.
var abstention = wire.Digest("abstains/1", 0)

// Abstain follows MarkRecovered, and leaves the votes to the other admins until the owner says VoteAnyway, or they cannot do without it.
func (s *Signer) Abstain() {
	s.Record.Rejected = append(s.Record.Rejected, Rejection{ID: abstention, At: Lasting})
}

// Abstains reports whether the record bears that mark.
func (r *Record) Abstains() bool { return r.Rejects(abstention) }

// VoteAnyway ends the abstention. Only the owner may ask for that.
func (s *Signer) VoteAnyway() { s.Record.undecide(abstention) }

// mayLeaveToOthers reports whether the other admins could save an entry on this one's approval.
// Where another recovered key has had to vote, too few sound ones may be left.
func (s *Signer) mayLeaveToOthers(c *candidate) bool {
	if n := s.Ledger.Node(c.Header.Hash()); n != nil && slices.ContainsFunc(n.Votes, func(v chain.Vote) bool { return v.Recovered() }) {
		return false
	}
	a := c.parent.Roster.Authority()
	approvable := c.parent.Header.Format >= chain.ApprovalFormat && !s.Frozen && !c.Header.Reseat
	return approvable && 1 < a.K && a.K < len(a.Admins)
}

// unmark also drops the mark of an earlier release, which bore a date, and a second that called the date unsure.
func (r *Record) unmark() {
	r.undecide(recovery, wire.Digest("recovered/1", 1))
	r.Rejected = lists.Filter(r.Rejected, func(no Rejection) bool { return no.At != Lasting })
}

// Recovered reports whether the record bears that mark.
func (r *Record) Recovered() bool { return r.Rejects(recovery) }

// NoteProposal follows the making of a change with a new random nonce.
func (s *Signer) NoteProposal(change wire.Hash) {
	if r := s.Record; r.Recovered() && !r.Rejects(proposedSince(change)) {
		r.Rejected = append(r.Rejected, Rejection{ID: proposedSince(change), At: Lasting})
	}
}

// OwesAProposal reports whether the record bears the mark, and approves no change that would end it.
func (r *Record) OwesAProposal() bool { return r.Recovered() && len(r.remedies()) == 0 }

func (r *Record) remedies() []Approval {
	return lists.Filter(r.Approved, func(a Approval) bool { return r.Rejects(proposedSince(a.Change.ID())) })
}

func (r *Record) endRecovery(l *chain.Ledger) {
	accepted := func(a Approval) bool { return l.Fate(a.Change.ID(), a.Change.Base, l.Head().Hash) == chain.Landed }
	if r.Recovered() && slices.ContainsFunc(r.remedies(), accepted) {
		r.unmark()
	}
}

// marksInHeard reports whether a vote on a child of parent has room for the mark only among the withdrawals that it names.
// It has none if it signs an order that the first two releases must obey, since they cannot read those.
func marksInHeard(parent *chain.Node, removes []wire.Key) bool {
	plainOrders := parent.Header.Format < chain.CertificateFormat || parent.Mandate().Switched
	return parent.Header.Format < chain.RecoveredFormat && (len(removes) == 0 || !plainOrders)
}

// DistrustMarked is Distrust, and takes for liars too the admins whose votes bear the mark, since they may deny what they have only forgotten.
// A convict is already one of the liars that Distrust allows for.
func (v *View) DistrustMarked(a *roster.Authority) int {
	marked := map[wire.Key]bool{}
	for _, n := range v.Nodes {
		for _, vote := range n.Votes {
			if vote.Recovered() && a.IsAdmin(vote.Admin) {
				marked[vote.Admin] = true
			}
		}
	}
	for _, convict := range v.Ledger.Convicted() {
		delete(marked, convict)
	}
	return Distrust(a) + len(marked)
}
