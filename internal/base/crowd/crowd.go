// Package crowd shares an HTTP server's connections among its clients.
package crowd

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
)

// Limit returns a server's ConnState, which always has room for a new connection. When the places are taken it closes the oldest of the
// source that has the most, so a flood pushes out only itself, and another client of the same source still has a turn.
func Limit[Source comparable](places int, sourceOf func(net.Conn) Source) func(net.Conn, http.ConnState) {
	return (&crowd[Source]{places: places, sourceOf: sourceOf, served: make(chan struct{}, 2*places), bySource: map[Source][]net.Conn{}}).track
}

// Site is the source of a TCP connection. It takes an IPv6 site for one, since a host there can have any number of addresses.
func Site(conn net.Conn) netip.Prefix {
	addr := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	return netip.PrefixFrom(addr, min(addr.BitLen(), 48)).Masked()
}

type crowd[Source comparable] struct {
	places   int
	sourceOf func(net.Conn) Source
	// served also counts the closed connections whose handlers have yet to return. The server accepts none while it is full.
	served chan struct{}

	mu       sync.Mutex
	bySource map[Source][]net.Conn
	total    int
}

func (c *crowd[Source]) track(conn net.Conn, state http.ConnState) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // closing TLS itself would wait for the peer
	}
	switch state {
	case http.StateNew:
		c.served <- struct{}{}
		c.admit(conn)
	case http.StateClosed, http.StateHijacked:
		<-c.served
		c.mu.Lock()
		defer c.mu.Unlock()
		c.drop(conn)
	}
}

func (c *crowd[Source]) admit(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	source := c.sourceOf(conn)
	c.bySource[source], c.total = append(c.bySource[source], conn), c.total+1
	if c.total <= c.places {
		return
	}
	var most []net.Conn
	for _, conns := range c.bySource {
		if len(conns) > len(most) {
			most = conns
		}
	}
	most[0].Close()
	c.drop(most[0])
}

func (c *crowd[Source]) drop(conn net.Conn) {
	source := c.sourceOf(conn)
	if i := slices.Index(c.bySource[source], conn); i >= 0 {
		c.bySource[source], c.total = slices.Delete(c.bySource[source], i, i+1), c.total-1
	}
	if len(c.bySource[source]) == 0 {
		delete(c.bySource, source)
	}
}
