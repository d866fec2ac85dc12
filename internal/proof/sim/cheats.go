package sim

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// sign votes for an entry with no regard for the rules, and denies whatever it drops.
func (a *admin) sign(e chain.Entry) chain.Record {
	return chain.Record{Entry: e, Votes: []chain.Vote{must(chain.SignVote(a.w.scope, a.Key, e.Header, e.Header.Drops))}}
}

// signAll has a cheat vote for every candidate that a device holds.
func (a *admin) signAll(at *node) {
	var b chain.Bundle
	for _, n := range at.ledger().Nodes() {
		if !n.Saved && !n.Voted(a.key()) && n.Judges().IsAdmin(a.key()) {
			b.Records = append(b.Records, a.sign(n.Entry))
		}
	}
	a.submit(at, b)
}

// cheat signs everything in sight, or proposes something that breaks a rule and
// that a careless tool would sign.
func (w *world) cheat() {
	a, at := w.admins[w.rng.IntN(w.Cheats)], one(w, w.nodes, (*node).usable)
	if at == nil {
		return
	}
	if w.chance(0.6) {
		a.signAll(at)
		return
	}
	l := at.ledger()
	parent := pick(w.rng, append(filter(l.Nodes(), func(n *chain.Node) bool { return n.Roster != nil }), l.Head())...)
	p := chain.Proposal{Parent: parent.Hash}
	if w.chance(0.7) {
		p.Term = w.oracle.top.Term + uint64(w.rng.IntN(2))
		for _, n := range l.Nodes() {
			if n.Header.Slot.Compare(parent.Header.Slot) > 0 && w.chance(0.7) {
				p.Lists = append(p.Lists, n.Entry)
				switch w.rng.IntN(5) {
				case 0:
					p.Drops = append(p.Drops, n.IDs...)
				case 1:
					p.Omit = append(p.Omit, n.IDs...)
				}
			}
		}
	}
	if w.Reseats && w.chance(0.4) {
		a.rig(at, parent, p)
		return
	}
	c := w.fresh(w.plainChange(), l.Head())
	if p.Changes = []roster.Change{c}; w.chance(0.3) {
		w.plans.unwanted = append(w.plans.unwanted, c.ID())
	} else if landed := l.Head().Changes; l.Head().Header.Position > 0 && w.chance(0.2) {
		p.Changes = append(p.Changes, landed...)
	}
	if e, err := l.Draft(p); err == nil && parent.Roster.Authority().IsAdmin(a.key()) {
		a.submit(at, chain.Bundle{Records: []chain.Record{a.sign(e)}})
	}
}

// rig confirms a motion, whatever its votes, or makes a motion or a recall that carries what it lists and names any of it.
func (a *admin) rig(at *node, parent *chain.Node, p chain.Proposal) {
	p.Reseat, p.Recall, p.Drops = true, p.Term > 0 && a.w.chance(0.2), nil
	for _, e := range p.Lists {
		if a.w.chance(0.7) {
			p.Drops = append(p.Drops, e.Header.Hash())
		}
	}
	if parent.Header.Motion() {
		p = chain.Proposal{Parent: parent.Hash, Reseat: true}
	}
	if e, err := at.ledger().Draft(p); err == nil && parent.Roster.Authority().IsAdmin(a.key()) {
		a.submit(at, chain.Bundle{Records: []chain.Record{a.sign(e)}})
	}
}

func (w *world) fresh(c roster.Change, head *chain.Node) roster.Change {
	c.Nonce[0], c.Base = byte(w.rng.Uint32()), head.Header.Position
	return c
}

// splitBrain has the honest admins split evenly across a partition, and the cheats complete both quorums.
func (w *world) splitBrain() {
	side := filter(w.nodes, func(*node) bool { return w.chance(0.5) })
	w.say("partition: %v", namesOf(side))
	w.net.split(side, false)
	admins := some(w, w.admins[:w.Admins], (*admin).present)
	for i, inside := range []bool{true, false} {
		at := one(w, w.nodes, func(n *node) bool { return n.usable() && slices.Contains(side, n) == inside })
		if at == nil {
			continue
		}
		for j, a := range admins[i*len(admins)/2 : (i+1)*len(admins)/2] {
			_ = a.sit(at, func(s *signer.Session) signer.Options {
				if j == 0 {
					a.want(s, signer.Proposal{Change: w.plainChange()})
				}
				return a.approveAll(s)
			})
		}
		for _, a := range w.admins[:w.Cheats] {
			a.signAll(at)
		}
	}
}

