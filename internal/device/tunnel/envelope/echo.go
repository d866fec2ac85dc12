package envelope

import "time"

// An EchoRequest travels among bulk data. Its Life is as in a Handshake.
type EchoRequest struct {
	Life uint64 `cbor:"10,keyasint,omitempty"`
	Echo Echo   `cbor:"14,keyasint,omitzero"`
	// RepairTrip offers repairs, and is the round trip in milliseconds. Keeps says that the sender can repeat what it is sending now.
	// They go only to a peer that has Repairs.
	RepairTrip uint16 `cbor:"15,keyasint,omitempty"`
	Keeps      bool   `cbor:"16,keyasint,omitempty"`
}

// An EchoReply repeats its request, and adds when that arrived.
type EchoReply EchoRequest

// An Echo has the fields of a shaper.Echo.
type Echo struct {
	Sent         time.Duration `cbor:"1,keyasint"`
	SentBytes    uint64        `cbor:"2,keyasint"`
	Arrived      time.Duration `cbor:"3,keyasint,omitempty"`
	ArrivedBytes uint64        `cbor:"4,keyasint,omitempty"`
	Route        uint32        `cbor:"5,keyasint,omitempty"`
}

func (m EchoRequest) Encode() []byte { return encode(echoRequest, m) }
func (m EchoReply) Encode() []byte   { return encode(echoReply, m) }
