package links

import (
	"crypto/tls"
	"time"

	"github.com/quic-go/quic-go"

	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
	"qmesh/internal/network/transport"
)

// quicConfig keeps an idle connection all but silent. It is the overlay's checks
// that decide whether a link is alive.
func quicConfig() *quic.Config {
	return &quic.Config{
		HandshakeIdleTimeout:    timing.Handshake,
		MaxIdleTimeout:          3 * time.Hour,
		KeepAlivePeriod:         time.Hour,
		MaxIncomingStreams:      -1,
		MaxIncomingUniStreams:   1,
		InitialPacketSize:       1200,
		DisablePathMTUDiscovery: true, // the path layer owns the MTU
	}
}

// tlsConfig authenticates both ends by device key. The protocol name carries the wire
// version and the log, so a device of another organisation cannot finish a handshake.
func tlsConfig(key wire.PrivateKey, log wire.Hash) (*tls.Config, error) {
	conf, err := transport.TLSConfig(key)
	if err != nil {
		return nil, err
	}
	conf.ClientAuth, conf.NextProtos = tls.RequireAnyClientCert, []string{"qmesh/1/" + log.String()}
	return conf, nil
}

// authenticate checks that the other end of a finished handshake holds peer's key.
func authenticate(conn *quic.Conn, peer wire.Key) error {
	return transport.Authenticate(conn.ConnectionState().TLS, peer)
}
