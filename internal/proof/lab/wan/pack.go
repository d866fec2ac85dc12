package wan

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"qmesh/internal/network/transport"
	"qmesh/internal/network/udp"
	"qmesh/internal/proof/lab/serial"
)

// A Pack is many hosts in one process, behind a few real sockets. Their datagrams to each other skip the kernel.
// It lasts as long as the process.
type Pack struct {
	// out is one of the real sockets.
	out     *udp.Conn
	table   *table
	reals   []netip.AddrPort
	sockets []atomic.Pointer[packedSocket]
}

// receiverSize is that of the host's number, which ends a datagram to a Pack.
const receiverSize = 4

func (t *table) appendReceiver(datagram []byte, host int) []byte {
	if !t.host(host).packed {
		return datagram
	}
	return binary.BigEndian.AppendUint32(datagram, uint32(host))
}

// AttachPack opens the sockets of the hosts that are Packed at some real addresses.
func AttachPack(dir string, reals []netip.AddrPort) (*Pack, error) {
	t, err := mapTable(dir, false)
	if err != nil {
		return nil, err
	}
	p := &Pack{table: t, reals: reals, sockets: make([]atomic.Pointer[packedSocket], MaxHosts)}
	for _, addr := range reals {
		raw, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(addr))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(raw.SetReadBuffer(socketBuffer), raw.SetWriteBuffer(socketBuffer)); err != nil {
			return nil, err
		}
		p.out = udp.Wrap(raw)
		go p.read(p.out)
	}
	return p, nil
}

func (p *Pack) read(conn *udp.Conn) {
	for reader := udp.NewReader(64 << 10); ; {
		if m, err := reader.Read(conn); err == nil {
			p.deliver(m.Data)
		}
	}
}

func (p *Pack) deliver(datagram []byte) {
	end := len(datagram) - receiverSize
	if end <= 0 {
		return
	}
	if s := p.sockets[binary.BigEndian.Uint32(datagram[end:])%MaxHosts].Load(); s != nil {
		s.inbox.Put(bytes.Clone(datagram[:end]))
	}
}

// send returns how many were sent before one failed, as a real socket does.
func (p *Pack) send(datagrams ...udp.Datagram) (sent int, err error) {
	near := func(d udp.Datagram) bool { return slices.Contains(p.reals, d.To) }
	for sent < len(datagrams) && err == nil {
		left, n := datagrams[sent:], 1
		switch i := slices.IndexFunc(left, near); {
		case i == 0:
			p.deliver(left[0].Data)
		case i > 0:
			n, err = p.out.Send(left[:i]...)
		default:
			n, err = p.out.Send(left...)
		}
		sent += n
	}
	return sent, err
}

// Host returns the network of one of the pack's hosts. It can dial TCP, but takes no connection.
func (p *Pack) Host(index int) transport.Network { return packedHost{newHost(p.table, index), p} }

type packedHost struct {
	*host
	pack *Pack
}

func (packedHost) ListenTCP(netip.AddrPort) (net.Listener, error) { return make(deaf), nil }

// A deaf listener gets no connection.
type deaf chan struct{}

func (d deaf) Accept() (net.Conn, error) { <-d; return nil, net.ErrClosed }
func (d deaf) Close() error              { close(d); return nil }
func (deaf) Addr() net.Addr              { return nil }

func (h packedHost) ListenUDP(addr netip.AddrPort) (transport.Socket, error) {
	s := &packedSocket{pack: h.pack}
	s.socket = &socket{host: h.host, port: cmp.Or(addr.Port(), Listen.Port()), sendReal: h.pack.send}
	s.timer = time.AfterFunc(time.Hour, func() { s.inbox.Put(nil) })
	h.pack.sockets[h.index].Store(s)
	return s, nil
}

// A packedSocket holds a goroutine only while it has work.
type packedSocket struct {
	lane
	pack *Pack
	// inbox gets nil when a packet that waits is due.
	inbox serial.Queue[[]byte]
	timer *time.Timer
}

// Serve returns at once.
func (s *packedSocket) Serve(r transport.Receiver) {
	s.inbox.Serve(func(datagrams [][]byte) {
		for _, datagram := range datagrams {
			if datagram != nil {
				s.take(datagram, r)
			}
		}
		if next := s.release(r); next.IsZero() {
			s.waiting = nil
		} else {
			s.timer.Reset(time.Until(next))
		}
	})
}

func (s *packedSocket) Close() error {
	s.pack.sockets[s.index].CompareAndSwap(s, nil)
	s.inbox.Close()
	return nil
}
