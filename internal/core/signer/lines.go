package signer

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// A line is a chain of unsaved entries, and its front is the first of them. Admins converge because
// they rank lines alike, and because each signs the openers that it passes on its way to the best.

// An outlook is one admin's reading of the lines. It is good until the next vote.
type outlook struct {
	*Session
	candidates []*chain.Node        // by slot
	backs      map[*chain.Node]bool // the admin wants it saved, and has voted for it or may
	rank       map[*chain.Node][]int
	crowded    bool                      // more than calmTerms wait
	bestLine   []*chain.Node             // the line that ranks highest
	places     map[wire.Hash]*chain.Node // the best candidate for each change, by the id that admins know
}

func (s *Session) outlook() *outlook { return s.outlookOver(anything) }

// outlookOver reads only the lines that consist of some entries.
func (s *Session) outlookOver(among func(*chain.Node) bool) *outlook {
	o := &outlook{Session: s, backs: map[*chain.Node]bool{}, rank: map[*chain.Node][]int{}, places: map[wire.Hash]*chain.Node{}}
	var best *chain.Node
	for _, n := range s.Nodes {
		if !o.reachable(n) || !among(n) {
			continue
		}
		o.candidates, o.backs[n] = append(o.candidates, n), !s.hopeless(n) && s.stands(n)
		o.rank[n] = o.grade(n)
		if best == nil || o.compare(n, best) > 0 {
			best = n
		}
		for _, id := range s.publicIDs(n) {
			if o.places[id] == nil || o.compare(n, o.places[id]) > 0 {
				o.places[id] = n
			}
		}
	}
	if best != nil {
		o.bestLine = s.Line(best)
	}
	o.crowded = len(lists.Filter(o.candidates, func(n *chain.Node) bool { return n.Header.Opener() })) > calmTerms
	return o
}

// reachable reports whether an entry could be signed now by an admin who had approved it.
func (o *outlook) reachable(n *chain.Node) bool {
	h := &n.Header
	if o.Line(n) == nil || h.Slot.Term > o.rules.MaxTerm() || !o.Ledger.Accepted(h.Admins) {
		return false
	}
	return o.front(n) == n || !h.Opener() && o.rank[o.Parent(n)] != nil
}

func (b *board) front(n *chain.Node) *chain.Node { return b.Line(n)[0] }

// grade ranks an entry by the front of its line, and then by the line's length.
func (o *outlook) grade(n *chain.Node) []int {
	if o.front(n) != n {
		rank := slices.Clone(o.rank[o.Parent(n)])
		rank[len(rank)-1] += len(n.IDs)
		return rank
	}
	// One admin must not lead the others to an entry that they cannot sign. They would leave a losing change behind anyway.
	denies := len(n.Header.Drops) > 0 && lists.Every(n.Header.Drops, o.losing)
	lure := n.Header.Opener() && len(n.Votes) == 1 && !o.backs[n] && !denies
	merit := 2
	if o.hopeless(n) {
		merit = 0
	} else if lure || o.hides(n) {
		merit = 1
	}
	return []int{merit, len(o.reach(n)), int(n.Header.Slot.Term), len(n.IDs)}
}

func (o *outlook) compare(a, b *chain.Node) int {
	return cmp.Or(slices.Compare(o.rank[a], o.rank[b]), cmp.Compare(len(a.Backers()), len(b.Backers())), a.Hash.Compare(b.Hash))
}

// hides reports whether an opener lists an entry that is not held. Showing that later could turn the remaining admins against its order.
func (s *Session) hides(n *chain.Node) bool {
	return slices.ContainsFunc(n.Header.Lists, func(hash wire.Hash) bool {
		_, held := s.rules.Entry(hash)
		return !held
	})
}

// hopeless reports whether a candidate is not worth a vote.
func (s *Session) hopeless(n *chain.Node) bool {
	if len(n.IDs)+len(n.Header.Convicts) == 0 || len(n.Backers()) == 0 || !s.viable(n) {
		return true
	}
	return slices.ContainsFunc(n.IDs, func(id wire.Hash) bool {
		c := s.held[id].named
		return len(s.against(n, id)) > 0 && s.shelved(c) || s.successor(c) != c
	})
}

