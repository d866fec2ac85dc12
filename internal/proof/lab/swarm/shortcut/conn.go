package shortcut

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync"

	"github.com/quic-go/quic-go"

	"qmesh/internal/network/transport"
)

// A Conn is a quic.Conn, or one end of a pipe.
type Conn struct{ connection }

type connection interface {
	RemoteAddr() net.Addr
	Context() context.Context
	ConnectionState() quic.ConnectionState
	CloseWithError(quic.ApplicationErrorCode, string) error
	OpenUniStream() (*SendStream, error)
	AcceptUniStream(context.Context) (io.Reader, error)
}

// A SendStream is what package links needs of quic.SendStream.
type SendStream struct{ io.Writer }

type realConn struct{ *quic.Conn }

func (c realConn) OpenUniStream() (*SendStream, error) {
	stream, err := c.Conn.OpenUniStream()
	return &SendStream{stream}, err
}

func (c realConn) AcceptUniStream(ctx context.Context) (io.Reader, error) {
	return c.Conn.AcceptUniStream(ctx)
}

// An end is one of a pipe's two. To close it closes both.
type end struct {
	ctx    context.Context
	cancel context.CancelFunc
	addr   net.Addr
	other  *end

	mu     sync.Mutex
	unread []byte
	// written has a token if unread may have grown.
	written chan struct{}
}

func newPipe(from, to net.Addr) (near, far *end) {
	ctx, cancel := context.WithCancel(context.Background())
	near = &end{ctx: ctx, cancel: cancel, addr: from, written: make(chan struct{}, 1)}
	near.other = &end{ctx: ctx, cancel: cancel, addr: to, written: make(chan struct{}, 1), other: near}
	return near, near.other
}

func (e *end) RemoteAddr() net.Addr                               { return e.other.addr }
func (e *end) Context() context.Context                           { return e.ctx }
func (e *end) OpenUniStream() (*SendStream, error)                { return &SendStream{e}, nil }
func (e *end) AcceptUniStream(context.Context) (io.Reader, error) { return e, nil }

func (e *end) CloseWithError(quic.ApplicationErrorCode, string) error {
	e.cancel()
	return nil
}

func (e *end) ConnectionState() quic.ConnectionState {
	key := e.other.addr.(transport.Addr)
	return quic.ConnectionState{TLS: tls.ConnectionState{PeerCertificates: []*x509.Certificate{{PublicKey: ed25519.PublicKey(key[:])}}}}
}

func (e *end) Write(data []byte) (int, error) {
	to := e.other
	to.mu.Lock()
	defer to.mu.Unlock()
	to.unread = append(to.unread, data...)
	select {
	case to.written <- struct{}{}:
	default:
	}
	return len(data), e.ctx.Err()
}

func (e *end) Read(data []byte) (int, error) {
	for {
		if n := e.take(data); n > 0 {
			return n, nil
		}
		select {
		case <-e.written:
		case <-e.ctx.Done():
			return 0, net.ErrClosed
		}
	}
}

func (e *end) take(data []byte) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	n := copy(data, e.unread)
	if e.unread = e.unread[n:]; len(e.unread) == 0 {
		e.unread = nil
	}
	return n
}
