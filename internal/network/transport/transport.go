// Package transport carries a device's packets to other devices, addressed by key. It runs
// package route on sockets, so whether they cross the LAN, a punched NAT, a relay or a TCP
// connection is hidden from its users, and may change at any time.
//
// One UDP port serves three of them: WireGuard through SendTunnel, QUIC through PacketConn, and
// single messages through Send. docs/design/networking.md describes the formats and timers.
package transport

import (
	"context"
	"log/slog"
	"net"
	"net/netip"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/side"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
	"qmesh/internal/network/udp"
)

// DefaultPort is the UDP and TCP port of a daemon that is given none, and
// BeaconPort the UDP port on which every daemon on a machine hears broadcasts.
const DefaultPort, BeaconPort = 41820, 41819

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
	// SharesTCP leaves those ports to another program, which passes them on to the port of Listen.
	SharesTCP bool
	// Uplink is route.Config.Uplink.
	Uplink directory.Kbits
	// Hints come from the invitation.
	Hints []directory.Hint
	// View never returns nil. It is read for every packet, so it must be cheap.
	View func() *view.View
	// Network is nil for the operating system's, and Clock for the system's.
	Network Network
	Clock   clock.Clock
	// Small keeps the queue of tunnels' packets short, for a device that must save memory.
	Small bool
	// NoDSCP sends every packet in the default class, so that nobody on the way sees which are calls or orders.
	NoDSCP bool
	// Saved is the last argument to Save in an earlier run. It is only a cache.
	Saved []byte
	// Save may be nil. It may block, and is never called concurrently.
	Save   func([]byte)
	Logger *slog.Logger
	// Side starts the TCP listeners. It may be nil.
	Side *side.Services
}

// A Network is what a Mux needs from the machine. The lab supplies one with simulated sites, NATs and faults.
type Network interface {
	// ListenUDP opens the one port that all of a device's datagrams use. The
	// zero address stands for every interface, over IPv4 and IPv6.
	ListenUDP(addr netip.AddrPort) (Socket, error)
	ListenTCP(addr netip.AddrPort) (net.Listener, error)
	DialTCP(ctx context.Context, to directory.Target) (net.Conn, error)
	// Resolve looks up a host name, never a literal address.
	Resolve(ctx context.Context, host string) ([]netip.Addr, error)
	// Source returns the address that a datagram to addr would leave from, or none.
	Source(addr netip.AddrPort) netip.Addr
}

// A Socket sends and receives datagrams. Its methods are safe for concurrent
// use, keep no reference to their arguments, and drop what they cannot send at once.
type Socket interface {
	// Serve feeds r until the socket is closed.
	Serve(r Receiver)
	Send(packet []byte, to netip.AddrPort)
	SendBatch(packets [][]byte, to netip.AddrPort, tos packet.TOS)
	SendEach(datagrams []udp.Datagram)
	// Broadcast reaches every Socket on the local networks, whatever its port.
	Broadcast(packet []byte)
	// Prefixes returns this machine's addresses, each with its subnet's length. The caller must not change them.
	Prefixes() []netip.Prefix
	Port() uint16
	Close() error
}

// A Receiver takes what a Socket hears. Its methods may be called concurrently.
type Receiver interface {
	// Receive takes datagrams from one source, laid end to end. Each is segment
	// bytes long, except that the last may be shorter. It keeps no reference to data.
	Receive(data []byte, segment int, from netip.AddrPort)
	// Moved says that Prefixes may have changed, or the route by which packets leave.
	Moved()
	// Regulars is for a Sorter, and lists the most needed first.
	Regulars() []Regular
	// Origin is for a Sorter too, and takes a datagram that looks like a removal.
	Origin(data []byte, from netip.AddrPort) Origin
}

// Stats counts what a Mux has done since it opened.
type Stats struct {
	route.Stats
	// Control is everything but WireGuard's packets and what is relayed for others.
	Control, Tunnel, Relayed Traffic
	Split                    uint64
	// Orders counts the copies of removal orders that it has sent.
	Orders uint64
}

// Traffic counts packets and their UDP payloads.
type Traffic struct {
	RxPackets, RxBytes, TxPackets, TxBytes uint64
}
