package account

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// In format 3 only a vote has a time, and the entry that logs a removal may have been signed again long after its order was complete.
// So earlier releases noted the votes that made the order. This file reads those notes, and dates the signatures by them.

// A Signing holds the first vote that a device saw of each admin who signed an order.
type Signing struct {
	Version int      `cbor:"1,keyasint"`
	Ballots []Ballot `cbor:"2,keyasint,omitempty"`
}

// A Ballot is a vote, with the header that shows which keys it is against.
type Ballot struct {
	Header chain.Header `cbor:"1,keyasint"`
	Vote   chain.Vote   `cbor:"2,keyasint"`
}

const signingPrefix = "account/signing/"

// madeBy reports whether a ballot signs what its admin's signature in the orders does, and so was not withdrawn before that.
func (d Decision) madeBy(b Ballot) bool {
	same := func(s chain.Signature) bool { return s.Admin == b.Vote.Admin && slices.Equal(s.Heard, b.Vote.Heard) }
	return slices.ContainsFunc(d.Orders, func(o chain.Order) bool {
		return slices.ContainsFunc(chain.Concurring(o.Sigs), same) && chain.RemovalID(o.Keys) == b.Header.Removes
	})
}

func (d Decision) verifySigning(scope wire.Scope) error {
	if d.Signing == nil {
		return nil
	}
	for _, b := range d.Signing.Ballots {
		if !d.madeBy(b) || b.Vote.Entry != b.Header.Hash() || !scope.Verify(b.Vote.Claim(scope, b.Vote.Entry)) {
			return fmt.Errorf("%w: a vote in the decision", wire.ErrForged)
		}
	}
	return nil
}

// after reports whether a vote is dated after the cut-off, if that is known.
func (d Decision) after(v chain.Vote) bool { return d.Time != 0 && v.Time().After(Instant(d.Time)) }

// signedAt returns when an admin signed, or the zero time. It goes by the entry's votes only if no Signing was noted.
func (d Decision) signedAt(admin wire.Key, votes []chain.Vote) (at time.Time) {
	for _, s := range append(chain.SignaturesIn(d.Certificate), d.loose...) {
		if s.Admin == admin && s.Under != nil {
			return s.When()
		}
	}
	votes = lists.Filter(votes, func(v chain.Vote) bool { return d.Signing == nil && !d.after(v) })
	if d.Signing != nil {
		for _, b := range d.Signing.Ballots {
			votes = append(votes, b.Vote)
		}
	}
	for _, v := range votes {
		if v.Admin == admin {
			at = Instant(v.Time().UnixMilli())
		}
	}
	return at
}
