package signer

import (
	"bytes"
	"errors"
	"fmt"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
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
	// Trying each signature on a copy of the ledger tells admins with one hint apart.
	order, refusal := chain.Order{Keys: s.Keys}, fmt.Errorf("%w: no admin of this log signed that order", chain.ErrNotAdmin)
	for _, raw := range s.Sigs {
		for _, admin := range filter(admins, func(a roster.Admin) bool { return bytes.HasPrefix(a.Key[:], raw[:hintSize]) }) {
			sig := chain.Signature{Admin: admin.Key, Sig: wire.Sig(raw[hintSize:])}
			_, refusal = l.Clone().Add(chain.Bundle{Orders: []chain.Order{{Keys: s.Keys, Sigs: []chain.Signature{sig}}}})
			if refusal == nil || errors.Is(refusal, wire.ErrReplayed) {
				order.Sigs = append(order.Sigs, sig)
			}
		}
	}
	if len(order.Sigs) == 0 {
		return chain.Bundle{}, refusal
	}
	return chain.Bundle{Log: l.Scope().Log, Orders: []chain.Order{order}}, nil
}
