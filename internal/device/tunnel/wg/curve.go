package wg

import (
	"crypto/rand"
	"io"

	"github.com/cloudflare/circl/dh/x25519"
	"github.com/flynn/noise"
)

// curve gives Noise CIRCL's X25519. Its own multiplies twice for each secret: see journal/data-path.md.
type curve struct{}

func (curve) DHLen() int     { return x25519.Size }
func (curve) DHName() string { return "25519" }

func (curve) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	var private, public x25519.Key
	_, err := io.ReadFull(random, private[:])
	x25519.KeyGen(&public, &private)
	return noise.DHKey{Private: private[:], Public: public[:]}, err
}

// DH gives a point of low order a random secret, so that its message fails as any forgery does.
// After an error here Noise would not restore its state, and the true response would fail too.
func (curve) DH(private, public []byte) ([]byte, error) {
	var shared x25519.Key
	if !x25519.Shared(&shared, (*x25519.Key)(private), (*x25519.Key)(public)) {
		rand.Read(shared[:])
	}
	return shared[:], nil
}
