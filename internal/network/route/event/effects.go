package event

import (
	"net/netip"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// Reasons for dropping a packet, beside those of package wire.
const (
	ErrNoRoute       wire.Refusal = "no-route"
	ErrUnknownSource wire.Refusal = "unknown-source"
)

// A Hop is the next machine: a UDP address, or the far end of a numbered TCP connection.
type Hop struct {
	Addr   netip.AddrPort
	Stream uint64
}

// A Send is a packet for a hop. Larger ones than Limit are to be split.
type Send struct {
	Hop    Hop
	Limit  int
	Packet packet.Packet
	// Relayed is set if it is another member's.
	Relayed bool
}

// A Dial asks for a TLS connection to a key, which is to end in Connected or Disconnected.
type Dial struct {
	Key wire.Key
	directory.Target
	// Within is how long the far machine has to take the connection.
	Within time.Duration
}

// Greeting is how long the peer then has to answer the handshake. A knock has little, so that few await a hub that has stalled.
func (d Dial) Greeting() time.Duration { return min(2*d.Within, timing.Claim) }

// A Snapshot is all that is needed to pass one peer's tunnel and link packets without the routes.
type Snapshot struct {
	Key wire.Key
	// Packets go to Hop, or else through Relays, the nearest first. Neither is set while the route is in doubt.
	Hop    Hop
	Relays []packet.ID
	Limit  int
	// Relayed is set if the route has relays, in doubt or not.
	Relayed bool
	Way     packet.Way
	// Hops lists where the peer has proved to be.
	Hops []Hop
	// NeedsTCP is set if none of its datagrams has lately come straight here.
	NeedsTCP bool
	// Turn is the least time between two questions to the peer about a tunnel, if it is crowded.
	Turn time.Duration
	// Rationed is set if the peer is a relay that has room for only so much, and the node must see the data that is given to it.
	Rationed bool
	// CutOff is set if the peer ignores this hub's ration, and the node must see the data that it wants relayed.
	CutOff bool
	// Gone is set once the peer is forgotten.
	Gone bool
}

// A Resend asks for the tunnel packets that went to a key Within some time to be sent again.
type Resend struct {
	Key    wire.Key
	Within time.Duration
}

// Effects is what the routes want done.
type Effects struct {
	Sends      []Send
	Broadcasts []packet.Packet
	Dials      []Dial
	// Hangups lists connections to close, and with no Stream the dials to abandon.
	Hangups []Hop
	// Resends follow the removal of a relay.
	Resends []Resend
	// Resolves lists host names, for Resolved.
	Resolves []string
	// Delivered holds the messages, and the tunnel and link packets, that are for this device.
	// Only Receive and Tick deliver any.
	Delivered []packet.Packet
	// Callers lists the peers that have proved their first address, from which they had sent a tunnel's data.
	Callers []wire.Key
	// Snapshots replace the earlier ones of the same keys.
	Snapshots []Snapshot
	// Changed is set when Surroundings may have changed.
	Changed bool
	// Save is the cache to pass as Saved next time, if it has changed.
	Save []byte
}
