package safety

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// orders is what follows from an admin's signatures on removals.
type orders struct {
	ordered  func() map[wire.Key]bool // the keys that this admin or a quorum has signed against
	foreseen []wire.Key               // Record.Foreseen, before the record forgot the change of admins that has landed
}

func (s *Signer) readOrders() {
	s.ordered = sync.OnceValue(func() map[wire.Key]bool { return lists.Set(slices.Concat(s.SignedRemovals(), s.Unlogged)) })
}

// SignOrders signs any withdrawal that is due, and then the order for each approved removal that lacks this admin's signature.
func (s *Signer) SignOrders() error {
	if err := s.signWords(); err != nil {
		return err
	}
	if err := s.voteAgain(); err != nil {
		return err
	}
	if err := s.nameNewAuthority(); err != nil {
		return err
	}
	signed := len(s.Record.Orders)
	defer func() {
		if len(s.Record.Orders) > signed {
			s.read(s.Ledger)
		}
	}()
	for _, a := range s.Approvals() {
		if !s.Unsigned(a.Change.Remove) && !s.unnamed(&a.Change) {
			continue
		}
		if err := s.signOrder(a.Change.Remove); err != nil {
			return err
		}
		maps.Copy(s.ordered(), lists.Set(a.Change.Remove))
	}
	return nil
}

// heldBack reports whether one of the admin's orders names no authority, and may have been signed under a larger quorum than a ledger knows.
// An earlier release signed it. That ledger could bar a device on too few signatures, so it gets none unless the owner asks for the removal there.
func (s *Signer) heldBack(l *chain.Ledger, o chain.Order) bool {
	return !o.Named() && Above(s.Record.Seen, l.Head().Header.Slot) && !lists.Every(o.Keys, l.Barred)
}

// HoldsBack reports whether the admin has signed against any of some keys, and hands that to this device only if its owner asks.
func (s *Signer) HoldsBack(keys []wire.Key) bool {
	return slices.ContainsFunc(s.Record.Orders, func(o chain.Order) bool {
		return s.heldBack(s.Ledger, o) && len(lists.Among(keys, o.Keys)) > 0
	})
}

// askedRemovals returns the keys whose removal the owner has approved in this sitting.
func (s *Signer) askedRemovals() (keys []wire.Key) {
	for id, a := range s.Approvals() {
		if s.asked[id] {
			keys = append(keys, a.Change.Remove...)
		}
	}
	return keys
}

// unnamed reports whether this admin has signed an open removal only as part of a wider one. The others find its id by its own order.
func (s *Signer) unnamed(c *roster.Change) bool {
	if !c.OnlyRemoves() || lists.Every(c.Remove, s.Ledger.Barred) {
		return false
	}
	left := c.Remove
	for _, o := range s.Record.Orders {
		if len(lists.Without(o.Keys, c.Remove)) == 0 {
			left = lists.Without(left, o.Keys)
		}
	}
	return len(left) > 0
}

// signOrder signs against some keys. What a signature says of withdrawals
// holds for all its keys, so those on which the admin has heard different things are signed apart.
func (s *Signer) signOrder(keys []wire.Key) error {
	at, before := removal.ApprovalTime(s.Now), len(s.Record.Orders)
	if err := s.signOrderAt(keys, at, ""); err != nil {
		return err
	}
	for _, key := range s.suspendedTogether(s.Record.Orders[before:]) {
		if err := s.signOrderAt([]wire.Key{key}, at, ""); err != nil {
			return err
		}
	}
	return nil
}

// suspendedTogether returns the keys that some of the admin's orders may suspend, and that share their order with others. Each gets
// one of its own too. A word against another key takes back the whole list, and can arrive long before the order for the rest.
func (s *Signer) suspendedTogether(orders []chain.Order) (keys []wire.Key) {
	for _, o := range orders {
		if len(o.Keys) > 1 && !o.Sigs[0].Delegated() {
			keys = append(keys, lists.Filter(o.Keys, func(key wire.Key) bool { return s.Head.Roster.MaySuspend(key) && !s.Ledger.Barred(key) })...)
		}
	}
	return lists.SortedSet(keys)[:min(len(keys), s.Head.Roster.Quarantine().Most)]
}

