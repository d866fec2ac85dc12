package envelope

import "qmesh/internal/base/wire"

// An Inquiry asks what the receiver knows against a flow.
type Inquiry struct {
	Nonce [16]byte `cbor:"7,keyasint,omitzero"`
	Flow  Flow     `cbor:"12,keyasint,omitzero"`
}

// A Reply answers the inquiry that had its nonce.
type Reply struct {
	Nonce   [16]byte `cbor:"7,keyasint,omitzero"`
	Finding Finding  `cbor:"13,keyasint,omitzero"`
}

// A Flow is what `qmesh why` asks about. With no protocol it is any traffic.
type Flow struct {
	From  [4]byte `cbor:"1,keyasint"`
	To    [4]byte `cbor:"2,keyasint"`
	Proto uint8   `cbor:"3,keyasint,omitempty"`
	Port  uint16  `cbor:"4,keyasint,omitempty"`
}

// A Finding is what one daemon on a flow's way knows against it.
type Finding struct {
	// Refusal is its gate's, judged at entry Position of the log.
	Refusal  wire.Refusal `cbor:"1,keyasint,omitempty"`
	Position uint64       `cbor:"2,keyasint,omitempty"`
	// Absent holds the ends that are its phones, and have no session.
	Absent []wire.Key `cbor:"3,keyasint,omitempty"`
	// Obstacles says in words what is in the way on its machine.
	Obstacles []string `cbor:"4,keyasint,omitempty"`
	// Suspected says what may be.
	Suspected []string `cbor:"6,keyasint,omitempty"`
	Userspace bool     `cbor:"5,keyasint,omitempty"`
	// Unserved is true of an exposed port whose service has not lately taken a connection. Only release 9ee9c0cb says so, since its port accepts them all.
	Unserved bool `cbor:"7,keyasint,omitempty"`
}

func (m Inquiry) Encode() []byte { return encode(inquiry, m) }
func (m Reply) Encode() []byte   { return encode(reply, m) }
