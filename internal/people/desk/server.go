package desk

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// Limits on a desk's server, which anyone on the internet can reach.
const (
	maxConnections = 1024
	slowestPhone   = 5 * time.Minute
)

func newServer(h http.Handler) *http.Server {
	return &http.Server{
		Handler: h, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: slowestPhone, MaxHeaderBytes: 32 << 10,
		ReadTimeout: slowestPhone, WriteTimeout: slowestPhone, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo),
		ConnState: (&crowd{bySource: map[netip.Prefix][]net.Conn{}}).track,
	}
}

// A crowd always has room for a new connection. When it is full it closes the oldest of the source that
// has the most, so a flood pushes out only itself, and an admin at the same address still has a turn.
type crowd struct {
	mu       sync.Mutex
	bySource map[netip.Prefix][]net.Conn
	total    int
}

// sourceOf takes an IPv6 site for one source, since a host there can have any number of addresses.
func sourceOf(conn net.Conn) netip.Prefix {
	addr := conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	return netip.PrefixFrom(addr, min(addr.BitLen(), 48)).Masked()
}

func (c *crowd) track(conn net.Conn, state http.ConnState) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn() // closing TLS itself would wait for the peer
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch state {
	case http.StateClosed:
		c.drop(conn)
	case http.StateNew:
		source := sourceOf(conn)
		c.bySource[source], c.total = append(c.bySource[source], conn), c.total+1
	}
	if c.total > maxConnections {
		var most []net.Conn
		for _, conns := range c.bySource {
			if len(conns) > len(most) {
				most = conns
			}
		}
		most[0].Close()
		c.drop(most[0])
	}
}

func (c *crowd) drop(conn net.Conn) {
	source := sourceOf(conn)
	if i := slices.Index(c.bySource[source], conn); i >= 0 {
		c.bySource[source], c.total = slices.Delete(c.bySource[source], i, i+1), c.total-1
	}
	if len(c.bySource[source]) == 0 {
		delete(c.bySource, source)
	}
}
