package transport

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wait"
	"qmesh/internal/network/netmon"
)

const (
	// Dials leave from the ports that every system treats as ephemeral.
	firstDialPort, lastDialPort = 49152, 60999
	// A port is given up after redialFor, in case the fault is a router's stale entry for it.
	// Each has up to redialSpread more, so that the router never holds all the old entries beside all the new.
	redialFor, redialSpread = 2 * time.Minute, 10 * time.Minute
	// addressHeadStart is the most that one of a proxy's addresses has on the next.
	addressHeadStart = 250 * time.Millisecond
)

var errRerouted = errors.New("the host's way out changed")

// A dialler makes TCP connections that follow the host's routes.
type dialler struct {
	mu      sync.Mutex
	pending map[*context.CancelCauseFunc]bool
	conns   map[*dialledConn]bool
	// failed holds the port of the last dial to each address, if it failed. The next one
	// leaves from there too, so that an outage costs a NAT one entry and not one for each try.
	failed map[string]dialPort
}

type dialPort struct {
	number int
	until  time.Time
}

// A dialledConn is closed once the host would no longer send from its address, and for no other change.
type dialledConn struct {
	*net.TCPConn
	dialler *dialler
	address string
	port    dialPort
	heard   atomic.Bool
}

func (c *dialledConn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if n > 0 {
		c.heard.Store(true)
	}
	return n, err
}

// Close counts the dial as failed if nothing ever came, as when only the kernel of a stalled hub has accepted it.
func (c *dialledConn) Close() error {
	c.dialler.mu.Lock()
	if c.dialler.conns[c] && !c.heard.Load() {
		_ = c.SetLinger(0) // or the kernel would keep the port
		c.dialler.failed[c.address] = c.port
	}
	delete(c.dialler.conns, c)
	c.dialler.mu.Unlock()
	return c.TCPConn.Close()
}

func newDialler() *dialler {
	return &dialler{pending: map[*context.CancelCauseFunc]bool{}, conns: map[*dialledConn]bool{}, failed: map[string]dialPort{}}
}

func (d *dialler) dial(ctx context.Context, address string) (net.Conn, error) {
	for {
		try, cancel := context.WithCancelCause(ctx)
		port := d.begin(address, &cancel)
		conn, err := dialHost(try, port.number, address)
		cancel(nil)
		if c := d.end(address, &cancel, port, conn); c != nil {
			return c, nil
		}
		if !errors.Is(context.Cause(try), errRerouted) {
			return nil, err
		}
	}
}

func (d *dialler) begin(address string, cancel *context.CancelCauseFunc) dialPort {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(d.failed, func(_ string, p dialPort) bool { return now.After(p.until) })
	port, again := d.failed[address]
	if !again {
		port = dialPort{firstDialPort + rand.IntN(lastDialPort-firstDialPort), now.Add(redialFor + rand.N(redialSpread))}
	}
	delete(d.failed, address)
	d.pending[cancel] = true
	return port
}

// end takes a nil conn for a failure.
func (d *dialler) end(address string, cancel *context.CancelCauseFunc, port dialPort, conn net.Conn) *dialledConn {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.pending, cancel)
	if conn == nil {
		d.failed[address] = port
		return nil
	}
	c := &dialledConn{TCPConn: conn.(*net.TCPConn), dialler: d, address: address, port: port}
	d.conns[c] = true
	return c
}

// dialHost looks up a proxy's name itself, since the guards may stop the system's resolver.
func dialHost(ctx context.Context, port int, address string) (net.Conn, error) {
	if _, err := netip.ParseAddrPort(address); err == nil {
		return dialFrom(ctx, port, address)
	}
	host, service, _ := net.SplitHostPort(address) // with no host, the look-up fails
	addrs, err := netmon.LookupIP(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	addresses := lists.Map(addrs, func(a netip.Addr) string { return net.JoinHostPort(a.Unmap().String(), service) })
	return dialAny(ctx, addresses, func(ctx context.Context, address string) (net.Conn, error) { return dialFrom(ctx, port, address) })
}

// dialAny returns one connection as soon as it has any. Each address has a head start on the next, as in RFC 8305,
// and all are dialled in the first half of the time. There must be at least one.
func dialAny(ctx context.Context, addresses []string, dial dialFunc) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	alone := addressHeadStart
	if deadline, ok := ctx.Deadline(); ok {
		alone = min(alone, time.Until(deadline)/time.Duration(2*len(addresses)))
	}
	conns, errs := make([]net.Conn, len(addresses)), make([]error, len(addresses))
	var dialling sync.WaitGroup
	for i, address := range addresses {
		dialling.Go(func() {
			conns[i], errs[i] = dial(ctx, address)
			if errs[i] == nil {
				cancel()
			}
		})
		if i < len(addresses)-1 && wait.For(ctx, alone) != nil {
			break
		}
	}
	dialling.Wait()
	conns = lists.Filter(conns, func(c net.Conn) bool { return c != nil })
	if len(conns) == 0 {
		return nil, errs[0]
	}
	for _, spare := range conns[1:] {
		spare.Close()
	}
	return conns[0], nil
}

// dialFrom takes any port if another program has that one.
func dialFrom(ctx context.Context, port int, address string) (net.Conn, error) {
	conn, err := (&net.Dialer{KeepAlive: -1, Control: tuneTCP, LocalAddr: &net.TCPAddr{Port: port}}).DialContext(ctx, "tcp", address)
	if call, ok := errors.AsType[*os.SyscallError](err); ok && call.Syscall == "bind" && port != 0 {
		return dialFrom(ctx, 0, address)
	}
	return conn, err
}

// follow hangs up the connections that a change of routes has stranded. If the way out is new, dials under way start again.
func (d *dialler) follow(newWayOut bool) {
	d.mu.Lock()
	if newWayOut {
		for cancel := range d.pending {
			(*cancel)(errRerouted)
		}
	}
	conns := maps.Clone(d.conns)
	d.mu.Unlock()
	ip := func(a net.Addr) netip.Addr { return a.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("") }
	for c := range conns {
		// With no route at all it may yet carry on, and there is nothing better to dial by.
		if source := routeTo(ip(c.RemoteAddr()), netip.Addr{}).source; source.IsValid() && source != ip(c.LocalAddr()) {
			_ = c.SetLinger(0) // or the kernel would go on sending from the old address
			c.Close()
		}
	}
}
