// Package packet holds the formats of what crosses a device's port.
//
// A message is its type, the sender's key (32 bytes), a nonce (12), and then a channel (1) and a body under
// ChaCha20-Poly1305. Its key is HKDF-SHA-256 of X25519 between the two device keys, salted with the log's id and both keys.
// Its nonce starts with 0xa0 plus the lane, and in a removal the next two bytes are the ticket.
//
// Between a hub and a stock phone's gateway, a packet starts with 4 and 0x50. Then come a kind (1), a zero (1), the phone's
// mesh address (4) and the body.
package packet

import (
	"encoding/binary"

	"qmesh/internal/base/wire"
)

// A packet's first byte gives its type. WireGuard uses 1 to 4, and QUIC always sets one of
// the top two bits. Version 1 of these formats uses 0x10 to 0x1f.
const (
	FirstSealed = 0x10 // sender's key, nonce, then a channel and body under the pair's key
	firstBeacon = 0x11
	firstWho    = 0x12
	FirstPiece  = 0x13 // serial, index, count, then part of a larger packet

	// Forward asks a relay to pass a packet to the target, whose ID follows.
	Forward = 0x14
	// Introduce is Forward with the whole key, which the relay may have to look up.
	Introduce = 0x15
	// Forwarded comes from a relay, with the origin's ID.
	Forwarded = 0x16
	// FirstRequest is followed by a removal's serial, and the indexes of the pieces that its receiver lacks.
	FirstRequest = 0x17
	// FirstAck is followed by how many bytes have been read from the connection that it travels on.
	FirstAck = 0x18
	// These are followed by the token of a second connection through a proxy.
	FirstOffer, FirstJoin, FirstLeave = 0x19, 0x1a, 0x1b

	// LinkBits are those of which QUIC sets one.
	LinkBits = 0xc0
)

// Limits.
const (
	MaxMessage = 32 << 10
	// MaxSize leaves room for the largest message inside relays' headers.
	MaxSize = MaxMessage + 512
	// MaxRelays bounds the headers round a packet, which ends any loop.
	MaxRelays = 4
	// SafeSize is assumed to cross any route: with IPv6's headers it fits an MTU of 1,072.
	// FloorSize, the last resort, fits 576.
	SafeSize, FloorSize = 1024, 520
)

const keySize, idSize = len(wire.Key{}), 8

// A Channel says who gets a message.
type Channel uint8

// The channels that find routes.
const (
	Probes Channel = iota
	Lookups
	Records
	// Unmarked carries a request for packets with no DSCP.
	Unmarked
)

// The channels of the rest of the daemon.
const (
	// Urgent carries removal orders and proofs of double-signing.
	Urgent Channel = iota + 8
	// Replica carries votes, confirmations, grants and receipts.
	Replica
	// Gossip carries what is needed to set up links, and questions that need none.
	Gossip
	// Handshakes carries WireGuard's.
	Handshakes
	// Echoes carries the probes that time a tunnel's data. They take its route, and have no say in it.
	Echoes
	// Notices carries the parts of a long order to a gateway that it removes.
	Notices
	// Enrolment carries new devices' requests to the hubs, and from there to the admins.
	Enrolment

	// Channels is one more than the last.
	Channels
)

// A Type says what lies under a packet's relay headers.
type Type uint8

// The types.
const (
	Malformed Type = iota
	// Tunnel is WireGuard's, and Link is QUIC's. Neither has a header of ours.
	Tunnel
	Link
	// Message is one in the clear: yet to be sealed, or opened. Sealed is one for another device.
	Message
	Sealed
	Beacon
	// Who says "I do not know your address, so probe me".
	Who
)

// An ID is the start of a key. It keeps relay headers short, and never authenticates a packet.
type ID uint64

// IDOf returns a key's ID.
func IDOf(key wire.Key) ID { return ID(binary.BigEndian.Uint64(key[:])) }

