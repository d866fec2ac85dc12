package proxy

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// A call is an idle connection from 100.96.0.host.
type call struct {
	net.Conn
	host byte
}

func (c call) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(100, 96, 0, c.host)} }
func (call) Close() error           { return nil }

// A rush is a listener at which one caller makes very many connections, and then another makes one.
type rush struct {
	net.Listener
	left int
}

func (r *rush) Accept() (net.Conn, error) {
	if r.left == 0 {
		return nil, net.ErrClosed
	}
	r.left--
	return call{host: byte(min(r.left, 1))}, nil
}

func TestOneCallerCannotTakeEveryPlaceOfAPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served [2]atomic.Int64
		go AcceptAll(t.Context(), &rush{left: 2 * MaxConnections}, func(c net.Conn) {
			served[c.(call).host].Add(1)
			<-t.Context().Done()
		})
		synctest.Wait()
		if greedy, other := served[1].Load(), served[0].Load(); greedy != MaxConnections || other != 1 {
			t.Errorf("it carries %d for one caller and %d for the other", greedy, other)
		}
	})
}
