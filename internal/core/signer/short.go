package signer

import (
	"bytes"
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

const hintSize = 2

type adminHint [hintSize]byte

// A hinted signature starts with the first bytes of its admin's key.
type hinted [hintSize + len(wire.Sig{})]byte

func hint(admin wire.Key, sig wire.Sig) hinted {
	return hinted(append(admin[:hintSize:hintSize], sig[:]...))
}

func (h hinted) hints(admin wire.Key) bool { return bytes.HasPrefix(admin[:], h[:hintSize]) }

func (h hinted) sig() wire.Sig { return wire.Sig(h[hintSize:]) }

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

// Short returns an order, complete or not, as one line.
func Short(o chain.Order) string {
	if o.Named() {
		return lineOf(o).token()
	}
	if o.Plain() {
		return wire.Token(ShortPrefix, shorten(o).Order)
	}
	return wire.Token(HeardPrefix, shorten(o))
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
	if order := s.signedBy(l.Scope(), l.Judge().Signers()); len(order.Sigs) > 0 {
		return order, nil
	}
	var former []wire.Key
	for _, earlier := range l.Predecessors() {
		former = append(former, lists.Without(safety.AdminKeys(earlier.Authority), former)...)
	}
	if len(s.signedBy(l.Scope(), lists.Without(former, l.Judge().Signers())).Sigs) > 0 {
		return chain.Order{}, errFormerAdmin
	}
	return chain.Order{}, errNoAdminSigned
}

var (
	errFormerAdmin   = fmt.Errorf("%w: only a former admin signed that order, which counts at a device that is behind, and not here", chain.ErrRetired)
	errNoAdminSigned = fmt.Errorf("%w: no admin of this log signed that order, as far as this device knows them", wire.ErrForged)
)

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

// WithdrawalPrefix starts the short form of a withdrawal.
const WithdrawalPrefix = "qmesh-word1"

// ShortWithdrawal returns a withdrawal as one line. It leaves out the admin, whom the signature gives away.
func ShortWithdrawal(w chain.Withdrawal) string {
	w.Admin = wire.Key{}
	return wire.Token(WithdrawalPrefix, w)
}

func signedWithdrawal(l *chain.Ledger, w chain.Withdrawal) (chain.Withdrawal, error) {
	for _, admin := range l.Roster().Authority().Admins {
		if w.Admin = admin.Key; w.Verify(l.Scope()) == nil {
			return w, nil
		}
	}
	return w, fmt.Errorf("%w: no admin of this log signed that withdrawal, as far as this device knows them", wire.ErrForged)
}
