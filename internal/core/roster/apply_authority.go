package roster

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

func (d *draft) changeVouchers(c *Change) error {
	if len(c.AddVouchers)+len(c.DropVouchers) > 0 {
		// This also drops a last voucher that stayed in the set after its removal.
		vouchers := slices.DeleteFunc(amend(d.authority.Vouchers, c.DropVouchers, c.AddVouchers), func(key wire.Key) bool {
			if d.replaying && !slices.Contains(c.AddVouchers, key) {
				return false
			}
			m, ok := d.Member(key)
			unfit := !ok || m.Phone()
			if unfit && !d.authority.IsVoucher(key) {
				d.report("voucher "+key.Short(), fmt.Errorf("%w: a voucher must be a member that runs qmesh", ErrNotMember))
			}
			return unfit
		})
		if err := d.setVouchers(vouchers); err != nil {
			return err
		}
	}
	if d.Format() < MergeFormat { // whose notes are part of stored entries
		return d.changeM(c)
	}
	d.note("vouchers", Change{M: cmp.Or(c.M, new(d.authority.WantM))}, d.changeM(c)) // the rest is done whatever becomes of this
	return nil
}

func (d *draft) changeM(c *Change) error {
	if c.M != nil {
		if *c.M < 0 || *c.M > len(d.authority.Vouchers) {
			return fmt.Errorf("%w: M is %d, with %d vouchers", ErrLockout, *c.M, len(d.authority.Vouchers))
		}
		d.authority.WantM = *c.M
	}
	if len(c.DropVouchers) > 0 && d.authority.WantM > len(d.authority.Vouchers) {
		return fmt.Errorf("%w: this leaves fewer vouchers than M, which is %d; lower M first", ErrLockout, d.authority.WantM)
	}
	return nil
}

// VoucherLimit is how many vouchers the log's format allows.
func (r *Roster) VoucherLimit() int {
	if r.Format() < 4 {
		return 2_000
	}
	return MaxVouchers
}

func (d *draft) setVouchers(vouchers []wire.Key) error {
	switch {
	case len(vouchers) == 0:
		return fmt.Errorf("%w: this leaves no voucher", ErrLockout)
	case len(vouchers) > d.VoucherLimit():
		return fmt.Errorf("%w: more than %d vouchers", ErrLimit, d.VoucherLimit())
	}
	slices.SortFunc(vouchers, wire.Key.Compare)
	d.authority.Vouchers = vouchers
	return nil
}

// changeAdmins does all of a change's admin part or none of it. It measures the
// step from parent, the admins who judge the entry, however many changes that holds.
func (d *draft) changeAdmins(c *Change, parent *Authority) error {
	if !c.TouchesAdmins() {
		return nil
	}
	a, added := d.authority, c.AddAdmins
	dropped := func(admin Admin) bool { return slices.Contains(c.DropAdmins, admin.Key) }
	a.Admins, a.Incoming = slices.DeleteFunc(slices.Clone(a.Admins), dropped), slices.DeleteFunc(slices.Clone(a.Incoming), dropped)
	retired := a
	if c.Seat {
		due := slices.DeleteFunc(slices.Clone(a.Incoming), func(admin Admin) bool { return !slices.Contains(parent.Incoming, admin) })
		added = slices.Concat(due, added)
	}
	for _, admin := range added {
		if err := a.addAdmin(admin); err != nil {
			return err
		}
	}
	n := len(a.Admins)
	if n == 0 {
		return fmt.Errorf("%w: this leaves no admin", ErrLockout)
	}
	if c.Quorum != nil {
		if a.WantK = *c.Quorum; a.WantK != 0 && (a.WantK <= n/2 || a.WantK > n) {
			return fmt.Errorf("%w: the quorum of %d admins is between %d and %d, not %d", ErrLockout, n, n/2+1, n, a.WantK)
		}
	}
	a.K, retired.K = a.safeK(parent), retired.safeK(parent)
	// A replacement in one step would raise the quorum (A5). Retiring first and seating later does not.
	swaps := len(c.DropAdmins) > 0 && len(c.AddAdmins) > 0
	replaces := d.Format() >= 2 && swaps && c.Quorum == nil && !c.Seat
	if replaces && a.K > parent.K && retired.K <= min(parent.K, len(retired.Admins)) {
		retired.Incoming = slices.Concat(a.Incoming, c.AddAdmins)
		a = retired
	}
	if a.K > len(a.Admins) {
		return fmt.Errorf("%w: an old quorum and a new one might share no admin; change fewer admins at once", ErrLockout)
	}
	d.authority = a
	return nil
}

// TouchesAdmins reports whether the change may alter the admins or their quorum.
func (c *Change) TouchesAdmins() bool {
	return len(c.AddAdmins)+len(c.DropAdmins) > 0 || c.Quorum != nil || c.Seat
}

func (a *Authority) addAdmin(admin Admin) error {
	if err := CheckName(admin.Name); err != nil {
		return err
	}
	if err := admin.Key.Check(); err != nil {
		return err
	}
	i, taken := a.AdminIndex(admin.Key)
	a.Incoming = slices.DeleteFunc(slices.Clone(a.Incoming), func(o Admin) bool { return o.Key == admin.Key })
	switch {
	case taken || slices.ContainsFunc(slices.Concat(a.Admins, a.Incoming), func(o Admin) bool { return o.Name == admin.Name }):
		return fmt.Errorf("%w: an admin already has the name or the key of %s", ErrTaken, admin.Name)
	case len(a.Admins)+len(a.Incoming) >= MaxAdmins:
		return fmt.Errorf("%w: more than %d admins", ErrLimit, MaxAdmins)
	}
	a.Admins = slices.Insert(slices.Clip(a.Admins), i, admin)
	return nil
}

func (d *draft) changeLease(lease time.Duration) error {
	if lease == 0 {
		return nil
	}
	if lease < MinLease || lease > MaxLease {
		return fmt.Errorf("%w: %s is not between %s and %s", ErrInvalid, lease, MinLease, MaxLease)
	}
	d.authority.Lease = lease
	return nil
}
