package transport

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"

	"qmesh/internal/packet"
	"qmesh/internal/route"
	"qmesh/internal/wire"
)

// tunnelData is the type of WireGuard's transport packets.
const tunnelData = 4

const maxPhones = 1 << 16

// Bind returns wireguard-go's view of the Mux. Its endpoints are either members,
// from Endpoint, or plain UDP addresses, for stock WireGuard phones. ParseEndpoint
// reads a key in hexadecimal, or IP:PORT. Closing it leaves the Mux open.
func (m *Mux) Bind() conn.Bind { return m.bind }

// Endpoint returns a member's address on Bind.
func Endpoint(key wire.Key) conn.Endpoint { return (*keyEndpoint)(&key) }

type keyEndpoint wire.Key

func (*keyEndpoint) ClearSrc()             {}
func (*keyEndpoint) SrcToString() string   { return "" }
func (*keyEndpoint) SrcIP() netip.Addr     { return netip.Addr{} }
func (e *keyEndpoint) DstToString() string { return wire.Key(*e).String() }
func (e *keyEndpoint) DstToBytes() []byte  { return e[:] }

// DstIP gives each member its own share of WireGuard's rate limit on handshakes.
func (e *keyEndpoint) DstIP() netip.Addr { return netip.AddrFrom16([16]byte(e[:])) }

func addrEndpoint(addr netip.AddrPort) conn.Endpoint { return &conn.StdNetEndpoint{AddrPort: addr} }

type bind struct {
	m     *Mux
	queue *queue
	// phones holds those addresses, and is emptied after maxPhones have been added.
	phones concurrent[netip.AddrPort, bool]
	added  atomic.Uint64

	mu sync.Mutex
	// closed is nil while the bind is not open.
	closed chan struct{}
}

func newBind(m *Mux) *bind {
	bytes := 4 << 20
	if m.config.Batch {
		bytes = 16 << 20
	}
	return &bind{m: m, queue: newQueue(bytes)}
}

// isPhone reports whether WireGuard has lately written to an address, as it does only to stock phones.
func (b *bind) isPhone(addr netip.AddrPort) bool { return b.phones.get(addr) }

func (b *bind) BatchSize() int {
	if b.m.config.Batch {
		return conn.IdealBatchSize
	}
	return 1
}

func (*bind) SetMark(uint32) error { return nil }

func (*bind) ParseEndpoint(s string) (conn.Endpoint, error) {
	if addr, err := netip.ParseAddrPort(s); err == nil {
		return addrEndpoint(addr), nil
	}
	var key wire.Key
	if err := key.UnmarshalText([]byte(s)); err != nil {
		return nil, fmt.Errorf("endpoint %q is neither IP:PORT nor a key: %w", s, err)
	}
	return Endpoint(key), nil
}

func (b *bind) Open(uint16) ([]conn.ReceiveFunc, uint16, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed != nil {
		return nil, 0, conn.ErrBindAlreadyOpen
	}
	b.closed = make(chan struct{})
	r := &bindReader{queue: b.queue, closed: b.closed}
	return []conn.ReceiveFunc{r.receive}, b.m.socket.Port(), nil
}

func (b *bind) Close() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.closed != nil {
		close(b.closed)
		b.closed = nil
	}
	return nil
}

func (b *bind) Send(packets [][]byte, to conn.Endpoint) error {
	for _, data := range packets {
		if packet.TypeOf(data) != packet.Tunnel {
			return fmt.Errorf("%w: not a WireGuard packet", wire.ErrMalformed)
		}
	}
	switch to := to.(type) {
	case *keyEndpoint:
		if len(packets) > 0 {
			b.m.send(wire.Key(*to), packet.Tunnel, packets...)
		}
	case *conn.StdNetEndpoint:
		if !b.isPhone(to.AddrPort) {
			if b.added.Add(1)%maxPhones == 0 {
				b.phones.Clear()
			}
			b.phones.Store(to.AddrPort, true)
		}
		if b.m.mayContact(to.AddrPort) {
			b.m.writeAll(&entry{Snapshot: route.Snapshot{Hop: route.Hop{Addr: to.AddrPort}, Limit: largeBuffer}}, nil, packets, &b.m.counts.tunnel)
		}
	default:
		return conn.ErrWrongEndpointType
	}
	return nil
}

// A bindReader hands arrivals to wireguard-go, as many packets at a time as it takes.
type bindReader struct {
	queue  *queue
	closed chan struct{}
	// current has been read up to offset.
	current *arrival
	offset  int
}

func (r *bindReader) receive(packets [][]byte, sizes []int, from []conn.Endpoint) (n int, err error) {
	for ; n < len(packets); n++ {
		if r.current == nil {
			if n > 0 && len(r.queue.arrivals) == 0 {
				break
			}
			select {
			case r.current = <-r.queue.arrivals:
				r.offset = 0
			case <-r.closed:
				return 0, net.ErrClosed
			}
		}
		a := r.current
		end := min(r.offset+a.segment, len(a.data))
		sizes[n], from[n] = copy(packets[n], a.data[r.offset+a.skip:end]), a.from
		if r.offset = end; end == len(a.data) {
			r.current = nil
			r.queue.release(a)
		}
	}
	return n, nil
}
