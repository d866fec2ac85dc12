package sim

import (
	"cmp"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// The limits that excuse a run from recovering. docs/reference/limits.md gives the argument
// for each. They are judged from who signed what, and not by the signer's code.
const (
	noQuorum   = "too few admins are left"
	headLost   = "an entry that may be sealed is lost"
	ambiguous  = "the lost vouchers may have sealed either of two entries"
	reordering = "an entry that may be sealed overtakes a change that may be saved"
)

// limit returns the limit that keeps the log from going on, or "" if there is a way.
func (w *world) limit() string {
	if !w.leaderless() && w.ordinaryQuorum() {
		return ""
	}
	// Only a reseat is left. It needs one base that nothing rules out.
	o, limit := &w.oracle, ""
	if !w.leaderless() && !slices.ContainsFunc(o.live(), func(e *entry) bool { return e.Header.Reseat }) {
		return noQuorum
	}
	for _, base := range append(o.live(), o.known()) {
		// A rival that the tools made after the storm is their own fault.
		rivals := filter(o.live(), func(e *entry) bool { return !e.calm && !base.extends(e) && !e.Header.Motion() && w.maySave(e, base) })
		for _, a := range filter(w.admins, (*admin).present) {
			if seen := o.entries[a.Record.Head]; seen != nil && !base.extends(seen) {
				rivals = append(rivals, seen) // that one is sealed for certain
			}
		}
		switch {
		case base.Header.Motion() || base != o.known() && !w.holds(base):
		case len(rivals) == 0 && slices.ContainsFunc(w.passedBy(base), w.untraceable):
			limit = cmp.Or(limit, headLost)
		case len(rivals) == 0 && w.reorders(base):
			limit = cmp.Or(limit, reordering)
		case len(rivals) == 0 && w.reseatQuorum(base):
			w.say("a reseat could follow %s", base.name)
			return ""
		case len(rivals) == 0:
			limit = noQuorum
		case slices.ContainsFunc(rivals, func(e *entry) bool { return !w.holds(e) }):
			limit = cmp.Or(limit, headLost)
		}
	}
	if limit == "" && !w.leaderless() {
		return noQuorum
	}
	return cmp.Or(limit, ambiguous)
}

// known returns the newest entry that a surviving member has accepted. Vouchers
// may have sealed more before they were destroyed.
func (o *oracle) known() *entry {
	var position uint64
	for _, n := range o.w.members() {
		position = max(position, n.view.Position)
	}
	return o.chain[position]
}

// live returns the entries that extend that one, and that a survivor holds or an admin who is present signed.
func (o *oracle) live() []*entry {
	known := o.known()
	return filter(o.order, func(e *entry) bool {
		return e != known && e.extends(known) && (o.w.holds(e) || slices.ContainsFunc(o.w.present(e.Judges()), e.voted))
	})
}

func (e *entry) voted(a *admin) bool {
	return slices.Contains(e.voters, a.key()) || slices.Contains(e.noticers, a.key())
}

// held returns a surviving member's copy of an entry, or nil.
func (w *world) held(e *entry) *chain.Node {
	for _, n := range w.members() {
		if held := n.ledger().Node(e.Hash); held != nil {
			return held
		}
	}
	return nil
}

func (w *world) holds(e *entry) bool { return w.held(e) != nil }

func (w *world) present(a *roster.Authority) []*admin {
	return filter(w.admins, func(admin *admin) bool { return admin.present() && a.IsAdmin(admin.key()) })
}

// ordinaryQuorum reports whether the admins who are present can save an entry after the
// head. Those who signed a motion cannot, while it may have been confirmed out of sight.
func (w *world) ordinaryQuorum() bool {
	known, convicted := w.oracle.known(), w.members()[0].ledger().Convicted()
	a := known.roster.Authority()
	free := w.present(a)
	for _, e := range w.oracle.live() {
		stormsMotion := e.Header.Motion() && !e.Header.Recall && !e.calm
		if stormsMotion && w.mayGather(e, known, e.Judges().ReseatLiars()) && w.mayBeConfirmed(e) {
			free = filter(free, func(admin *admin) bool { return !e.voted(admin) })
		}
	}
	clean := filter(free, func(admin *admin) bool { return !slices.Contains(convicted, admin.key()) })
	return len(free) >= a.K && len(clean) >= min(a.K, len(a.Admins)-len(convicted))
}

func (w *world) mayBeConfirmed(motion *entry) bool {
	a := motion.roster.Authority()
	if c := w.oracle.entries[motion.Confirmation().Hash]; c != nil {
		return w.mayGather(c, motion, a.ReseatLiars())
	}
	return len(a.Admins)-len(w.present(a))+a.ReseatLiars() >= a.K
}

// liars returns how many a reseat must allow for. Where nobody has signed twice, the admins take each other's word.
// Otherwise each recovered record adds one, since it may deny what it has forgotten.
func (w *world) liars(a *roster.Authority) int {
	if !w.oracle.suspects() {
		return 0
	}
	forgetful := filter(w.present(a), func(admin *admin) bool { return admin.Record.Recovered() })
	return a.ReseatLiars() + len(forgetful)
}

// reseatQuorum reports whether enough admins are present for a motion after base, and
// enough of them judged each entry before it to rule out a rival that nobody holds.
func (w *world) reseatQuorum(base *entry) bool {
	signers := w.present(base.roster.Authority())
	saved := false
	for e := base; ; e = e.parent {
		a := e.roster.Authority()
		if !saved && len(w.present(a)) < a.ReseatK() {
			return false
		}
		saved = saved || e.saved
		if len(filter(signers, func(admin *admin) bool { return a.IsAdmin(admin.key()) })) <= len(a.Admins)-a.K+w.liars(a) {
			return false
		}
		if e == w.oracle.known() {
			return true
		}
		if !saved && !w.mayAdopt(e, signers) {
			return false
		}
	}
}

// mayAdopt reports whether an entry can still get its votes, from its own or those on a motion.
// An admin whom it retires cannot sign the motion, and cannot go back to it after a vote in a later term.
func (w *world) mayAdopt(e *entry, signers []*admin) bool {
	helps := func(a *admin) bool {
		return !e.voted(a) && (slices.Contains(signers, a) || a.Record.Top().Term <= e.Header.Slot.Term)
	}
	return len(e.voters)+len(filter(w.present(e.Judges()), helps)) >= e.Judges().K
}

// passedBy returns the entries that may be saved, and that conflict with the accepted log.
func (w *world) passedBy(base *entry) []*entry {
	o, known := &w.oracle, w.oracle.known()
	return filter(o.order, func(e *entry) bool {
		rival := !e.extends(known) && !o.accepted(e) && !o.void(e) && !e.Header.Reseat
		if !rival || !w.holds(e) {
			return false
		}
		return w.held(e).Saved || e.Header.Slot.Compare(known.Header.Slot) > 0 && w.mayGather(e, base, 0)
	})
}

// untraceable reports whether no survivor has the accepted entries that tell if one of e's changes has landed.
func (w *world) untraceable(e *entry) bool {
	return slices.ContainsFunc(e.Changes, func(c roster.Change) bool {
		return !c.OnlyRemoves() && !slices.ContainsFunc(w.members(), func(n *node) bool {
			return n.ledger().Fate(c.ID(), c.Base, n.view.Head) != chain.Unknown
		})
	})
}

// reorders reports whether an unsaved entry up to base holds a new change, and lacks
// one that may be saved in an entry which the log has passed by.
func (w *world) reorders(base *entry) bool {
	known, passed := w.oracle.known(), w.passedBy(base)
	for e := base; e != known && !w.held(e).Saved; e = e.parent {
		for _, old := range passed {
			isNew := func(id wire.Hash) bool { return !slices.Contains(old.IDs, id) }
			for i, id := range old.IDs {
				if !old.Changes[i].OnlyRemoves() && !e.follows(id) && slices.ContainsFunc(e.IDs, isNew) && !slices.Contains(old.Header.Lists, e.Hash) {
					return true
				}
			}
		}
	}
	return false
}

// follows reports whether an entry or one of its ancestors holds a change.
func (e *entry) follows(change wire.Hash) bool {
	return e != nil && (slices.Contains(e.IDs, change) || e.parent.follows(change))
}

// maySave reports whether an entry may be saved, for all that the admins after base can tell.
func (w *world) maySave(e, base *entry) bool {
	for ; e != w.oracle.known(); e = e.parent {
		if !w.mayGather(e, base, w.liars(e.Judges())) {
			return false
		} else if e.Header.Motion() {
			break
		}
	}
	return true
}

// mayGather reports whether the admins who do not deny an entry, and some liars, are a quorum for it.
func (w *world) mayGather(e, base *entry, liars int) bool {
	votes, caught := 0, 0
	for _, a := range filter(w.admins, func(a *admin) bool { return e.Judges().IsAdmin(a.key()) }) {
		asked := a.present() && base.roster.Authority().IsAdmin(a.key())
		if (!asked || e.voted(a)) && !w.ruledOut(a.key(), e) {
			votes++
		} else if held := w.held(e); held != nil && held.Voted(a.key()) {
			caught++
		}
	}
	return votes+max(liars, caught) >= e.Needs()
}

// ruledOut reports whether an admin has left a vote that only a liar would have cast along with one for e.
func (w *world) ruledOut(admin wire.Key, e *entry) bool {
	return slices.ContainsFunc(w.members()[0].ledger().Nodes(), func(n *chain.Node) bool {
		i := slices.IndexFunc(n.Votes, func(v chain.Vote) bool { return v.Admin == admin })
		switch h := &n.Header; {
		case i < 0 || w.oracle.entries[n.Hash].extends(e):
			return false
		case h.Slot.Compare(e.Header.Slot) <= 0:
			return chain.Conflict(h, &e.Header) != ""
		case h.Motion() && n.Roster != nil && e.extends(w.oracle.known()) && !e.Header.Motion() && !slices.Contains(h.Drops, e.Hash):
			return true
		}
		return chain.Conflict(&e.Header, &n.Header) != "" || slices.ContainsFunc(n.Votes[i].Denied, func(drop wire.Hash) bool {
			return drop == e.Hash || !e.Header.Motion() && slices.Contains(e.IDs, drop)
		})
	})
}
