package path

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"golang.zx2c4.com/wireguard/conn"

	"qmesh/internal/wire"
)

// A Mux is one device's port.
type Mux struct{}

// Open starts a Mux.
func Open(Config) (*Mux, error) { return nil, errors.ErrUnsupported }

// Send never blocks. The caller must not change body afterwards.
func (m *Mux) Send(to wire.Key, channel Channel, body []byte) {}

// Handle sets a channel's handler, which owns each body that it is given.
func (m *Mux) Handle(channel Channel, f func(from wire.Key, body []byte)) {}

// PacketConn is for QUIC.
func (m *Mux) PacketConn() net.PacketConn { return nil }

// Bind is for WireGuard.
func (m *Mux) Bind() conn.Bind { return nil }

// Endpoint is a member's address on Bind. Bind.ParseEndpoint reads Key.String.
func Endpoint(key wire.Key) conn.Endpoint { return nil }

// SetLinks names gossip's live links.
func (m *Mux) SetLinks(peers []wire.Key) {}

// Warm finds routes to peers ahead of need.
func (m *Mux) Warm(peers ...wire.Key) {}

// Nearby lists the keys heard on this LAN, sorted.
func (m *Mux) Nearby() []wire.Key { return nil }

// Changed fires when Nearby or this device's address changes.
func (m *Mux) Changed() <-chan struct{} { return nil }

// Hail finds who is at an address.
func (m *Mux) Hail(ctx context.Context, addr string) (wire.Key, error) { return wire.Key{}, nil }

// Hints returns addresses of vouchers, for an invitation.
func (m *Mux) Hints(limit int) []Hint { return nil }

// Route says how peer is reached.
func (m *Mux) Route(peer wire.Key) Route { return Route{} }

// LocalAddr is the address that the Mux listens on.
func (m *Mux) LocalAddr() netip.AddrPort { return netip.AddrPort{} }

// Stats returns the counters.
func (m *Mux) Stats() Stats { return Stats{} }

// ViewChanged never blocks.
func (m *Mux) ViewChanged() {}

// Close stops the Mux.
func (m *Mux) Close() error { return nil }
