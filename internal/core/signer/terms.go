package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// In a new term everything that waits must be signed again. So an admin opens one only for a change that
// it wants and that is stuck. Unless its owner insists, it also drops nothing that the others may want.

// calmTerms is how many terms may wait before only an approval opens another.
const calmTerms = 3

// needsTerm reports whether to propose on a saved entry, rather than follow the lines.
func (o *outlook) needsTerm(opt Options) bool {
	if opt.Again || o.lacksPardon() {
		return true
	}
	calm, free := !o.crowded || opt.Unattended, map[*chain.Node]bool{}
	missing := map[wire.Hash]bool{}
	for _, c := range o.due(o.end()) {
		missing[c.public] = true
	}
	return slices.ContainsFunc(lists.Filter(o.due(o.Base()), o.seeksAPlace), func(c *named) bool {
		place := o.place(c, missing[c.public])
		if place == nil {
			return o.needsPlace(c, calm)
		}
		if !o.stuck(c, place) {
			return false
		}
		front := o.front(place)
		if _, known := free[front]; !known {
			free[front] = o.canCarry(front)
		}
		return o.insists(c, place, opt) || free[front] && o.pressing(c, calm)
	})
}

// seeksAPlace reports whether this sitting would draft an entry for a change. Where approvals outlast an entry, an undecided
// change loses nothing by staying out of the queue, where it could hold others up. So only a command that approves it puts it back.
func (s *Session) seeksAPlace(c *named) bool {
	if !s.hasApprovals() || s.Frozen || s.unasked(c) {
		return true
	}
	h := s.held[c.id]
	return h == nil || s.inTheWay(h) || slices.Contains(s.approved, c.public) || slices.Contains(s.repeated, c.public)
}

// end returns the last entry of the best line, or the base if there is no line.
func (o *outlook) end() *chain.Node {
	if len(o.bestLine) == 0 {
		return o.Base()
	}
	return o.bestLine[len(o.bestLine)-1]
}

// place returns the candidate through which a change is likeliest to land, or nil.
// Missing means that the best line does not do what the change does.
func (o *outlook) place(c *named, missing bool) *chain.Node {
	n := o.places[c.public]
	switch {
	case n != nil && missing && n.Header.Slot.Term < o.end().Header.Slot.Term:
		return nil // it has been passed over
	case !c.removal || o.backs[n]:
		return n
	case missing:
		return nil // it is cheaper to queue it anew
	}
	// It may stand in the best line as part of a wider change.
	if i := slices.IndexFunc(o.bestLine, func(n *chain.Node) bool { return safety.Removed(n.Roster, c.Remove...) }); i >= 0 {
		return o.bestLine[i]
	}
	return n
}

// needsPlace is needsTerm for a change that no candidate holds.
func (o *outlook) needsPlace(c *named, calm bool) bool {
	if len(o.bestLine) == 0 || o.Frozen {
		return true
	}
	free := o.canCarry(o.bestLine[0])
	switch {
	case free && o.hopeless(o.bestLine[0]) && o.pressing(c, calm):
		return true
	case o.queueEnd(c) != nil:
		return false
	}
	owed := o.settled(c) || slices.Contains(o.fresh, c.id)
	return owed || slices.Contains(o.repeated, c.public) || free && o.asks(c.public)
}

// stuck reports whether a change will not land where it is, without admins who may never come.
func (o *outlook) stuck(c *named, place *chain.Node) bool {
	line := o.Line(place)
	if !o.backs[place] || o.hopeless(line[0]) || o.crowded && o.frail(line[0]) {
		return true
	}
	if slices.Contains(o.repeated, c.public) && o.shutsOutASigner(c, place) {
		return true
	}
	if slices.ContainsFunc(line, o.wouldDeny) {
		return true
	}
	// What is ahead may only be slow, so it gets until the change has its quorum.
	return o.settled(c) && (!o.backs[line[0]] || o.lacksDenials(line[0]))
}

// wouldDeny reports whether an entry holds a losing change that this admin has rejected and can deny.
// A rejection is no denial (A4), so the admin opens a term to give one while it is still there.
func (s *Session) wouldDeny(n *chain.Node) bool {
	return slices.ContainsFunc(n.IDs, func(id wire.Hash) bool {
		return slices.Contains(s.against(n, id), s.rules.Self) && s.losing(id) && s.mayDeny(id) && s.Droppable(n.Judges(), id)
	})
}

