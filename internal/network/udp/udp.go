// Package udp reads and sends datagrams without waking the Go runtime's monitor thread.
//
// That thread sleeps while a program is idle. Any ordinary system call wakes it, in case the call should block, and
// it then polls for a millisecond. For a daemon that takes one packet and sleeps again, this cost more than the packet.
// Go's sockets never block, so on Linux these calls bypass the runtime. See journal/inside-one-device.md.
package udp

import (
	"net"
	"net/netip"
	"runtime"
	"syscall"
	"time"
)

// A Datagram is one packet and where it is to go.
type Datagram struct {
	Data []byte
	// Control is for Linux, and may be empty.
	Control []byte
	To      netip.AddrPort
}

// A Conn is a UDP socket. Any goroutine may send on it.
type Conn struct {
	*net.UDPConn
	raw   syscall.RawConn
	bound *bound
	urgency
}

// A Bound says what becomes of a socket whose reader cannot keep up.
type Bound struct {
	// Patience is the longest that a datagram may then wait.
	Patience time.Duration
	// Overflowed is shown the datagrams that are read once the queue has overflowed or fallen behind,
	// until it returns false or the queue is empty. They are numbered from 0. It may be nil.
	Overflowed func(m Message, number int) (more bool)
	// Yield, unless it is nil, is called for each datagram that did not have to be waited for.
	Yield func()
}

// Wrap takes over conn.
func Wrap(conn *net.UDPConn) *Conn {
	raw, _ := conn.SyscallConn() // fails only for a nil conn
	return &Conn{UDPConn: conn, raw: raw}
}

// Control runs f on the socket's descriptor, unless it is closed.
func (c *Conn) Control(f func(fd uintptr)) error { return c.raw.Control(f) }

// A Message is a datagram that has been read. It is good until its Reader's next Read.
type Message struct {
	Data, Control []byte
	From          netip.AddrPort
}

const controlSize = 160

// ballast is over a quarter of the 32 KiB stack that verifying a signature takes.
const ballast = 9 << 10

// onLargeStack runs a loop that reads. The collector halves the stack of a goroutine that uses under a quarter
// of it, and growing it again would take a fifth of the time between reading an order and closing the gate.
//
//go:noinline
func onLargeStack(loop func()) {
	var room [ballast]byte
	loop()
	runtime.KeepAlive(&room)
}
