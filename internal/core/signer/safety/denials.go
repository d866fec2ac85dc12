package safety

import (
	"math"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// A Suspicion says how many of some admins may be lying.
type Suspicion func(*roster.Authority) int

func Distrust(a *roster.Authority) int { return a.ReseatLiars() }
func Trust(*roster.Authority) int      { return 0 }

// Disproof is positive if an entry can never be saved, by how many denials more
// than it takes. Those of asked who have not voted for it are taken to deny it too.
func (v *View) Disproof(n *chain.Node, asked []wire.Key, lying Suspicion) int {
	return v.DisproofAfter(v.Head, n, asked, lying)
}

// DisproofAfter is disproof if the question is a motion after parent, which denies none of its own ancestors.
func (v *View) DisproofAfter(parent, n *chain.Node, asked []wire.Key, lying Suspicion) int {
	own := lists.Set(v.Ancestry(parent))
	best := math.MinInt
	// A vote on one of these counts for the entries before it, so there a denier must deny them too.
	var motions []*chain.Node
	for ; n != v.Head && !n.Saved; n = v.Parent(n) {
		if own[n] {
			asked = nil
		}
		if len(motions) == 0 && !n.Header.Reseat && v.Parent(n).Header.Motion() {
			return math.MaxInt // of a motion's children, only its confirmation can be saved
		}
		a, needs := n.Judges(), n.Needs()
		deniers, voted := AdminKeys(a), []wire.Key(nil)
		for _, e := range append(slices.Clip(motions), n) {
			deniers, voted = lists.Among(deniers, slices.Concat(lists.Without(asked, Voters(e)), v.Deniers(e))), append(voted, Voters(e)...)
		}
		if len(motions) > 0 {
			needs = a.K
		}
		liars := max(lying(a), len(lists.Among(deniers, voted)))
		if len(motions) == 0 && !n.Header.Reseat {
			best = max(best, lacking(n, len(lists.Without(AdminKeys(a), slices.Concat(deniers, voted))))-liars)
		}
		if best = max(best, len(deniers)-liars-(len(a.Admins)-needs)); n.Header.Motion() {
			motions = append(motions, n)
		}
	}
	return best
}

// lacking returns how many denials an opener would still be short of for one of its drops, if some more admins voted and denied it.
func lacking(n *chain.Node, more int) (most int) {
	for _, drop := range n.Header.Drops {
		most = max(most, n.Shortfall(drop))
	}
	if most == 0 {
		return math.MinInt / 2
	}
	return most - more
}

// Deniers returns the admins whose votes show that, if they are honest, they never vote for an entry.
func (v *View) Deniers(n *chain.Node) []wire.Key {
	keys, known := v.denied[n.Hash]
	if known {
		return keys
	}
	for _, other := range v.Nodes {
		h := &other.Header
		var found []wire.Key
		switch {
		case !Above(h.Slot, n.Header.Slot):
			if chain.Conflict(h, &n.Header) != "" {
				found = Voters(other)
			}
		case chain.Conflict(&n.Header, h) != "", h.Motion() && other.Roster != nil && n.Roster != nil && !n.Header.Motion() && !slices.Contains(h.Drops, n.Hash):
			found = Voters(other)
		case len(h.Drops) > 0:
			found = lists.Filter(Voters(other), func(key wire.Key) bool {
				return Denies(other, key, n.Hash) || !n.Header.Motion() && Denies(other, key, n.IDs...)
			})
		}
		// Whoever builds on n may have seen it accepted, and forgotten a vote on it.
		if found != nil && !v.Extends(other, n) {
			keys = append(keys, found...)
		}
	}
	v.denied[n.Hash] = keys
	return keys
}

// Denies reports whether an admin's vote on an entry denies any of some drops.
func Denies(n *chain.Node, admin wire.Key, drops ...wire.Hash) bool {
	return slices.ContainsFunc(n.Votes, func(v chain.Vote) bool { return v.Admin == admin && len(lists.Among(v.Denied, drops)) > 0 })
}

// Overlap is positive if denials by some admins disprove any rival of a child of
// parent. Its judges are those after the head, or after an entry up to parent.
func (v *View) Overlap(parent *chain.Node, deniers []wire.Key, lying Suspicion) int {
	least := math.MaxInt
	for _, n := range append(v.Ancestry(parent), v.Head) {
		a := n.Roster.Authority()
		least = min(least, len(lists.Among(AdminKeys(a), deniers))-(len(a.Admins)-a.K)-lying(a))
	}
	return least
}

// Overtakes reports whether accepting n might put a new change ahead of one that may
// be saved in an entry which the log has passed by. The signers have shown all their votes.
func (v *View) Overtakes(n *chain.Node, signers []wire.Key) bool {
	return slices.ContainsFunc(v.Nodes, func(old *chain.Node) bool {
		if old.Roster != nil || old.Void || old.Header.Reseat || slices.Contains(old.Header.Lists, n.Hash) {
			return false
		}
		unasked := lists.Without(AdminKeys(old.Judges()), slices.Concat(signers, Voters(old), v.Deniers(old)))
		maybeSaved := old.Saved || Above(old.Header.Slot, v.Head.Header.Slot) && len(old.Votes)+len(unasked) >= old.Needs()
		return maybeSaved && len(lists.Without(n.IDs, old.IDs)) > 0 &&
			slices.ContainsFunc(old.Changes, func(c roster.Change) bool {
				return !c.OnlyRemoves() && v.Ledger.Fate(c.ID(), c.Base, n.Hash) != chain.Landed
			})
	})
}

// MayDeny returns those of some admins who are not known to have voted for a
// drop, which names a change or a whole entry.
func (v *View) MayDeny(admins []wire.Key, drop wire.Hash) []wire.Key {
	for _, n := range v.Nodes {
		holds := n.Hash == drop || slices.Contains(n.IDs, drop) && !n.Header.Motion()
		if holds && Above(n.Header.Slot, v.Head.Header.Slot) { // a denial says nothing of earlier slots
			admins = lists.Without(admins, Voters(n))
		}
	}
	return admins
}

// Droppable reports whether enough admins may still deny a drop.
func (v *View) Droppable(a *roster.Authority, drop wire.Hash) bool {
	return len(v.MayDeny(AdminKeys(a), drop)) > len(a.Admins)-a.K
}