// losing reports whether a change is undecided, and has at least as many rejecters as backers.
func (b *board) losing(id wire.Hash) bool {
	h := b.held[id]
	return h != nil && !b.settled(h.named) && len(b.Rejecters(h.Change, id)) >= max(len(b.Backers(h.Change, id)), 1)
}

// frail reports whether a new term would be surer to be saved than an entry. One admin can shut itself out of any, so that does not count.
func (s *Session) frail(n *chain.Node) bool {
	return s.hides(n) || len(s.reach(n))+len(s.opponents(n)) < len(n.Judges().Admins)-1
}

// shutsOutASigner reports whether an admin who has signed a change elsewhere cannot sign it in its place.
func (o *outlook) shutsOutASigner(c *named, place *chain.Node) bool {
	reach := o.reach(place)
	return slices.ContainsFunc(o.candidates, func(n *chain.Node) bool {
		return len(lists.Without(n.Backers(), reach)) > 0 && slices.Contains(o.publicIDs(n), c.public)
	})
}

// lacksDenials reports whether an opener waits only for denials that this admin's own would not need.
func (o *outlook) lacksDenials(n *chain.Node) bool {
	short := lists.Filter(n.Header.Drops, func(id wire.Hash) bool { return n.Shortfall(id) > 0 && !o.helpsItsVoters(id) })
	if len(short) == 0 || len(n.Backers()) < n.Needs() {
		return false
	}
	p, err := o.opener()
	return err == nil && len(lists.Without(short, p.Drops)) > 0
}

// canCarry reports whether a term that this admin opened would keep all that the others may want of a front and its queue.
func (o *outlook) canCarry(front *chain.Node) bool {
	return o.Frozen || lists.Every(o.candidates, func(n *chain.Node) bool {
		return o.front(n) != front || lists.Every(o.unapproved(n), func(id wire.Hash) bool { return o.expendable(n, id) })
	})
}

// expendable reports whether an admin has rejected a change, or it is a removal that one admin has tied to something approved.
func (o *outlook) expendable(n *chain.Node, id wire.Hash) bool {
	c := o.held[id]
	tied := len(o.unapproved(n)) < len(n.IDs) || slices.ContainsFunc(n.Removes, o.rules.Doomed)
	return len(o.Rejecters(c.Change, id)) > 0 || tied && o.rules.Abandons(c.Change, id)
}

// pressing keeps rejections and proposals from piling up terms, each of which would hold the whole queue.
func (s *Session) pressing(c *named, calm bool) bool {
	return calm || s.asks(c.public) && !slices.Contains(s.fresh, c.id)
}

// insists reports whether a stuck change is to go ahead, whatever that passes over. An owner says so by
// approving it again. An agent waits until so many have signed it and not the front that they could deny that.
func (o *outlook) insists(c *named, place *chain.Node, opt Options) bool {
	front := o.front(place)
	skippers := lists.Without(place.Backers(), safety.Voters(front))
	skipped := len(skippers) > len(front.Judges().Admins)-front.Needs()
	return slices.Contains(o.repeated, c.public) || opt.Unattended && skipped
}

// lacksPardon reports whether the owner approved a pardon, and backs no thaw.
func (o *outlook) lacksPardon() bool {
	pardoned := func(admin wire.Key) bool { return slices.Contains(o.Record.Pardons, o.Ledger.PardonID(admin)) }
	thawed := o.Base() != o.Head && o.Thaws(&o.Base().Header) || slices.ContainsFunc(o.candidates, func(n *chain.Node) bool { return o.backs[n] })
	return !thawed && slices.ContainsFunc(o.Ledger.Convicted(), pardoned)
}

// repeats reports whether an opener would only copy an entry that this admin backs, and that nobody is shut out of.
func (o *outlook) repeats(opener *chain.Entry) bool {
	_, ids, _ := o.Contents(*opener) // this admin drafted it
	return slices.ContainsFunc(o.candidates, func(n *chain.Node) bool {
		same := slices.Equal(n.IDs, ids) && slices.Equal(n.Header.Drops, opener.Header.Drops)
		sound := o.backs[n] && o.front(n) == n && !o.hides(n)
		return same && sound && len(lists.Without(safety.AdminKeys(n.Judges()), append(n.Backers(), o.maySign(n)...))) == 0
	})
}
