package signer

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// A change is judged together with all that may land beside it, so that no two commands do what one is refused.

// Beside returns the items that are not saved and may yet land, apart from those that the owner has rejected.
func (s *Session) Beside() []Item {
	return lists.Filter(s.Survey().Waiting, Item.competes)
}

func (i Item) competes() bool { return i.Stage != Saved && !i.Rejected && !i.Reseat }

func (s *Session) approvedItems() []Item {
	return lists.Filter(s.Beside(), func(item Item) bool { return item.Approved || item.Settled() })
}

// others returns those of some items that are about something, and are not c.
func others(items []Item, c *roster.Change, about func(*roster.Change) bool) []Item {
	id := ID(c)
	return lists.Filter(items, func(item Item) bool { return item.id != id && about(new(item.Change())) })
}

func changesOf(items []Item) []*named {
	changes := make([]*named, len(items))
	for i, item := range items {
		changes[i] = &named{Change: new(item.Change())}
	}
	return changes
}

func idsOf(items []Item) string {
	ids := make([]string, len(items))
	for i, item := range items {
		ids[i] = item.ID
	}
	return some(ids)
}

// Crowded refuses a change of admins that is a safe step by itself, but would do nothing in one entry with some items (A5).
func (s *Session) Crowded(c roster.Change, ahead []Item) error {
	if !c.TouchesAdmins() || c.Seat {
		return nil
	}
	ahead = others(ahead, &c, (*roster.Change).TouchesAdmins)
	if !chain.Crowded(s.Tip.Roster, plain(inOrder(changesOf(ahead))), c) {
		return nil
	}
	return fmt.Errorf("%w: together with %s this changes too many admins at once; wait until that is accepted, or reject it", roster.ErrLockout, idsOf(ahead))
}

// Seals holds the sets of vouchers that may have to seal, before and after a change lands. It outlasts its Session.
type Seals struct {
	sets []*roster.Authority
	// lost holds the keys that are cut off, or will be once the orders that wait are complete.
	lost   func(wire.Key) bool
	names  *roster.Roster
	beside []Item
	// barred holds the devices that the change would seat, and that are cut off already.
	barred []wire.Key
	// format is the one that they must say that they read, or 0.
	format uint64
}

// Seals returns the sets that c has a bearing on, whether it lands with what the owner has approved or with some other items too.
func (s *Session) Seals(c roster.Change, beside []Item) Seals {
	if !changesVouchers(&c) && !slices.ContainsFunc(c.Remove, s.mayVouch) { // so that no phone's removal waits for a long queue to be applied
		return Seals{}
	}
	beside = others(beside, &c, func(o *roster.Change) bool {
		return o.Format != 0 || changesVouchers(o) || slices.ContainsFunc(o.Remove, s.mayVouch)
	})
	beside = s.withoutAThiefsRemovals(beside)
	own, _ := s.Tip.Roster.Apply(lists.Filter(plain(s.wanted(s.Tip)), func(o roster.Change) bool { return ID(&o) != ID(&c) && !o.Reseat })...)
	stages, lost := []*roster.Roster{own}, lists.Set(c.Remove)
	for _, item := range beside {
		for _, key := range item.Change().Remove {
			lost[key] = true
		}
		// An undecided change of vouchers holds up no removal, since one stolen key can propose it. Its approvers judge it beside that removal.
		if yields := !changesVouchers(&c) && changesVouchers(new(item.Change())) && !item.Settled(); !item.Approved && !yields {
			next, _ := stages[len(stages)-1].Apply(item.Change())
			stages = append(stages, next)
		}
	}
	if changesVouchers(&c) {
		stages = append(s.earliest(&c), stages...)
	}
	maps.Copy(lost, lists.Set(s.Ledger.BarredKeys()))
	accepted := s.Head.Roster
	seals := Seals{names: own, beside: beside, lost: func(key wire.Key) bool { return lost[key] || safety.Removed(accepted, key) }}
	seals.barred = lists.Filter(c.AddVouchers, s.Ledger.Barred)
	seals.format = s.SwitchedFormat(stages[len(stages)-1])
	// An order bites before its entry is sealed, so the vouchers from before must do without the device.
	for _, r := range append([]*roster.Roster{s.Head.Roster, s.Tip.Roster}, stages...) {
		if slices.ContainsFunc(c.Remove, r.Authority().IsSealer) {
			seals.sets = append(seals.sets, r.Authority())
		}
	}
	for _, r := range stages {
		if changesVouchers(&c) || slices.ContainsFunc(c.Remove, r.Authority().IsSealer) {
			seals.names, _ = r.Apply(c)
			seals.sets = append(seals.sets, seals.names.Authority())
		}
	}
	return seals
}

// withoutAThiefsRemovals leaves out of some items the removals that only keys which are being retired have signed.
func (s *Session) withoutAThiefsRemovals(items []Item) []Item {
	sit := s.Survey()
	retirements := lists.Filter(sit.Waiting, Item.retires)
	return lists.Filter(items, func(item Item) bool {
		return !new(item.Change()).OnlyRemoves() || len(s.onlyRetiring(item, sit.Convicted, retirements)) == 0
	})
}

