package signer

import (
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// An Exception is an item that waits, and that its owner must approve by its id.
type Exception struct {
	Item
	// Why is a clause that gives the reason.
	Why string
	// Open means that it still wants the owner's decision.
	Open bool
}

// Routine returns what approving all that waits covers, and what that leaves out and the owner is to be told of.
func (s *Session) Routine() (covered []Item, exceptions []Exception) {
	return s.routine(func(Item) bool { return true })
}

// RoutineRemovals is Routine for the Urgent items alone. It does not work through the others.
func (s *Session) RoutineRemovals() (covered []Item, exceptions []Exception) {
	return s.routine(func(item Item) bool { return item.Urgent(s.Ledger) })
}

// Urgent reports whether an item would cut off a device that still has its access. Every tool shows and signs those first.
func (i Item) Urgent(l *chain.Ledger) bool {
	return slices.ContainsFunc(i.Change().Remove, i.WouldCutOff(l))
}

// routine judges the items that are asked about. It takes each of the others to be approved in its turn.
func (s *Session) routine(asked func(Item) bool) (covered []Item, exceptions []Exception) {
	sit := s.Survey()
	conflicts, ahead := Conflicts(s.Ledger, sit.Waiting, lists.Filter(sit.Waiting, asked)), s.approvedItems()
	retirements := lists.Filter(sit.Waiting, Item.retires)
	for _, item := range sit.Waiting {
		if !asked(item) {
			if item.competes() && !item.Approved && !item.Settled() {
				ahead = append(ahead, item)
			}
			continue
		}
		if item.Stage == Saved || item.Rejected && item.Order == nil {
			continue
		}
		e := Exception{Item: item, Why: s.suspect(item, sit.Convicted)}
		if backers := s.onlyRetiring(item, sit.Convicted, retirements); e.Why == "" && len(backers) > 0 {
			e.Why, e.Open = "it is signed only by "+list(backers)+", whose retirement is proposed", true
		}
		if e.Why == "" && item.Rejected {
			e.Why, e.Open = "you have rejected that removal, and it still waits", s.proposedSinceRejection(item)
		}
		if e.Why == "" && s.rules.HoldsBack(item.CutsOff(s.Ledger)) {
			e.Why, e.Open = "you signed it at a device that is further on, and this one may know too small a quorum", true
		}
		if spared := lists.Filter(item.CutsOff(s.Ledger), s.spared); e.Why == "" && !item.Approved && len(spared) > 0 {
			e.Why = fmt.Sprintf("it removes %s, and you have rejected that", DeviceName(s.Head.Roster, spared[0]))
			e.Open = s.proposedSinceRejection(item)
		}
		if e.Why == "" && !item.Approved {
			if err := s.clash(item, ahead, conflicts[item.id]); err != nil {
				e.Why, e.Open = err.Error(), true
			}
		}
		switch {
		case e.Why != "":
			exceptions = append(exceptions, e)
		case item.Approved || item.Settled():
			covered = append(covered, item)
		default:
			covered, ahead = append(covered, item), append(ahead, item)
		}
	}
	return covered, exceptions
}

// suspect says what is wrong with the backing of an item, if anything is.
func (s *Session) suspect(item Item, convicted []string) string {
	c, signers := item.Change(), item.signers()
	open := item.Order != nil && !item.Order.Complete
	switch {
	case len(signers) > 0 && len(lists.Without(signers, convicted)) == 0 && !item.Ordered():
		return "only a convicted admin has signed it"
	case s.orphaned(s.held[item.id]):
		return "only admins who have retired have signed it"
	case c.Warrant != nil && !item.Settled():
		return "it is in a delegate's name, and the agents have not approved it"
	case s.PutOff(&c) && !item.Approved:
		return "the admins have put this seating off"
	case open && c.Format == 0 && len(c.Remove) > 0 && len(lists.Filter(c.Remove, s.unheardOf)) == len(c.Remove): // a switch of format bars old WireGuard keys
		return "it removes a key that no device has"
	case open && c.OnlyRemoves() && !item.Approved && s.onceRefused(item):
		return "a quorum may have rejected it before the admins changed"
	}
	return ""
}

// signers names the admins who have signed an item.
func (i Item) signers() []string {
	signers := slices.Concat(i.Signed, i.Earlier)
	if i.Order != nil && !i.Order.Complete && new(i.Change()).OnlyRemoves() {
		signers = append(signers, i.Order.Signed...)
	}
	return slices.Compact(slices.Sorted(slices.Values(signers)))
}

// retires reports whether an item would retire an admin, and the owner has not ruled that out.
func (i Item) retires() bool { return len(i.Change().DropAdmins) > 0 && (!i.Rejected || i.Settled()) }

// onlyRetiring returns the backers of an undecided item, if some other items would retire them all. A key that may be stolen backs nothing in bulk.
// But a thief can propose retirements too, and must not hold a removal up. So against that, one other admin's word is too little.
func (s *Session) onlyRetiring(item Item, convicted []string, retirements []Item) []string {
	backers := lists.Without(item.signers(), convicted)
	unaccused := backers
	for _, r := range retirements {
		believed := !new(item.Change()).OnlyRemoves() || r.Approved || r.Settled() || len(r.signers()) > 1
		if r.id != item.id && believed {
			unaccused = lists.Without(unaccused, adminNames(s.Head.Roster.Authority(), r.Change().DropAdmins))
		}
	}
	if item.Settled() || item.Approved || len(unaccused) > 0 {
		return nil
	}
	return backers
}

// unheardOf reports whether a key is no device's, and is not about to be.
func (s *Session) unheardOf(key wire.Key) bool {
	adds := func(c *named) bool {
		return slices.ContainsFunc(c.Add, func(m roster.Member) bool { return m.Key == key })
	}
	return s.Tip.Roster.Name(key) == "" && !slices.ContainsFunc(s.approvals, adds) &&
		!slices.ContainsFunc(s.order, func(h *held) bool { return adds(h.named) })
}

// onceRefused reports whether a removal's rejecters were a quorum of earlier admins, if those who have retired since were among them.
func (s *Session) onceRefused(item Item) bool {
	c, now := item.Change(), s.Head.Roster.Authority()
	if item.orderOnly {
		c.Base = 0
	}
	return s.opposed(&named{Change: &c}, func(words []chain.Withdrawal) bool {
		for ended, then := range s.Ledger.Predecessors() {
			words = lists.Filter(words, func(w chain.Withdrawal) bool { return w.Position < ended })
			if len(words) == 0 && (item.orderOnly || c.Base >= ended) {
				break
			}
			if len(words)+safety.Retired(then.Authority, now) >= then.Authority.K {
				return true
			}
		}
		return false
	})
}

// proposedSinceRejection reports whether a removal has been asked for again, by an admin who had heard the owner reject it.
func (s *Session) proposedSinceRejection(item Item) bool {
	return slices.ContainsFunc(item.CutsOff(s.Ledger), func(key wire.Key) bool {
		removal, _ := s.Ledger.Removal(key)
		return slices.ContainsFunc(removal.Signers, func(signer wire.Key) bool { return !s.Opposes(s.rules.Self, signer, key) })
	})
}

// StillOpposes reports whether a removal has a signature that the owner has rejected, so that later ones only join that.
func (s *Session) StillOpposes(item Item) bool {
	return slices.ContainsFunc(item.CutsOff(s.Ledger), func(key wire.Key) bool {
		removal, _ := s.Ledger.Removal(key)
		return slices.ContainsFunc(removal.Signers, func(signer wire.Key) bool { return s.Opposes(s.rules.Self, signer, key) })
	})
}

// clash says what harm an item would do beside those ahead of it, that its proposer may not have been able to see.
func (s *Session) clash(item Item, ahead []Item, conflicts []Conflict) error {
	if i := slices.IndexFunc(conflicts, func(c Conflict) bool { return c.Restores }); i >= 0 {
		return errors.New(conflicts[i].Text)
	}
	if err := s.Misapplied(item); err != nil {
		return err
	}
	c := item.Change()
	switch {
	case item.Settled() || item.Reseat:
		return nil
	case !c.OnlyRemoves():
		return s.Crowded(c, ahead)
	case !slices.ContainsFunc(c.Remove, s.mayVouch) || s.calledStolen(item):
		return nil
	}
	return s.Seals(c, ahead).Check(nil)
}

// calledStolen reports whether a removal left too few vouchers when it was proposed, which only the word that they are stolen allows.
// If the vouchers have changed since, it may have been harmless then.
func (s *Session) calledStolen(item Item) bool {
	c := item.Change()
	others := lists.Without(s.Head.Roster.Authority().Sealers(), c.Remove)
	dated := !item.orderOnly || s.Frozen // a bare order has no base, but a freeze stops the vouchers changing
	asProposed := dated && c.Base >= s.Head.AuthorityEntry().Position && s.Tip.Roster.Authority().SameVouchers(s.Head.Roster.Authority())
	return asProposed && len(others) < s.Head.Roster.Authority().Q()
}
