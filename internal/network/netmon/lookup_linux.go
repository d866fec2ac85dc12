package netmon

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"qmesh/internal/network/packet"
)

// outsideTunnel returns a dialer whose sockets the guards know by their mark.
func outsideTunnel(string, netip.Addr) *net.Dialer {
	return &net.Dialer{Control: func(_, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, packet.SocketMark) // a process that may not has set no guards either
		})
	}}
}
