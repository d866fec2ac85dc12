package lease

import (
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A Message is what one Keeper sends another. Exactly one field is set. The
// transport authenticates its sender, and may lose, delay or repeat it.
type Message struct {
	// Ask wants an Answer, from any member.
	Ask     *Nonce   `cbor:"1,keyasint,omitempty"`
	Answer  *Answer  `cbor:"2,keyasint,omitempty"`
	Request *Request `cbor:"3,keyasint,omitempty"`
	Reply   *Reply   `cbor:"4,keyasint,omitempty"`
	// Wait says that a request is on file, and that grants will follow unasked.
	Wait *Nonce `cbor:"5,keyasint,omitempty"`
	// Call invites a relay's clients to renew now, along with it.
	Call bool `cbor:"7,keyasint,omitempty"`
	// Reading answers a Request, whether or not a grant can.
	Reading *Reading `cbor:"8,keyasint,omitempty"`
	// List goes with carried grants that name a Digest.
	List *ListPart `cbor:"12,keyasint,omitempty"`
}

// An Answer says what its sender held after it saw a nonce. It convinces only
// the device that asked, so it needs no signature.
type Answer struct {
	_        struct{} `cbor:",toarray"`
	Nonce    Nonce
	Frontier Frontier
}

// A Request asks for grants.
type Request struct {
	Nonce Nonce `cbor:"1,keyasint"`
	// Fresh asks for age 0: the voucher confirms itself first.
	Fresh   bool    `cbor:"2,keyasint,omitempty"`
	Purpose Purpose `cbor:"3,keyasint,omitempty"`
	// Relay asks for M grants from whoever has them, in place of the receiver's own.
	Relay bool `cbor:"4,keyasint,omitempty"`
}

// A Purpose says whose nonce a request holds.
type Purpose uint8

const (
	// Own is the sender's.
	Own Purpose = iota
	// ForFile is the root of a Petition.
	ForFile
	// ForSite is the root of a batch that the sender relays.
	ForSite
	// ForTiers is the same, on its way up the tiers of one site.
	ForTiers
	// CheckIn is the sender's, for its gateway to keep. It asks for no grant.
	CheckIn
)

// A Reply shows that a grant covers a nonce. Anyone may pass one on.
type Reply struct {
	_     struct{} `cbor:",toarray"`
	Nonce Nonce
	Path  Path
	Grant Grant
}

// A Grant is a voucher's one signature for a batch of nonces.
type Grant struct {
	_       struct{} `cbor:",toarray"`
	Voucher wire.Key
	// Age is how long before the last of the nonces arrived the voucher was
	// confirmed, or 0 if it was confirmed after.
	Age      time.Duration
	Frontier Frontier
	Sig      wire.Sig
}

func (g *Grant) message(scope wire.Scope, root wire.Hash) []byte {
	return wire.Message(scope, "grant/1", struct {
		_        struct{} `cbor:",toarray"`
		Root     wire.Hash
		Age      time.Duration
		Frontier Frontier
	}{Root: root, Age: g.Age, Frontier: g.Frontier})
}

// Sign grants every nonce with one signature, and returns a reply for each.
func Sign(scope wire.Scope, voucher wire.Signer, nonces []Nonce, age time.Duration, frontier Frontier) ([]Reply, error) {
	root, paths := merkle(nonces)
	grant := Grant{Voucher: voucher.Public(), Age: age, Frontier: frontier}
	var err error
	if grant.Sig, err = voucher.Sign(grant.message(scope, root)); err != nil {
		return nil, fmt.Errorf("sign a lease grant: %w", err)
	}
	replies := make([]Reply, len(nonces))
	for i, nonce := range nonces {
		replies[i] = Reply{Nonce: nonce, Path: paths[i], Grant: grant}
	}
	return replies, nil
}

func (r *Reply) verify(scope wire.Scope) error {
	g := &r.Grant
	if len(r.Path) > maxPath || len(g.Frontier.Barred) > maxNamed {
		return fmt.Errorf("%w: lease grant", wire.ErrOversized)
	}
	if g.Age < 0 {
		return fmt.Errorf("%w: lease grant with a negative age", wire.ErrMalformed)
	}
	if !scope.Verify(wire.Claim{Key: g.Voucher, Message: g.message(scope, r.Path.root(r.Nonce)), Sig: g.Sig}) {
		return fmt.Errorf("%w: lease grant from %s", wire.ErrForged, g.Voucher.Short())
	}
	return nil
}

// maxNamed keeps a Frontier within two datagrams.
const maxNamed = 64

// A Frontier names a device's accepted head and its unlogged removal orders.
type Frontier struct {
	Position uint64    `cbor:"1,keyasint,omitempty"`
	Head     wire.Hash `cbor:"2,keyasint,omitzero"`
	// Barred lists the keys in those orders. Past maxNamed, Digest stands for them.
	Barred []wire.Key `cbor:"3,keyasint,omitempty"`
	Digest wire.Hash  `cbor:"4,keyasint,omitzero"`
	// Date is in Unix milliseconds, and 0 if unknown: see calendar.
	Date int64 `cbor:"5,keyasint,omitempty"`
}

// NewFrontier names a head and the keys barred by orders that it does not log.
func NewFrontier(position uint64, head wire.Hash, barred []wire.Key) Frontier {
	s := Frontier{Position: position, Head: head, Barred: slices.SortedFunc(slices.Values(barred), wire.Key.Compare)}
	if len(barred) > maxNamed {
		s.Barred, s.Digest = nil, List(s.Barred).digest()
	}
	return s
}
