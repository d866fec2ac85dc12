package wan

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"time"

	"qmesh/internal/base/wait"
	"qmesh/internal/network/directory"
)

// An invented TCP connection is a real one that starts with the dialler's number and
// the two invented addresses. It is delayed, queued and counted like UDP. A loss costs it
// a round trip. A cut, a burst of loss or a new firewall stalls it, and it then backs off as Linux
// does. A new address at either end stalls it for good.
const prefaceSize = 2 + 2*packedSize

// tcpHeaders is the overhead counted for each write.
const tcpHeaders = 52

// The bounds on the wait before a retransmission.
const leastRTO, longestRTO = 200 * time.Millisecond, 120 * time.Second

type listener struct {
	host     *host
	port     uint16
	accepted chan net.Conn
	ctx      context.Context
	cancel   context.CancelFunc
}

func (h *host) ListenTCP(addr netip.AddrPort) (net.Listener, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.acceptor == nil {
		acceptor, err := h.listenReal(h.table.host(h.index).real())
		if err != nil {
			return nil, err
		}
		h.acceptor = acceptor
		go func() {
			for conn, err := acceptor.Accept(); err == nil; conn, err = acceptor.Accept() {
				go h.greet(conn)
			}
		}()
	}
	l := &listener{host: h, port: addr.Port(), accepted: make(chan net.Conn)}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	h.listeners[l.port] = l
	return l, nil
}

func (h *host) greet(conn net.Conn) {
	var preface [prefaceSize]byte
	_, err := io.ReadFull(conn, preface[:])
	far, from, to := int(binary.BigEndian.Uint16(preface[:])), readAddr(preface[2:]), readAddr(preface[2+packedSize:])
	if err == nil && far == firstHosts {
		var index uint32
		err = binary.Read(conn, binary.BigEndian, &index)
		far = int(index)
	}
	h.mu.Lock()
	l := h.listeners[to.Port()]
	h.mu.Unlock()
	if err != nil || l == nil || far >= MaxHosts {
		conn.Close()
		return
	}
	c := h.newStream(conn, far, from, far, to.Port())
	select {
	case l.accepted <- c:
	case <-l.ctx.Done():
		c.Close()
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Addr() net.Addr { return &net.TCPAddr{Port: int(l.port)} }

func (l *listener) Close() error {
	l.cancel()
	h := l.host
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.listeners, l.port)
	if acceptor := h.acceptor; len(h.listeners) == 0 && acceptor != nil {
		h.acceptor = nil
		return acceptor.Close()
	}
	return nil
}

func (h *host) DialTCP(ctx context.Context, dial directory.Target) (net.Conn, error) {
	to := dial.Addr
	p, site := h.locate()
	own, ok := p.addr(site, to.Addr().Is6())
	target, near := h.table.holder(p, netip.AddrPortFrom(to.Addr(), Listen.Port()))
	if ok = ok && target >= 0; ok {
		farPlace := h.table.placeOf(target)
		far := h.table.settingsOf(farPlace.site())
		addr, has := farPlace.addr(far, to.Addr().Is6())
		if !near {
			addr = h.table.exposed(farPlace, far, addr)
		}
		listens := far.NAT == Public || far.forwards(farPlace)
		passes := near || listens && site.letsOut(to.Port())
		ok = has && addr == to.Addr() && passes
	}
	if !ok || h.cut(target) {
		return nil, errors.Join(fmt.Errorf("dialling %s: no answer", to), wait.For(ctx, time.Second))
	}
	if err := wait.For(ctx, 2*h.delayTo(target)); err != nil {
		return nil, err
	}
	conn, err := h.dialReal(ctx, h.table.host(target).real())
	if err != nil {
		return nil, err
	}
	if !near && site.NAT != Public && own.Is4() {
		own = h.table.outside(p.site())
	}
	from := netip.AddrPortFrom(own, uint16(conn.LocalAddr().(*net.TCPAddr).Port))
	preface := appendAddr(appendAddr(binary.BigEndian.AppendUint16(nil, uint16(min(h.index, firstHosts))), from), to)
	if h.index >= firstHosts {
		preface = binary.BigEndian.AppendUint32(preface, uint32(h.index))
	}
	if _, err := conn.Write(preface); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return h.newStream(conn, target, to, h.index, to.Port()), nil
}

func (s *Site) letsOut(port uint16) bool { return s.TCPPort == 0 || s.TCPPort == port }

// sites returns this host's site and another's, and whether they differ.
func (h *host) sites(far int) (own, other *Site, apart bool) {
	a, b := h.table.placeOf(h.index).site(), h.table.placeOf(far).site()
	return h.table.settingsOf(a), h.table.settingsOf(b), a != b
}

func (h *host) delayTo(far int) time.Duration {
	if own, other, apart := h.sites(far); apart {
		return own.Delay + other.Delay
	}
	return 0
}

func (h *host) cut(far int) bool {
	own, other, apart := h.sites(far)
	blocked := h.table.blocked(h.index, far) || h.table.blocked(far, h.index)
	return blocked || apart && (own.Down || other.Down)
}

type stream struct {
	net.Conn
	host   *host
	far    int
	remote netip.AddrPort
	ends   ends
	// dialler is the host that dialled, and port what it dialled.
	dialler int
	port    uint16
	flight  chan *packet
	ctx     context.Context
	cancel  context.CancelFunc
}

// ends is what a connection's addresses depend on.
type ends [2]struct {
	place   place
	outside netip.Addr
}

func (h *host) endsWith(far int) (e ends) {
	for i, index := range []int{h.index, far} {
		e[i].place = h.table.placeOf(index)
		e[i].outside = h.table.outside(e[i].place.site())
	}
	return e
}

func (h *host) newStream(conn net.Conn, far int, remote netip.AddrPort, dialler int, port uint16) *stream {
	s := &stream{Conn: conn, host: h, far: far, remote: remote, ends: h.endsWith(far), dialler: dialler, port: port, flight: make(chan *packet, 256)}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	go s.deliver()
	return s
}

func (s *stream) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(s.remote) }

