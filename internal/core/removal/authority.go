// Package removal holds what admins sign against a device, and the rule that says which of those approvals remove it.
//
// Each approval names the newest [Authority] that its admin had seen accepted. So whether some
// approvals are enough depends only on them and on the reader's accepted log, and not on how or when they arrived.
// A longer log only adds ways to be enough, until it closes an authority. Every device therefore obeys what any device has obeyed.
//
// The package keeps no state: package chain holds the signatures that wait. Logs before format 4 follow the rule of package format3.
package removal

import (
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// An Authority is the admins and the quorum that one entry installed. Never change one.
type Authority struct {
	_ struct{} `cbor:",toarray"`
	// Position is that entry's.
	Position uint64
	K        int
	// Admins is in order.
	Admins []wire.Key
}

// Installed returns the authority of the admins that the entry at a position installed.
func Installed(position uint64, a *roster.Authority) *Authority {
	admins := make([]wire.Key, len(a.Admins))
	for i := range admins {
		admins[i] = a.Admins[i].Key
	}
	return &Authority{Position: position, K: a.K, Admins: admins}
}

// Check refuses an authority that no log can hold.
func (a *Authority) Check() error {
	n := len(a.Admins)
	if n > roster.MaxAdmins || a.K <= n/2 || a.K > n {
		return fmt.Errorf("%w: a quorum of %d among %d admins", wire.ErrMalformed, a.K, n)
	}
	for i := 1; i < n; i++ {
		if a.Admins[i-1].Compare(a.Admins[i]) >= 0 {
			return fmt.Errorf("%w: admins out of order", wire.ErrMalformed)
		}
	}
	return nil
}

// Index returns the place of a key in Admins.
func (a *Authority) Index(key wire.Key) (int, bool) {
	return slices.BinarySearchFunc(a.Admins, key, wire.Key.Compare)
}

// Has reports whether a key is an admin's.
func (a *Authority) Has(key wire.Key) bool {
	_, ok := a.Index(key)
	return ok
}

// Equal reports whether two authorities, of which either may be nil, are the same.
func (a *Authority) Equal(b *Authority) bool {
	if a == b || a == nil || b == nil {
		return a == b
	}
	return a.Position == b.Position && a.K == b.K && slices.Equal(a.Admins, b.Admins)
}

// Judges is all that a log has to say about removals. Never change one.
type Judges struct {
	// Open holds the authorities whose quorums may remove a device, newest first. The first is the present one.
	Open []*Authority
	// Unnamed is what a signature of format 3, which names nothing, counts as naming. If it is nil, such a signature does not count.
	Unnamed *Authority
}

// Present returns the authority in office.
func (j *Judges) Present() *Authority { return j.Open[0] }

// Open returns those of a log's authorities, given newest first, that are not closed.
//
// The admins close all that had been replaced by some position. An authority also closes by itself once a majority of the admins
// is twice its quorum, or a whole quorum of it has retired. So neither a founder nor retired keys keep the power to remove while nobody thinks of closing.
// The admins exempt those at the positions in kept, which a site that was cut off may be obeying.
func Open(all []*Authority, closedBy uint64, kept ...uint64) []*Authority {
	open := []*Authority{all[0]}
	for i, former := range all[1:] {
		successor := all[i]
		if successor.Position <= closedBy {
			break
		}
		if slices.Contains(kept, former.Position) || !slices.ContainsFunc(all[:i+1], former.outgrownBy) {
			open = append(open, former)
		}
	}
	return open
}

func (a *Authority) outgrownBy(later *Authority) bool {
	return len(later.Admins)/2+1 >= 2*a.K || a.RetiredBy(later)
}

// RetiredBy reports whether a whole quorum of a is no longer among the admins of later.
func (a *Authority) RetiredBy(later *Authority) bool {
	retired := 0
	for _, admin := range a.Admins {
		if !later.Has(admin) {
			retired++
		}
	}
	return retired >= a.K
}
