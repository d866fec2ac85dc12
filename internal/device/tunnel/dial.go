package tunnel

import (
	"context"
	"errors"
	"net"
)

// ErrNotUserspace is what Dial and Listen return on TUN, where ordinary sockets serve.
var ErrNotUserspace = errors.New("the tunnel is not in userspace mode")

// Dial connects over "tcp" or "udp" to HOST:PORT in the mesh. It is userspace.Stack's.
func (t *Tunnel) Dial(ctx context.Context, proto, address string) (net.Conn, error) {
	if t.user == nil {
		return nil, ErrNotUserspace
	}
	return t.user.Dial(ctx, proto, address)
}

// Listen accepts TCP connections on this device's address, now or once it has one.
func (t *Tunnel) Listen(port uint16) (net.Listener, error) {
	if t.user == nil {
		return nil, ErrNotUserspace
	}
	return t.user.Listen(port)
}

// ListenUDP is Listen for UDP. Its addresses are *net.UDPAddr.
func (t *Tunnel) ListenUDP(port uint16) (net.PacketConn, error) {
	if t.user == nil {
		return nil, ErrNotUserspace
	}
	return t.user.ListenUDP(port)
}