// saveAnything is for runs in which the one admin is a quorum and follows no
// rule. It saves a child or an opener on any recent entry, and shows it to a few devices.
func (w *world) saveAnything() {
	o := &w.oracle
	parent := pick(w.rng, o.order[max(w.History, len(o.order)-4):]...)
	if at := one(w, w.nodes, (*node).usable); at != nil && w.chance(0.4) {
		parent = o.entries[at.view.Head]
	}
	c := w.plainChange()
	if w.VoucherChanges && w.chance(0.3) {
		c = w.voucherChange(parent.roster)
	}
	// Listing everything leaves no evidence, and so no freeze to hide a fault behind.
	tidy := !w.Rejections
	b := w.saveOn(parent, c, w.chance(0.6) || tidy && parent.Header.Slot != o.top)
	for _, n := range some(w, w.nodes, func(n *node) bool { return n.up() && w.chance(0.3) }) {
		w.say("  which %s imports", n.name)
		n.later(w.upTo(2*w.Latency), func() { n.take(b.Encode()) })
	}
}

// saveOn returns a new saved entry, with the ancestors that a device may lack.
func (w *world) saveOn(parent *entry, c roster.Change, opener bool) (b chain.Bundle) {
	h := chain.Header{Slot: parent.Header.Slot}
	if h.Slot.Step++; opener {
		h.Slot = chain.Slot{Term: w.oracle.top.Term + 1}
		for _, e := range w.oracle.order {
			if e.Header.Slot.Compare(parent.Header.Slot) > 0 {
				h.Lists = append(h.Lists, e.Hash)
			}
		}
		slices.SortFunc(h.Lists, wire.Hash.Compare)
	}
	n := parent.Extend(h, chain.Body{Changes: []roster.Change{w.fresh(c, parent.Node)}})
	b.Records = []chain.Record{w.signByQuorum(n)}
	w.oracle.signed(b, "the quorum")
	for e := parent; e.Header.Position > uint64(w.History); e = e.parent {
		b.Records = slices.Insert(b.Records, 0, w.signByQuorum(e.Node))
	}
	return b
}

func (w *world) signByQuorum(n *chain.Node) chain.Record {
	r := chain.Record{Entry: n.Entry}
	for _, a := range w.admins[:n.Needs()] {
		r.Votes = append(r.Votes, a.sign(n.Entry).Votes...)
	}
	return r
}

// haunt has retired admins, who were a quorum once, sign an entry from their own time.
func (w *world) haunt() {
	o := &w.oracle
	for _, e := range o.chain[len(w.past)-1:] {
		then, now := e.roster.Authority(), o.head().roster.Authority()
		ghosts := filter(w.admins, func(a *admin) bool { return then.IsAdmin(a.key()) && !now.IsAdmin(a.key()) })
		at := one(w, w.nodes, func(n *node) bool { return n.usable() && n.view.Head == o.head().Hash })
		if len(ghosts) < then.K || e.Header.Position >= o.head().Header.Admins.Position || at == nil {
			continue
		}
		c := w.fresh(w.plainChange(), e.Node)
		w.plans.unwanted = append(w.plans.unwanted, c.ID())
		w.seen["entries by retired admins"]++
		n := e.Extend(chain.Header{Slot: chain.Slot{Term: o.top.Term + 1}}, chain.Body{Changes: []roster.Change{c}})
		r := chain.Record{Entry: n.Entry}
		for _, a := range ghosts {
			a.suspect, a.gone, r.Votes = true, true, append(r.Votes, a.sign(n.Entry).Votes...)
		}
		ghosts[0].submit(at, chain.Bundle{Records: []chain.Record{r}})
		return
	}
}
