package envelope

import (
	"net/netip"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
)

// A Proof holds a gateway's answer to a question that it heard on its subnet.
type Proof struct {
	Answer [16]byte `cbor:"7,keyasint,omitzero"`
}

// A LeadQuery asks a gateway or its standby whether it leads. Only the partner sets the fields after Sent.
type LeadQuery struct {
	Nonce [16]byte      `cbor:"7,keyasint,omitzero"`
	Sent  time.Duration `cbor:"11,keyasint,omitempty"`
	// Position is that of the asker's log.
	Position uint64 `cbor:"6,keyasint,omitempty"`
	// WantsSite is for release 66a9f5b0, which otherwise leaves Handover.Site out.
	WantsSite Flag  `cbor:"8,keyasint,omitempty"`
	Wants     Wants `cbor:"21,keyasint,omitzero"`
}

// Wants is what one member of a pair asks the other to hand over.
type Wants struct {
	// Keys is set until it has had them, and while it lacks one of Handover.Offers.
	Keys bool `cbor:"1,keyasint,omitempty"`
	// After is the last Handover.Batch that has arrived.
	After uint64 `cbor:"5,keyasint,omitempty"`
}

// A LeadReply echoes its query's Nonce and Sent. Only the partner is sent the fields after Claim.
type LeadReply struct {
	Nonce [16]byte      `cbor:"7,keyasint,omitzero"`
	Sent  time.Duration `cbor:"11,keyasint,omitempty"`
	Claim Claim         `cbor:"20,keyasint,omitzero"`
	// Wall is the sender's clock in nanoseconds, and Ceiling that of its wg.Stamps.
	Wall    int64  `cbor:"4,keyasint,omitempty"`
	Ceiling uint64 `cbor:"6,keyasint,omitempty"`
	// NeedsLead is set by a hub that other sites may reach only while it has the shared address.
	NeedsLead Flag     `cbor:"8,keyasint,omitempty"`
	Handover  Handover `cbor:"21,keyasint,omitzero"`
}

// A Flag is a boolean that travels as a number.
type Flag uint8

// Set is a Flag's value for true.
const Set Flag = 1

func (m Proof) Encode() []byte     { return encode(proof, m) }
func (m LeadQuery) Encode() []byte { return encode(leadQuery, m) }
func (m LeadReply) Encode() []byte { return encode(leadReply, m) }

// A Claim is what a gateway or its standby says of itself.
type Claim struct {
	// Leads is true if it has the pair's shared addresses, and For is the age of that claim, which may be negative.
	Leads bool          `cbor:"1,keyasint,omitempty"`
	For   time.Duration `cbor:"2,keyasint,omitempty"`
	// Fit is true if it should lead. As a rule that takes a lease, and a LAN that it hears.
	Fit bool `cbor:"3,keyasint,omitempty"`
	// Used is true if members have been sending to it since it was last sure that its partner does not lead.
	Used bool `cbor:"4,keyasint,omitempty"`
}

// Limits on one handover, which then fits an envelope whichever of these, or the keys, it holds.
const (
	MaxHandedNeighbours = 16
	MaxHandedPhones     = 16
	MaxHandedNotes      = 16
)

// A Handover passes only between the two members of a pair. It holds what one needs to take over from the other.
type Handover struct {
	// Keys are those that phones know the gateway by, encrypted to the partner.
	Keys []byte `cbor:"2,keyasint,omitempty"`
	// Ready is true if the sender could take the shared addresses. Port is where it would answer phones.
	Ready bool   `cbor:"3,keyasint,omitempty"`
	Port  uint16 `cbor:"4,keyasint,omitempty"`
	// Batch numbers Phones and Notes.
	Batch  uint64           `cbor:"5,keyasint,omitempty"`
	Phones []Phone          `cbor:"6,keyasint,omitempty"`
	Notes  []policy.Opening `cbor:"7,keyasint,omitempty"`
	Site   Site             `cbor:"8,keyasint,omitzero"`
	// Offers say how the public key begins of each that the sender would give.
	Offers [][4]byte `cbor:"9,keyasint,omitempty"`
}

// A Site is what one member of a pair finds around it.
type Site struct {
	// Neighbours are the MACs of some machines that have just answered on the pair's LANs.
	Neighbours map[netip.Addr]string `cbor:"1,keyasint,omitempty"`
	// ReachesHub is true if it reaches a voucher at another site with no member's help.
	ReachesHub bool `cbor:"2,keyasint,omitempty"`
	// LANs counts the routed ones that it is on, with a shared address or without.
	LANs int `cbor:"3,keyasint,omitempty"`
	// Takeovers counts the times that it has taken the lead, and so may have called the phones.
	Takeovers uint8 `cbor:"4,keyasint,omitempty"`
	// Forwarded is true of a hub behind NAT.
	Forwarded bool `cbor:"5,keyasint,omitempty"`
	// OnlyPhones is true while it recognises no routed LAN, and so proves none.
	OnlyPhones bool `cbor:"6,keyasint,omitempty"`
}

// A Phone says where the phone with a mesh address was last heard, and how the public key begins that it knows its gateway by.
type Phone struct {
	_       struct{} `cbor:",toarray"`
	Addr    netip.Addr
	At      netip.AddrPort
	Gateway [4]byte
	// Hub relays it, or is zero.
	Hub wire.Key
}