// earliest returns the rosters on which a change lands if nothing behind it goes first: after all that is
// ahead of it, or after only the decided part of that, since the rest may yet be rejected.
func (s *Session) earliest(c *roster.Change) []*roster.Roster {
	id, decided, all := ID(c), s.Tip.Roster, s.Tip.Roster
	for _, item := range s.Beside() {
		other := item.Change()
		if item.id == id {
			break
		}
		if !changesVouchers(&other) && !slices.ContainsFunc(other.Add, func(m roster.Member) bool { return slices.Contains(c.AddVouchers, m.Key) }) {
			continue
		}
		if all, _ = all.Apply(other); item.Settled() {
			decided, _ = decided.Apply(other)
		}
	}
	return []*roster.Roster{decided, all}
}

// FirstAgainst returns the Seals that an admin must ask about before it signs an item: those of a removal that does not wait
// yet, whether it comes from a command, a report or an id that everyone had given up. Whoever joins one that waits asks
// nobody, since nothing may delay a stolen device's cut-off.
func (s *Session) FirstAgainst(item Item) Seals {
	c := item.Change()
	waits := func(other Item) bool { return other.id == item.id }
	if !slices.ContainsFunc(item.CutsOff(s.Ledger), s.mayVouch) || slices.ContainsFunc(s.Survey().Waiting, waits) {
		return Seals{}
	}
	return s.Seals(c, s.Beside())
}

func changesVouchers(c *roster.Change) bool {
	return len(c.AddVouchers)+len(c.DropVouchers) > 0 || c.M != nil
}

// mayVouch reports whether a key is a voucher's, or a change that is held would make it one.
func (b *board) mayVouch(key wire.Key) bool {
	return b.Head.Roster.Authority().IsVoucher(key) || slices.ContainsFunc(b.order, func(h *held) bool { return slices.Contains(h.AddVouchers, key) })
}

// Vouchers returns those whose answers Check goes by.
func (s Seals) Vouchers() (keys []wire.Key) {
	for _, a := range s.sets {
		keys = append(keys, lists.Without(a.Sealers(), keys)...)
	}
	return slices.DeleteFunc(keys, s.lost)
}

// Check refuses a change that leaves any of the sets short of its quorum. If answers is nil, every voucher is taken to.
func (s Seals) Check(answers func(wire.Key) bool) error {
	if len(s.barred) > 0 {
		return fmt.Errorf("%w: %s is cut off, and must not become a voucher; reject this change", roster.ErrRemoved, DeviceName(s.names, s.barred[0]))
	}
	for _, a := range s.sets {
		left := slices.DeleteFunc(slices.Clone(a.Sealers()), s.lost)
		var silent []string
		for _, key := range left {
			if answers != nil && !answers(key) {
				silent = append(silent, DeviceName(s.names, key))
			}
		}
		switch {
		case len(left) < a.Q():
			return fmt.Errorf("%w: %sthis leaves %d vouchers, and sealing it takes %d", roster.ErrLockout, s.company(), len(left), a.Q())
		case len(left)-len(silent) < a.Q():
			return fmt.Errorf("%w: %sthe new vouchers need %d of %d to answer, and these do not: %s",
				roster.ErrLockout, s.company(), a.Q(), len(left), some(silent))
		}
	}
	return nil
}

// A RollCall asks members now, and returns those that answer.
type RollCall interface {
	Answering(ctx context.Context, keys []wire.Key) ([]wire.Key, error)
	Readers(ctx context.Context, format uint64, keys []wire.Key) ([]wire.Key, error)
}

// SwitchedFormat returns the format of r if the log began in an earlier one, and otherwise 0.
// Since such a switch, a member that still runs an earlier release answers as before, and can never seal.
func (s *Session) SwitchedFormat(r *roster.Roster) uint64 {
	if r.Format() <= max(1, s.Ledger.FirstFormat()) {
		return 0
	}
	return r.Format()
}

// CheckReaders has check judge those of some vouchers that say that they read a format, unless that is 0.
func CheckReaders(ctx context.Context, roll RollCall, format uint64, vouchers []wire.Key, check func(readers []wire.Key) error) error {
	if format == 0 || len(vouchers) == 0 {
		return nil
	}
	readers, err := roll.Readers(ctx, format, vouchers)
	if err != nil {
		return err
	}
	if err := check(readers); err != nil {
		return UnreadError{err, format}
	}
	return nil
}

// An UnreadError is a lockout by vouchers that answer, and do not say that they read a format.
type UnreadError struct {
	error
	format uint64
}

func (e UnreadError) Error() string {
	return fmt.Sprintf("%v (they run, and do not say that they read format %d)", e.error, e.format)
}

func (e UnreadError) Unwrap() error { return e.error }

// Ask is Check, by the answers that a device gets now.
func (s Seals) Ask(ctx context.Context, roll RollCall) (err error) {
	check := func(answered []wire.Key) error {
		return s.Check(func(key wire.Key) bool { return slices.Contains(answered, key) })
	}
	var answered []wire.Key
	if asked := s.Vouchers(); len(asked) > 0 {
		if answered, err = roll.Answering(ctx, asked); err != nil {
			return err
		}
	}
	if err := check(answered); err != nil {
		return err
	}
	return CheckReaders(ctx, roll, s.format, answered, check)
}

// Empty reports whether the change has no bearing on the seals.
func (s Seals) Empty() bool { return len(s.sets) == 0 }

func (s Seals) company() string {
	if len(s.beside) == 0 {
		return ""
	}
	return fmt.Sprintf("together with %s, unless you reject that, ", idsOf(s.beside))
}