// A Header is one relay header. Only the ID of Key crosses the wire, unless Kind is Introduce.
type Header struct {
	Kind byte
	Key  wire.Key
}

func (h Header) size() int {
	if h.Kind == Introduce {
		return 1 + keySize
	}
	return 1 + idSize
}

// Append encodes the header.
func (h Header) Append(b []byte) []byte { return append(append(b, h.Kind), h.Key[:h.size()-1]...) }

// A Packet is a datagram, taken apart.
type Packet struct {
	Type    Type
	Channel Channel
	// Sample is set if the packet has been passed on already, and is only being shown.
	Sample bool
	// From and To are a message's ends. Any packet that is delivered has a From.
	From, To wire.Key
	// Relays holds the headers, outermost first.
	Relays []Header
	// Body is the whole of a Tunnel, Link or Sealed packet, and the contents of the others.
	Body []byte
}

// Wrap returns the packet inside one more header.
func (p Packet) Wrap(kind byte, key wire.Key) Packet {
	p.Relays = append([]Header{{kind, key}}, p.Relays...)
	return p
}

// Through returns the headers that take a packet through some relays, and then to a key.
func Through(relays []ID, to wire.Key) []Header {
	headers := make([]Header, len(relays)+1)
	for i, id := range relays {
		headers[i].Kind = Forward
		binary.BigEndian.PutUint64(headers[i].Key[:], uint64(id))
	}
	headers[len(relays)] = Header{Kind: Forward, Key: to}
	return headers
}

// Crossed counts the headers at the front that name where the packet has been.
func (p *Packet) Crossed() (count int) {
	for count < len(p.Relays) && p.Relays[count].Kind == Forwarded {
		count++
	}
	return count
}

// Arrived reports whether the packet has no further relay to cross.
func (p *Packet) Arrived() bool { return p.Crossed() == len(p.Relays) }

// Size is the packet's length on the wire.
func (p *Packet) Size() int {
	size := len(p.Body)
	switch p.Type {
	case Message:
		size += Overhead
	case Beacon, Who:
		size++
	}
	for _, h := range p.Relays {
		size += h.size()
	}
	return size
}

// Keepalive reports whether the packet is WireGuard's empty one.
func (p *Packet) Keepalive() bool { return p.Type == Tunnel && len(p.Body) == 32 }

// TypeOf gives the type of a packet that has no relay header.
func TypeOf(data []byte) Type {
	switch {
	case len(data) == 0:
		return Malformed
	case data[0] >= 1 && data[0] <= 4 && len(data) >= 4:
		return Tunnel
	case data[0]&LinkBits != 0:
		return Link
	case data[0] == FirstSealed && len(data) >= Overhead && len(data) <= Overhead+MaxMessage:
		return Sealed
	case data[0] == firstBeacon:
		return Beacon
	case data[0] == firstWho:
		return Who
	}
	return Malformed
}

// Parse takes a datagram apart, appending its headers to relays. The result refers to data.
func Parse(data []byte, relays []Header) Packet {
	for len(data) > 0 && data[0] >= Forward && data[0] <= Forwarded {
		h := Header{Kind: data[0]}
		if len(data) < h.size() || len(relays) == MaxRelays {
			return Packet{}
		}
		copy(h.Key[:], data[1:h.size()])
		relays, data = append(relays, h), data[h.size():]
	}
	p := Packet{Type: TypeOf(data), Relays: relays, Body: data}
	switch p.Type {
	case Sealed:
		p.From = wire.Key(data[1:])
	case Beacon, Who:
		p.Body = data[1:]
	}
	return p
}

// Append encodes the packet. Only a Message needs the pair's key.
func (p *Packet) Append(b []byte, pair Pair) []byte {
	for _, h := range p.Relays {
		b = h.Append(b)
	}
	switch p.Type {
	case Message:
		return pair.seal(b, p)
	case Beacon:
		b = append(b, firstBeacon)
	case Who:
		b = append(b, firstWho)
	}
	return append(b, p.Body...)
}
