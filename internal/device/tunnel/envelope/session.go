package envelope

import (
	"time"

	"qmesh/internal/device/tunnel/wg"
)

// Features is a set of things that a daemon can do.
type Features = uint32

const (
	// ReadsECN means that it passes marks of congestion from the outer packet to the inner one.
	ReadsECN Features = 1 << iota
	// Echoes means that it answers echo requests.
	Echoes
	// Acks means that it acknowledges a flow to which it sends no replies.
	Acks
	// Repairs means that it asks for lost messages again, when their sender offers that.
	Repairs
	// Resends means that it sends again a packet that its peer's restart has lost, and so reads Response.Started.
	Resends
)

// A Handshake wraps one of WireGuard's handshake messages. WireGuard mixes the preshared key in only at the
// response, so the pair agrees on a secret in the handshake's own round trip.
type Handshake struct {
	Packet []byte `cbor:"3,keyasint,omitempty"`
	// Stamp is the initiator's wall clock in nanoseconds, as inside the initiation.
	Stamp int64 `cbor:"4,keyasint,omitempty"`
	// Epochs name the group secrets that the initiator has, or the one that the responder chose.
	Epochs []uint64 `cbor:"5,keyasint,omitempty"`
	// NewestEpoch and Features are the sender's.
	NewestEpoch uint64   `cbor:"6,keyasint,omitempty"`
	Features    Features `cbor:"8,keyasint,omitempty"`
	// Reopened is how long ago the sender's lapse ended, if it has just had one.
	Reopened time.Duration `cbor:"9,keyasint,omitempty"`
	// Life changes whenever the sender has forgotten its sessions with the receiver.
	Life uint64 `cbor:"10,keyasint,omitempty"`
	// Sent is the initiator's uptime when it sent this copy of its initiation.
	Sent time.Duration `cbor:"11,keyasint,omitempty"`
}

// An Initiation asks for a session. Its Nonce is that of a Challenge, if it has had one.
type Initiation struct {
	Handshake
	Nonce [16]byte `cbor:"7,keyasint,omitzero"`
}

// A Response grants a session. It echoes the initiation's Stamp and Sent.
type Response struct {
	Handshake
	// Started is the responder's own uptime, if it has just started.
	Started time.Duration `cbor:"17,keyasint,omitempty"`
}

// A Challenge answers an initiation whose stamp went backwards, with a nonce to echo.
type Challenge struct {
	Stamp int64    `cbor:"4,keyasint,omitempty"`
	Nonce [16]byte `cbor:"7,keyasint,omitzero"`
}

// A Check names a session that the sender has heard nothing on lately, or none. A receiver that lacks it starts a handshake.
type Check struct {
	Session uint32 `cbor:"8,keyasint,omitempty"`
	// Life is as in a Handshake.
	Life uint64 `cbor:"10,keyasint,omitempty"`
}

// Declined says that the sender has lapsed, and so refuses a SYN, or with none any session.
type Declined struct {
	SYN []byte `cbor:"3,keyasint,omitempty"`
}

func (m Initiation) wellFormed() bool {
	return wg.KindOf(m.Packet) == wg.Initiation && len(m.Epochs) <= MaxEpochs
}

func (m Response) wellFormed() bool { return wg.KindOf(m.Packet) == wg.Response && len(m.Epochs) <= 1 }

func (m Initiation) Encode() []byte { return encode(initiation, m) }
func (m Response) Encode() []byte   { return encode(response, m) }
func (m Challenge) Encode() []byte  { return encode(challenge, m) }
func (m Check) Encode() []byte      { return encode(check, m) }
func (m Declined) Encode() []byte   { return encode(declined, m) }
