package safety

import (
	"slices"

	"qmesh/internal/core/chain"
)

// A recovery is kept among the rejections, where earlier releases preserve it. Its ID is chain.RecoveredMark, and At its time in Unix seconds.

// MarkRecovered notes that the record may lack votes. Each new vote says so, until one for a newer entry is accepted.
func (s *Signer) MarkRecovered() {
	at := max(s.Now, 0)
	for _, n := range append(slices.Clip(s.Ledger.Nodes()), s.Head) { // in case this machine's clock went back too
		if n.Saved {
			at = max(at, n.SignedAt().Unix())
		}
	}
	s.Record.undecide(chain.RecoveredMark)
	s.Record.Rejected = append(s.Record.Rejected, Rejection{ID: chain.RecoveredMark, At: uint64(at)})
}

// Recovered reports whether the record bears that mark.
func (r *Record) Recovered() bool { return r.Rejects(chain.RecoveredMark) }

// endRecovery drops the mark once the head is newer, since no forgotten vote can be for an entry that follows it.
// A slow clock makes an old head look newer, so a vote that the key has cast since must be accepted too.
func (r *Record) endRecovery(l *chain.Ledger) {
	head := l.Head()
	accepted := func(b Ballot) bool {
		since := b.Vote.Recovered() || b.Entry.Header.Format < chain.RecoveredFormat
		return since && l.Accepted(chain.Ref{Position: b.Entry.Header.Position, Hash: b.Vote.Entry})
	}
	over := func(no Rejection) bool { return no.ID == chain.RecoveredMark && int64(no.At) < head.SignedAt().Unix() }
	if slices.ContainsFunc(r.Rejected, over) && slices.ContainsFunc(r.Votes, accepted) {
		r.undecide(chain.RecoveredMark)
	}
}
