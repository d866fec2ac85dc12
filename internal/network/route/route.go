// Package route decides how a device's packets reach each other device: over the LAN, through
// a punched NAT, by a relay or over TCP. It is pure: packets and time go in, Effects come out,
// and the same inputs and seed give the same Effects. Package transport runs it on sockets.
//
// A Node only joins the parts, which are the packages below it. The first two hold facts that any part may read.
//
//	event     the time, the view, the LAN, the directory and the outbox of one call
//	peers     each peer's path, and the hops at which it has proved to be
//
//	ways      at which addresses, and by which relays, a peer may be reached
//	liveness  how long it may take to answer
//	rank      which of two paths is the better
//	load      what a hub, and a stranger, may cost
//	dial      TCP connections
//	send      how a packet leaves, whether this device's or another's
//	probe     the challenges that prove a path
//	mtu       the largest packet that a path takes
//	self      how others can reach this device, and its record
//	search    how a tunnel finds a path, and its spare ones
//	improve   how it leaves a path that is roundabout or withholds data
//	survey    how it leaves one that is slow or lossy
package route

import (
	"net/netip"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/route/event"
)

// Reasons for dropping a packet, beside those of package wire.
const ErrNoRoute, ErrUnknownSource = event.ErrNoRoute, event.ErrUnknownSource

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

// A Node's caller carries out its effects by these names. Package event describes them.
type (
	Effects  = event.Effects
	Hop      = event.Hop
	Send     = event.Send
	Dial     = event.Dial
	Snapshot = event.Snapshot
	Resend   = event.Resend
)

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
