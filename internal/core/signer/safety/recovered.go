package safety

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// A recovery is kept among the rejections, where earlier releases preserve it. At is its time in Unix seconds.
// A machine that was just restored may have a slow clock, so that time is unsure until a later vote has set it again.
var recovery, unsureRecovery = wire.Digest("recovered/1", 0), wire.Digest("recovered/1", 1)

// clocksDiffer is how many seconds apart two admins' clocks may be, and both be right.
const clocksDiffer = 60

// MarkRecovered notes that the record may lack votes. Each new vote says so, until one for a newer entry is accepted.
func (s *Signer) MarkRecovered() { s.dateRecovery(recovery, unsureRecovery) }

// Recovered reports whether the record bears that mark.
func (r *Record) Recovered() bool { return r.Rejects(recovery) }

// marksInHeard reports whether a vote on a child of parent has room for the mark only among the withdrawals that it names.
// It has none if it signs an order that the first two releases must obey, since they cannot read those.
func marksInHeard(parent *chain.Node, removes []wire.Key) bool {
	plainOrders := parent.Header.Format < chain.CertificateFormat || parent.Mandate().Switched
	return parent.Header.Format < chain.RecoveredFormat && (len(removes) == 0 || !plainOrders)
}

func (r *Record) recoveredAt() int64 {
	if i := slices.IndexFunc(r.Rejected, func(no Rejection) bool { return no.ID == recovery }); i >= 0 {
		return int64(r.Rejected[i].At)
	}
	return 0
}

func (s *Signer) dateRecovery(marks ...wire.Hash) {
	at := max(s.Now, 0)
	for _, n := range append(slices.Clip(s.Ledger.Nodes()), s.Head) {
		if n.Saved { // or one admin's fast clock would keep the mark for years
			at = max(at, n.SignedAt().Unix())
		}
	}
	s.Record.undecide(recovery, unsureRecovery)
	for _, mark := range marks {
		s.Record.Rejected = append(s.Record.Rejected, Rejection{ID: mark, At: uint64(at)})
	}
}

// redateRecovery precedes a vote on an entry, which is nil unless it is held. A clock that is behind all its votes is taken to be slow.
func (s *Signer) redateRecovery(n *chain.Node) {
	switch {
	case !s.Record.Recovered(), s.Now < s.Record.recoveredAt():
	case n != nil && s.Now+clocksDiffer < n.SignedAt().Unix():
		s.MarkRecovered()
	case s.Record.Rejects(unsureRecovery):
		s.dateRecovery(recovery)
	}
}

// endRecovery drops the mark once the head is newer, since no forgotten vote can be for an entry that follows it.
// A slow clock makes an old head look newer, so a vote that the key has cast since must be accepted too.
func (r *Record) endRecovery(l *chain.Ledger) {
	if !r.Recovered() || r.Rejects(unsureRecovery) {
		return
	}
	at := r.recoveredAt()
	accepted := func(b Ballot) bool {
		return b.Vote.Recovered() && b.Vote.Time().Unix() > at && l.Accepted(chain.Ref{Position: b.Entry.Header.Position, Hash: b.Vote.Entry})
	}
	if at < l.Head().SignedAt().Unix() && slices.ContainsFunc(r.Votes, accepted) {
		r.undecide(recovery)
	}
}
