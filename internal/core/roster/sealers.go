package roster

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// MaxSealers is how many vouchers seal in a log of format 3 that has more. It bounds the size of a seal
// and of a mandate, and the work of a confirmation. See journal/ten-times.md.
const MaxSealers = 150

// Sealers returns the vouchers who seal entries and confirm leases, of whom Q are a quorum. They are
// those with the lowest keys, which are a fair sample of the sites. Never change the slice.
func (a *Authority) Sealers() []wire.Key {
	n := len(a.Vouchers)
	if a.Seats > 0 && a.WantM > 0 {
		n = min(n, max(a.Seats, 3*(a.WantM+3)+1)) // so that the bound lowers neither M nor F
	} else if a.Seats > 0 {
		n = min(n, a.Seats)
	}
	return a.Vouchers[:n:n]
}

// IsSealer reports whether key is among the Sealers.
func (a *Authority) IsSealer(key wire.Key) bool {
	_, ok := slices.BinarySearchFunc(a.Sealers(), key, wire.Key.Compare)
	return ok
}

// Sealing returns the authority with no vouchers but its Sealers. It has the same thresholds.
func (a *Authority) Sealing() *Authority {
	if a.Seats == 0 {
		return a
	}
	b := *a
	b.Vouchers, b.Seats = a.Sealers(), 0
	return &b
}

// changeSeats takes a bound from genesis, whose parent has no admins.
func (d *draft) changeSeats(seats int, parent *Authority) error {
	switch {
	case seats == 0:
	case len(parent.Admins) > 0 || seats < 0 || seats > MaxSealers:
		return fmt.Errorf("%w: only a new log sets the number of sealers, to at most %d", ErrInvalid, MaxSealers)
	default:
		d.authority.Seats = seats
	}
	return nil
}

// boundSealers leaves the encoding of a smaller organisation as it is.
func (d *draft) boundSealers() {
	if a := &d.authority; a.Seats == 0 && len(a.Vouchers) > MaxSealers && d.Format() >= 3 {
		a.Seats = MaxSealers
	}
}
