package chain

import (
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// CheckIntact verifies the admins' signatures in a bundle, whoever made them. A ledger passes over
// those of strangers and those on entries that it has left behind, which is how damage looks too.
func (b Bundle) CheckIntact(scheme wire.Scheme) error {
	spoiledWrapper := func(c Certificate) bool {
		known := c.Ballot == (Ballot{}) || qualifies(c) || holdsAcceptances(c)
		return !known && (len(c.Sigs) == 0 || c.Phase != Echo)
	}
	if slices.ContainsFunc(b.Locks, spoiledWrapper) {
		return fmt.Errorf("%w: a lock has no signatures", wire.ErrMalformed)
	}
	scope := wire.Scope{Log: b.Log, Scheme: scheme}
	_, misdated := b.acceptances(scope)
	faults := []error{misdated, verifyTallies(scope, b.Tallies...)}
	for _, w := range b.unwrapped() {
		faults = append(faults, w.Verify(scope))
	}
	for _, o := range b.Orders {
		faults = append(faults, o.Verify(scope))
	}
	for _, r := range b.Records {
		hash := r.Entry.Header.Hash()
		for _, v := range r.Votes {
			if !scope.Verify(v.Claim(scope, hash)) {
				return fmt.Errorf("%w: a vote on entry %d is bad", wire.ErrForged, r.Entry.Header.Position)
			}
		}
	}
	return errors.Join(faults...)
}
