// Package shortcut stands in for quic-go in a swarm's workers, where it would be most of a packed device's memory.
//
// Two neighbours in one pack, whose LAN loses and delays nothing, link by a pipe. Every other link is quic-go's own.
// It has the names that package links uses.
package shortcut

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"net"
	"sync"

	"github.com/quic-go/quic-go"
)

// These are quic-go's.
type (
	// Config is quic.Config.
	Config = quic.Config
	// ClientInfo is quic.ClientInfo.
	ClientInfo = quic.ClientInfo
	// StatelessResetKey is quic.StatelessResetKey.
	StatelessResetKey = quic.StatelessResetKey
)

// lans holds what Pack was told, and listening each packed device's Transport. Both are by net.Addr.
var lans, listening sync.Map

// Pack says that the device at an address is a packed one. Those that give the same lan, if it is not 0, link by pipes.
// So nothing may ever come between them.
func Pack(addr net.Addr, lan int) { lans.Store(addr, lan) }

// A Transport is quic.Transport, and its own listener.
type Transport struct {
	Conn               net.PacketConn
	ConnectionIDLength int
	StatelessResetKey  *StatelessResetKey

	quic     quic.Transport
	accepted chan *Conn
	lan      int
}

// Listen comes before any Dial. A packed device opens quic-go's listener only once a packet is for that.
func (t *Transport) Listen(tlsConf *tls.Config, conf *Config) (*Transport, error) {
	t.quic.Conn, t.quic.ConnectionIDLength, t.quic.StatelessResetKey = t.Conn, t.ConnectionIDLength, t.StatelessResetKey
	t.accepted = make(chan *Conn)
	listen := sync.OnceValue(func() error {
		listener, err := t.quic.Listen(tlsConf, conf)
		if err == nil {
			go t.accept(listener)
		}
		return err
	})
	lan, packed := lans.Load(t.Conn.LocalAddr())
	if !packed {
		return t, listen()
	}
	t.lan, t.quic.Conn, t.quic.ConnectionIDGenerator = lan.(int), doorbell{t.Conn, listen}, markedIDs(t.ConnectionIDLength)
	listening.Store(t.Conn.LocalAddr(), t)
	_, _ = t.quic.WriteTo(nil, nil) // which the port refuses, but it starts the reader
	return t, nil
}

func (t *Transport) accept(listener *quic.Listener) {
	for {
		conn, err := listener.Accept(context.Background())
		if err != nil {
			return
		}
		select {
		case t.accepted <- &Conn{realConn{conn}}:
		case <-conn.Context().Done():
		}
	}
}

// Accept is quic.Listener's.
func (t *Transport) Accept(ctx context.Context) (*Conn, error) {
	select {
	case conn := <-t.accepted:
		return conn, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Dial is quic.Transport's.
func (t *Transport) Dial(ctx context.Context, addr net.Addr, tlsConf *tls.Config, conf *Config) (*Conn, error) {
	if found, ok := listening.Load(addr); ok && t.lan != 0 && found.(*Transport).lan == t.lan {
		near, far := newPipe(t.Conn.LocalAddr(), addr)
		found.(*Transport).accepted <- &Conn{far}
		return &Conn{near}, nil
	}
	conn, err := t.quic.Dial(ctx, addr, tlsConf, conf)
	return &Conn{realConn{conn}}, err
}

// Close is quic.Transport's.
func (t *Transport) Close() error { return t.quic.Close() }

// mark begins the connection ids that a packed device makes, so a caller's first packet is the one without it.
const mark = "pak"

type markedIDs int

func (n markedIDs) ConnectionIDLen() int { return int(n) }

func (n markedIDs) GenerateConnectionID() (quic.ConnectionID, error) {
	return quic.ConnectionIDFromBytes([]byte(mark + rand.Text())[:n]), nil
}

// A doorbell calls listen before it passes on a caller's first packet.
type doorbell struct {
	net.PacketConn
	listen func() error
}

func (d doorbell) ReadFrom(data []byte) (int, net.Addr, error) {
	const longHeader, idOffset = 0x80, 6
	n, from, err := d.PacketConn.ReadFrom(data)
	if n > idOffset && data[0]&longHeader != 0 && !bytes.HasPrefix(data[idOffset:n], []byte(mark)) {
		err = d.listen()
	}
	return n, from, err
}

// QUIC prints a warning unless it can call these.
func (doorbell) SetReadBuffer(int) error  { return nil }
func (doorbell) SetWriteBuffer(int) error { return nil }
