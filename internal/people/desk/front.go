package desk

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"sync"
)

// A desk that cannot give up root, because root owns its files, stays off the network. Its front is an
// unprivileged process that holds the port, ends TLS and parses HTTP, and passes well-formed requests on.

// Channels join a desk to its front. Each carries HTTP/2. They are two so that no visitor's request can ask for a certificate's key.
type Channels struct{ Pages, Certificates net.Conn }

// A StartFront hands a listener to a process that calls ServeFront, and returns the desk's ends of the channels. Closing stops that process.
type StartFront func(net.Listener) (Channels, io.Closer, error)

func (d *Desk) serveBehind(start StartFront, l net.Listener) (io.Closer, error) {
	channels, front, err := start(l)
	if err != nil {
		return nil, err
	}
	serveChannel(channels.Pages, d)
	serveChannel(channels.Certificates, d.handle(d.lendCertificate))
	return front, nil
}

func (d *Desk) lendCertificate(w http.ResponseWriter, r *http.Request) error {
	if d.cfg.Site.Local() {
		return ErrCertificate
	}
	cert, err := d.cfg.Site.handshake(r.FormValue("challenge") == "true")
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
	if err != nil {
		return err
	}
	for _, der := range cert.Certificate {
		err = errors.Join(err, pem.Encode(w, &pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	return errors.Join(err, pem.Encode(w, &pem.Block{Type: "PRIVATE KEY", Bytes: key}))
}

// ServeFront passes a listener's requests to a desk, until ctx ends or a channel breaks.
func ServeFront(ctx context.Context, l net.Listener, https bool, desk Channels) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	pages, errPages := callChannel(ctx, desk.Pages, stop)
	certificates, errCertificates := callChannel(ctx, desk.Certificates, stop)
	if err := errors.Join(errPages, errCertificates); err != nil {
		return err
	}
	if https {
		lender := http.Client{Transport: certificates}
		l = listenTLS(l, func(challenge bool) (*tls.Certificate, error) { return borrowCertificate(ctx, &lender, challenge) })
	}
	proxy := &httputil.ReverseProxy{
		Transport:    pages,
		Rewrite:      toDesk,
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	server := newServer(proxy)
	proxy.ErrorLog = server.ErrorLog
	go server.Serve(l) //nolint:errcheck // it ends only when closed
	<-ctx.Done()
	return server.Close()
}

// toDesk drops the body of a download. That would lie unread in the window that all uploads share, for as long as the visitor is slow.
func toDesk(r *httputil.ProxyRequest) {
	r.Out.URL.Scheme, r.Out.URL.Host = "http", "desk"
	if r.Out.Method == http.MethodGet {
		r.Out.Body, r.Out.ContentLength, r.Out.TransferEncoding = nil, 0, nil
	}
}

func borrowCertificate(ctx context.Context, lender *http.Client, challenge bool) (*tls.Certificate, error) {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprint("http://desk/?challenge=", challenge), nil) // the address is well formed
	response, err := lender.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, err
	}
	cert, err := tls.X509KeyPair(data, data)
	return &cert, err
}

func multiplexed() *http.Protocols {
	var p http.Protocols
	p.SetUnencryptedHTTP2(true)
	return &p
}

// serveChannel answers on a channel until its other end closes.
func serveChannel(conn net.Conn, h http.Handler) {
	server := &http.Server{Handler: h, Protocols: multiplexed(), HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 2 * maxConnections}}
	_ = server.Serve(&onlyConn{conn: conn}) // it returns at the second Accept, and leaves the first connection served
}

// answerWindow is how much of one answer the front holds for a slow visitor. A full crowd takes a small part of the channel's own window.
const answerWindow = 64 << 10

// callChannel calls broken when the channel ends.
func callChannel(ctx context.Context, conn net.Conn, broken func()) (*http.ClientConn, error) {
	dial := func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	transport := &http.Transport{
		Protocols: multiplexed(), DisableCompression: true, DialContext: dial,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: answerWindow},
	}
	client, err := transport.NewClientConn(ctx, "http", "desk:80")
	if err != nil {
		return nil, err
	}
	client.SetStateHook(func(client *http.ClientConn) {
		if client.Err() != nil {
			broken()
		}
	})
	return client, nil
}

// An onlyConn is a listener that gives one connection.
type onlyConn struct {
	conn  net.Conn
	given sync.Once
}

func (o *onlyConn) Addr() net.Addr { return o.conn.LocalAddr() }
func (o *onlyConn) Close() error   { return nil }

func (o *onlyConn) Accept() (conn net.Conn, err error) {
	err = net.ErrClosed
	o.given.Do(func() { conn, err = o.conn, nil })
	return conn, err
}
