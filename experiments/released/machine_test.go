package released

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"qmesh/internal/clock"
	"qmesh/internal/path"
	"qmesh/internal/sim/simnet"
	"qmesh/internal/wire"
)

type bubbleClock struct{ began time.Time }

func (c bubbleClock) Now() clock.Time      { return clock.Time{Boot: time.Since(c.began), Wall: time.Now()} }
func (bubbleClock) Machine() clock.Machine { return clock.Machine{} }

// A machine makes a simulated host look like a path.Network.
type machine struct {
	inbox    chan func(path.Receiver)
	accepted chan net.Conn
	prefixes *atomic.Pointer[[]netip.Prefix]
	// These belong to the network's goroutine.
	dials   map[*simnet.Conn]chan net.Conn
	streams map[*simnet.Conn]*stream
	asked   map[wire.Key]time.Time
}

func newMachine() machine {
	return machine{
		inbox: make(chan func(path.Receiver), 1024), accepted: make(chan net.Conn, 1024), prefixes: new(atomic.Pointer[[]netip.Prefix]),
		dials: map[*simnet.Conn]chan net.Conn{}, streams: map[*simnet.Conn]*stream{}, asked: map[wire.Key]time.Time{},
	}
}

func offer[T any](c chan T, item T) {
	select {
	case c <- item:
	default:
	}
}

func (d *device) Receive(p simnet.Packet) {
	data := bytes.Clone(p.Body.([]byte))
	if p.Conn != nil {
		offer(d.streams[p.Conn].arrived, data)
		return
	}
	offer(d.inbox, func(r path.Receiver) { r.Receive(data, len(data), p.From) })
}

func (d *device) Moved() {
	d.prefixes.Store(new(d.Host.Prefixes()))
	offer(d.inbox, path.Receiver.Moved)
}

func (d *device) Opened(c *simnet.Conn) {
	near, far := net.Pipe()
	s := &stream{Conn: near, remote: c.Remote, arrived: make(chan []byte, 4096)}
	d.streams[c] = s
	go func() {
		defer far.Close()
		for {
			select {
			case data, open := <-s.arrived:
				if _, err := far.Write(data); err != nil || !open {
					return
				}
			case <-d.done:
				return
			}
		}
	}()
	go func() {
		defer d.do(c.Close)
		buffer := make([]byte, 16<<10)
		for n, err := far.Read(buffer); err == nil; n, err = far.Read(buffer) {
			data := bytes.Clone(buffer[:n])
			d.do(func() { c.Send(data, len(data)) })
		}
	}()
	if c.Dialled {
		d.dials[c] <- s
	} else {
		offer(d.accepted, net.Conn(s))
	}
}

func (d *device) Closed(c *simnet.Conn) {
	if s := d.streams[c]; s != nil {
		close(s.arrived)
	} else {
		close(d.dials[c])
	}
}

type stream struct {
	net.Conn
	remote  netip.AddrPort
	arrived chan []byte
}

func (s *stream) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.remote) }

func (d *device) DialTCP(ctx context.Context, to netip.AddrPort) (net.Conn, error) {
	result := make(chan net.Conn, 1)
	var c *simnet.Conn
	d.do(func() {
		c = d.Host.Dial(to)
		d.dials[c] = result
	})
	select {
	case conn, ok := <-result:
		if !ok {
			return nil, errors.New("no answer")
		}
		return conn, nil
	case <-ctx.Done():
		d.do(func() {
			if c != nil {
				c.Close()
			}
		})
		return nil, ctx.Err()
	}
}

func (*device) Resolve(context.Context, string) ([]netip.Addr, error) {
	return nil, errors.ErrUnsupported
}

func (d *device) Source(to netip.AddrPort) netip.Addr {
	prefixes := *d.prefixes.Load()
	if prefixes[0].Contains(to.Addr()) {
		return prefixes[0].Addr()
	}
	return prefixes[len(prefixes)-1].Addr()
}

func (d *device) ListenTCP(netip.AddrPort) (net.Listener, error) { return d.open(), nil }
func (d *device) ListenUDP(netip.AddrPort) (path.Socket, error)  { return d.open(), nil }

func (d *device) open() *socket { return &socket{d: d, closed: make(chan struct{})} }

// A socket is both kinds.
type socket struct {
	d      *device
	closed chan struct{}
	once   sync.Once
}

func (s *socket) Close() error {
	s.once.Do(func() { close(s.closed) })
	return nil
}

func (s *socket) Addr() net.Addr           { return &net.TCPAddr{Port: simnet.Port} }
func (s *socket) Port() uint16             { return simnet.Port }
func (s *socket) Prefixes() []netip.Prefix { return *s.d.prefixes.Load() }

func (s *socket) Accept() (net.Conn, error) {
	select {
	case c := <-s.d.accepted:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *socket) Serve(r path.Receiver) {
	for {
		select {
		case f := <-s.d.inbox:
			f(r)
		case <-s.closed:
			return
		}
	}
}

func (s *socket) Send(packet []byte, to netip.AddrPort) {
	data := bytes.Clone(packet)
	s.d.do(func() { s.d.Host.Send(to, data, len(data)) })
}

func (s *socket) SendBatch(packets [][]byte, to netip.AddrPort) {
	for _, packet := range packets {
		s.Send(packet, to)
	}
}

func (s *socket) Broadcast(packet []byte) {
	data := bytes.Clone(packet)
	s.d.do(func() { s.d.Host.Broadcast(data, len(data)) })
}
