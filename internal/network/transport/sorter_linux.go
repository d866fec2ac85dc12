package transport

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"qmesh/internal/network/udp"
)

// shareInKernel returns conn and a socket on the same port for each further queue and each spill, or conn alone if the
// kernel will not sort packets among them. conn was bound alone, so a second daemon cannot share the port.
func shareInKernel(conn *udp.Conn, p program) []*udp.Conn {
	share := func(_, _ string, raw syscall.RawConn) error {
		setOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
		return nil
	}
	conns := []*udp.Conn{conn}
	first, err := conn.SyscallConn()
	if err == nil {
		err = share("", "", first)
	}
	for err == nil && len(conns) < queues+spills {
		var next net.PacketConn
		if next, err = (&net.ListenConfig{Control: share}).ListenPacket(context.Background(), "udp", conn.LocalAddr().String()); err == nil {
			conns = append(conns, udp.Wrap(next.(*net.UDPConn)))
		}
	}
	if err == nil && attach(conn, p) == nil {
		return conns
	}
	for _, extra := range conns[1:] {
		extra.Close()
	}
	return conns[:1]
}

func attach(conn *udp.Conn, p program) error {
	raw, err := bpf.Assemble(p)
	if err != nil {
		return err
	}
	closed := conn.Control(func(fd uintptr) {
		filter := &unix.SockFprog{Len: uint16(len(raw)), Filter: (*unix.SockFilter)(unsafe.Pointer(&raw[0]))}
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, filter)
	})
	return cmp.Or(closed, err)
}
