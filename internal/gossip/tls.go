package gossip

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"
	"time"

	"github.com/quic-go/quic-go"

	"qmesh/internal/wire"
)

// quicConfig keeps an idle link silent but for the replica's digests, which come
// more often than KeepAlivePeriod.
func quicConfig() *quic.Config {
	return &quic.Config{
		HandshakeIdleTimeout:    4 * time.Second,
		MaxIdleTimeout:          25 * time.Second,
		KeepAlivePeriod:         12 * time.Second,
		MaxIncomingStreams:      -1,
		MaxIncomingUniStreams:   1,
		InitialPacketSize:       1200,
		DisablePathMTUDiscovery: true, // the path layer owns the MTU
	}
}

// tlsConfig authenticates both ends by device key alone. No chain and no date is
// checked, so a wrong clock breaks nothing. The protocol name carries the wire
// version and the log, so a device of another organisation cannot finish a handshake.
func tlsConfig(key wire.PrivateKey, log wire.Hash) (*tls.Config, error) {
	private := ed25519.PrivateKey(key)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}},
		ClientAuth:             tls.RequireAnyClientCert,
		InsecureSkipVerify:     true, // authenticate compares the key before a link is used
		NextProtos:             []string{"qmesh/1/" + log.String()},
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
	}, nil
}

var errWrongKey = errors.New("the peer does not hold the key that it was reached by")

// authenticate checks that the other end of a finished handshake holds peer's key.
func authenticate(conn *quic.Conn, peer wire.Key) error {
	certs := conn.ConnectionState().TLS.PeerCertificates
	if len(certs) == 0 || !ed25519.PublicKey(peer[:]).Equal(certs[0].PublicKey) {
		return errWrongKey
	}
	return nil
}