func (s *stream) Close() error {
	s.cancel()
	return s.Conn.Close()
}

// pace counts bytes, and waits for their turn on this host's uplink.
func (s *stream) pace(d direction, n int) error {
	t, site := s.host.table, s.ends[0].place.site()
	t.host(s.host.index).meter[d].Add(uint64(n + tcpHeaders))
	if site == s.ends[1].place.site() {
		return nil
	}
	t.site(site).meter[d].Add(uint64(n + tcpHeaders))
	queued, _ := t.enqueue(site, d, n+tcpHeaders, math.MaxInt64)
	return wait.For(s.ctx, queued)
}

func (s *stream) Read(b []byte) (int, error) {
	n, err := s.Conn.Read(b)
	if err != nil {
		return n, err
	}
	return n, s.pace(in, n)
}

func (s *stream) Write(b []byte) (int, error) {
	if err := s.pace(out, len(b)); err != nil {
		return 0, net.ErrClosed
	}
	h := s.host
	delay := h.delayTo(s.far)
	own, other, _ := h.sites(s.far)
	h.mu.Lock()
	if h.random.Float64() < own.randomLoss()+other.randomLoss() {
		delay *= 3
	}
	h.mu.Unlock()
	select {
	case s.flight <- &packet{data: bytes.Clone(b), due: time.Now().Add(delay)}:
		return len(b), nil
	case <-s.ctx.Done():
		return 0, net.ErrClosed
	}
}

// randomLoss is the loss that does not come in bursts.
func (s *Site) randomLoss() float64 {
	if s.Burst > 0 {
		return 0
	}
	return s.Loss
}

// stalled reports whether a segment sent now would be lost.
func (s *stream) stalled() bool {
	h := s.host
	if h.cut(s.far) || h.endsWith(s.far) != s.ends {
		return true
	}
	if s.ends[0].place.site() == s.ends[1].place.site() {
		return false
	}
	for _, end := range s.ends {
		if site := h.table.settingsOf(end.place.site()); site.Burst > 0 && h.lost(end.place.site(), site, time.Now()) {
			return true
		}
	}
	return !h.table.settingsOf(h.table.placeOf(s.dialler).site()).letsOut(s.port)
}

func (s *stream) deliver() {
	defer s.Close()
	for {
		select {
		case <-s.ctx.Done():
			return
		case pk := <-s.flight:
			err := wait.Until(s.ctx, pk.due)
			for rto := leastRTO + 2*s.host.delayTo(s.far); err == nil && s.stalled(); rto = min(2*rto, longestRTO) {
				err = wait.For(s.ctx, rto)
			}
			if err == nil {
				_, err = s.Conn.Write(pk.data)
			}
			if err != nil {
				return
			}
		}
	}
}
