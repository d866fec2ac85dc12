package safety

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// consent is what follows from the owner's approvals.
type consent struct {
	ids         []wire.Hash             // of the changes in Record.Approved
	approved    map[wire.Hash]*Approval // those that may be signed now
	unwanted    map[wire.Key]bool       // the keys that those remove
	asked       map[wire.Hash]bool      // those that the owner approved in this sitting
	wantsReseat bool                    // one of them is a reseat
	seating     []wire.Hash             // the id of the Seating, if that is approved without being asked for
}

// ID returns the id by which admins know a change. A removal is known by its
// keys, as its order is, so admins who each propose it approve the same thing.
func ID(c *roster.Change) wire.Hash {
	if c.OnlyRemoves() {
		return chain.RemovalID(slices.SortedFunc(slices.Values(c.Remove), wire.Key.Compare))
	}
	return c.ID()
}

// Approve records the owner's approval of some changes and pardons. It signs nothing.
func (s *Signer) Approve(approvals []Approval, pardons []wire.Hash) {
	decided := slices.Clone(pardons)
	for _, a := range approvals {
		id := a.Change.ID()
		s.asked[id] = true
		s.supersede(&a.Change, id)
		if i := slices.Index(s.ids, id); i < 0 {
			s.ids, s.Record.Approved = append(s.ids, id), append(s.Record.Approved, a)
		} else if a.Reseat {
			s.Record.Approved[i].Reseat = true
		}
		decided = append(decided, ID(&a.Change))
		s.renew(&a.Change, id)
	}
	for _, id := range pardons {
		s.renew(&roster.Change{}, id)
	}
	s.Record.undecide(decided...)
	s.Record.Pardons = append(s.Record.Pardons, pardons...)
	s.readConsent()
}

// supersede forgets the earlier approvals of a removal that a quorum has turned down, so that a new proposal goes in their place.
func (s *Signer) supersede(c *roster.Change, id wire.Hash) {
	if !c.OnlyRemoves() || !slices.ContainsFunc(c.Remove, s.Overruled) {
		return
	}
	s.Record.Approved = lists.Filter(s.Record.Approved, func(a Approval) bool { return ID(&a.Change) != ID(c) || a.Change.ID() == id })
	s.listApprovals()
}

// HasApproved reports whether the owner has approved a change, even if that has lapsed.
func (s *Signer) HasApproved(id wire.Hash) bool { return slices.Contains(s.ids, id) }

func (s *Signer) listApprovals() {
	s.ids = nil
	for i := range s.Record.Approved {
		s.ids = append(s.ids, s.Record.Approved[i].Change.ID())
	}
}

func (s *Signer) readConsent() {
	s.approved, s.unwanted = make(map[wire.Hash]*Approval, len(s.ids)), map[wire.Key]bool{}
	s.wantsReseat = false
	for i, id := range s.ids {
		a := &s.Record.Approved[i]
		if Repeats(s.Head.Roster, &a.Change) {
			continue
		}
		// A change older than the history in hand may have landed unseen, and must not land twice.
		lapsed := s.TurnedDown(id) && (!s.asked[id] || !s.PerhapsTurnedDown(id)) || s.givenUnderMore(&a.Change, id)
		open := s.Ledger.Fate(id, a.Change.Base, s.Head.Hash) == chain.Absent && !lapsed
		if open || a.Change.OnlyRemoves() {
			s.approved[id], s.wantsReseat = a, s.wantsReseat || a.Reseat
			for _, key := range a.Change.Remove {
				s.unwanted[key] = true
			}
		}
	}
	s.seating = nil
	if c, due := s.Seating(); due && !s.PutOff(&c) && s.approved[c.ID()] == nil && !s.Record.Rejects(c.ID()) {
		s.approved[c.ID()], s.seating = &Approval{Change: c}, []wire.Hash{c.ID()}
	}
}

// Seating returns the change that finishes a change of admins, if one is due: it seats successors, and lets a quorum
// that growth has raised fall back. A quorum has decided that already, so it needs nobody's approval unless it is PutOff.
func (v *View) Seating() (c roster.Change, due bool) {
	a := v.Head.Roster.Authority()
	c, due = roster.Change{Base: v.Head.AdminsEntry().Position, Seat: true}, len(a.Incoming) > 0 || v.raised(a)
	open := func(c *roster.Change) bool { return v.Ledger.Fate(c.ID(), c.Base, v.Head.Hash) == chain.Absent }
	if !due || open(&c) {
		return c, due
	}
	for _, n := range v.Nodes {
		if i := slices.IndexFunc(n.Changes, func(held roster.Change) bool { return held.Seat && v.PutOff(&held) && open(&held) }); i >= 0 {
			return n.Changes[i], true
		}
	}
	return roster.Change{Base: v.Head.Header.Position, Seat: true}, true
}

// PutOff reports whether a change is a seating that the admins have rejected, or one under a new id because the first is too old to sign.
func (v *View) PutOff(c *roster.Change) bool {
	return c.Seat && (c.Base > v.Head.AdminsEntry().Position || v.TurnedDown(c.ID()) || v.Disowned(c.ID()))
}

// raised reports whether the last change of admins took the quorum up, and beyond what anyone asked for (A5).
func (v *View) raised(a *roster.Authority) bool {
	if a.K <= a.AskedK() || v.Head.Roster.Format() < 2 {
		return false
	}
	for _, before := range v.Ledger.Predecessors() {
		return a.K > before.Authority.K
	}
	return false
}

