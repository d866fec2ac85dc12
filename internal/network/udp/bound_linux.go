package udp

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"qmesh/internal/base/pace"
)

// A socket's buffer is sized in bytes, for a burst at a fast machine. At an overloaded one it holds many seconds.
// Reading a datagram only to drop it costs a good part of serving it, so the kernel must do the dropping: the buffer
// shrinks to what the reader gets through in a fraction of its patience. See journal/late-packets.md.

const (
	// overhead is the least that the kernel charges a buffer for a datagram, beyond its bytes.
	overhead = 700
	// leastBuffer holds one joined datagram.
	leastBuffer = 64 << 10
	// A socket is asked about its drops once it has given fewReads datagrams.
	fewReads = 32
	// A wait of behind is reported as an overflow, long before a large buffer is full.
	behind = 250 * time.Millisecond
)

// A bound keeps one socket's queue short in time. It belongs to the socket's reader.
type bound struct {
	Bound
	pace.Backlog
	start time.Time
	// No datagram in the queue is late before fresh, since none is older than the last one that was timed.
	fresh time.Duration
	// Since it last found the queue empty, the reader has served some bytes and dropped others as late.
	served, late int
	since        time.Duration
	// size is that of the buffer while it is shrunk, and otherwise 0. full is what it was before.
	size, full int
	// drops is the kernel's count, as it was reads datagrams ago.
	drops uint32
	reads int
	// overflowing is set while Overflowed is being shown datagrams, and shown counts them.
	overflowing bool
	shown       int
	// No overflow is reported before quiet.
	quiet time.Duration
}

// SetBound bounds the socket's queue. Call it before the first Read. Reads must then not overlap.
func (c *Conn) SetBound(b Bound) {
	c.bound = &bound{Bound: b, start: time.Now()}
	c.lastWait() // the first call has the kernel stamp datagrams from now on
}

func (b *bound) emptied() {
	b.Emptied()
	b.served, b.late = 0, 0
	if b.overflowing { // it was only a burst
		b.overflowing, b.quiet = false, 0
	}
}

// keeps reports whether the datagram that has just been read is worth serving.
func (b *bound) keeps(c *Conn, m Message) bool {
	first := b.served+b.late == 0
	if !first && b.Yield != nil {
		b.Yield()
	}
	now := time.Since(b.start)
	if first {
		b.since = now
	}
	b.reads++
	look := b.Took(now)
	if look && (b.reads >= fewReads || now < b.quiet) {
		drops := c.memory()[unix.SK_MEMINFO_DROPS]
		b.reportIf(drops != b.drops, now)
		b.drops, b.reads = drops, 0
	}
	if b.overflowing {
		// The backlog must clear before the next report, or that would blame those who had only waited in it.
		b.overflowing, b.quiet = b.Overflowed(m, b.shown), now+b.Patience*3/2
		b.shown++
	}
	if overloaded := b.Stands() || b.size > 0; overloaded && (look || now >= b.fresh) {
		wait := c.lastWait()
		if b.fresh = now - wait + b.Patience; look {
			b.resize(c, now, wait)
			b.reportIf(wait > behind, now)
		}
		if wait > b.Patience {
			b.late += len(m.Data) + overhead
			return false
		}
	}
	b.served += len(m.Data) + overhead
	return true
}

func (b *bound) reportIf(overflowed bool, now time.Duration) {
	if overflowed && b.Overflowed != nil && now >= b.quiet {
		b.overflowing, b.shown = true, 0
	}
}

// resize aims at a wait of half the patience, and gives the room back as the wait falls. A reader that drops
// less than it serves keeps all the room, since a small buffer also overflows in each of its pauses.
func (b *bound) resize(c *Conn, now, wait time.Duration) {
	took := now - b.since
	switch {
	case wait > b.Patience*3/4 && b.late > b.served:
		if b.size == 0 {
			b.full = int(c.memory()[unix.SK_MEMINFO_RCVBUF])
		}
		b.setSize(c, int(float64(b.served)*float64(b.Patience/2)/float64(took+1)))
	case wait < b.Patience/4 && b.size > 0:
		b.setSize(c, 2*b.size)
	}
	if took > 4*b.Patience { // the reader's speed may change
		b.served, b.late, b.since = b.served/2, b.late/2, now-took/2
	}
}

func (b *bound) setSize(c *Conn, size int) {
	if b.full == 0 { // the kernel has not said what to go back to
		return
	}
	b.size = min(max(size, leastBuffer), b.full)
	_ = c.Control(func(fd uintptr) { // the next read reports a close
		for _, option := range []int{unix.SO_RCVBUF, unix.SO_RCVBUFFORCE} { // the second needs privilege, and both double the size
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, option, b.size/2)
		}
	})
	b.size %= b.full
}

// lastWait returns how long ago the datagram that was read last reached the kernel.
func (c *Conn) lastWait() time.Duration {
	var stamp unix.Timespec
	errno := unix.EBADF
	_ = c.Control(func(fd uintptr) {
		_, _, errno = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCGSTAMPNS, uintptr(unsafe.Pointer(&stamp)))
	})
	if errno != 0 {
		return 0
	}
	return max(0, time.Since(time.Unix(stamp.Unix())))
}

// memory returns the kernel's account of the socket's buffers, or zeros.
func (c *Conn) memory() (info [unix.SK_MEMINFO_VARS]uint32) {
	_ = c.Control(func(fd uintptr) {
		size := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	})
	return info
}
