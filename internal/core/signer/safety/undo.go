package safety

import (
	"cmp"
	"errors"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/secret"
)

// Undo returns the change that cancels c when both go into one entry after r.
// In a log with no cancellations it is the way past an unwanted change that too few admins can deny (A4).
// An added device is removed, so its key never returns. A new network stays.
func Undo(r *roster.Roster, c *roster.Change) roster.Change {
	u := roster.Change{Nonce: UndoNonce(c.ID()), Base: c.Base, Seen: c.Seen, Follows: c.Follows}
	for _, edit := range c.Networks {
		if before, _ := r.Network(edit.Name); edit.Rules != nil {
			u.Networks = append(u.Networks, roster.NetworkEdit{Name: edit.Name, Rules: &before.Rules})
		} else if edit.EditsRules() {
			next, _ := r.Apply(*c)
			after, _ := next.Network(edit.Name)
			u.Networks = append(u.Networks, after.Revert(before))
		}
	}
	for _, m := range c.Add {
		if _, member := r.Member(m.Key); !member {
			u.Remove = append(u.Remove, m.Key)
		}
	}
	for _, edit := range c.Edit {
		u.Edit = append(u.Edit, undoEdit(r, edit))
	}
	if c.Suffix != "" {
		u.Suffix = r.Suffix()
	}
	a := r.Authority()
	u.DropVouchers, u.AddVouchers = lists.Without(c.AddVouchers, a.Vouchers), lists.Among(c.DropVouchers, a.Vouchers)
	for _, admin := range c.AddAdmins {
		if !a.IsAdmin(admin.Key) || slices.Contains(c.DropAdmins, admin.Key) {
			u.DropAdmins = append(u.DropAdmins, admin.Key)
		}
	}
	u.AddAdmins = lists.Filter(a.Admins, func(admin roster.Admin) bool { return slices.Contains(c.DropAdmins, admin.Key) })
	if c.Quorum != nil {
		u.Quorum = new(a.WantK)
	}
	if c.M != nil {
		u.M = new(a.WantM)
	}
	if c.Lease != 0 {
		u.Lease = a.Lease
	}
	return u
}

// Reversible reports whether c can be logged and have no effect, by Cancel.
func Reversible(c *roster.Change) bool { return len(c.Remove) == 0 && c.Format == 0 }

// Undoable reports whether Undo too cancels all that matters of c.
func Undoable(c *roster.Change) bool {
	setsRange := slices.ContainsFunc(c.Networks, func(e roster.NetworkEdit) bool { return e.Range.IsValid() })
	return Reversible(c) && c.Replaces == wire.Key{} && c.Quarantine == nil && !setsRange
}

// Restores reports whether logging c and its Undo after r leaves all access as it was. An opposite
// change cannot do that for everything: not for a device's home network, nor for a subnet that is closed.
func Restores(r *roster.Roster, c *roster.Change) bool {
	if !Undoable(c) {
		return false
	}
	after, problems := r.Apply(*c, Undo(r, c))
	closed := func(r *roster.Roster) []roster.Vacancy {
		return lists.Filter(r.Vacancies(), func(v roster.Vacancy) bool { return !v.Released })
	}
	sameHome := func(e roster.MemberEdit) bool {
		was, known := r.Member(e.Key)
		is, kept := after.Member(e.Key)
		return known && kept && slices.Equal(was.Networks, is.Networks)
	}
	lacksADevice := errors.Is(errors.Join(problems...), roster.ErrNotMember)
	return !lacksADevice && roster.SameAccess(r, after) && lists.Every(c.Edit, sameHome) && slices.EqualFunc(closed(r), closed(after), roster.Vacancy.Same)
}

func undoEdit(r *roster.Roster, e roster.MemberEdit) roster.MemberEdit {
	before, ok := r.Member(e.Key)
	if !ok {
		before = &roster.Member{}
	}
	u := roster.MemberEdit{
		Key:   e.Key,
		Leave: lists.Without(e.Join, before.Networks), Join: lists.Among(e.Leave, before.Networks),
		Untag: lists.Without(e.Tag, before.Tags), Tag: lists.Among(e.Untag, before.Tags),
		DropRoutes: lists.Without(e.AddRoutes, before.Routes), AddRoutes: lists.Among(e.DropRoutes, before.Routes),
	}
	if e.Via != (wire.Key{}) {
		u.Via = before.Via
	}
	if e.Expires != 0 {
		u.Expires = cmp.Or(before.Expires, roster.Never)
	}
	return u
}

// Undoes reports whether u is the Undo of c.
func Undoes(before *roster.Roster, u, c *roster.Change) bool {
	marked := Reversible(c) && u.Base == c.Base && u.Nonce == UndoNonce(c.ID())
	return marked && (u.ID() == new(roster.Cancel(c.Base, c.ID())).ID() || reverses(before, u, c))
}

// reverses reports whether u does the opposite of c, as against cancelling it.
func reverses(before *roster.Roster, u, c *roster.Change) bool {
	return Undoable(c) && u.Seen == c.Seen && Intent(*u) == Intent(Undo(before, c))
}

// UndoNonce marks a change as the undoing of another. Anyone can write the
// mark, so it only says where to look.
func UndoNonce(id wire.Hash) [8]byte { return roster.UndoNonce(id) }

// Intent hashes what a change does, without what tells two proposals of it apart.
func Intent(c roster.Change) wire.Hash {
	c.Nonce, c.Base, c.Seen = [8]byte{}, 0, 0
	c.Reason, c.Made, c.Follows = "", 0, nil
	if c.Secret != nil && len(c.Remove) == 0 { // a rotation
		c.Secret = &secret.Envelope{}
	} else {
		c.Secret = nil
	}
	return c.ID()
}
