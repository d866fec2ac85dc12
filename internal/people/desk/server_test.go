package desk

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

// A line is a listener whose connections are pipes.
type (
	line     chan net.Conn
	lineConn struct{ net.Conn }
)

func (lineConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
func (line) Addr() net.Addr           { return &net.TCPAddr{} }
func (l line) Close() error           { close(l); return nil }

func (l line) Accept() (net.Conn, error) {
	if conn, ok := <-l; ok {
		return lineConn{conn}, nil
	}
	return nil, net.ErrClosed
}

// A flood slows new handshakes most, so an admin keeps an idle connection for as long as the flood keeps its slow ones.
func TestAnIdleConnectionLastsAsLongAsASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, port := newServer(http.NotFoundHandler()), make(line)
		defer server.Close()
		go func() { _ = server.Serve(port) }()
		phone, desk := net.Pipe()
		port <- desk
		for _, c := range []struct {
			idle time.Duration
			open bool
		}{{0, true}, {slowestPhone - time.Second, true}, {slowestPhone + time.Second, false}} {
			time.Sleep(c.idle)
			_, _ = io.WriteString(phone, "HEAD / HTTP/1.1\r\nHost: desk\r\n\r\n") // the read shows a failure
			if _, err := bufio.NewReader(phone).ReadString('\n'); (err == nil) != c.open {
				t.Errorf("after %v idle: %v", c.idle, err)
			}
		}
	})
}
