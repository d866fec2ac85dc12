package udp

import (
	"net"
	"os"
	"sync/atomic"
	"time"

	"qmesh/internal/base/prompt"
)

// urgency is the state of a socket whose reader waits in a prompt.Waiter, and not in the runtime.
type urgency struct {
	// These belong to the reader.
	waiter   *prompt.Waiter
	deadline time.Time

	waits, closed atomic.Bool
}

// ServeUrgently runs the socket's only reader. Where the system allows it, the process goes ahead of the machine's other work for each datagram.
func (c *Conn) ServeUrgently(loop func()) {
	if c.waiter = prompt.NewWaiter(); c.waiter != nil {
		c.waits.Store(true)
		defer c.waiter.Close()
	}
	onLargeStack(loop)
}

// SetReadDeadline is for the reader alone, if the socket is served urgently.
func (c *Conn) SetReadDeadline(t time.Time) error {
	if !c.waits.Load() {
		return c.UDPConn.SetReadDeadline(t)
	}
	c.deadline = t
	return nil
}

// Close also ends a Read.
func (c *Conn) Close() error {
	if !c.closed.Swap(true) && c.waits.Load() {
		prompt.Interrupt()
	}
	return c.UDPConn.Close()
}

// read is syscall.RawConn's Read.
func (c *Conn) read(attempt func(fd uintptr) bool) (err error) {
	if !c.waits.Load() {
		return c.raw.Read(attempt)
	}
	c.waiter.Charge()
	closed := c.raw.Control(func(fd uintptr) {
		for ; !c.closed.Load() && !attempt(fd); c.waiter.Await(fd, c.deadline) {
			if !c.deadline.IsZero() && time.Until(c.deadline) <= 0 {
				err = os.ErrDeadlineExceeded
				return
			}
		}
	})
	if closed != nil || c.closed.Load() {
		return net.ErrClosed
	}
	return err
}
