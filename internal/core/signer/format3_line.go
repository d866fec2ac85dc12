package signer

import (
	"fmt"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// ShortPrefix starts the short form of a removal order.
const ShortPrefix = "qmesh-order1"

// A short order names each signer by the start of its key, and leaves the log
// to the signatures, so that one signature on one device fits a text message.
type short struct {
	_    struct{} `cbor:",toarray"`
	Keys []wire.Key
	Sigs []hinted
}

// HeardPrefix starts the short form of an order whose signatures name withdrawals.
const HeardPrefix = "qmesh-order2"

// heardShort adds to a short order what each signature has heard.
type heardShort struct {
	_     struct{} `cbor:",toarray"`
	Order short
	Heard []chain.Heard
}

func shorten(o chain.Order) heardShort {
	s := heardShort{Order: short{Keys: o.Keys}}
	for _, sig := range o.Sigs {
		s.Order.Sigs, s.Heard = append(s.Order.Sigs, hint(sig.Admin, sig.Sig)), append(s.Heard, sig.Heard)
	}
	return s
}

func parseShort(text string) (heardShort, error) {
	if !strings.HasPrefix(text, HeardPrefix) {
		s, err := wire.ParseToken[short](ShortPrefix, text)
		return heardShort{Order: s, Heard: make([]chain.Heard, len(s.Sigs))}, err
	}
	s, err := wire.ParseToken[heardShort](HeardPrefix, text)
	if err == nil && len(s.Heard) != len(s.Order.Sigs) {
		err = fmt.Errorf("%w: each signature says what it has heard", wire.ErrMalformed)
	}
	return s, err
}

// signedOrder keeps the signatures of a line that can count in l.
func signedOrder(l *chain.Ledger, s heardShort) (chain.Order, error) {
	if len(s.Order.Sigs) > roster.MaxAdmins {
		return chain.Order{}, fmt.Errorf("%w: %d signatures, and the limit is %d", wire.ErrOversized, len(s.Order.Sigs), roster.MaxAdmins)
	}
	if order := s.signedBy(l.Scope(), l.Format3().Signers()); len(order.Sigs) > 0 {
		return order, nil
	}
	var former []wire.Key
	for _, earlier := range l.Predecessors() {
		former = append(former, lists.Without(safety.AdminKeys(earlier.Authority), former)...)
	}
	if len(s.signedBy(l.Scope(), lists.Without(former, l.Format3().Signers())).Sigs) > 0 {
		return chain.Order{}, errFormerAdmin
	}
	return chain.Order{}, errNoAdminSigned
}

// signedBy returns a line's order with the good signatures of some admins.
func (s heardShort) signedBy(scope wire.Scope, admins []wire.Key) chain.Order {
	order := chain.Order{Keys: s.Order.Keys}
	for _, admin := range admins {
		// Only so many are tried for each admin, or a line could cost a verification for each pair.
		tries := 2
		for i, raw := range s.Order.Sigs {
			if !raw.hints(admin) || tries == 0 {
				continue
			}
			sig := []chain.Signature{{Admin: admin, Sig: raw.sig(), Heard: s.Heard[i]}}
			if tries--; (chain.Order{Keys: order.Keys, Sigs: sig}).Verify(scope) == nil {
				order.Sigs, tries = append(order.Sigs, sig...), 0
			}
		}
	}
	return order
}
