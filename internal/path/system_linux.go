package path

import (
	"context"
	"encoding/binary"
	"errors"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's limits on one segmented send.
const maxSegments, maxSegmented = 64, 65000

type platform struct{ raw syscall.RawConn }

func (s *systemSocket) tune(offload bool) (err error) {
	if s.raw, err = s.conn.SyscallConn(); err != nil {
		return err
	}
	// Each of these is only an improvement, and needs privilege or a recent kernel.
	return s.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer)
		if offload {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		}
	})
}

func (s *systemSocket) sockaddr(to netip.AddrPort) unix.Sockaddr {
	if s.local.Addr().Is4() && to.Addr().Is4() {
		return &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	}
	return &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
}

// Send goes round the net package, which would let one write at a time through and
// wait for room. Any error is a lost datagram.
func (s *systemSocket) Send(packet []byte, to netip.AddrPort) {
	if to.Addr().Zone() != "" {
		_, _ = s.conn.WriteToUDPAddrPort(packet, to)
		return
	}
	_ = s.raw.Control(func(fd uintptr) { _ = unix.Sendto(int(fd), packet, 0, s.sockaddr(to)) })
}

// SendBatch hands the kernel each run of equal packets in one call.
func (s *systemSocket) SendBatch(packets [][]byte, to netip.AddrPort) {
	for len(packets) > 0 {
		size, n := len(packets[0]), 1
		for n < min(len(packets), maxSegments, maxSegmented/size) && len(packets[n-1]) == size && len(packets[n]) <= size {
			n++
		}
		if n == 1 || to.Addr().Zone() != "" || !s.sendSegmented(packets[:n], to) {
			for _, packet := range packets[:n] {
				s.Send(packet, to)
			}
		}
		packets = packets[n:]
	}
}

// sendSegmented fails on an interface with no checksum offload or a smaller MTU.
func (s *systemSocket) sendSegmented(packets [][]byte, to netip.AddrPort) bool {
	control := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(len(packets[0])))
	var err error
	_ = s.raw.Control(func(fd uintptr) { _, err = unix.SendmsgBuffers(int(fd), packets, control, s.sockaddr(to), 0) })
	return err == nil || errors.Is(err, unix.EAGAIN)
}

// segmentSize returns the size of the packets that the kernel joined into n bytes.
func segmentSize(control []byte, n int) int {
	if len(control) >= unix.CmsgLen(4) {
		header, data, _, err := unix.ParseOneSocketControlMessage(control)
		if err == nil && header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO {
			return int(binary.NativeEndian.Uint32(data))
		}
	}
	return n
}

// watchAddrs calls moved after any change to this machine's links or addresses.
func watchAddrs(ctx context.Context, moved func()) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_ROUTE)
	if err != nil {
		pollAddrs(ctx, moved)
		return
	}
	file := os.NewFile(uintptr(fd), "netlink")
	context.AfterFunc(ctx, func() { file.Close() })
	const groups = unix.RTMGRP_LINK | unix.RTMGRP_IPV4_IFADDR | unix.RTMGRP_IPV6_IFADDR
	if unix.Bind(fd, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: groups}) != nil {
		pollAddrs(ctx, moved)
		return
	}
	for buf := make([]byte, 64); ctx.Err() == nil; {
		moved()
		// What changed does not matter, and an overflow is a change too.
		_ = file.SetReadDeadline(time.Time{})
		_, err := file.Read(buf)
		// A new address comes with others, and with the routes that make it usable.
		_ = file.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
		for err == nil {
			_, err = file.Read(buf)
		}
	}
}
