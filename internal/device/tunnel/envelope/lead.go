package envelope

import (
	"net/netip"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
)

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

// NeedsLead is the Index of a lead reply from a hub that other sites may reach only while it has the shared address.
// A reply to the partner also has the sender's wall clock as Stamp, and the ceiling of its wg.Stamps as Newest.
const NeedsLead = 1

// WantsSite is the Index of a lead query from a partner that can read Handover.Site. Its Newest is the position of that partner's log.
const WantsSite = 1

// Limits on one handover, which then fits an envelope whichever of these, or the keys, it holds.
const (
	MaxHandedNeighbours = 16
	MaxHandedPhones     = 16
	MaxHandedNotes      = 16
)

// A Handover passes only between the two members of a pair. It holds what one needs to take over from the other.
type Handover struct {
	// WantsKeys is set in a member's queries until it has had Keys.
	WantsKeys bool `cbor:"1,keyasint,omitempty"`
	// Keys are those that phones know the gateway by, encrypted to the partner.
	Keys []byte `cbor:"2,keyasint,omitempty"`
	// Ready is true if the sender could take the shared addresses. Port is where it would answer phones.
	Ready bool   `cbor:"3,keyasint,omitempty"`
	Port  uint16 `cbor:"4,keyasint,omitempty"`
	// Batch numbers a reply's Phones and Notes. A query names the last batch that has arrived.
	Batch  uint64           `cbor:"5,keyasint,omitempty"`
	Phones []Phone          `cbor:"6,keyasint,omitempty"`
	Notes  []policy.Opening `cbor:"7,keyasint,omitempty"`
	Site   Site             `cbor:"8,keyasint,omitzero"`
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
