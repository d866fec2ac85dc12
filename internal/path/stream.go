package path

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"time"

	"qmesh/internal/wire"
)

const (
	maxDialled, maxStreams = 64, 2048
	// A connection must be claimed by a key within claimWithin, and closes after streamIdle.
	claimWithin, streamIdle = 10 * time.Second, 90 * time.Second
	// TCP is tried after a search of dialAfter, if no UDP at all has come in for blockedAfter.
	// A busy machine answers late too, and connections would only make it busier.
	dialAfter, blockedAfter = time.Second, 6 * time.Second
)

// A stream carries packets in TLS over TCP where UDP is blocked, each after a 16-bit length.
// The listener proves its key in the handshake, and the dialler by answering a challenge.
type stream struct {
	serial uint64
	remote netip.AddrPort
	// control goes ahead of bulk. Each drops what does not fit, as a router would.
	control, bulk chan []byte
	// opened is when dialling began, and then when the handshake ended. The Mux's lock guards it.
	opened time.Duration
	ctx    context.Context
	close  context.CancelFunc
}

type streams struct {
	tls     *tls.Config
	serial  uint64
	open    int
	dialled map[netip.AddrPort]*stream
}

func (s *stream) send(packet []byte) {
	queue := s.control
	if inner, _ := innermost(packet); isTunnel(inner) {
		queue = s.bulk
	}
	frame := binary.BigEndian.AppendUint16(make([]byte, 0, 2+len(packet)), uint16(len(packet)))
	select {
	case queue <- append(frame, packet...):
	default:
	}
}

func (m *Mux) newStream(remote netip.AddrPort) *stream {
	m.streams.serial++
	s := &stream{serial: m.streams.serial, remote: remote, opened: m.now, control: make(chan []byte, 128), bulk: make(chan []byte, 128)}
	s.ctx, s.close = context.WithCancel(m.ctx)
	return s
}

// listenTCP listens on the UDP port's number if it can, and must on any port that
// is advertised for TCP. UDP is never blocked on loopback.
func (m *Mux) listenTCP() (err error) {
	if m.loopback {
		return nil
	}
	if m.streams.tls, err = TLSConfig(m.config.Key); err != nil {
		return err
	}
	required := map[uint16]bool{m.socket.Port(): false}
	for _, s := range m.config.Advertise {
		if a, _ := parseAdvert(s); a.tcpOnly {
			required[a.port] = true
		}
	}
	for port, needed := range required {
		l, err := m.config.Network.ListenTCP(netip.AddrPortFrom(m.config.Listen.Addr(), port))
		switch {
		case err == nil:
			context.AfterFunc(m.ctx, func() { l.Close() })
			m.spawn(func() { m.accept(l) })
		case needed:
			return fmt.Errorf("listening on the advertised TCP port: %w", err)
		default:
			m.config.Logger.Warn("cannot relay over TCP", "error", err)
		}
	}
	return nil
}

func (m *Mux) accept(l net.Listener) {
	for m.ctx.Err() == nil {
		conn, err := l.Accept()
		if err != nil { // closed, or out of descriptors for now
			select {
			case <-m.ctx.Done():
			case <-time.After(firstGap):
			}
			continue
		}
		remote, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
		remote = netip.AddrPortFrom(remote.Addr().Unmap(), remote.Port())
		m.lock()
		if m.streams.open < maxStreams && m.ctx.Err() == nil && m.limits.source(m, origin{route: route{addr: remote}}) {
			m.streams.open++
			s := m.newStream(remote)
			m.spawn(func() { m.serve(s, tls.Server(conn, m.streams.tls)) })
		} else {
			m.drop(wire.ErrRateLimited)
			conn.Close()
		}
		m.mu.Unlock()
	}
}

// blocked reports whether UDP is already known not to get out.
func (m *Mux) blocked() bool {
	return len(m.streams.dialled) > 0 && m.uplink.heard-m.uplink.heardUDP > blockedAfter
}

// dial tries TCP to an open peer, if UDP seems to be blocked.
func (m *Mux) dial(p *peer) {
	if s := p.search; s != nil && (m.blocked() || m.now-s.began >= dialAfter) {
		m.dialNow(p)
	}
}

