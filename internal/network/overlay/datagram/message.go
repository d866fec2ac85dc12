// Package datagram holds the messages of the overlay: checks, orders and their repair.
package datagram

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// A Kind is a datagram's first byte.
type Kind uint8

// The kinds of datagram.
const (
	// Offer carries an order or a proof.
	Offer Kind = iota + 1
	_
	// Have names orders that the sender holds, and Want some that it lacks.
	Have
	Want
	// Ask and Answer are the two halves of a check.
	Ask
	Answer
	// Seek names servers that their hubs cannot reach.
	Seek
)

func (k Kind) check() bool { return k == Ask || k == Answer }

// Flags say how the sender of a check stands.
type Flags uint8

// The flags.
const (
	// Linked: the sender has a link to the receiver.
	Linked Flags = 1 << iota
	// Lost: the sender cannot count on hearing of an order.
	Lost
	// Busy: the sender is carrying tunnel traffic, or checks for a device that is.
	Busy
	// NoGateway: no gateway answers the top tier of the sender's LAN.
	NoGateway
	// hasLength: the check holds a Length.
	hasLength
	// Source: the sender counts on the receiver for news.
	Source
	// Lacking: the sender is a border on the receiver's LAN, and too few hubs answer it.
	Lacking
)

// Has reports whether a flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// If returns f if something holds, and otherwise no flags.
func (f Flags) If(holds bool) Flags {
	if holds {
		return f
	}
	return 0
}

// unusedFlag means nothing. Release 9ee9c0cb sets it in every check.
const unusedFlag Flags = 1 << 7

// A Name stands for an order's bytes.
type Name [8]byte

// NameOf returns an order's.
func NameOf(order []byte) Name {
	sum := sha256.Sum256(order)
	return Name(sum[:])
}

// MaxNames is how many orders one datagram names, and so how many a device keeps at hand.
const MaxNames = 100

// A Message is one datagram, which the caller authenticates.
type Message struct {
	Kind Kind
	// Order is set in an Offer, and Names in a Have or a Want.
	Order []byte
	Names []Name
	// Servers is set in a Seek.
	Servers []wire.Key
	// An Answer repeats its Ask's Nonce.
	Nonce  uint32
	Flags  Flags
	Digest Digest
	// Congestion is that of the sender's uplink.
	Congestion Congestion
	// Format is the latest format of the log that the sender reads.
	Format uint8
	// Full asks the receiver to prefer other hubs.
	Full bool
	// Length is that of the sender's log, or 0. Only an answer has it.
	Length uint32
	// Turn is the receiver's, in an Ask.
	Turn Turn
	// Silent holds the hubs that the receiver should look for.
	// A hub names those that do not answer it, and so do the borders of a site that reaches too few.
	Silent HubSet
}

// A check holds its kind, Format, Full with the Turn, the congestion, the flags, the nonce and the digest, then any Length, and then Silent.
const checkSize, lengthSize = 1 + 3 + 1 + 4 + 8, 4

// Size is the length of Encode's result.
func (m Message) Size() int {
	switch {
	case m.Kind.check() && m.Length != 0:
		return checkSize + lengthSize + len(m.Silent)
	case m.Kind.check():
		return checkSize + len(m.Silent)
	}
	return 1 + len(m.Order) + len(m.Names)*len(Name{}) + len(m.Servers)*len(wire.Key{})
}

// Encode returns the datagram.
func (m Message) Encode() []byte {
	b := append(make([]byte, 0, m.Size()), byte(m.Kind))
	if m.Kind.check() {
		b = binary.BigEndian.AppendUint32(append(b, m.Format, m.Turn.encode()<<1, byte(m.Congestion), byte(m.Flags|hasLength.If(m.Length != 0))), m.Nonce)
		if m.Full {
			b[2] |= 1
		}
		if b = binary.BigEndian.AppendUint64(b, uint64(m.Digest)); m.Length != 0 {
			b = binary.BigEndian.AppendUint32(b, m.Length)
		}
		return append(b, m.Silent...)
	}
	for _, name := range m.Names {
		b = append(b, name[:]...)
	}
	for _, key := range m.Servers {
		b = append(b, key[:]...)
	}
	return append(b, m.Order...)
}

// Decode is the inverse of Encode. The result shares b's memory.
func Decode(b []byte) (Message, error) {
	if len(b) < 2 {
		return Message{}, fmt.Errorf("%w: a datagram of %d bytes", wire.ErrTruncated, len(b))
	}
	m, rest := Message{Kind: Kind(b[0])}, b[1:]
	check, list := m.Kind.check(), m.Kind == Have || m.Kind == Want
	switch {
	case m.Kind == Offer:
		m.Order = rest
	case len(rest) > MaxNames*len(Name{}):
		return Message{}, fmt.Errorf("%w: a datagram names at most %d orders", wire.ErrOversized, MaxNames)
	case check && len(b) >= checkSize:
		m.Flags, m.Nonce, m.Digest = Flags(rest[3])&^unusedFlag, binary.BigEndian.Uint32(rest[4:]), Digest(binary.BigEndian.Uint64(rest[8:]))
		m.Format, m.Turn = rest[0], decodeTurn(rest[1]>>1)
		m.Full, m.Congestion, m.Silent = rest[1]&1 != 0, min(Congestion(rest[2]), WorstCongestion), b[checkSize:]
		if m.Flags.Has(hasLength) && len(m.Silent) >= lengthSize {
			m.Length, m.Silent = binary.BigEndian.Uint32(m.Silent), m.Silent[lengthSize:]
		}
		m.Flags &^= hasLength
	case list && len(rest)%len(Name{}) == 0:
		for name := range slices.Chunk(rest, len(Name{})) {
			m.Names = append(m.Names, Name(name))
		}
	case m.Kind == Seek && len(rest)%len(wire.Key{}) == 0:
		for key := range slices.Chunk(rest, len(wire.Key{})) {
			m.Servers = append(m.Servers, wire.Key(key))
		}
	default:
		return Message{}, fmt.Errorf("%w: a datagram of kind %d and %d bytes", wire.ErrMalformed, m.Kind, len(b))
	}
	return m, nil
}
