package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
	"qmesh/internal/network/udp"
)

// The kernel's limits on one segmented send.
const maxSegments, maxSegmented = 64, 65000

// readsECN is whether runs of packets come with their TOS.
const readsECN = true

// setOption ignores errors. Each option is only an improvement, and needs privilege or a recent kernel.
func setOption(raw syscall.RawConn, level, option, value int) {
	_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), level, option, value) })
}

func askForIngress(raw syscall.RawConn) {
	setOption(raw, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	setOption(raw, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
}

func tuneBeacons(conn *net.UDPConn) {
	if raw, err := conn.SyscallConn(); err == nil {
		askForIngress(raw)
	}
}

func (p *systemPort) tune() error {
	for i, conn := range p.Conns {
		raw, err := conn.SyscallConn()
		if err != nil {
			return err
		}
		setOption(raw, unix.IPPROTO_UDP, unix.UDP_GRO, 1)
		setOption(raw, unix.IPPROTO_IP, unix.IP_RECVTOS, 1)
		setOption(raw, unix.IPPROTO_IPV6, unix.IPV6_RECVTCLASS, 1)
		if p.local.Addr().IsUnspecified() {
			askForIngress(raw)
		}
		if len(p.Conns) > 1 && packet.Lane(i) <= packet.LeaseLane {
			p.expedite(raw)
		}
		for _, option := range []int{unix.SO_RCVBUF, unix.SO_SNDBUF, unix.SO_RCVBUFFORCE, unix.SO_SNDBUFFORCE} {
			setOption(raw, unix.SOL_SOCKET, option, socketBuffer)
		}
		setOption(raw, unix.SOL_SOCKET, unix.SO_MARK, packet.SocketMark)
	}
	return nil
}

// expedite puts a socket's packets first, on this machine and in routers that heed the DSCP.
func (p *systemPort) expedite(raw syscall.RawConn) {
	if !p.noDSCP {
		setOption(raw, unix.IPPROTO_IP, unix.IP_TOS, int(packet.Expedited))
		setOption(raw, unix.IPPROTO_IPV6, unix.IPV6_TCLASS, int(packet.Expedited))
	}
	setOption(raw, unix.SOL_SOCKET, unix.SO_PRIORITY, 6) // the first band of the interface's queue. IP_TOS resets it
}

// runLength returns how many packets can go in one write: those of one size, and a shorter one to end them.
func runLength(packets [][]byte) int {
	size, n := len(packets[0]), 1
	for n < min(len(packets), maxSegments, maxSegmented/size) && len(packets[n-1]) == size && len(packets[n]) <= size {
		n++
	}
	return n
}

// A sending is room for the arguments of one write.
type sending struct{ data, control []byte }

var sendings = sync.Pool{New: func() any { return &sending{control: make([]byte, 0, 96)} }}

// join lays packets end to end, unless they lie so already. The kernel copies one piece faster than many.
func (s *sending) join(packets [][]byte) []byte {
	whole := packets[0]
	for _, next := range packets[1:] {
		if room := whole[len(whole):cap(whole)]; len(room) < len(next) || &room[0] != &next[0] {
			s.data = s.data[:0]
			for _, data := range packets {
				s.data = append(s.data, data...)
			}
			return s.data
		}
		whole = whole[:len(whole)+len(next)]
	}
	return whole
}

// appendControl appends a control message that holds one number.
func appendControl[T uint16 | int32](control []byte, level, kind int32, value T) []byte {
	start, size := len(control), int(unsafe.Sizeof(value))
	control = append(control, make([]byte, unix.CmsgSpace(size))...)
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[start]))
	header.Level, header.Type = level, kind
	header.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&control[start+unix.CmsgLen(0)])) = value
	return control
}

// write goes round the net package, which would let one write at a time through and wait for room.
// A tos of zero leaves the socket's own.
func (p *systemPort) write(packets [][]byte, way wayOut, tos packet.TOS) (err error) {
	source, to := way.source, way.to
	if way.unmarked {
		tos = tos.ECN()
	}
	s := sendings.Get().(*sending)
	defer sendings.Put(s)
	d := udp.Datagram{Data: s.join(packets), Control: s.control, To: to}
	if len(packets) > 1 {
		d.Control = appendControl(d.Control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(len(packets[0])))
	}
	switch {
	case tos == 0 && !way.unmarked:
	case to.Addr().Is4():
		d.Control = appendControl(d.Control, unix.SOL_IP, unix.IP_TOS, int32(tos))
	default:
		d.Control = appendControl(d.Control, unix.SOL_IPV6, unix.IPV6_TCLASS, int32(tos))
	}
	if to.Addr().Zone() != "" {
		_, _, err = p.Conns[0].WriteMsgUDPAddrPort(d.Data, d.Control, to)
		return err
	}
	switch {
	case source.Is4():
		d.Control = append(d.Control, unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})...)
	case source.Is6():
		d.Control = append(d.Control, unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})...)
	}
	if _, err = p.connFor(packets[0]).Send(d); errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}

// readControl takes in what the kernel says of a datagram.
func (d *datagram) readControl(control []byte) {
	for len(control) >= unix.CmsgLen(4) {
		header, data, rest, err := unix.ParseOneSocketControlMessage(control)
		switch control = rest; {
		case err != nil:
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			d.segment = int(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_IP && header.Type == unix.IP_TOS:
			d.tos = packet.TOS(data[0])
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_TCLASS:
			d.tos = packet.TOS(binary.NativeEndian.Uint32(data))
		case header.Level == unix.SOL_IP && len(data) >= unix.SizeofInet4Pktinfo:
			d.at = ingress{netip.AddrFrom4([4]byte(data[4:])), int(binary.NativeEndian.Uint32(data))}
		case header.Level == unix.SOL_IPV6 && len(data) >= unix.SizeofInet6Pktinfo && d.from.Addr().Is6():
			d.at = ingress{netip.AddrFrom16([16]byte(data)), int(binary.NativeEndian.Uint32(data[16:]))}
		}
	}
}

// tuneTCP marks a socket, and keeps its backlog out of the kernel, where nothing can overtake it.
// A connection that stalls is dropped, or it would deliver all that is stale long after the fault has ended.
func tuneTCP(_, _ string, raw syscall.RawConn) error {
	setOption(raw, unix.SOL_SOCKET, unix.SO_MARK, packet.SocketMark)
	setOption(raw, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsent)
	setOption(raw, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timing.Unacked.Milliseconds()))
	heedLoss(raw)
	return nil
}

// heedLoss has a connection slow down when it loses packets, since an order waits until all that was sent before it has been repeated.
// BBR, which some machines choose, goes on sending. Any program may ask for Reno, and CUBIC takes privilege unless it is the default.
func heedLoss(raw syscall.RawConn) {
	for _, name := range []string{"reno", "cubic"} {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name) })
	}
}

// hungUp reports whether the other end has closed, whatever is still to be read.
func hungUp(conn net.Conn) (closed bool) {
	if tcp, ok := conn.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { // the next read reports any error
				ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
				closed = ready > 0
			})
		}
	}
	return closed
}

// awaitRoom waits until the backlog is within that limit. A write alone would go on filling a segment of 64 KiB.
func awaitRoom(conn net.Conn) {
	if tcp, ok := conn.(syscall.Conn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Write(func(fd uintptr) bool { // the next write reports any error
				ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLOUT}}, 0)
				return ready > 0 || err != nil
			})
		}
	}
}