func (m *Mux) dialNow(p *peer) {
	if m.loopback || !p.open || m.now-m.uplink.heardUDP < blockedAfter {
		return
	}
	addrs := m.expand(p, p.adverts(), true)
	if len(addrs) == 0 {
		addrs = m.candidates(p)
	}
	for _, addr := range addrs {
		s := m.streams.dialled[addr]
		if s != nil && m.now-max(s.opened, p.heard) < lostAfter+m.patience(p) || m.onLink(addr) {
			continue
		}
		if s != nil {
			s.close()
		} else if len(m.streams.dialled) >= maxDialled {
			continue
		}
		if m.streams.dialled == nil {
			m.streams.dialled = map[netip.AddrPort]*stream{}
		}
		s = m.newStream(addr)
		m.streams.dialled[addr] = s
		conf := m.streams.tls.Clone()
		conf.ServerName = m.nameOf(p, addr)
		conf.VerifyConnection = func(state tls.ConnectionState) error { return Authenticate(state, p.key) }
		m.spawn(func() { m.connect(s, p, conf) })
	}
}

// nameOf returns the host name by which p advertises addr, if any. Firewalls filter on it.
func (m *Mux) nameOf(p *peer, addr netip.AddrPort) string {
	for _, s := range p.adverts() {
		if a, _ := parseAdvert(s); m.names[a.host] != nil && slices.Contains(m.expand(p, []string{s}, true), addr) {
			return a.host
		}
	}
	return ""
}

func (m *Mux) handshake(s *stream, conf *tls.Config) (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, claimWithin)
	defer cancel()
	raw, err := m.config.Network.DialTCP(ctx, s.remote)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, conf)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, err
	}
	return conn, nil
}

func (m *Mux) connect(s *stream, p *peer, conf *tls.Config) {
	if conn, err := m.handshake(s, conf); err != nil {
		m.config.Logger.Debug("cannot connect over TCP", "peer", p.key.Short(), "address", s.remote, "error", err)
	} else {
		m.lock()
		s.opened = m.now
		m.challenge(p, route{stream: s}, probe{Opening: true})
		m.streams.open++
		m.mu.Unlock()
		m.serve(s, conn)
	}
	s.close()
	m.lock()
	defer m.mu.Unlock()
	if m.streams.dialled[s.remote] == s {
		delete(m.streams.dialled, s.remote)
	}
}

func (m *Mux) closeDialled() {
	for addr, s := range m.streams.dialled {
		s.close()
		delete(m.streams.dialled, addr)
	}
}

// serve runs a connection to its end.
func (m *Mux) serve(s *stream, conn *tls.Conn) {
	r := route{stream: s}
	// TLS's own Close would wait to say goodbye on a connection that may have stalled.
	context.AfterFunc(s.ctx, func() { conn.NetConn().Close() })
	unclaimed := time.AfterFunc(claimWithin, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if m.sources[r] == nil {
			s.close()
		}
	})
	defer unclaimed.Stop()
	m.workers.Go(func() { s.write(conn) })

	for buf := make([]byte, 2, smallBuffer); conn.SetReadDeadline(time.Now().Add(streamIdle)) == nil; {
		if _, err := io.ReadFull(conn, buf[:2]); err != nil {
			break
		}
		size := int(binary.BigEndian.Uint16(buf))
		if size == 0 || size > maxPacket {
			break
		}
		if size > cap(buf) {
			buf = make([]byte, 2, size)
		}
		if _, err := io.ReadFull(conn, buf[:size]); err != nil {
			break
		}
		m.receive(buf[:size], size, r)
	}

	s.close()
	m.lock()
	defer m.mu.Unlock()
	m.streams.open--
	if p := m.sources[r]; p != nil {
		m.disprove(p, r)
	}
}

func (s *stream) write(conn net.Conn) {
	defer s.close()
	for {
		var frame []byte
		select {
		case frame = <-s.control:
		default:
			select {
			case frame = <-s.control:
			case frame = <-s.bulk:
			case <-s.ctx.Done():
				return
			}
		}
		if _, err := conn.Write(frame); err != nil {
			return
		}
	}
}
