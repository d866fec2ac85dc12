// Package route decides how a device's packets reach each other device: over the LAN, through
// a punched NAT, by a relay or over TCP. It is pure: packets and time go in, Effects come out,
// and the same inputs and seed give the same Effects. Package transport runs it on sockets.
package route

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
)

// Reasons for dropping a packet, beside those of package wire.
const (
	ErrNoRoute       wire.Refusal = "no-route"
	ErrUnknownSource wire.Refusal = "unknown-source"
)

// Config is what New needs.
type Config struct {
	directory.Config
	// Listen is the address of the device's port. On a loopback address it sends
	// nothing off loopback, and uses no broadcasts, DNS, relays or TCP.
	Listen netip.AddrPort
	// Advertise lists where others can always reach it, as HOST:PORT or tcp://HOST:PORT.
	Advertise []string
	// Uplink is the rate that its user gave, or 0.
	Uplink directory.Kbits
	// View never returns nil. It is read once for each event.
	View func() *view.View
	// Source returns the address that a datagram to addr would leave from, or none. It may be nil.
	Source func(addr netip.AddrPort) netip.Addr
	// Leased reports whether a view's lease holds now. It may be nil.
	Leased func(*view.View) bool
}

// Links is how a device stands to the peers that it hears from anyway.
type Links = directory.Links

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
	// Within is how long the far machine has to take the connection. One that does before Soonest is some nearer machine.
	Within, Soonest time.Duration
}

// A Snapshot is all that is needed to pass one peer's tunnel and link packets without the Node.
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
	// Turn is the least time between two questions to the peer about a tunnel, if it is crowded.
	Turn time.Duration
	// Gone is set once the peer is forgotten.
	Gone bool
}

// Effects is what a Node wants done.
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
	// Snapshots replace the earlier ones of the same keys.
	Snapshots []Snapshot
	// Changed is set when Surroundings may have changed.
	Changed bool
	// Save is the cache to pass as Saved next time, if it has changed.
	Save []byte
}

// A Kind is a way of reaching a peer.
type Kind string

// The kinds of route.
const (
	None    Kind = "none"
	LAN     Kind = "lan"
	Direct  Kind = "direct"
	TCP     Kind = "tcp"
	Relayed Kind = "relayed"
)

// A Route says how packets reach a peer now.
type Route struct {
	Kind Kind `json:"kind"`
	// Addr is the first hop's address: the peer's own, or a relay's.
	Addr netip.AddrPort `json:"address,omitzero"`
	// Relay is the first member that passes packets on, if Kind is Relayed.
	Relay wire.Key      `json:"relay,omitzero"`
	RTT   time.Duration `json:"rtt,omitempty"`
	// MaxPacket is the largest UDP payload known to cross the first hop whole.
	MaxPacket int `json:"max_packet,omitempty"`
}

// Stats counts what a Node has done.
type Stats struct {
	// Addrs are where this device believes it can be reached.
	Addrs []netip.AddrPort
	// Open is true if anyone can reach it without a punched hole or a relay.
	Open bool
	// Routes counts the peers reached in each way.
	Routes          map[Kind]int
	Probes, Lookups uint64
	Drops           map[wire.Refusal]uint64
	// Twins lists the keys, this device's own included, that two daemons were seen to use at once.
	Twins []wire.Key
}

func randomBytes(r *rand.Rand) (b [32]byte) {
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}
