package envelope

import "qmesh/internal/device/tunnel/repair"

// Missed asks a peer that offers Repairs to send some of a session's messages again.
type Missed struct {
	// Session is the asker's index for it.
	Session  uint32   `cbor:"8,keyasint"`
	Counters []uint64 `cbor:"15,keyasint,omitempty"`
	// Parity is the shards that the asker wants after each full block.
	Parity uint8 `cbor:"16,keyasint,omitempty"`
}

func (m Missed) wellFormed() bool { return len(m.Counters) <= repair.MaxAsked }

func (m Missed) Encode() []byte { return encode(missed, m) }