// stands reports whether this admin's vote on an entry is still meant, or could be given.
func (s *Session) stands(n *chain.Node) bool {
	if s.Record.Voted(n.Hash) {
		return n.Voted(s.rules.Self) && !s.Ledger.TookBack(n, s.rules.Self) && !s.rules.Outdated(n)
	}
	// A rejection takes back even a vote that is yet to be cast, if the admin goes back along its queue for that.
	allowed := !s.Ledger.TookBack(n, s.rules.Self) && len(s.unapproved(n)) == 0 && s.rules.Check(n.Entry) == nil
	return allowed && !s.demotesARemoval(n)
}

// unapproved returns the changes that an entry makes, and that this admin may not sign.
func (s *Session) unapproved(n *chain.Node) []wire.Hash {
	return lists.Filter(n.IDs, func(id wire.Hash) bool { return !s.rules.Allowed(s.held[id].Change, id) && !s.inertIn(n, id) })
}

// toSign returns the candidates to vote for, by slot. Opens means that the admin will start a term afterwards.
func (o *outlook) toSign(opens bool) []*chain.Node {
	due := func(n *chain.Node) bool { return o.backs[n] && !o.Record.Voted(n.Hash) && !o.spares(n) }
	ahead, inBestLine := lists.Filter(o.bestLine, due), lists.Set(o.bestLine)
	return lists.Filter(o.candidates, func(n *chain.Node) bool {
		switch {
		case !due(n):
			return false
		case len(ahead) > 0 && !inBestLine[n] && o.spoils(n, ahead[len(ahead)-1]):
			return false
		case o.saves(n), n.Header.Opener() && !o.outgrown(n):
			return true
		}
		// Saving part of what a later opener carries would void that opener's votes.
		return !opens && !slices.ContainsFunc(o.publicIDs(n), func(id wire.Hash) bool { return o.places[id] != n && o.backs[o.places[id]] })
	})
}

// outgrown reports whether the best line starts with more than an opener holds, and no admin can prefer the opener for what it
// leaves out. Once terms have piled up that does not count, or one admin could lead the others on by adding a change to each.
func (o *outlook) outgrown(n *chain.Node) bool {
	own := lists.Set(o.publicIDs(n))
	passed := func(entry wire.Hash) bool {
		listed := o.Ledger.Node(entry)
		return listed == nil || !lists.Every(o.publicIDs(listed), func(id wire.Hash) bool { return own[id] })
	}
	return !o.crowded && len(o.bestLine[0].IDs) > len(n.IDs) && !slices.ContainsFunc(n.Header.Lists, passed)
}

// spoils reports whether a vote on n would rule out one on a later entry,
// or cost that entry's front a denial of something that an admin has rejected.
func (o *outlook) spoils(n, later *chain.Node) bool {
	if safety.Above(n.Header.Slot, later.Header.Slot) {
		return false
	}
	h := &o.front(later).Header
	dropped := func(id wire.Hash) bool { return len(o.against(n, id)) > 0 && slices.Contains(h.Drops, id) }
	return !slices.Contains(h.Lists, n.Hash) || slices.ContainsFunc(n.IDs, dropped)
}

// spares reports whether a candidate does without this admin's vote. Once it has its quorum, only an admin whose owner has just asked for it signs it.
func (s *Session) spares(n *chain.Node) bool {
	whole := len(n.Backers()) >= n.Needs() && len(n.Header.Drops)+len(n.Header.Convicts) == 0
	return whole && !slices.ContainsFunc(s.publicIDs(n), s.asks) || s.withholdsFrom(n)
}

// saves reports whether one more vote may be the last that a candidate needs.
func (b *board) saves(n *chain.Node) bool { return b.front(n) == n && len(n.Backers())+1 >= n.Needs() }
