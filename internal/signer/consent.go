package signer

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// approvedByOwner lets through only what the owner approved, what is already
// saved, and what a complete removal order backs.
func (s *Session) approvedByOwner(c *candidate) error {
	if err := s.approves(c.Changes, c.ids, nil, c.parent); err != nil {
		return err
	}
	switch h := &c.Header; {
	case h.Recall:
		return nil
	case h.Confirms():
		return s.consents(c.parent)
	case h.Reseat:
		return s.consentsToMotion(c.parent, c.Changes, c.ids)
	}
	return s.verdicts(c.Header.Convicts, c.parent, c.Changes)
}

// approves checks the changes of one entry. Later ones, in a motion that adopts it, may undo them.
func (s *Session) approves(changes []roster.Change, ids []wire.Hash, later []roster.Change, parent *chain.Node) error {
	for i, id := range ids {
		change := &changes[i]
		if !s.allowed(change, id) && !s.undone(change, append(slices.Clip(changes[i+1:]), later...), parent.Roster) {
			return fmt.Errorf("%w: change %s", ErrUnapproved, ID(change).Short())
		}
		// A removal does no harm twice.
		if fate := s.l.Fate(id, change.Base, parent.Hash); fate == chain.Landed || (fate == chain.Unknown && !change.OnlyRemoves()) {
			return fmt.Errorf("%w: change %s may be in the log already", wire.ErrReplayed, ID(change).Short())
		}
	}
	return nil
}

// consents checks that the owner wants all that a held motion would bring into the log.
func (s *Session) consents(motion *chain.Node) error {
	parent := s.l.Node(motion.Header.Parent)
	return cmp.Or(s.approves(motion.Changes, motion.IDs, nil, parent), s.consentsToMotion(parent, motion.Changes, motion.IDs))
}

func (s *Session) consentsToMotion(parent *chain.Node, changes []roster.Change, ids []wire.Hash) error {
	approved := slices.ContainsFunc(ids, s.reseats) ||
		slices.ContainsFunc(s.adopted(parent), func(n *chain.Node) bool { return slices.ContainsFunc(n.IDs, s.reseats) })
	if after, _ := parent.Roster.Apply(changes...); !approved && (!s.keepsVouchers(after) || !s.leftOver()) {
		return fmt.Errorf("%w: a reseat", ErrUnapproved)
	}
	return s.consentsToAdopt(parent, changes)
}

// consentsToAdopt checks the unsaved entries up to parent, for which a vote on a motion counts too.
func (s *Session) consentsToAdopt(parent *chain.Node, later []roster.Change) error {
	for _, n := range s.adopted(parent) {
		if err := s.adopts(n, later); err != nil {
			return fmt.Errorf("%w: a reseat must follow the entry in slot %v, which may have been sealed (%s)", ErrUndroppable, n.Header.Slot, err.Error())
		}
	}
	return nil
}

func (s *Session) adopts(n *chain.Node, later []roster.Change) error {
	parent := s.l.Node(n.Header.Parent)
	return cmp.Or(s.approves(n.Changes, n.IDs, later, parent), s.verdicts(n.Header.Convicts, parent, n.Changes))
}

// verdicts checks that each convict is either retired by changes, or pardoned by the owner.
func (s *Session) verdicts(convicts []wire.Key, parent *chain.Node, changes []roster.Change) error {
	if len(convicts) == 0 {
		return nil
	}
	after, _ := parent.Roster.Apply(changes...)
	for _, key := range convicts {
		if after.Authority().IsAdmin(key) && !slices.Contains(s.Record.Pardons, s.pardonID(key)) {
			return s.errFrozen()
		}
	}
	return nil
}

// pardonID names the pardon of an admin. It changes with every authority entry,
// such as a thaw, so an approval never outlives the freeze that it was for.
func (b *board) pardonID(admin wire.Key) wire.Hash {
	last := b.head.Header.Authority.Hash
	if b.head.Header.IsAuthority() {
		last = b.head.Hash
	}
	return wire.Digest("pardon/1", [2]wire.Hash{last, wire.Hash(admin)})
}

func (s *Session) allowed(c *roster.Change, id wire.Hash) bool {
	if _, ok := s.approved[id]; ok || (s.held[id] != nil && s.held[id].saved) {
		return true
	}
	return s.names.of(c, id).removal && every(c.Remove, func(key wire.Key) bool { return s.doomed(key) || removed(s.head.Roster, key) })
}

func (s *Session) reseats(id wire.Hash) bool { return s.approved[id].Reseat }

// undone reports whether one of some later changes cancels c, and is allowed itself.
func (s *Session) undone(c *roster.Change, later []roster.Change, before *roster.Roster) bool {
	return slices.ContainsFunc(later, func(u roster.Change) bool { return undoes(before, &u, c) && s.allowed(&u, u.ID()) })
}

func undoes(before *roster.Roster, u, c *roster.Change) bool {
	return reversible(c) && u.Base == c.Base && u.Nonce == undoNonce(c.ID()) && intent(*u) == intent(Undo(before, c))
}

func (s *Session) errUndroppable(c *roster.Change) error {
	return fmt.Errorf("%w: change %s is in the way, and may have been saved somewhere", ErrUndroppable, ID(c).Short())
}

// unsigned reports whether any of some keys has neither this admin's signature nor a quorum's against it.
func (s *Session) unsigned(keys []wire.Key) bool {
	return !every(keys, func(key wire.Key) bool { return s.ordered()[key] || removed(s.head.Roster, key) })
}

// signedRemovals returns the unlogged keys whose removal this admin has signed.
func (s *Session) signedRemovals() []wire.Key {
	var keys []wire.Key
	for _, o := range s.Record.Orders {
		keys = append(keys, o.Keys...)
	}
	for _, r := range s.removals() {
		if slices.Contains(r.Signers, s.self) {
			keys = append(keys, r.Key)
		}
	}
	return keys
}
