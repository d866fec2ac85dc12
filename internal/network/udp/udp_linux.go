package udp

import (
	"cmp"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// After quietReads with no wait between them, a Reader makes ordinary system calls again.
// The monitor is what preempts a goroutine, so a busy reader must not leave it asleep.
const quietReads = 16

// A Reader serves one goroutine.
type Reader struct {
	room    int
	data    []byte
	control [controlSize]byte
	from    sockaddr
	vector  unix.Iovec
	header  unix.Msghdr
	attempt func(fd uintptr) bool // r.receive, bound once
	zones   map[uint32]string

	bound  *bound
	inARow int
	size   uintptr
	errno  unix.Errno
}

// NewReader returns a Reader of datagrams of up to size bytes.
func NewReader(size int) *Reader {
	r := &Reader{room: size, zones: map[uint32]string{}}
	r.header.Control, r.attempt = &r.control[0], r.receive
	return r
}

// Read waits for a datagram, or for c's deadline or close.
func (r *Reader) Read(c *Conn) (Message, error) {
	for r.bound = c.bound; ; {
		if err := c.read(r.attempt); err != nil {
			return Message{}, err
		}
		if r.errno != 0 {
			return Message{}, r.errno
		}
		m := Message{r.data[:r.size], r.control[:r.header.Controllen], r.sender()}
		if r.bound == nil || r.bound.keeps(c, m) {
			return m, nil
		}
	}
}

// prepare makes the buffer once there is something to read. Many of a port's sockets never get a datagram.
func (r *Reader) prepare(fd uintptr) (ready bool) {
	if _, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, fd, 0, 0, unix.MSG_PEEK, 0, 0); errno == unix.EAGAIN {
		return false
	}
	r.data = make([]byte, r.room)
	point(&r.header, &r.from, &r.vector, r.data)
	return true
}

func (r *Reader) receive(fd uintptr) (done bool) {
	if r.data == nil && !r.prepare(fd) {
		return false
	}
	if r.inARow < quietReads {
		r.inARow++
		r.receiveQuietly(fd)
	} else {
		r.resetHeader()
		r.size, _, r.errno = unix.Syscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&r.header)), 0)
	}
	if r.errno == unix.EAGAIN {
		if r.inARow = 0; r.bound != nil {
			r.bound.emptied()
		}
	}
	return r.errno != unix.EAGAIN
}

func (r *Reader) receiveQuietly(fd uintptr) {
	r.resetHeader()
	r.size, _, r.errno = unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&r.header)), 0)
}

func (r *Reader) resetHeader() {
	r.header.Namelen = unix.SizeofSockaddrInet6
	r.header.SetControllen(controlSize)
}

// A batch is the kernel's form of some datagrams.
type batch struct {
	headers []header
	parts   []part
}

type header struct {
	unix.Msghdr
	_ uint32 // the bytes sent
}

type part struct {
	vector unix.Iovec
	to     sockaddr
}

var batches = sync.Pool{New: func() any { return new(batch) }}

// Send sends datagrams in order, and returns how many came before the first that failed. It never waits for room.
// No address may have a zone.
func (c *Conn) Send(datagrams ...Datagram) (sent int, err error) {
	b := batches.Get().(*batch)
	defer batches.Put(b)
	b.headers, b.parts = slices.Grow(b.headers[:0], len(datagrams))[:len(datagrams)], slices.Grow(b.parts[:0], len(datagrams))[:len(datagrams)]
	defer clear(b.parts)
	for i, d := range datagrams {
		b.parts[i].to.set(d.To)
		point(&b.headers[i].Msghdr, &b.parts[i].to, &b.parts[i].vector, d.Data)
		b.headers[i].Control = unsafe.SliceData(d.Control)
		b.headers[i].SetControllen(len(d.Control))
	}
	closed := c.raw.Control(func(fd uintptr) {
		for sent < len(datagrams) {
			n, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, fd, uintptr(unsafe.Pointer(&b.headers[sent])), uintptr(len(datagrams)-sent), 0, 0, 0)
			if errno != 0 {
				err = errno
				return
			}
			sent += int(n)
		}
	})
	return sent, cmp.Or(closed, err)
}

func point(h *unix.Msghdr, addr *sockaddr, vector *unix.Iovec, data []byte) {
	vector.Base = unsafe.SliceData(data)
	vector.SetLen(len(data))
	h.Name, h.Namelen, h.Iov, h.Iovlen = &addr[0], unix.SizeofSockaddrInet6, vector, 1
}

// A sockaddr is a sockaddr_in or a sockaddr_in6. A socket of both families takes either.
type sockaddr [unix.SizeofSockaddrInet6]byte

func (s *sockaddr) set(to netip.AddrPort) {
	*s = sockaddr{}
	binary.BigEndian.PutUint16(s[2:], to.Port())
	if to.Addr().Is4() {
		binary.NativeEndian.PutUint16(s[:], unix.AF_INET)
		*(*[4]byte)(s[4:]) = to.Addr().As4()
		return
	}
	binary.NativeEndian.PutUint16(s[:], unix.AF_INET6)
	*(*[16]byte)(s[8:]) = to.Addr().As16()
}

func (r *Reader) sender() netip.AddrPort {
	s := &r.from
	port := binary.BigEndian.Uint16(s[2:])
	if binary.NativeEndian.Uint16(s[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(s[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(s[8:])).Unmap().WithZone(r.zone(binary.NativeEndian.Uint32(s[24:]))), port)
}

// zone names an interface, as the net package would.
func (r *Reader) zone(index uint32) string {
	if index != 0 && r.zones[index] == "" {
		if link, err := net.InterfaceByIndex(int(index)); err == nil {
			r.zones[index] = link.Name
		}
	}
	return r.zones[index]
}
