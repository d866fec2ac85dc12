package wg

import (
	"crypto/sha256"
	"slices"

	"qmesh/internal/base/wire"
)

// PhoneIndex returns an index that holds one byte of salt, and three that are a keyed hash of the salt and a phone's key.
// So whoever has the private key can tell whose a lost session was, by trying each phone.
func (id *Identity) PhoneIndex(purpose string, phone wire.TunnelKey, salt byte) uint32 {
	sum := sha256.Sum256(slices.Concat([]byte(purpose), id.key.Private, phone[:], []byte{salt}))
	return le.Uint32(sum[:])<<8 | uint32(salt)
}

// A Prefix is how a phone's key begins.
type Prefix [3]byte

// An IndexCipher makes indexes that hide a Prefix and one byte of salt. Whoever has the private key
// can read the Prefix back, and need not try each phone. It is a Feistel network on two halves of 16 bits.
type IndexCipher struct{ key [sha256.Size]byte }

const feistelRounds = 8

// IndexCipher returns this identity's, which differs from each of its aliases'.
func (id *Identity) IndexCipher() IndexCipher {
	return IndexCipher{sha256.Sum256(slices.Concat([]byte("qmesh/index-cipher/1"), id.key.Private, id.key.Public))}
}

// Index returns one of a phone's 256.
func (c IndexCipher) Index(phone wire.TunnelKey, salt byte) uint32 {
	low, high := le.Uint16(phone[:]), le.Uint16([]byte{phone[2], salt})
	for round := range byte(feistelRounds) {
		low, high = high, low^c.mix(round, high)
	}
	return uint32(high)<<16 | uint32(low)
}

// Prefix is the inverse of Index. Any other index gives a random one.
func (c IndexCipher) Prefix(index uint32) Prefix {
	low, high := uint16(index), uint16(index>>16)
	for round := range byte(feistelRounds) {
		low, high = high^c.mix(feistelRounds-1-round, low), low
	}
	return Prefix{byte(low), byte(low >> 8), byte(high)}
}

func (c IndexCipher) mix(round byte, half uint16) uint16 {
	input := append(make([]byte, 0, sha256.Size+3), c.key[:]...)
	sum := sha256.Sum256(le.AppendUint16(append(input, round), half))
	return le.Uint16(sum[:])
}
