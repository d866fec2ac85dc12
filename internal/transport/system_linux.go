package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"qmesh/internal/packet"
)

const (
	// The kernel's limits on one segmented send.
	maxSegments, maxSegmented = 64, 65000
	maxCallers                = 1 << 16
)

type platform struct {
	raws []syscall.RawConn
	// callers holds the address at which each source last reached this machine. It is emptied after maxCallers changes.
	callers concurrent[netip.AddrPort, netip.Addr]
	changes atomic.Uint64
}

// setOption ignores errors. Each option is only an improvement, and needs privilege or a recent kernel.
func setOption(raw syscall.RawConn, level, option, value int) {
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, value) })
}

func (s *systemSocket) tune() error {
	s.addLanes()
	for i, conn := range s.conns {
		raw, err := conn.SyscallConn()
		if err != nil {
			return err
		}
		s.raws = append(s.raws, raw)
		if s.offload {
			setOption(raw, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		}
		if s.endpoint && s.local.Addr().IsUnspecified() {
			setOption(raw, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
			setOption(raw, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
		}
		if len(s.conns) > 1 && packet.Lane(i) <= packet.LeaseLane {
			setOption(raw, unix.SOL_SOCKET, unix.SO_PRIORITY, 6) // the first band of the interface's queue
		}
	}
	return nil
}

func growBuffers(conn *net.UDPConn) {
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	if raw, err := conn.SyscallConn(); err == nil {
		setOption(raw, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, socketBuffer)
		setOption(raw, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, socketBuffer)
	}
}

// SendBatch hands the kernel each run of equal packets in one call. That fails on an
// interface with no checksum offload or a smaller MTU.
func (s *systemSocket) SendBatch(packets [][]byte, to netip.AddrPort) {
	for len(packets) > 0 {
		size, n := len(packets[0]), 1
		for n < min(len(packets), maxSegments, maxSegmented/size) && len(packets[n-1]) == size && len(packets[n]) <= size {
			n++
		}
		if n == 1 || s.write(packets[:n], to) != nil {
			for _, data := range packets[:n] {
				s.Send(data, to)
			}
		}
		packets = packets[n:]
	}
}

// write goes round the net package, which would let one write at a time through and wait for room.
func (s *systemSocket) write(packets [][]byte, to netip.AddrPort) (err error) {
	var control []byte
	if len(packets) > 1 {
		control = make([]byte, unix.CmsgSpace(2))
		header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
		header.Level, header.Type = unix.SOL_UDP, unix.UDP_SEGMENT
		header.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(control[unix.CmsgLen(0):], uint16(len(packets[0])))
	}
	if to.Addr().Zone() != "" {
		_, _, err = s.conns[0].WriteMsgUDPAddrPort(slices.Concat(packets...), control, to)
		return err
	}
	source := s.callers.get(to)
	switch {
	case source.Is4():
		control = append(control, unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})...)
	case source.Is6():
		control = append(control, unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})...)
	}
	var addr unix.Sockaddr = &unix.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
	if s.local.Addr().Is4() && to.Addr().Is4() {
		addr = &unix.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	}
	raw := s.raws[min(int(packet.LaneOf(packets[0])), len(s.raws)-1)]
	_ = raw.Control(func(fd uintptr) {
		if control == nil {
			err = unix.Sendto(int(fd), packets[0], 0, addr)
		} else {
			_, err = unix.SendmsgBuffers(int(fd), packets, control, addr, 0)
		}
	})
	switch {
	case errors.Is(err, unix.EAGAIN):
		return nil
	case err != nil && source.IsValid() && len(packets) == 1: // the machine may have lost that address
		s.callers.Delete(to)
	}
	return err
}

// readControl notes the address that a source dialled, and returns the size of the packets that the kernel joined into n bytes.
func (s *systemSocket) readControl(control []byte, n int, from netip.AddrPort) (segment int) {
	for len(control) >= unix.CmsgLen(4) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		var dialled netip.Addr
		switch control = rest; {
		case err != nil:
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			n = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_IP && len(data) >= unix.SizeofInet4Pktinfo:
			dialled = netip.AddrFrom4([4]byte(data[4:]))
		case header.Level == unix.SOL_IPV6 && len(data) >= unix.SizeofInet6Pktinfo && from.Addr().Is6():
			dialled = netip.AddrFrom16([16]byte(data))
		}
		if dialled.IsGlobalUnicast() && dialled != s.callers.get(from) {
			if s.changes.Add(1)%maxCallers == 0 {
				s.callers.Clear()
			}
			s.callers.Store(from, dialled)
		}
	}
	return n
}

// limitUnsent keeps a TCP connection's backlog out of the kernel, where nothing can overtake it.
func limitUnsent(_, _ string, raw syscall.RawConn) error {
	setOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent)
	return nil
}

// awaitRoom waits until the backlog is within that limit. A write alone would go on filling a segment of 64 KiB.
func awaitRoom(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Write(func(fd uintptr) bool { // the next write reports any error
				ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
				return ready > 0 || err != nil
			})
		}
	}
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
