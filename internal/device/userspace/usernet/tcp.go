package usernet

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
)

const (
	nudgeEvery = 200 * time.Millisecond
	backlog    = 1024
	leastShare = 128 << 10
	bulkWrite  = 8 << 10
	// gVisor keeps each write as a segment, and does not count the 700 bytes that a segment costs. So a connection
	// that writes little at a time gets a buffer for about this many of its writes.
	maxWaitingWrites, smoothing = 512, 64
	// Keepalives find a peer that has lost a silent connection, since it answers with a reset. No answer may only be an outage,
	// and the programs' own keepalives stop at their daemons. So a connection waits for as long as a gate remembers a silent one.
	keepaliveIdle, keepaliveEvery, keepaliveFor = 10 * time.Minute, 5 * time.Minute, 24 * time.Hour
)

// A conn is gonet's, which cannot be reset, with the means to be.
type conn struct {
	*gonet.TCPConn
	endpoint tcpip.Endpoint
	queue    *waiter.Queue
	layer    *layer
	// wrote is the counting period of its last Write.
	wrote *int64
	// usual is a moving average of its writes' sizes, times smoothing.
	usual   *atomic.Int64
	evicted context.Context
	id      flowID
	buffers *buffers
}

func (l *layer) newConn(queue *waiter.Queue, endpoint tcpip.Endpoint) conn {
	endpoint.SocketOptions().SetKeepAlive(true)
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIdleOption(keepaliveIdle))) // TCP accepts any value
	_ = endpoint.SetSockOpt(new(tcpip.KeepaliveIntervalOption(keepaliveEvery)))
	_ = endpoint.SetSockOptInt(tcpip.KeepaliveCountOption, int(keepaliveFor/keepaliveEvery))
	var info tcpip.TCPInfoOption
	_ = endpoint.GetSockOpt(&info)
	ends := endpoint.Info().(*stack.TransportEndpointInfo).ID
	id := flowID{target(ends), netip.AddrPortFrom(netip.AddrFrom4(ends.RemoteAddress.As4()), ends.RemotePort)}
	usual := new(atomic.Int64)
	usual.Store(smoothing * tcpBuffer / maxWaitingWrites)
	return conn{gonet.NewTCPConn(queue, endpoint), endpoint, queue, l, new(int64), usual, l.open.add(endpoint), id, l.link.stack.budgets.open(endpoint, id.remote.Addr(), info.RTT)}
}

// Evicted ends with Stack.Evict, so that whoever copies from c can stop even while blocked on its other side.
func (c conn) Evicted() context.Context { return c.evicted }

// RemoteAddr outlasts a reset, which gonet's does not.
func (c conn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.id.remote) }

// Acknowledged returns a number that changes whenever the peer takes more of what was written.
func (c conn) Acknowledged() uint32 {
	r := &c.layer.link.stack.repeater
	r.mu.Lock()
	defer r.mu.Unlock()
	if f := r.flows[c.id]; f != nil {
		return uint32(f.acked)
	}
	return 0
}

func (c conn) Close() error {
	c.layer.open.remove(c.endpoint)
	c.buffers.close()
	return c.TCPConn.Close()
}

// Read never takes a reset for the end of the stream. gVisor reports a reset only once, perhaps to Write.
func (c conn) Read(b []byte) (int, error) {
	n, err := c.TCPConn.Read(b)
	if n > 0 && !c.layer.link.stack.cfg.Terse {
		c.buffers.haveRead(n)
	}
	cutShort := errors.Is(err, io.EOF) && tcp.EndpointState(c.endpoint.State()) == tcp.StateError
	if cutShort || c.evicted.Err() != nil {
		n, err = 0, &net.OpError{Op: "read", Net: "tcp", Err: syscall.ECONNRESET}
	}
	return n, err
}

// A writerCount counts the connections that have written in this second or the last.
type writerCount struct {
	mu                  sync.Mutex
	period, now, before int64
}

// count notes a writer, by the last period in which it was seen, and returns how many there are.
func (c *writerCount) count(seen *int64) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if period := time.Now().Unix(); period != c.period {
		c.period, c.now, c.before = period, 0, c.now
	}
	if *seen != c.period {
		*seen = c.period
		c.now++
	}
	return max(c.now, c.before)
}

// Write shares one buffer's worth of memory among the connections that write in
// bulk, unless a congestion window or a long path needs more. It looks for room every so often, because gVisor wakes a writer only when
// half the buffer is free, which on a slow link looks like a stall.
func (c conn) Write(b []byte) (int, error) {
	c.buffers.writeMu.Lock()
	defer c.buffers.writeMu.Unlock()
	pause := nudgeEvery
	usual := c.usual.Add(int64(len(b))-c.usual.Load()/smoothing) / smoothing
	switch {
	case c.layer.link.stack.cfg.Terse:
	case usual*maxWaitingWrites < leastShare:
		c.buffers.sendWith(max(usual*maxWaitingWrites, tcp.MinBufferSize))
	case len(b) >= bulkWrite || c.endpoint.SocketOptions().GetSendBufferSize() < leastShare:
		size := max(tcpBuffer/c.layer.writers.count(c.wrote), leastShare)
		if size < tcpBuffer {
			var info tcpip.TCPInfoOption
			_ = c.endpoint.GetSockOpt(&info) // TCP always has it
			size = max(size, min(2*int64(info.SndCwnd)*int64(c.layer.link.stack.cfg.MTU), tcpBuffer))
		}
		if p := c.layer.link.stack.repeater.pipeOf(c.id); 2*p.window > size {
			size, pause = max(size, p.window), p.rtt/32
		}
		c.buffers.sendWith(size)
	}
	var done atomic.Bool
	var nudge func()
	nudge = func() {
		if !done.Load() {
			c.queue.Notify(waiter.WritableEvents)
			time.AfterFunc(pause, nudge)
		}
	}
	defer time.AfterFunc(pause, nudge).Stop()
	defer done.Store(true)
	return c.TCPConn.Write(b)
}

