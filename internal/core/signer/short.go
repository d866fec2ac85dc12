package signer

import (
	"bytes"
	"fmt"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// ShortPrefix starts the short form of a removal order.
const ShortPrefix = "qmesh-order1"

// A short order names each signer by the start of its key, and leaves the log
// to the signatures, so that one signature on one device fits a text message.
type short struct {
	_    struct{} `cbor:",toarray"`
	Keys []wire.Key
	Sigs [][hintSize + len(wire.Sig{})]byte
}

const hintSize = 2

// HeardPrefix starts the short form of an order whose signatures name withdrawals.
const HeardPrefix = "qmesh-order2"

// heardShort adds to a short order what each signature has heard.
type heardShort struct {
	_     struct{} `cbor:",toarray"`
	Order short
	Heard []chain.Heard
}

// Short returns an order, complete or not, as one line.
func Short(o chain.Order) string {
	s := heardShort{Order: short{Keys: o.Keys}}
	for _, sig := range o.Sigs {
		s.Order.Sigs = append(s.Order.Sigs, [hintSize + len(wire.Sig{})]byte(append(sig.Admin[:hintSize:hintSize], sig.Sig[:]...)))
		s.Heard = append(s.Heard, sig.Heard)
	}
	if o.Plain() {
		return wire.Token(ShortPrefix, s.Order)
	}
	return wire.Token(HeardPrefix, s)
}

func parseShort(text string) (short, []chain.Heard, error) {
	if !strings.HasPrefix(text, HeardPrefix) {
		s, err := wire.ParseToken[short](ShortPrefix, text)
		return s, make([]chain.Heard, len(s.Sigs)), err
	}
	s, err := wire.ParseToken[heardShort](HeardPrefix, text)
	if err == nil && len(s.Heard) != len(s.Order.Sigs) {
		err = fmt.Errorf("%w: each signature says what it has heard", wire.ErrMalformed)
	}
	return s.Order, s.Heard, err
}

// ParseShort reads such a line, and keeps the signatures that can count in l. It also reads a withdrawal's line.
func ParseShort(l *chain.Ledger, text string) (chain.Bundle, error) {
	if strings.HasPrefix(text, WithdrawalPrefix) {
		return parseWithdrawal(l, text)
	}
	s, heard, err := parseShort(text)
	if err != nil {
		return chain.Bundle{}, err
	}
	admins := l.Judge().Signers()
	if len(s.Sigs) > len(admins) {
		return chain.Bundle{}, fmt.Errorf("%w: %d signatures, and %d admins", wire.ErrOversized, len(s.Sigs), len(admins))
	}
	order := chain.Order{Keys: s.Keys}
	for _, admin := range admins {
		for i, raw := range s.Sigs {
			sig := []chain.Signature{{Admin: admin, Sig: wire.Sig(raw[hintSize:]), Heard: heard[i]}}
			if bytes.HasPrefix(admin[:], raw[:hintSize]) && (chain.Order{Keys: s.Keys, Sigs: sig}).Verify(l.Scope()) == nil {
				order.Sigs = append(order.Sigs, sig...)
				break
			}
		}
	}
	if len(order.Sigs) == 0 {
		return chain.Bundle{}, fmt.Errorf("%w: no admin of this log signed that order", wire.ErrForged)
	}
	return chain.Bundle{Log: l.Scope().Log, Orders: []chain.Order{order}}, nil
}

// WithdrawalPrefix starts the short form of a withdrawal.
const WithdrawalPrefix = "qmesh-word1"

// ShortWithdrawal returns a withdrawal as one line. It leaves out the admin, whom the signature gives away.
func ShortWithdrawal(w chain.Withdrawal) string {
	w.Admin = wire.Key{}
	return wire.Token(WithdrawalPrefix, w)
}

func parseWithdrawal(l *chain.Ledger, text string) (chain.Bundle, error) {
	w, err := wire.ParseToken[chain.Withdrawal](WithdrawalPrefix, text)
	if err != nil {
		return chain.Bundle{}, err
	}
	for _, admin := range l.Roster().Authority().Admins {
		if w.Admin = admin.Key; w.Verify(l.Scope()) == nil {
			return chain.Bundle{Log: l.Scope().Log, Withdrawals: []chain.Withdrawal{w}}, nil
		}
	}
	return chain.Bundle{}, fmt.Errorf("%w: no admin of this log signed that withdrawal", wire.ErrForged)
}
