package roster

import (
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// Bounds on the length of a lease, and its default.
const (
	MinLease     = 5 * time.Second
	MaxLease     = 90 * 24 * time.Hour
	DefaultLease = 48 * time.Hour
)

// An Admin is a signing key and the unique name that people know it by.
type Admin struct {
	_    struct{} `cbor:",toarray"`
	Key  wire.Key
	Name string
}

// An Authority says who may extend the log and vouch for it. Never change one.
type Authority struct {
	// Admins is sorted by key.
	Admins []Admin `cbor:"1,keyasint"`
	// K is the admins' quorum, always a majority.
	K int `cbor:"2,keyasint"`
	// WantK is the quorum that the admins chose, or 0 for a simple majority.
	// K is higher while a change of admins needs it to be.
	WantK int `cbor:"3,keyasint,omitempty"`
	// Vouchers is sorted. It may hold a key whose device was removed meanwhile
	// only if that is the last voucher.
	Vouchers []wire.Key `cbor:"4,keyasint"`
	// WantM is the M that the admins chose, or 0 for the default.
	WantM int           `cbor:"5,keyasint,omitempty"`
	Lease time.Duration `cbor:"6,keyasint"`
	// Incoming holds the successors of retired admins, who take office with a later entry: see Change.Seat.
	Incoming []Admin `cbor:"7,keyasint,omitempty"`
	// Seats bounds the Sealers, unless it is 0.
	Seats int `cbor:"8,keyasint,omitempty"`
}

// M is the number of vouchers whose grants make a lease.
func (a *Authority) M() int {
	if a.WantM > 0 {
		return min(a.WantM, len(a.Vouchers))
	}
	return min(3, (len(a.Sealers())+2)/3)
}

// F is the number of faulty vouchers that sealing tolerates.
func (a *Authority) F() int { return min(a.M()+3, (len(a.Sealers())-1)/3) }

// Q is the quorum of Sealers.
func (a *Authority) Q() int { return max(a.M(), (len(a.Sealers())+a.F())/2+1) }

// ReseatK is the number of admin votes that a reseat needs.
func (a *Authority) ReseatK() int { return a.K + (len(a.Admins)-a.K+1)/2 }

// ReseatLiars returns how many lying admins a reseat tolerates.
func (a *Authority) ReseatLiars() int {
	return min(a.K+a.ReseatK()-len(a.Admins)-1, max(a.ReseatK()-a.K, 1))
}

// AdminIndex returns the place of key in Admins.
func (a *Authority) AdminIndex(key wire.Key) (int, bool) {
	return slices.BinarySearchFunc(a.Admins, key, func(a Admin, k wire.Key) int { return a.Key.Compare(k) })
}

// VoucherIndex returns the place of key in Vouchers.
func (a *Authority) VoucherIndex(key wire.Key) (int, bool) {
	return slices.BinarySearchFunc(a.Vouchers, key, wire.Key.Compare)
}

// IsAdmin reports whether key is an admin's.
func (a *Authority) IsAdmin(key wire.Key) bool {
	_, ok := a.AdminIndex(key)
	return ok
}

// IsVoucher reports whether key is a voucher's.
func (a *Authority) IsVoucher(key wire.Key) bool {
	_, ok := a.VoucherIndex(key)
	return ok
}

// SameAdmins reports whether a and b have the same admins, successors and quorum.
func (a *Authority) SameAdmins(b *Authority) bool {
	return a.K == b.K && slices.Equal(a.Admins, b.Admins) && slices.Equal(a.Incoming, b.Incoming)
}

// SameVouchers reports whether a and b seal with the same vouchers and quorum.
func (a *Authority) SameVouchers(b *Authority) bool {
	return a.Q() == b.Q() && slices.Equal(a.Sealers(), b.Sealers())
}

// AskedK is the quorum that was set, or else a majority. K is higher after a large change of admins.
func (a *Authority) AskedK() int { return max(min(a.WantK, len(a.Admins)), len(a.Admins)/2+1) }

// safeK returns the least quorum for a's admins that the admins want, that is a
// majority, and that shares an admin with every quorum of old (A5). It exceeds
// the number of admins if there is none.
func (a *Authority) safeK(old *Authority) int {
	k := a.AskedK()
	if len(old.Admins) == 0 {
		return k
	}
	union := len(old.Admins)
	for _, admin := range a.Admins {
		if !old.IsAdmin(admin.Key) {
			union++
		}
	}
	return max(k, union-old.K+1)
}
