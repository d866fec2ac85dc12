package proxy

import (
	"context"
	"net"
	"strings"
	"syscall"
	"time"
)

// The kernel closes a dead process's sockets as if their streams were complete. So each
// socket that carries a stream is born to end in a reset, and only finish lets it end cleanly.

// patient lets a silent connection outlast an outage of its machine for about a day, as it does in the mesh. Go's default is 150 s.
var patient = net.KeepAliveConfig{Enable: true, Idle: 10 * time.Minute, Interval: 12 * time.Minute, Count: 120}

// Listen is net.Listen for Streams and Socks5. Its connections inherit that from it.
func Listen(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: resetOnClose, KeepAliveConfig: patient}
	config.SetMultipathTCP(false) // which ignores a zero linger, and would end a failed stream cleanly
	return config.Listen(context.Background(), "tcp", address)
}

// Outside connects from this machine's own network.
func Outside(proto, address string) Dialer { return OutsideBy("", proto, address) }

// OutsideBy is Outside by one link, unless that is "".
func OutsideBy(link, proto, address string) Dialer {
	control := func(network, address string, raw syscall.RawConn) error {
		if link != "" {
			_ = raw.Control(func(fd uintptr) { keepOnLink(fd, link) }) // the socket is open
		}
		return resetOnClose(network, address, raw)
	}
	return func(ctx context.Context) (net.Conn, error) {
		return (&net.Dialer{Control: control, KeepAliveConfig: patient}).DialContext(ctx, proto, address)
	}
}

func resetOnClose(network, _ string, raw syscall.RawConn) (err error) {
	if !strings.HasPrefix(network, "tcp") {
		return nil
	}
	if failure := raw.Control(func(fd uintptr) { err = lingerZero(syscall.SetsockoptLinger, fd) }); failure != nil {
		return failure
	}
	return err
}

// A handle is a socket's number, whose type depends on the system.
type handle interface{ ~int | ~uintptr }

func lingerZero[H handle](set func(H, int, int, *syscall.Linger) error, fd uintptr) error {
	return set(H(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1})
}

func hasPeer[H handle](name func(H) (syscall.Sockaddr, error), fd uintptr) bool {
	_, err := name(H(fd))
	return err == nil
}

// reallyEnded follows a read that has found the end. The kernel reports a failure once, so if a write was told, a read finds only an end.
// After a clean one the socket is still connected, or has a later failure that nobody was told of. It is true of any connection that is not the kernel's.
func reallyEnded(c net.Conn) (ok bool) {
	socket, kernels := c.(syscall.Conn)
	if !kernels {
		return true
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { ok = hasPeer(syscall.Getpeername, fd) || failureWaits(fd) }) // a closed one is not connected
	}
	return ok
}

// finish closes c cleanly, after what has been written to it.
func finish(c net.Conn) { closeAfter(c, -1) }

// abort resets c.
func abort(c net.Conn) { closeAfter(c, 0) }

func closeAfter(c net.Conn, linger int) {
	if tcp, ok := c.(interface{ SetLinger(seconds int) error }); ok {
		_ = tcp.SetLinger(linger) // it fails only if already closed
	}
	c.Close()
}
