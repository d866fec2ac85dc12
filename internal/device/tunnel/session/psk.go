package session

import (
	"crypto/hkdf"
	"crypto/sha256"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
)

func epochs(secrets []view.Secret) (list []uint64) {
	for _, s := range secrets[:min(len(secrets), envelope.MaxEpochs)] {
		list = append(list, s.Epoch)
	}
	return list
}

func newest(secrets []view.Secret) uint64 {
	if len(secrets) == 0 {
		return 0
	}
	return secrets[0].Epoch
}

// shared returns the newest of secrets that is also in epochs, as a list of one or none.
func shared(secrets []view.Secret, epochs []uint64) []view.Secret {
	i := slices.IndexFunc(secrets, func(s view.Secret) bool { return slices.Contains(epochs, s.Epoch) })
	if i < 0 {
		return nil
	}
	return secrets[i : i+1]
}

// presharedKey derives a pair's key from what shared returned. A pair with no
// secret in common uses none, as plain WireGuard does: exclusion never depends on it.
func presharedKey(secret []view.Secret, a, b wire.Key) (psk [32]byte) {
	if len(secret) == 0 {
		return psk
	}
	if a.Compare(b) > 0 {
		a, b = b, a
	}
	key, err := hkdf.Key(sha256.New, secret[0].Key[:], slices.Concat(a[:], b[:]), "qmesh/psk/1", len(psk))
	if err != nil {
		panic(err) // only for a length that SHA-256 cannot give
	}
	return [32]byte(key)
}