// Drain closes one of a stack's connections once the peer has taken what was written, or resets
// it when patience runs out. A plain Close would leave those bytes in memory for as long as the peer likes.
func Drain(connection net.Conn, patience time.Duration) {
	c := connection.(conn)
	defer c.Close()
	_ = c.CloseWrite() // it may have failed already
	unacknowledged := []tcp.EndpointState{tcp.StateFinWait1, tcp.StateClosing, tcp.StateLastAck}
	for pause := time.Millisecond; slices.Contains(unacknowledged, tcp.EndpointState(c.endpoint.State())); pause = min(2*pause, nudgeEvery) {
		if patience <= 0 {
			c.endpoint.Abort()
			return
		}
		time.Sleep(pause)
		patience -= pause
	}
}

// SetLinger is net.TCPConn's: after 0, Close resets the connection.
func (c conn) SetLinger(seconds int) error {
	c.endpoint.SocketOptions().SetLinger(tcpip.LingerOption{Enabled: seconds >= 0, Timeout: time.Duration(seconds) * time.Second})
	return nil
}

func failure(op, proto string, address netip.AddrPort, err tcpip.Error) error {
	cause := errors.New(err.String())
	if _, refused := err.(*tcpip.ErrConnectionRefused); refused {
		cause = syscall.ECONNREFUSED
	}
	return &net.OpError{Op: op, Net: proto, Addr: net.TCPAddrFromAddrPort(address), Err: cause}
}

func full(a netip.AddrPort) tcpip.FullAddress {
	return tcpip.FullAddress{Addr: tcpip.AddrFromSlice(a.Addr().AsSlice()), Port: a.Port()}
}

func (l *layer) dialTCP(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	var queue waiter.Queue
	endpoint, err := l.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &queue)
	if err != nil {
		return nil, failure("dial", "tcp", to, err)
	}
	entry, settled := waiter.NewChannelEntry(waiter.WritableEvents)
	queue.EventRegister(&entry)
	defer queue.EventUnregister(&entry)
	err = endpoint.Connect(full(to))
	if _, started := err.(*tcpip.ErrConnectStarted); started {
		local, _ := endpoint.GetLocalAddress() // it never fails
		defer l.link.stack.repeater.dialled(flowID{netip.AddrPortFrom(netip.AddrFrom4(local.Addr.As4()), local.Port), to})
		select {
		case <-ctx.Done():
			endpoint.Close()
			return nil, ctx.Err()
		case <-settled:
			err = endpoint.LastError()
		}
	}
	if err != nil {
		endpoint.Close()
		return nil, failure("dial", "tcp", to, err)
	}
	return l.newConn(&queue, endpoint), nil
}

// A listener is gonet's, except that it accepts conns.
type listener struct {
	*gonet.TCPListener
	layer    *layer
	endpoint tcpip.Endpoint
	queue    waiter.Queue
	closed   chan struct{}
	closing  sync.Once
}

func (l *layer) listenTCP(port uint16) (net.Listener, error) {
	ln := &listener{layer: l, closed: make(chan struct{})}
	var err tcpip.Error
	if ln.endpoint, err = l.NewEndpoint(tcp.ProtocolNumber, ipv4.ProtocolNumber, &ln.queue); err != nil {
		return nil, errors.New(err.String())
	}
	if err = ln.endpoint.Bind(tcpip.FullAddress{Port: port}); err == nil {
		err = ln.endpoint.Listen(backlog)
	}
	if err != nil {
		ln.endpoint.Close()
		return nil, failure("listen", "tcp", netip.AddrPortFrom(netip.IPv4Unspecified(), port), err)
	}
	ln.TCPListener = gonet.NewTCPListener(l.Stack, &ln.queue, ln.endpoint)
	return ln, nil
}

func (l *listener) Accept() (net.Conn, error) {
	entry, arrived := waiter.NewChannelEntry(waiter.ReadableEvents)
	l.queue.EventRegister(&entry)
	defer l.queue.EventUnregister(&entry)
	for {
		endpoint, queue, err := l.endpoint.Accept(nil)
		if err == nil {
			return l.layer.newConn(queue, endpoint), nil
		}
		if _, wait := err.(*tcpip.ErrWouldBlock); !wait {
			return nil, net.ErrClosed
		}
		select {
		case <-arrived:
		case <-l.closed:
		}
	}
}

func (l *listener) Close() error {
	defer l.closing.Do(func() { close(l.closed) })
	return l.TCPListener.Close()
}
