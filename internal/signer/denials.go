package signer

import (
	"math"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A suspicion says how many of some admins may be lying.
type suspicion func(*roster.Authority) int

func distrust(a *roster.Authority) int { return a.ReseatLiars() }
func trust(*roster.Authority) int      { return 0 }

// disproof is positive if an entry can never be saved, by how many denials more
// than it takes. Those of asked who have not voted for it are taken to deny it too.
func (b *board) disproof(n *chain.Node, asked []wire.Key, lying suspicion) int {
	return b.disproofAfter(b.head, n, asked, lying)
}

// disproofAfter is disproof if the question is a motion after parent, which denies none of its own ancestors.
func (b *board) disproofAfter(parent, n *chain.Node, asked []wire.Key, lying suspicion) int {
	own := setOf(b.ancestry(parent))
	best := math.MinInt
	// A vote on one of these counts for the entries before it, so there a denier must deny them too.
	var motions []*chain.Node
	for ; n != b.head && !n.Saved; n = b.l.Node(n.Header.Parent) {
		if own[n] {
			asked = nil
		}
		if len(motions) == 0 && !n.Header.Reseat && b.l.Node(n.Header.Parent).Header.Motion() {
			return math.MaxInt // of a motion's children, only its confirmation can be saved
		}
		a, needs := n.Judges(), n.Needs()
		deniers, voted := adminKeys(a), []wire.Key(nil)
		for _, e := range append(slices.Clip(motions), n) {
			deniers, voted = among(deniers, slices.Concat(without(asked, voters(e)), b.deniers(e))), append(voted, voters(e)...)
		}
		if len(motions) > 0 {
			needs = a.K
		}
		liars := max(lying(a), len(among(deniers, voted)))
		if best = max(best, len(deniers)-liars-(len(a.Admins)-needs)); n.Header.Motion() {
			motions = append(motions, n)
		}
	}
	return best
}

// deniers returns the admins whose votes show that, if they are honest, they never vote for an entry.
func (b *board) deniers(n *chain.Node) []wire.Key {
	keys, known := b.denied[n.Hash]
	if known {
		return keys
	}
	for _, other := range b.nodes {
		h := &other.Header
		var found []wire.Key
		switch {
		case !above(h.Slot, n.Header.Slot):
			if chain.Conflict(h, &n.Header) != "" {
				found = voters(other)
			}
		case chain.Conflict(&n.Header, h) != "", h.Motion() && other.Roster != nil && n.Roster != nil && !n.Header.Motion() && !slices.Contains(h.Drops, n.Hash):
			found = voters(other)
		case len(h.Drops) > 0:
			found = filter(voters(other), func(key wire.Key) bool {
				return denies(other, key, n.Hash) || !n.Header.Motion() && denies(other, key, n.IDs...)
			})
		}
		// Whoever builds on n may have seen it accepted, and forgotten a vote on it.
		if found != nil && !b.extends(other, n) {
			keys = append(keys, found...)
		}
	}
	b.denied[n.Hash] = keys
	return keys
}

func denies(n *chain.Node, admin wire.Key, drops ...wire.Hash) bool {
	return slices.ContainsFunc(n.Votes, func(v chain.Vote) bool { return v.Admin == admin && len(among(v.Denied, drops)) > 0 })
}

// overlap is positive if denials by some admins disprove any rival of a child of
// parent. Its judges are those after the head, or after an entry up to parent.
func (b *board) overlap(parent *chain.Node, deniers []wire.Key, lying suspicion) int {
	least := math.MaxInt
	for _, n := range append(b.ancestry(parent), b.head) {
		a := n.Roster.Authority()
		least = min(least, len(among(adminKeys(a), deniers))-(len(a.Admins)-a.K)-lying(a))
	}
	return least
}

// overtakes reports whether accepting n might put a new change ahead of one that may
// be saved in an entry which the log has passed by. The signers have shown all their votes.
func (b *board) overtakes(n *chain.Node, signers []wire.Key) bool {
	return slices.ContainsFunc(b.nodes, func(old *chain.Node) bool {
		if old.Roster != nil || old.Void || old.Header.Reseat || slices.Contains(old.Header.Lists, n.Hash) {
			return false
		}
		unasked := without(adminKeys(old.Judges()), slices.Concat(signers, voters(old), b.deniers(old)))
		maybeSaved := old.Saved || above(old.Header.Slot, b.head.Header.Slot) && len(old.Votes)+len(unasked) >= old.Needs()
		return maybeSaved && len(without(n.IDs, old.IDs)) > 0 &&
			slices.ContainsFunc(old.IDs, func(id wire.Hash) bool {
				return !b.held[id].removal && b.l.Fate(id, b.held[id].Base, n.Hash) != chain.Landed
			})
	})
}

// slack is positive if a motion after parent would be proven once some admins had
// signed it. The larger it is, the more of them can stay away.
func (b *board) slack(parent *chain.Node, signers []wire.Key, lying suspicion) int {
	a := parent.Roster.Authority()
	signers = among(adminKeys(a), signers)
	least := min(len(signers)-a.ReseatK()+1, b.overlap(parent, signers, lying))
	for _, n := range b.adopted(parent) {
		least = min(least, len(among(adminKeys(n.Judges()), slices.Concat(signers, voters(n))))-n.Judges().K+1)
		if b.overtakes(n, signers) {
			return 0
		}
	}
	for _, n := range b.rivals(parent) {
		least = min(least, b.disproofAfter(parent, n, signers, lying))
	}
	return least
}
