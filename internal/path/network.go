package path

import (
	"context"
	"net"
	"net/netip"

	"qmesh/internal/transport"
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

type Socket = transport.Socket
type Receiver = transport.Receiver
