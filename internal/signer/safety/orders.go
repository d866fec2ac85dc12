package safety

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"qmesh/internal/chain"
	"qmesh/internal/lists"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// ErrOwnRetirement is the ErrRetiring of an admin who is Retiring.
var ErrOwnRetirement = fmt.Errorf("%w: this key voted for its own retirement, so it signs no new removal", ErrRetiring)

// orders is what follows from an admin's signatures on removals.
type orders struct {
	ordered  func() map[wire.Key]bool // the keys that this admin or a quorum has signed against
	retiring bool
}

func (s *Signer) readOrders() {
	s.ordered = sync.OnceValue(func() map[wire.Key]bool { return lists.Set(slices.Concat(s.SignedRemovals(), s.Unlogged)) })
	s.retiring = slices.ContainsFunc(s.Nodes, func(n *chain.Node) bool {
		retires := n.Roster != nil && !n.Roster.Authority().IsAdmin(s.Self)
		return retires && s.Record.Voted(n.Hash) && (s.Extends(s.Tip, n) || s.Line(n) != nil)
	})
}

// Retiring reports whether the admin has voted for its own retirement, in an entry that could be accepted.
func (s *Signer) Retiring() bool { return s.retiring }

// SignOrders signs the order for each approved removal that lacks this admin's signature.
// An admin who is Retiring does so only for a reseat, whose motion may have to adopt the removal.
func (s *Signer) SignOrders(reseating bool) error {
	signed := len(s.Record.Orders)
	defer func() {
		if len(s.Record.Orders) > signed {
			s.read(s.Ledger)
		}
	}()
	for _, a := range s.Approvals() {
		if !s.Unsigned(a.Change.Remove) {
			continue
		}
		if s.retiring && !reseating {
			return ErrOwnRetirement
		}
		order, err := chain.SignOrder(s.Ledger.Scope(), s.key, a.Change.Remove)
		if err != nil {
			return KeyError{err}
		}
		if _, err := s.send(s.Ledger, chain.Bundle{Orders: []chain.Order{order}}); err != nil {
			return err
		}
		s.Record.Orders = append(s.Record.Orders, order)
		maps.Copy(s.ordered(), lists.Set(order.Keys))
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
	for _, r := range s.Removals() {
		if slices.Contains(r.Signers, s.Self) {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// handsOver keeps a change of admins from stranding a removal order.
func (s *Signer) handsOver(c *candidate) error {
	var removes []wire.Key
	admins := false
	for i := range c.Changes {
		removes, admins = append(removes, c.Changes[i].Remove...), admins || TouchesAdmins(&c.Changes[i])
	}
	// An opener may need this vote to get the retirement itself saved. At worst
	// its order ends up outdated, and the next admins complete it.
	if s.retiring && s.Unsigned(removes) && !c.Header.Opener() {
		return ErrOwnRetirement
	}
	if c.Header.Motion() && slices.ContainsFunc(s.Adopts(c.parent), func(n *chain.Node) bool { return s.Unsigned(n.Removes) }) {
		return fmt.Errorf("%w: it adopts a removal whose order this key has not signed", ErrUnapproved)
	}
	if !admins {
		return nil
	}
	after, _ := c.parent.Roster.Apply(c.Changes...)
	left := lists.Filter(lists.Without(s.SignedRemovals(), c.Handover), func(key wire.Key) bool { return !Removed(after, key) })
	if len(left) > 0 && !after.Authority().SameAdmins(c.parent.Roster.Authority()) {
		return fmt.Errorf("%w: it omits the removal of %s", ErrHandover, left[0].Short())
	}
	return nil
}

// TouchesAdmins reports whether a change may alter the admins or their quorum.
func TouchesAdmins(c *roster.Change) bool {
	return len(c.AddAdmins)+len(c.DropAdmins) > 0 || c.Quorum != nil
}

// Removed reports whether a roster has removed all of some keys.
func Removed(r *roster.Roster, keys ...wire.Key) bool {
	return lists.Every(keys, func(key wire.Key) bool {
		_, gone := r.Removed(key)
		return gone
	})
}