// signOrderAt takes the reason of a delegate's change, if the record may not hold that.
func (s *Signer) signOrderAt(keys []wire.Key, at uint32, delegated string) error {
	if s.retired() {
		return fmt.Errorf("%w: key %s cannot sign a removal order", chain.ErrNotAdmin, s.Self.Short())
	}
	l := s.Ledger
	if l.Disqualified(s.Self) {
		return fmt.Errorf("%w: this key has signed twice, so it signs no removal until it is pardoned", ErrFrozen)
	}
	groups := map[string][]wire.Key{}
	for _, key := range keys {
		heard := string(wire.Encode(s.heardOn([]wire.Key{key})))
		groups[heard] = append(groups[heard], key)
	}
	for _, heard := range slices.Sorted(maps.Keys(groups)) {
		order, err := s.sign(groups[heard], at, cmp.Or(s.reasonFor(groups[heard]), delegated))
		if err != nil {
			return KeyError{err}
		}
		if _, err := s.send(l, chain.Bundle{Orders: []chain.Order{order}}); err != nil && !errors.Is(err, wire.ErrReplayed) {
			return err
		}
		s.Record.Orders = append(s.Record.Orders, order)
	}
	return nil
}

// Unsigned reports whether any of some keys has neither this admin's signature nor a quorum's against it.
func (s *Signer) Unsigned(keys []wire.Key) bool {
	return !lists.Every(keys, func(key wire.Key) bool { return s.ordered()[key] || Removed(s.Head.Roster, key) })
}

// SignedRemovals returns the unlogged keys whose removal this admin has signed.
func (s *Signer) SignedRemovals() []wire.Key {
	var keys []wire.Key
	for _, o := range s.Record.Orders {
		keys = append(keys, o.Keys...)
	}
	for _, o := range s.ownOrders() {
		keys = append(keys, lists.Filter(o.Keys, func(key wire.Key) bool { return !Removed(s.Head.Roster, key) })...)
	}
	return keys
}

// adoptsSignedRemovals has a motion wait for this admin's order against each key that it adopts the removal of.
func (s *Signer) adoptsSignedRemovals(c *candidate) error {
	if c.Header.Motion() && slices.ContainsFunc(s.Adopts(c.parent), func(n *chain.Node) bool { return s.Unsigned(n.Removes) }) {
		return fmt.Errorf("%w: it adopts a removal whose order this key has not signed", ErrUnapproved)
	}
	return nil
}

// Foresee records that the owner has been shown that a change of admins completes the removal of some keys.
func (s *Signer) Foresee(keys []wire.Key) {
	s.Record.Foreseen = append(s.Record.Foreseen, lists.Without(keys, s.Record.Foreseen)...)
}

// completesNothingUnseen keeps a lower quorum from cutting off a device that the owner has not been
// told of. A change that is saved will land anyway, and a confirmation adds nothing to its motion.
func (s *Signer) completesNothingUnseen(c *candidate) error {
	undecided := false
	for i, id := range c.ids {
		undecided = undecided || c.Changes[i].TouchesAdmins() && !s.IsSaved(id)
	}
	if !undecided {
		return nil
	}
	after, _ := c.parent.Roster.Apply(c.Changes...)
	for _, key := range lists.Without(s.Ledger.CompletedUnder(after.Authority()), s.Record.Foreseen) {
		// A removal in an unsaved entry ahead is no warning: the owner need not have seen that entry.
		if !s.Doomed(key) && !Removed(s.Tip.Roster, key) && !slices.Contains(c.removes(), key) {
			return fmt.Errorf("%w: with a quorum of %d, the signatures against %s would cut it off for good",
				ErrUnforeseen, after.Authority().K, after.Label(key))
		}
	}
	return nil
}

// Removed reports whether a roster has removed all of some keys.
func Removed(r *roster.Roster, keys ...wire.Key) bool {
	return lists.Every(keys, func(key wire.Key) bool {
		_, gone := r.Removed(key)
		return gone
	})
}
