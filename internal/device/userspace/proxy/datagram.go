package proxy

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"qmesh/internal/base/errno"
)

const (
	maxDatagram = 1 << 16
	flowIdle    = 3 * time.Minute
)

// Datagrams carries each sender's datagrams, and the replies, until ctx ends and c is closed.
func Datagrams(ctx context.Context, c net.PacketConn, dial Dialer, log *slog.Logger) {
	var (
		flows   flowTable
		running sync.WaitGroup
	)
	defer running.Wait()
	local, buf := openPort(c), make([]byte, maxDatagram)
	for {
		n, sender, called, err := local.read(buf)
		if ctx.Err() != nil || over(err) {
			return
		} else if err != nil {
			continue
		}
		key := flowKey{from: addrPort(sender), to: netip.AddrPortFrom(called, 0)}
		f := flows.find(key)
		if f == nil {
			far, err := dial.within(ctx)
			if err != nil {
				log.Warn("cannot carry a datagram", "port", c.LocalAddr(), "error", err)
				continue
			}
			f = flows.add(key, far)
			running.Go(func() {
				defer flows.remove(f)
				copyDatagrams(ctx, far, func(reply []byte) {
					f.touch()
					local.answer(reply, sender, called)
				})
			})
		}
		f.touch()
		send(f.far, buf[:n])
	}
}

var stale = []syscall.Errno{syscall.ENETUNREACH, syscall.EINVAL, syscall.EADDRNOTAVAIL, syscall.ENODEV, syscall.ENXIO}

// send keeps a flow alive, and like UDP itself drops what it cannot deliver.
// It ends a flow whose socket has an address or a link that this machine has lost, so that the next datagram makes another.
func send(c net.Conn, datagram []byte) {
	_ = c.SetReadDeadline(time.Now().Add(flowIdle))
	if _, err := c.Write(datagram); errno.Is(err, stale...) {
		c.Close()
	}
}

// over tells the end of a socket from an ICMP error, which concerns one datagram.
func over(err error) bool {
	return errors.Is(err, net.ErrClosed) || errors.Is(err, io.EOF) || os.IsTimeout(err)
}

// buffers are lent for one datagram at a time, so that a flow which waits holds none.
var buffers = sync.Pool{New: func() any { return new([maxDatagram]byte) }}

// copyDatagrams reads from until it has been idle too long, and closes it.
func copyDatagrams(ctx context.Context, from net.Conn, deliver func([]byte)) {
	defer from.Close()
	defer context.AfterFunc(ctx, func() { from.Close() })()
	for {
		_ = from.SetReadDeadline(time.Now().Add(flowIdle)) // Read meets the same failure
		if over(copyDatagram(from, deliver)) {
			return
		}
	}
}

func copyDatagram(from net.Conn, deliver func([]byte)) error {
	if err := awaitDatagram(from); err != nil {
		return err
	}
	buf := buffers.Get().(*[maxDatagram]byte)
	defer buffers.Put(buf)
	n, err := from.Read(buf[:])
	if err == nil {
		deliver(buf[:n])
	}
	return err
}

// awaitDatagram waits until a read would not, or returns the error that a read would have.
func awaitDatagram(c net.Conn) error {
	switch c := c.(type) {
	case interface{ AwaitDatagram() }:
		c.AwaitDatagram()
	case syscall.Conn:
		if raw, err := c.SyscallConn(); err == nil {
			return awaitKernels(raw)
		}
	}
	return nil
}

// splice copies both ways until the flow falls idle or is displaced.
func (t *flowTable) splice(ctx context.Context, near, far net.Conn) {
	f := t.add(flowKey{addrPort(near.RemoteAddr()), addrPort(near.LocalAddr())}, far)
	defer t.remove(f)
	to := func(c net.Conn) func([]byte) {
		return func(datagram []byte) {
			f.touch()
			send(c, datagram)
		}
	}
	var copying sync.WaitGroup
	copying.Go(func() { copyDatagrams(ctx, near, to(far)) })
	copyDatagrams(ctx, far, to(near))
	near.Close()
	copying.Wait()
}
