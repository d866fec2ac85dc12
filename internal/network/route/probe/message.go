package probe

import (
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
)

// A Probe asks whether a path works, answers that question, or both.
type Probe struct {
	Ask    Challenge `cbor:"1,keyasint,omitzero"`
	Answer Challenge `cbor:"2,keyasint,omitzero"`
	// Opening is set if the sender is choosing a path, so the receiver should check its own.
	Opening bool `cbor:"3,keyasint,omitzero"`
	// Seen is the address that the answered probe came from, and Size its length if padded.
	Seen netip.AddrPort `cbor:"4,keyasint,omitzero"`
	Size int            `cbor:"5,keyasint,omitzero"`
	// Open says that anyone can reach the sender.
	Open bool `cbor:"6,keyasint,omitzero"`
	// Punch, in a relayed probe, lists addresses that the receiver should probe now.
	Punch []netip.AddrPort `cbor:"7,keyasint,omitempty"`
	// Avoid names the relayed paths that the sender has stopped trusting with this pair.
	Avoid   []packet.ID `cbor:"8,keyasint,omitempty"`
	Padding []byte      `cbor:"9,keyasint,omitempty"`
	// Shuns, in an answer by UDP, says that the sender has stopped trusting that path.
	Shuns bool `cbor:"-"`
}

// Asks reports whether it holds a challenge.
func (pr *Probe) Asks() bool { return pr.Ask != Challenge{} }

// Answers reports whether it answers one.
func (pr *Probe) Answers() bool { return pr.Answer != Challenge{} }

// A Move says that a survey has moved its sender to the path by which it comes. ByLoss is set if that survey measured loss.
type Move struct{ ByLoss bool }

// A Crowd is how many have tunnels to its sender, if they are many: on its LAN if the receiver is there, and otherwise beyond it.
type Crowd uint16

// A Message is what comes on packet.Probes. It is a Move if that is set, and otherwise a Probe, a Crowd or both.
type Message struct {
	Probe
	Move  *Move `cbor:"-"`
	Crowd Crowd `cbor:"10,keyasint,omitzero"`
	// Ration is the sender's directory.Links.Ration.
	Ration uint32 `cbor:"11,keyasint,omitzero"`
}

// The three share one encoding, since release 9ee9c0cb reads no other. A Move is Opening with no challenge and no answer.
// Shuns and ByLoss are each an Avoid that names straight, which is the path with no relays.
const straight packet.ID = 0

// Encode returns the body of a message.
func (m Message) Encode() []byte {
	if m.Move != nil {
		m.Opening, m.Shuns = true, m.Move.ByLoss
	}
	if m.Shuns {
		m.Avoid = []packet.ID{straight}
	}
	return wire.Encode(m)
}

// Decode is the inverse of Encode.
func Decode(body []byte) (Message, error) {
	m, err := wire.Decode[Message](body)
	if slices.Equal(m.Avoid, []packet.ID{straight}) {
		m.Shuns, m.Avoid = true, nil
	}
	if m.Opening && !m.Asks() && !m.Answers() {
		m.Move, m.Opening, m.Shuns = &Move{ByLoss: m.Shuns}, false, false
	}
	return m, err
}

// A Challenge can be answered only by the peer that it was sent to, and only from
// the hop that it was sent to, or through relays if it went that way. The asker keeps no state for it.
type Challenge struct {
	// At is a reading of the asker's own monotonic clock.
	At  time.Duration
	Tag uint64
	_   struct{} `cbor:",toarray"`
}

// ForSurvey marks it as only for timing.
func (c Challenge) ForSurvey() Challenge { return Challenge{At: c.At, Tag: c.Tag ^ 1} }
