package proxy

import (
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// A call is an idle connection from network.0.0.host.
type call struct {
	net.Conn
	network, host byte
}

func (c call) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(c.network, 0, 0, c.host)} }
func (call) Close() error           { return nil }

// A rush is a listener at which one caller makes very many connections, and then another makes one.
type rush struct {
	net.Listener
	network byte
	left    int
}

func (r *rush) Accept() (net.Conn, error) {
	if r.left == 0 {
		return nil, net.ErrClosed
	}
	r.left--
	return call{network: r.network, host: byte(min(r.left, 1))}, nil
}

func TestOneCallerCannotTakeEveryPlaceOfAPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served [2]atomic.Int64
		go AcceptAll(t.Context(), &rush{network: 10, left: 2 * MaxConnections}, func(c net.Conn) {
			served[c.(call).host].Add(1)
			<-t.Context().Done()
		})
		synctest.Wait()
		if greedy, other := served[1].Load(), served[0].Load(); greedy != MaxConnections || other != 1 {
			t.Errorf("it carries %d for one caller and %d for the other", greedy, other)
		}
	})
}

func TestThisMachinesProgramsMayTakeEveryPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var served atomic.Int64
		go AcceptAll(t.Context(), &rush{network: 127, left: 5120}, func(net.Conn) {
			served.Add(1)
			<-t.Context().Done()
		})
		if synctest.Wait(); served.Load() != 5120 {
			t.Errorf("it carries %d", served.Load())
		}
	})
}
