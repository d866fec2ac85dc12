package signer

import (
	"cmp"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// signable returns the candidates that could be saved, and that this admin has
// voted for or may, along with their unsaved ancestors. They come by slot.
func (s *Session) signable() (nodes []*chain.Node) {
	ok := map[wire.Hash]bool{}
	for _, n := range s.nodes {
		if line := s.line(n); line != nil && (len(line) == 1 || ok[n.Header.Parent] && !n.Header.Opener()) && s.viable(n) && s.backs(n) {
			ok[n.Hash], nodes = true, append(nodes, n)
		}
	}
	return nodes
}

// bestLine returns the candidates to back. Admins converge because each takes
// the highest term that it can sign, and there the line with the most changes,
// then the most votes.
func (s *Session) bestLine(signable []*chain.Node) (best []*chain.Node) {
	for _, n := range signable {
		if line := s.line(n); best == nil || (compareLines(line, best) > 0 && !s.needless(line, best)) {
			best = line
		}
	}
	return best
}

// needless reports whether a line in a later term brings neither a change nor a
// voter that an earlier one lacks. Following it would let one admin lead the
// others from term to term for ever.
func (s *Session) needless(later, earlier []*chain.Node) bool {
	opener, end := later[0], earlier[len(earlier)-1]
	return opener.Header.Slot.Term > end.Header.Slot.Term && len(opener.Votes) == 1 && !s.Record.voted(opener.Hash) &&
		len(opener.Header.Drops) == len(earlier[0].Header.Drops) && end.Voted(opener.Votes[0].Admin) &&
		len(without(s.publicIDs(later...), s.publicIDs(earlier...))) == 0 && len(without(s.maySign(opener), s.able(earlier))) == 0
}

// calmTerms is how many terms may wait before the tool stops counting on the highest.
const calmTerms = 3

// outbid returns the lowest candidate that this admin has yet to sign, once terms have piled up.
// If all sign what they can on their way up, a quorum's turns save an entry, however many terms one admin opens.
func (s *Session) outbid() *chain.Node {
	terms := filter(s.nodes, func(n *chain.Node) bool { return n.Header.Opener() && above(n.Header.Slot, s.bar) })
	if len(terms) <= calmTerms {
		return nil
	}
	for _, n := range s.signable() {
		if !s.Record.voted(n.Hash) && len(s.line(n)) == 1 && n.Header.Slot.Term < terms[len(terms)-1].Header.Slot.Term {
			return n
		}
	}
	return nil
}

// able returns the admins who have signed all of a line, or still could.
func (s *Session) able(line []*chain.Node) []wire.Key {
	admins := adminKeys(line[0].Judges())
	for _, n := range line {
		admins = among(admins, append(voters(n), s.maySign(n)...))
	}
	return admins
}

// estranged reports whether at least as many admins back the same changes in a
// candidate that this admin cannot sign, and one of them cannot sign its line.
// Each side could wait for ever on admins whose keys are lost.
func (s *Session) estranged(line []*chain.Node) bool {
	if len(line) == 0 {
		return false
	}
	able := s.able(line)
	return slices.ContainsFunc(line, func(mine *chain.Node) bool {
		backing := len(without(voters(mine), []wire.Key{s.self})) + 1
		return slices.ContainsFunc(s.nodes, func(n *chain.Node) bool {
			return n != mine && !n.Saved && len(n.Votes) >= backing && len(without(voters(n), able)) > 0 &&
				len(among(s.publicIDs(n), s.publicIDs(mine))) > 0 && s.line(n) != nil &&
				every(n.Changes, func(c roster.Change) bool { return s.allowed(&c, c.ID()) })
		})
	})
}

func compareLines(a, b []*chain.Node) int {
	size := func(line []*chain.Node) (changes int) {
		for _, n := range line {
			changes += len(n.IDs)
		}
		return changes
	}
	x, y := a[len(a)-1], b[len(b)-1]
	return cmp.Or(cmp.Compare(x.Header.Slot.Term, y.Header.Slot.Term), cmp.Compare(size(a), size(b)),
		cmp.Compare(len(x.Votes), len(y.Votes)), x.Hash.Compare(y.Hash))
}

// backs reports whether the admin wants a candidate saved, and has voted for it or may.
func (s *Session) backs(n *chain.Node) bool {
	if s.Record.voted(n.Hash) {
		return !s.outdated(n) && every(n.Changes, func(c roster.Change) bool {
			return len(s.Record.Rejected) == 0 || !s.Record.rejected(ID(&c)) ||
				s.allowed(&c, c.ID()) || s.undone(&c, n.Changes, s.l.Node(n.Header.Parent).Roster)
		})
	}
	c, err := s.open(n.Entry)
	return err == nil && len(n.IDs)+len(n.Header.Convicts) > 0 && s.check(c) == nil
}

// outdated reports whether an opener omits or reorders entries that may only since have turned out to be
// saved. Those who know that will not sign it, so its voters must not wait for them.
func (s *Session) outdated(n *chain.Node) bool {
	if !n.Header.Opener() || n.Header.Reseat {
		return false
	}
	c, err := s.open(n.Entry)
	unlisted := func(e chain.Entry) bool { return !slices.Contains(n.Header.Lists, e.Header.Hash()) }
	return err == nil && (s.keepsOrder(c) != nil || slices.ContainsFunc(s.owed(c.parent), unlisted))
}

// saves reports whether one more vote may be the last that a candidate needs.
func (s *Session) saves(n *chain.Node) bool {
	return len(n.Votes)+1 >= n.Needs() && every(n.Header.Drops, func(id wire.Hash) bool {
		return n.Shortfall(id) <= len(s.mayDeny([]wire.Key{s.self}, id))
	})
}

// passesOver reports whether a candidate was made so as to leave out a change
// that could still land: as an opener, or by taking a change out of a queue.
func (s *Session) passesOver(n *chain.Node) bool {
	own := s.publicIDs(s.line(n)...)
	return slices.ContainsFunc(s.nodes, func(other *chain.Node) bool {
		listed := slices.Contains(n.Header.Lists, other.Hash)
		requeued := other.Header.Slot.Term == n.Header.Slot.Term && len(among(other.IDs, n.IDs)) > 0
		return (listed || requeued) && len(without(s.publicIDs(s.line(other)...), own)) > 0
	})
}

// publicIDs returns the ids by which admins know the changes of some entries.
func (b *board) publicIDs(nodes ...*chain.Node) (ids []wire.Hash) {
	for _, n := range nodes {
		for _, id := range n.IDs {
			ids = append(ids, b.held[id].public)
		}
	}
	return ids
}

// redoes reports whether to propose a line again, because it waits for denials that
// a new one would not need: of a change that this admin wants or that has landed, or
// that nobody holds any more. Those who could deny them may be gone.
func (s *Session) redoes(line []*chain.Node, missing []*named) bool {
	if len(line) == 0 {
		return false
	}
	first := line[0]
	return len(first.Votes) >= first.Needs() && slices.ContainsFunc(first.Header.Drops, func(drop wire.Hash) bool {
		h := s.held[drop]
		dead := h == nil || s.l.Fate(drop, h.Base, first.Header.Parent) == chain.Landed
		return first.Shortfall(drop) > 0 && (dead || slices.ContainsFunc(missing, func(c *named) bool { return c.id == drop }))
	})
}
