package replica

import (
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Limits on one message.
const (
	MaxMessage = 4 << 20
	MaxDirect  = 32 << 10
)

// version is the first byte of every message.
const version = 1

// A Kind is the second byte of a message, and says what the rest is.
type Kind uint8

const (
	// KindUrgent carries a chain.Bundle of complete orders and proofs. No later
	// version may change it: a device that needs an upgrade still obeys orders.
	KindUrgent Kind = iota + 1
	// KindDigest carries a few bytes that stand for all that the sender holds.
	KindDigest
	// KindSummary lists what the sender holds.
	KindSummary
	// KindPush carries objects that were new to the sender.
	KindPush
	// KindPull asks for what the sender lacks.
	KindPull
	// KindAnswer carries the objects that a pull asked for.
	KindAnswer
	// KindVoucher carries a message about seals, leases, the secret or receipts.
	KindVoucher
	// KindWithdrawals carries a list of chain.Withdrawal. They travel apart, so
	// that a release which does not know them loses nothing else.
	KindWithdrawals
	// KindPass carries the Pass of a device that awaits admission.
	KindPass
	// KindSlice carries part of an answer that is too large for one message.
	KindSlice
	// KindInterest says whether the sender follows proposals and votes, and whether it needs the receiver to.
	KindInterest
	// KindChallenge carries a challenge.Message. A release that does not know it loses nothing else.
	KindChallenge
	// KindUnread says that the sender could not read a packed message. It may carry the prefixes that were to blame.
	KindUnread
)

// packedKind is added to the kind of a message whose payload is packed: see package keypack. cutKind is added if a long list is cut out of it.
const packedKind, cutKind Kind = 0x80, 0x40

// Unpacked returns the kind that a message has once it is unpacked.
func (k Kind) Unpacked() Kind { return k &^ (packedKind | cutKind) }

// Frame makes a message.
func Frame(k Kind, payload []byte) []byte {
	return append(append(make([]byte, 0, 2+len(payload)), version, byte(k)), payload...)
}

// Unframe is the inverse of Frame.
func Unframe(body []byte) (Kind, []byte, error) {
	switch {
	case len(body) > MaxMessage:
		return 0, nil, fmt.Errorf("%w: a message holds at most %d bytes", wire.ErrOversized, MaxMessage)
	case len(body) < 2:
		return 0, nil, fmt.Errorf("%w: a message of %d bytes", wire.ErrTruncated, len(body))
	case body[0] != version:
		return 0, nil, fmt.Errorf("%w: a message of version %d, and this build reads %d", wire.ErrNeedsUpgrade, body[0], version)
	}
	return Kind(body[1]), body[2:], nil
}

// A summary says what its sender holds.
type summary struct {
	// Length counts the accepted entries.
	Length uint64 `cbor:"1,keyasint,omitzero"`
	// Items names what is held above them, in order.
	Items []item `cbor:"2,keyasint,omitempty"`
	// Follow asks for news to be pushed over this link.
	Follow bool `cbor:"3,keyasint,omitzero"`
	// Reply asks for the receiver's summary if it holds anything else.
	Reply bool `cbor:"4,keyasint,omitzero"`
}

type push struct {
	// Length counts the sender's accepted entries, with these objects.
	Length  uint64       `cbor:"1,keyasint"`
	Objects chain.Bundle `cbor:"2,keyasint"`
}

type pull struct {
	Want chain.Want `cbor:"1,keyasint"`
	// Holds is for the items to be left out of the answer.
	Holds summary `cbor:"2,keyasint"`
	// Budget is roughly the most that the answer should hold, in bytes.
	Budget uint32 `cbor:"3,keyasint"`
	// Direct asks for the answer not to be sent over a link.
	Direct bool `cbor:"4,keyasint,omitzero"`
}

type answer struct {
	Objects chain.Bundle `cbor:"1,keyasint"`
	Holds   summary      `cbor:"2,keyasint"`
	// Direct repeats the pull's.
	Direct bool `cbor:"3,keyasint,omitzero"`
}

// send sends over the link to a peer, and does nothing if there is none.
func (r *Replica) send(to wire.Key, body []byte) {
	if r.link(to) != nil && !r.isBarred(to) {
		r.next.Sends = append(r.next.Sends, Send{To: to, Body: body})
	}
}

// sendDirect sends with or without a link, and the message may be lost.
func (r *Replica) sendDirect(to wire.Key, body []byte) {
	if len(body) <= MaxDirect && !r.isBarred(to) {
		r.next.Sends = append(r.next.Sends, Send{To: to, Body: body, Direct: true})
	}
}
