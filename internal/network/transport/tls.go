package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"math/big"

	"qmesh/internal/base/wire"
)

// TLSConfig presents a device's key in a self-signed certificate. No chain and no date
// is checked, so a wrong clock breaks nothing. Call Authenticate before trusting the other end.
func TLSConfig(key wire.PrivateKey) (*tls.Config, error) {
	private := ed25519.PrivateKey(key)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	cert, err := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: private}},
		InsecureSkipVerify: true, // Authenticate compares the key instead
		// A larger share would spread the first message over two packets.
		CurvePreferences:       []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true,
	}, nil
}

var errWrongKey = errors.New("the peer does not hold the key that it was reached by")

// Authenticate checks that the other end of a handshake holds peer's key.
func Authenticate(state tls.ConnectionState, peer wire.Key) error {
	if certs := state.PeerCertificates; len(certs) == 0 || !ed25519.PublicKey(peer[:]).Equal(certs[0].PublicKey) {
		return errWrongKey
	}
	return nil
}
