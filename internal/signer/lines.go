package signer

import (
	"cmp"
	"slices"
	"sync"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/signer/safety"
	"qmesh/internal/wire"
)

// hopes holds the candidates that one admin counts on.
type hopes struct {
	// nodes holds, by slot, those that could be saved and that the admin backs or awaits, as it does all before them.
	nodes  []*chain.Node
	backed map[*chain.Node]bool
}

func (s *Session) countsOn(o Options) hopes {
	p, ok := hopes{backed: map[*chain.Node]bool{}}, map[wire.Hash]bool{}
	for _, n := range s.Nodes {
		line := s.Line(n)
		reachable := len(line) == 1 || line != nil && ok[n.Header.Parent] && !n.Header.Opener()
		if !reachable {
			continue
		}
		p.backed[n] = s.viable(n) && (!s.outvoted(n) || slices.ContainsFunc(s.publicIDs(n), s.asks)) && s.backs(n)
		if p.backed[n] || s.awaits(n, o) {
			ok[n.Hash], p.nodes = true, append(p.nodes, n)
		}
	}
	return p
}

// bestLine returns the candidates to follow. Admins converge because each takes the
// highest term that it can, and there the line with the most changes, then the most votes.
// A line that the admin backs all through comes before one that it must wait for.
func (s *Session) bestLine(p hopes) (best []*chain.Node) {
	for _, n := range p.nodes {
		if line := s.Line(n); best == nil || compareLines(line, best) > 0 && !s.needless(line, best) && !p.diverts(line, best) {
			best = line
		}
	}
	return best
}

// diverts reports whether one other admin would lead this one away from a line that it backs, to wait for an entry that it does not.
func (p hopes) diverts(line, from []*chain.Node) bool {
	return !p.backed[line[0]] && len(line[0].Votes) == 1 && p.backed[from[0]]
}

// needless reports whether a line in a later term brings neither a change nor a
// voter that an earlier one lacks. Following it would let one admin lead the
// others from term to term for ever.
func (s *Session) needless(later, earlier []*chain.Node) bool {
	opener, end := later[0], earlier[len(earlier)-1]
	signed := func(n *chain.Node) bool { return n.Voted(opener.Votes[0].Admin) }
	return opener.Header.Slot.Term > end.Header.Slot.Term && len(opener.Votes) == 1 && !s.Record.Voted(opener.Hash) &&
		len(opener.Header.Drops) == len(earlier[0].Header.Drops) && lists.Every(earlier, signed) &&
		len(lists.Without(s.publicIDs(later...), s.publicIDs(earlier...))) == 0 && len(lists.Without(s.maySign(opener), s.able(earlier))) == 0
}

// able returns the admins who have signed all of a line, or still could.
func (s *Session) able(line []*chain.Node) []wire.Key {
	admins := safety.AdminKeys(line[0].Judges())
	for _, n := range line {
		admins = lists.Among(admins, append(n.Backers(), s.maySign(n)...))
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
	able, own := s.able(line), lists.Set(line)
	rivals := lists.Filter(s.Nodes, func(n *chain.Node) bool {
		return !own[n] && s.Line(n) != nil && len(lists.Without(safety.Voters(n), able)) > 0 && s.allows(n)
	})
	return slices.ContainsFunc(rivals, func(n *chain.Node) bool {
		ids := s.publicIDs(n)
		return slices.ContainsFunc(line, func(mine *chain.Node) bool {
			return len(lists.Among(s.publicIDs(mine), ids)) > 0 && len(n.Votes) > len(lists.Without(safety.Voters(mine), []wire.Key{s.rules.Self}))
		})
	})
}

// allows reports whether this admin may sign each change in an entry.
func (s *Session) allows(n *chain.Node) bool {
	return lists.Every(n.IDs, func(id wire.Hash) bool { return s.rules.Allowed(s.held[id].Change, id) })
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
	if s.Record.Voted(n.Hash) {
		counts := slices.Contains(n.Backers(), s.rules.Self)
		return counts && !s.rules.Outdated(n) && lists.Every(n.Changes, func(c roster.Change) bool {
			return len(s.Record.Rejected) == 0 || !s.Record.Rejects(ID(&c)) ||
				s.rules.Allowed(&c, c.ID()) || s.rules.Undone(&c, n.Changes, s.Parent(n).Roster)
		})
	}
	return len(n.IDs)+len(n.Header.Convicts) > 0 && len(s.unapproved(n)) == 0 && s.rules.Check(n.Entry) == nil
}

// saves reports whether one more vote may be the last that a candidate needs.
func (s *Session) saves(n *chain.Node) bool {
	return len(n.Backers())+1 >= n.Needs() && lists.Every(n.Header.Drops, func(id wire.Hash) bool {
		return n.Shortfall(id) <= len(s.MayDeny([]wire.Key{s.rules.Self}, id))
	})
}

// passesOver reports whether a candidate was made so as to leave out a change
// that could still land: as an opener, or by taking a change out of a queue.
func (s *Session) passesOver(n *chain.Node) bool {
	own := s.publicIDs(s.Line(n)...)
	return slices.ContainsFunc(s.Nodes, func(other *chain.Node) bool {
		listed := slices.Contains(n.Header.Lists, other.Hash)
		requeued := other.Header.Slot.Term == n.Header.Slot.Term && len(lists.Among(other.IDs, n.IDs)) > 0
		return (listed || requeued) && len(lists.Without(s.publicIDs(s.Line(other)...), own)) > 0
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
func (s *Session) redoes(line []*chain.Node) bool {
	if len(line) == 0 {
		return false
	}
	first := line[0]
	wanted := sync.OnceValue(func() []*named {
		changes, _ := s.due(line[len(line)-1])
		return changes
	})
	return len(first.Votes) >= first.Needs() && slices.ContainsFunc(first.Header.Drops, func(drop wire.Hash) bool {
		h := s.held[drop]
		dead := h == nil || s.cancels(h.Change, drop) || s.rules.Abandons(h.Change, drop) || h.Cancels != wire.Hash{} && s.rules.Allowed(h.Change, drop) || s.Ledger.Fate(drop, h.Base, first.Header.Parent) == chain.Landed
		return first.Shortfall(drop) > 0 && (dead || slices.ContainsFunc(wanted(), func(c *named) bool { return c.id == drop }))
	})
}
