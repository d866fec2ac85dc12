package path

import (
	"context"
	"net"
	"net/netip"
)

// A Network is what a Mux needs from the machine. The lab supplies one with
// simulated sites, NATs and faults.
type Network interface {
	// ListenUDP opens the one socket that all of a device's datagrams use. The
	// zero address stands for every interface, over IPv4 and IPv6.
	ListenUDP(addr netip.AddrPort) (Socket, error)
	ListenTCP(addr netip.AddrPort) (net.Listener, error)
	DialTCP(ctx context.Context, addr netip.AddrPort) (net.Conn, error)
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
	SendBatch(packets [][]byte, to netip.AddrPort)
	// Broadcast reaches every Socket on the local networks, whatever its port.
	Broadcast(packet []byte)
	// Prefixes returns this machine's addresses, each with its subnet's length.
	Prefixes() []netip.Prefix
	Port() uint16
	Close() error
}

// A Receiver takes what a Socket hears. Its methods may be called concurrently.
type Receiver interface {
	// Receive takes datagrams from one source, laid end to end. Each is segment
	// bytes long, except that the last may be shorter. It keeps no reference to data.
	Receive(data []byte, segment int, from netip.AddrPort)
	// Moved says that Prefixes may have changed.
	Moved()
}
