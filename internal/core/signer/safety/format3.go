package safety

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// holdsWithdrawals is the voter's part of W1: an entry that lowers the quorum holds the withdrawals that its voters had heard,
// and not only its proposer. A motion is left alone, since its voters cannot simply draft it again (R3).
func (s *Signer) holdsWithdrawals(c *candidate) error {
	if c.Header.Reseat || len(s.Ledger.Withdrawals()) == 0 {
		return nil
	}
	after, _ := c.parent.Roster.Apply(c.Changes...)
	if keys := s.Ledger.Unstruck(&c.Header, &c.Body, c.parent.Roster.Authority(), after.Authority()); len(keys) > 0 {
		return fmt.Errorf("%w: with a quorum of %d, signatures against %s that have been taken back since this was proposed could cut it off for good",
			ErrUnforeseen, after.Authority().K, after.Label(keys[0]))
	}
	return nil
}

// namesWaitingRemovals refuses a change of admins that fails to hand over a removal which this admin has signed.
func (s *Signer) namesWaitingRemovals(c *candidate) error {
	after, _ := c.parent.Roster.Apply(c.Changes...)
	named := c.Handover
	if after.Format() > 1 && !after.Authority().IsAdmin(s.Self) {
		named = lists.Among(named, signedBy(c.Signed, s.Self))
	}
	omitted := slices.Concat(lists.Without(s.SignedRemovals(), named), lists.Without(c.parent.HandedOver(), c.Handover))
	left := lists.Filter(omitted, func(key wire.Key) bool { return !Removed(after, key) })
	if len(left) > 0 && !after.Authority().SameAdmins(c.parent.Roster.Authority()) {
		return fmt.Errorf("%w: it omits the removal of %s", ErrHandover, left[0].Short())
	}
	return nil
}

func signedBy(orders []chain.Order, admin wire.Key) (keys []wire.Key) {
	for _, o := range orders {
		if o.SignedBy(admin) {
			keys = append(keys, o.Keys...)
		}
	}
	return keys
}

// signDate says that a device at this head was given the admin's signature against some keys.
func (s *Signer) signDate(keys []wire.Key) error {
	l := s.Ledger
	if s.Head.Header.Format != chain.HeardFormat {
		return nil
	}
	date, err := chain.SignWithdrawal(l.Scope(), s.key, l.Date(keys))
	if err != nil {
		return KeyError{err}
	}
	_, _ = s.send(l, chain.Bundle{Withdrawals: []chain.Withdrawal{date}}) // an earlier date stands, and a removal needs none
	s.Record.Dates = append(s.Record.Dates, date)
	return nil
}

// signOrderApart signs the order of a vote once more, if the vote names others' withdrawals of something else in its entry.
// Its own signature on the order names them too, takes the place of the admin's earlier one, and would
// count with none that those admins gave before. Devices keep this one instead, since it names fewer.
func (s *Signer) signOrderApart(keys []wire.Key, v chain.Vote) error {
	own := v.Heard.Of(s.Self)
	if own == 0 || s.Record.Authority != nil || lists.Every(keys, s.Ledger.Barred) {
		return nil
	}
	onKeys := s.Ledger.HeardOn(s.Self, keys, nil)
	heard := lists.Filter(v.Heard, func(word chain.Serial) bool { return word.Admin == s.Self || onKeys.Of(word.Admin) > 0 })
	if len(heard) == len(v.Heard) {
		return nil
	}
	order, err := chain.SignOrder(s.Ledger.Scope(), s.key, keys, heard...)
	if err != nil {
		return KeyError{err}
	}
	_, _ = s.send(s.Ledger, chain.Bundle{Orders: []chain.Order{order}}) // the record offers it again
	s.Record.Orders = append(s.Record.Orders, order)
	return nil
}
