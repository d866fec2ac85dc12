package chain

import (
	"fmt"
	"iter"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A reseat takes two entries. The motion is an opener that names the new vouchers,
// and is never saved by itself. Its confirmation is an empty child, which those
// vouchers seal. The motion's votes also count for each unsaved entry before it,
// since the old vouchers may have sealed one that nobody can vote for any more.

// Motion reports whether the entry is the first of a reseat, or a recall.
func (h *Header) Motion() bool { return h.Reseat && h.Opener() }

// Confirms reports whether the entry is the second of a reseat.
func (h *Header) Confirms() bool { return h.Reseat && !h.Opener() }

// Confirmation returns the one entry that can confirm a motion, which must have a Roster.
func (n *Node) Confirmation() *Node {
	return n.Extend(Header{Slot: Slot{Term: n.Header.Slot.Term, Step: 1}, Reseat: true}, Body{})
}

// checkReseat tests what a confirmation or a recall must satisfy. Neither changes
// anything, so the lesser quorum of a confirmation can install nobody.
func checkReseat(h, parent *Header) error {
	switch {
	case h.Confirms() && (!parent.Motion() || parent.Recall || h.Parent != parent.Hash()):
		return fmt.Errorf("%w: entry %d confirms no motion to reseat", ErrInvalid, h.Position)
	case (h.Confirms() || h.Recall) && h.Body != hashBody(wire.Encode(Body{})), h.Confirms() && h.Installs != parent.Installs:
		return fmt.Errorf("%w: entry %d must be empty", ErrInvalid, h.Position)
	}
	return nil
}

// Carried reports whether a motion has the votes for itself and its unsaved ancestors.
func (l *Ledger) Carried(motion *Node) bool {
	if !motion.Header.Motion() || !quorate(&motion.Header, motion.judges, motion.Votes) {
		return false
	}
	for n := l.byHash[motion.Header.Parent]; n != nil && !n.Saved; n = l.byHash[n.Header.Parent] {
		if !adopts(motion.Votes, n.judges, n.Votes) {
			return false
		}
	}
	return true
}

// adopts reports whether k of an entry's judges voted for it or for a motion that follows it.
func adopts(motion []Vote, judges *Mandate, own []Vote) bool {
	votes := len(own)
	for _, v := range motion {
		if judges.isAdmin(v.Admin) && !voted(own, v.Admin) {
			votes++
		}
	}
	return votes >= judges.Authority.K
}

// Deciders returns the votes that saved an accepted entry, less any that the others show to be withdrawn. If it is short of its own, they include
// those of the motion that adopted it, whose position is returned too. Only then is later read.
func (r Record) Deciders(judges *Mandate, later iter.Seq[Record]) (votes []Vote, motion uint64) {
	if quorate(&r.Entry.Header, judges, r.Votes) {
		return counted(&r.Entry.Header, r.Votes), 0
	}
	for m := range later {
		if h := &m.Entry.Header; h.Motion() && !h.Recall && adopts(m.Votes, judges, r.Votes) {
			added := lists.Filter(m.Votes, func(v Vote) bool { return judges.isAdmin(v.Admin) && !voted(r.Votes, v.Admin) })
			return slices.Concat(r.Votes, added), h.Position
		}
	}
	return r.Votes, 0
}

// A backlog holds the entries of one chain that are short of votes, until a motion adopts them.
type backlog []shortEntry

type shortEntry struct {
	header *Header
	judges *Mandate
	votes  []Vote
}

// add takes the next entry, with its verified votes. A seal accepts nothing that is still short.
func (b *backlog) add(h *Header, judges *Mandate, votes []Vote, sealed bool) error {
	switch {
	case !quorate(h, judges, votes):
		*b = append(*b, shortEntry{h, judges, votes})
	case h.Motion() && !h.Recall: // admins sign a recall without approving what it follows
		*b = slices.DeleteFunc(*b, func(e shortEntry) bool { return adopts(votes, e.judges, e.votes) })
	}
	switch {
	case sealed && h.Motion():
		return fmt.Errorf("%w: entry %d is a reseat that nobody has confirmed", wire.ErrUnderSigned, h.Position)
	case sealed && len(*b) > 0:
		return underSigned((*b)[0].header, (*b)[0].judges, (*b)[0].votes)
	}
	return nil
}

// adoptedLater reports whether a motion adopts an accepted entry. Later holds the
// entries between that one and those on disk, newest first.
func (l *Ledger) adoptedLater(r Record, judges *Mandate, later []*Node) bool {
	adoptedBy := func(m Record) bool { return m.Entry.Header.Motion() && adopts(m.Votes, judges, r.Votes) }
	if slices.ContainsFunc(later, func(n *Node) bool { return adoptedBy(n.Record()) }) {
		return true
	}
	for position := l.state.Floor; position < l.state.Floor+MaxListed; position++ {
		if m, ok := l.Record(position); !ok || m.Seal != nil || adoptedBy(m) {
			return ok && m.Seal == nil
		}
	}
	return false
}
