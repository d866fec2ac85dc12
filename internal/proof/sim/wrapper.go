package sim

import (
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/secret"
)

// A wrapper encrypts group secrets as secret.Wrap does, so that the real
// vouchers open them, but with one fixed ephemeral key. crypto/hpke takes no
// source of randomness, and its output would keep a run from replaying. This is
// the sender of RFC 9180's base mode.
type wrapper struct {
	encapsulated []byte
	shared       map[wire.Key][]byte
}

const (
	kemSuite  = "KEM\x00\x20"                  // DHKEM(X25519, HKDF-SHA256)
	hpkeSuite = "HPKE\x00\x20\x00\x01\x00\x03" // with HKDF-SHA256 and ChaCha20-Poly1305
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func extract(suite string, salt []byte, label string, input []byte) []byte {
	return must(hkdf.Extract(sha256.New, append([]byte("HPKE-v1"+suite+label), input...), salt))
}

func expand(suite string, key []byte, label string, info []byte, length int) []byte {
	prefix := string(binary.BigEndian.AppendUint16(nil, uint16(length))) + "HPKE-v1" + suite + label
	return must(hkdf.Expand(sha256.New, key, prefix+string(info), length))
}

func newWrapper(parts []part) wrapper {
	ephemeral := must(ecdh.X25519().NewPrivateKey(slices.Repeat([]byte{7}, 32)))
	w := wrapper{encapsulated: ephemeral.PublicKey().Bytes(), shared: map[wire.Key][]byte{}}
	for _, p := range parts {
		public := p.exchange.PublicKey()
		key := extract(kemSuite, nil, "eae_prk", must(ephemeral.ECDH(public)))
		w.shared[p.member.Key] = expand(kemSuite, key, "shared_secret", slices.Concat(w.encapsulated, public.Bytes()), 32)
	}
	return w
}

func (w wrapper) wrap(scope wire.Scope, s secret.Secret, vouchers []wire.Key) (secret.Envelope, error) {
	e := secret.Envelope{Commitment: s.Commitment()}
	info := wire.Message(scope, "secret-box/1", e.Commitment)
	context := slices.Concat([]byte{0}, extract(hpkeSuite, nil, "psk_id_hash", nil), extract(hpkeSuite, nil, "info_hash", info))
	for _, to := range vouchers[:min(len(vouchers), 2)] {
		key := extract(hpkeSuite, w.shared[to], "secret", nil)
		aead := must(chacha20poly1305.New(expand(hpkeSuite, key, "key", context, chacha20poly1305.KeySize)))
		sealed := aead.Seal(slices.Clone(w.encapsulated), expand(hpkeSuite, key, "base_nonce", context, aead.NonceSize()), s[:], nil)
		e.Boxes = append(e.Boxes, secret.Box{To: to, Sealed: [80]byte(sealed)})
	}
	return e, nil
}
