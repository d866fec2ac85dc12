package transport_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"

	"qmesh/internal/network/directory"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/transport"
	"qmesh/internal/proof/lab/wan"
)

// detour is a network on which every TCP connection ends at one handler.
type detour struct {
	transport.Network
	handle func(net.Conn)
}

func (d detour) DialTCP(context.Context, directory.Target) (net.Conn, error) {
	near, far := net.Pipe()
	go d.handle(far)
	return near, nil
}

func TestTCPNamesItsHostAndAcceptsOnlyThePeersKey(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		m := newMesh(t, []wan.Site{public, {NAT: wan.Hard, TCPOnly: true}}, spec{voucher: true}, spec{site: 1})
		voucher, d := m.devices[0], m.devices[1]
		d.Close()
		d.config.Hints = []directory.Hint{{Key: voucher.key, Addrs: []string{"tcp://gateway.example:443"}}}
		for holder, accepted := range map[int]bool{voucher.index: true, 99: false} {
			conf, err := transport.TLSConfig(keyOf(holder))
			if err != nil {
				t.Fatal(err)
			}
			ended := make(chan tls.ConnectionState, 100)
			d.config.Network = detour{d.tap, func(conn net.Conn) {
				defer conn.Close()
				server := tls.Server(conn, conf)
				_ = server.Handshake() // its state says how it went
				ended <- server.ConnectionState()
			}}
			m.start(d)
			m.until("a handshake ends", func() bool {
				d.Try(voucher.key, packet.Urgent, nil, true)
				return len(ended) > 0
			})
			d.Close()
			if state := <-ended; state.HandshakeComplete != accepted || state.ServerName != "gateway.example" {
				t.Errorf("with key %d the handshake for %q completed: %v", holder, state.ServerName, state.HandshakeComplete)
			}
		}
	})
}
