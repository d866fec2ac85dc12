package envelope

import "qmesh/internal/base/wire"

// A TrialRequest asks a flow's source to try it. With Permit, it is that source's question to the daemon at the other end, whether it may.
// Release 66a9f5b0 drops both.
type TrialRequest struct {
	Nonce  [16]byte `cbor:"7,keyasint,omitzero"`
	Flow   Flow     `cbor:"12,keyasint,omitzero"`
	Permit bool     `cbor:"20,keyasint,omitempty"`
}

// A TrialReply answers the request that had its nonce. Trial is a diag.Trial, and counts only if there is no Refusal.
type TrialReply struct {
	Nonce   [16]byte     `cbor:"7,keyasint,omitzero"`
	Refusal wire.Refusal `cbor:"21,keyasint,omitempty"`
	Trial   uint8        `cbor:"22,keyasint,omitempty"`
}

func (m TrialRequest) Encode() []byte { return encode(trialRequest, m) }
func (m TrialReply) Encode() []byte   { return encode(trialReply, m) }
