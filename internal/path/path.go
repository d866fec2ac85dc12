// Package path carries a device's packets to other devices, addressed by key.
// Whether they cross the LAN, a punched NAT, a relay or a TCP connection is
// hidden from its users, and may change at any time.
//
// One UDP port serves three of them: WireGuard through Bind, QUIC through
// PacketConn, and single messages through Send. docs/networking.md describes
// the formats and timers.
package path

import (
	"log/slog"
	"net/netip"
	"time"

	"qmesh/internal/clock"
	"qmesh/internal/view"
	"qmesh/internal/wire"
)

// DefaultPort is the UDP and TCP port of a daemon that is given none.
const DefaultPort = 41820

// MaxMessage is the largest body that Send carries.
const MaxMessage = 32 << 10

// A Channel says which handler gets a message.
type Channel uint8

// The channels. Lower numbers are this package's own.
const (
	// Urgent carries removal orders and proofs of double-signing.
	Urgent Channel = iota + firstChannel
	// Replica carries votes, confirmations, grants and receipts.
	Replica
	// Gossip carries what is needed to set up links.
	Gossip
	// Tunnel carries WireGuard's handshakes.
	Tunnel

	channels
)

const firstChannel = 8

// Config is what Open needs. Key, Log and View are required.
type Config struct {
	Key wire.PrivateKey
	Log wire.Hash
	// Listen may leave the address out, for every interface, or the port, for any.
	// A Mux on a loopback address sends nothing off loopback.
	Listen netip.AddrPort
	// Advertise lists where others can always reach this device, as HOST:PORT.
	// An entry of the form tcp://HOST:PORT makes it listen on that TCP port too.
	Advertise []string
	// Hints come from the invitation.
	Hints []Hint
	// View never returns nil. It is read for every packet, so it must be cheap.
	View func() *view.View
	// Network is nil for the operating system's.
	Network Network
	// Clock is only used to notice a suspend. It is nil for the system's.
	Clock clock.Clock
	// Batch trades memory for throughput, as TUN mode wants.
	Batch bool
	// Saved is the last argument to Save in an earlier run. It is only a cache:
	// if it is lost or damaged the device starts from Hints.
	Saved []byte
	// Save may be nil. It may block, and is never called concurrently.
	Save   func([]byte)
	Logger *slog.Logger
}

// A Hint says where a device may be, in the forms of Config.Advertise.
type Hint struct {
	Key   wire.Key `cbor:"1,keyasint"`
	Addrs []string `cbor:"2,keyasint"`
}

// An Addr is a device's address on PacketConn.
type Addr wire.Key

// Network implements net.Addr.
func (Addr) Network() string { return "qmesh" }

func (a Addr) String() string { return wire.Key(a).String() }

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
	// Relay is the member that passes packets to the peer, if Kind is Relayed.
	Relay wire.Key      `json:"relay,omitzero"`
	RTT   time.Duration `json:"rtt,omitempty"`
	// MaxPacket is the largest UDP payload known to cross the first hop whole.
	// Larger ones are split.
	MaxPacket int `json:"max_packet,omitempty"`
}

// Stats counts what a Mux has done since it opened.
type Stats struct {
	// Addrs are where this device believes it can be reached.
	Addrs []netip.AddrPort
	// Open is true if anyone can reach it without a punched hole or a relay.
	Open bool
	// Routes counts the peers reached in each way.
	Routes map[Kind]int
	// Control is everything but WireGuard's packets and what is relayed for others.
	Control, Tunnel, Relayed Traffic
	Probes, Lookups, Split   uint64
	Drops                    map[wire.Refusal]uint64
	// Twins lists the keys, this device's own included, that two daemons were
	// seen to use at once.
	Twins []wire.Key
}

// Traffic counts packets and their UDP payloads.
type Traffic struct {
	RxPackets, RxBytes, TxPackets, TxBytes uint64
}
