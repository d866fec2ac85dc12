// Package envelope is the format of the messages that two daemons exchange about their tunnel, outside it.
//
// Each is a CBOR map whose first two fields are the version and the kind. A receiver ignores fields that it does
// not know. Release 66a9f5b0 refuses them, so a new field may go only to a peer whose Features ask for it.
//
// The tunnel is standard WireGuard with three additions, which stock phones never see:
//
//   - Two daemons whose processors have AES instructions use AES-256-GCM. The initiator offers it by ending the handshake's
//     timestamp in 00 00 01, and the responder accepts with the payload 01.
//   - Handshakes travel in an envelope, as a message of package packet. The envelopes name the newest group secret that both
//     ends hold. The preshared key is HKDF-SHA-256 of that secret and both keys.
//   - Daemons repair losses on far paths. The sender's gate judges a packet again before it is repeated or its parity leaves,
//     and the receiver's gate judges it when it is delivered.
package envelope

import (
	"fmt"

	"qmesh/internal/base/wire"
)

// The version of a message, and its limits.
const (
	version   = 1
	MaxBytes  = 1024
	MaxEpochs = 32
)

// A Message is one of the things that two daemons tell each other on packet.Handshakes.
type Message interface {
	// Encode returns the message as it is sent.
	Encode() []byte
}

type kind uint8

const (
	initiation kind = iota + 1
	response
	challenge
	check
	proof
	inquiry
	reply
	declined
	leadQuery
	leadReply
	echoRequest
	echoReply
	missed
	trialRequest
	trialReply
)

var decoders = map[kind]func([]byte) (Message, error){
	initiation:   decode[Initiation],
	response:     decode[Response],
	challenge:    decode[Challenge],
	check:        decode[Check],
	proof:        decode[Proof],
	inquiry:      decode[Inquiry],
	reply:        decode[Reply],
	declined:     decode[Declined],
	leadQuery:    decode[LeadQuery],
	leadReply:    decode[LeadReply],
	echoRequest:  decode[EchoRequest],
	echoReply:    decode[EchoReply],
	missed:       decode[Missed],
	trialRequest: decode[TrialRequest],
	trialReply:   decode[TrialReply],
}

type header struct {
	Version uint8 `cbor:"1,keyasint"`
	Kind    kind  `cbor:"2,keyasint"`
}

// encode puts the header's two fields before a message's own. The map's first byte counts its fields, up to 23.
func encode[M Message](k kind, m M) []byte {
	body, fields := wire.Encode(header{version, k}), wire.Encode(m)
	body[0] += fields[0] & 0x1f
	return append(body, fields[1:]...)
}

// Decode reads a message from any member.
func Decode(body []byte) (Message, error) {
	h, err := wire.DecodeUnsigned[header](body)
	switch {
	case err != nil:
		return nil, err
	case h.Version != version:
		return nil, fmt.Errorf("%w: tunnel envelope version %d", wire.ErrNeedsUpgrade, h.Version)
	case decoders[h.Kind] == nil:
		return nil, fmt.Errorf("%w: tunnel envelope of kind %d", wire.ErrMalformed, h.Kind)
	}
	return decoders[h.Kind](body)
}

func decode[M Message](body []byte) (Message, error) {
	m, err := wire.DecodeUnsigned[M](body)
	if err != nil {
		return nil, err
	}
	if shaped, ok := Message(m).(interface{ wellFormed() bool }); ok && !shaped.wellFormed() {
		return nil, fmt.Errorf("%w: %T", wire.ErrMalformed, m)
	}
	return m, nil
}
