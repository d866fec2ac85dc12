package wire

import (
	"slices"

	"github.com/hdevalence/ed25519consensus"
)

// A Signer holds a private key, in memory or in an agent.
type Signer interface {
	Public() Key
	Sign(message []byte) (Sig, error)
}

// A Claim says that Key made Sig over Message.
type Claim struct {
	Key     Key
	Message []byte
	Sig     Sig
}

// A Scheme reports whether every claim is true.
type Scheme func(claims []Claim) bool

// A Scope binds signatures to one log.
type Scope struct {
	// Log is the hash of the genesis entry.
	Log Hash
	// Scheme is nil for Ed25519. The simulator sets a cheaper one.
	Scheme Scheme
}

// Message returns the bytes to sign so as to state v, under a label, in one log.
func Message[T any](s Scope, label Label, v T) []byte { return MessageEncoded(s, label, Encode(v)) }

// MessageEncoded is the Message of a value that is encoded already.
func MessageEncoded(s Scope, label Label, encoded []byte) []byte {
	return slices.Concat(label.begin(make([]byte, 0, 32)), s.Log[:], encoded)
}

// Verify reports whether every claim is true. It follows ZIP 215, under which
// single and batch verification agree, so that all devices do.
func (s Scope) Verify(claims ...Claim) bool {
	switch {
	case s.Scheme != nil:
		return s.Scheme(claims)
	case len(claims) == 0:
		return true
	case len(claims) == 1:
		return ed25519consensus.Verify(claims[0].Key[:], claims[0].Message, claims[0].Sig[:])
	}
	batch := ed25519consensus.NewPreallocatedBatchVerifier(len(claims))
	for i := range claims {
		batch.Add(claims[i].Key[:], claims[i].Message, claims[i].Sig[:])
	}
	return batch.Verify()
}
