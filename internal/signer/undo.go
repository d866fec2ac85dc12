package signer

import (
	"slices"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// Undo returns the change that cancels c when both go into one entry after r.
// It is the way past an unwanted change that too few admins can deny (A4).
// An added device is removed, so its key never returns. A removal, a new
// network and an address range stay.
func Undo(r *roster.Roster, c *roster.Change) roster.Change {
	u := roster.Change{Nonce: undoNonce(c.ID()), Base: c.Base}
	for _, edit := range c.Networks {
		if before, _ := r.Network(edit.Name); edit.Rules != nil {
			u.Networks = append(u.Networks, roster.NetworkEdit{Name: edit.Name, Rules: &before.Rules})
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
	u.DropVouchers, u.AddVouchers = without(c.AddVouchers, a.Vouchers), among(c.DropVouchers, a.Vouchers)
	for _, admin := range c.AddAdmins {
		if !a.IsAdmin(admin.Key) || slices.Contains(c.DropAdmins, admin.Key) {
			u.DropAdmins = append(u.DropAdmins, admin.Key)
		}
	}
	u.AddAdmins = filter(a.Admins, func(admin roster.Admin) bool { return slices.Contains(c.DropAdmins, admin.Key) })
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

// reversible reports whether Undo cancels all that matters of c.
func reversible(c *roster.Change) bool { return len(c.Remove) == 0 && c.Format == 0 }

func undoEdit(r *roster.Roster, e roster.MemberEdit) roster.MemberEdit {
	before, ok := r.Member(e.Key)
	if !ok {
		before = &roster.Member{}
	}
	u := roster.MemberEdit{
		Key:   e.Key,
		Leave: without(e.Join, before.Networks), Join: among(e.Leave, before.Networks),
		Untag: without(e.Tag, before.Tags), Tag: among(e.Untag, before.Tags),
		DropRoutes: without(e.AddRoutes, before.Routes), AddRoutes: among(e.DropRoutes, before.Routes),
	}
	if e.Via != (wire.Key{}) {
		u.Via = before.Via
	}
	return u
}

// undoNonce marks a change as the undoing of another. Anyone can write the
// mark, so it only says where to look.
func undoNonce(id wire.Hash) [8]byte {
	h := wire.Digest("undo/1", id)
	return [8]byte(h[:8])
}

// target returns the change that u undoes, for as long as that is in the way.
func (b *board) target(u *roster.Change) *held {
	h, base := b.undoable[u.Nonce], b.base()
	if h == nil || !above(h.holders[len(h.holders)-1].Header.Slot, base.Header.Slot) || !undoes(base.Roster, u, h.Change) {
		return nil
	}
	return h
}