// Approvals yields those that may be signed now, oldest first, each with its change's own id.
func (s *Signer) Approvals() iter.Seq2[wire.Hash, *Approval] {
	return func(yield func(wire.Hash, *Approval) bool) {
		for _, id := range slices.Concat(s.seating, s.ids) {
			if a := s.approved[id]; a != nil && !yield(id, a) {
				return
			}
		}
	}
}

// Allowed reports whether the admin may sign a change: a quorum has, its owner approved it, or it removes only keys that are Doomed or gone.
func (s *Signer) Allowed(c *roster.Change, id wire.Hash) bool {
	if s.signedByQuorum(id) || s.approved[id] != nil {
		return true
	}
	return c.OnlyRemoves() && lists.Every(c.Remove, func(key wire.Key) bool { return s.Doomed(key) || Removed(s.Head.Roster, key) })
}

// Doomed reports whether a key's removal is approved by the owner, or ordered by a quorum.
func (s *Signer) Doomed(key wire.Key) bool {
	_, ordered := slices.BinarySearchFunc(s.Unlogged, key, wire.Key.Compare)
	return ordered || s.unwanted[key]
}

// Reseats reports whether the owner approved a change as a reseat.
func (s *Signer) Reseats(id wire.Hash) bool { return s.approved[id] != nil && s.approved[id].Reseat }

// approvedByOwner lets through only what is Allowed.
func (s *Signer) approvedByOwner(c *candidate) error {
	if err := s.approves(c.Changes, c.ids, c.parent); err != nil {
		return err
	}
	switch h := &c.Header; {
	case h.Recall:
		return nil
	case h.Confirms():
		return s.Consents(c.parent)
	case h.Reseat:
		return s.consentsToMotion(c.parent, c.Changes, c.ids)
	}
	return s.verdicts(c.Header.Convicts, c.parent, c.Changes)
}

// approves checks the changes of one entry.
func (s *Signer) approves(changes []roster.Change, ids []wire.Hash, parent *chain.Node) error {
	inert := Inert(changes)
	for i, id := range ids {
		change, allowed := &changes[i], s.Allowed
		if inert[i] {
			allowed = s.mayLogInert
		}
		if !allowed(change, id) {
			return fmt.Errorf("%w: change %s", ErrUnapproved, ID(change).Short())
		}
		// A removal does no harm twice.
		if fate := s.Ledger.Fate(id, change.Base, parent.Hash); fate == chain.Landed || (fate == chain.Unknown && !change.OnlyRemoves()) {
			return fmt.Errorf("%w: change %s may be in the log already", wire.ErrReplayed, ID(change).Short())
		}
	}
	return nil
}

// Consents checks that the owner wants all that a held motion would bring into the log.
func (s *Signer) Consents(motion *chain.Node) error {
	parent := s.Parent(motion)
	return cmp.Or(s.approves(motion.Changes, motion.IDs, parent), s.consentsToMotion(parent, motion.Changes, motion.IDs))
}

func (s *Signer) consentsToMotion(parent *chain.Node, changes []roster.Change, ids []wire.Hash) error {
	approved := slices.ContainsFunc(ids, s.Reseats) ||
		slices.ContainsFunc(s.Adopts(parent), func(n *chain.Node) bool { return slices.ContainsFunc(n.IDs, s.Reseats) })
	if after, _ := parent.Roster.Apply(changes...); !approved && (!s.KeepsVouchers(after) || !s.LeftOver()) {
		return fmt.Errorf("%w: a reseat", ErrUnapproved)
	}
	return s.ConsentsToAdopt(parent)
}

// ConsentsToAdopt checks the unsaved entries up to parent, for which a vote on a motion counts too.
func (s *Signer) ConsentsToAdopt(parent *chain.Node) error {
	for _, n := range s.Adopts(parent) {
		if err := s.MayAdopt(n); err != nil {
			return fmt.Errorf("%w: a reseat must follow the entry in slot %v, which may have been sealed (%s)", ErrUndroppable, n.Header.Slot, err.Error())
		}
	}
	return nil
}

// MayAdopt checks one such entry.
func (s *Signer) MayAdopt(n *chain.Node) error {
	parent := s.Parent(n)
	return cmp.Or(s.approves(n.Changes, n.IDs, parent), s.verdicts(n.Header.Convicts, parent, n.Changes))
}

// pardonsIn returns the ids of the pardons that a candidate holds.
func (s *Signer) pardonsIn(c *candidate) (ids []wire.Hash) {
	if len(c.Header.Convicts) == 0 {
		return nil
	}
	after, _ := c.parent.Roster.Apply(c.Changes...)
	for _, key := range lists.Filter(c.Header.Convicts, after.Authority().IsAdmin) {
		ids = append(ids, s.Ledger.PardonID(key))
	}
	return ids
}

// verdicts checks that each convict is either retired by changes, or pardoned by the owner.
func (s *Signer) verdicts(convicts []wire.Key, parent *chain.Node, changes []roster.Change) error {
	if len(convicts) == 0 {
		return nil
	}
	after, _ := parent.Roster.Apply(changes...)
	for _, key := range convicts {
		if after.Authority().IsAdmin(key) && !slices.Contains(s.Record.Pardons, s.Ledger.PardonID(key)) {
			return s.errFrozen()
		}
	}
	return nil
}
