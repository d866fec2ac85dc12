package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
	"time"

	"qmesh/internal/base/errno"
)

// The numbers of RFC 1928.
const (
	socksVersion                                = 5
	methodNone, methodUnacceptable              = 0, 0xff
	commandConnect                              = 1
	addressIPv4, addressName, addressIPv6       = 1, 3, 4
	replyOK, replyNotAllowed                    = 0, 2
	replyUnreachable, replyRefused              = 4, 5
	replyBadCommand, replyBadAddress      uint8 = 7, 8
)

const greetingTimeout = 10 * time.Second

var errSocks = errors.New("not a SOCKS5 CONNECT request without authentication")

// Socks5 serves CONNECT requests until ctx ends and l is closed.
func Socks5(ctx context.Context, l net.Listener, dial func(ctx context.Context, proto, address string) (net.Conn, error), log *slog.Logger) {
	AcceptAll(ctx, l, func(near net.Conn) {
		_ = near.SetReadDeadline(time.Now().Add(greetingTimeout)) // Read meets the same failure
		address, err := readRequest(near)
		if err != nil {
			finish(near)
			return
		}
		_ = near.SetReadDeadline(time.Time{})
		far, err := Dialer(func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", address) }).within(ctx)
		if err != nil {
			log.Warn("cannot carry a SOCKS connection", "error", err)
			reply(near, replyFor(err))
			finish(near)
			return
		}
		reply(near, replyOK)
		splice(ctx, near, far)
	})
}

// ErrForbidden marks a dial that the rules or a lapsed lease refused, and not the other end.
var ErrForbidden = errors.New("refused by this device")

func replyFor(err error) uint8 {
	switch {
	case errors.Is(err, ErrForbidden):
		return replyNotAllowed
	case errno.Is(err, syscall.ECONNREFUSED):
		return replyRefused
	}
	return replyUnreachable
}

func reply(w io.Writer, code uint8) {
	_, _ = w.Write([]byte{socksVersion, code, 0, addressIPv4, 0, 0, 0, 0, 0, 0}) // a client that left needs none
}

// A reader gives zeros after its first failure.
type reader struct {
	io.Reader
	err error
}

func (r *reader) take(n uint8) []byte {
	b := make([]byte, n)
	if r.err == nil {
		_, r.err = io.ReadFull(r, b)
	}
	return b
}

func (r *reader) counted() []byte { return r.take(r.take(1)[0]) }

// readRequest negotiates, and returns the HOST:PORT that the client wants.
func readRequest(c io.ReadWriter) (string, error) {
	r := reader{Reader: c}
	if r.take(1)[0] != socksVersion {
		return "", errSocks
	}
	method := uint8(methodUnacceptable)
	if slices.Contains(r.counted(), methodNone) {
		method = methodNone
	}
	if _, err := c.Write([]byte{socksVersion, method}); err != nil || method != methodNone {
		return "", errSocks
	}
	var host string
	head := r.take(4)
	switch head[3] {
	case addressIPv4:
		host = netip.AddrFrom4([4]byte(r.take(4))).String()
	case addressIPv6:
		host = netip.AddrFrom16([16]byte(r.take(16))).Unmap().String()
	case addressName:
		host = string(r.counted())
	default:
		reply(c, replyBadAddress)
		return "", errSocks
	}
	port := binary.BigEndian.Uint16(r.take(2))
	if r.err != nil || head[0] != socksVersion || head[1] != commandConnect {
		reply(c, replyBadCommand)
		return "", errSocks
	}
	return net.JoinHostPort(host, strconv.Itoa(int(port))), nil
}
