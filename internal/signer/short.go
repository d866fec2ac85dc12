package signer

import (
	"bytes"
	"fmt"

	"qmesh/internal/chain"
	"qmesh/internal/wire"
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

// Short returns an order, complete or not, as one line.
func Short(o chain.Order) string {
	s := short{Keys: o.Keys}
	for _, sig := range o.Sigs {
		s.Sigs = append(s.Sigs, [hintSize + len(wire.Sig{})]byte(append(sig.Admin[:hintSize:hintSize], sig.Sig[:]...)))
	}
	return wire.Token(ShortPrefix, s)
}

// ParseShort reads such a line, and keeps the signatures by l's present admins.
func ParseShort(l *chain.Ledger, text string) (chain.Bundle, error) {
	s, err := wire.ParseToken[short](ShortPrefix, text)
	if err != nil {
		return chain.Bundle{}, err
	}
	admins := l.Roster().Authority().Admins
	if len(s.Sigs) > len(admins) {
		return chain.Bundle{}, fmt.Errorf("%w: %d signatures, and %d admins", wire.ErrOversized, len(s.Sigs), len(admins))
	}
	order := chain.Order{Keys: s.Keys}
	for _, admin := range admins {
		for _, raw := range s.Sigs {
			sig := []chain.Signature{{Admin: admin.Key, Sig: wire.Sig(raw[hintSize:])}}
			if bytes.HasPrefix(admin.Key[:], raw[:hintSize]) && (chain.Order{Keys: s.Keys, Sigs: sig}).Verify(l.Scope()) == nil {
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
