package packet

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cloudflare/circl/dh/x25519"
	"golang.org/x/crypto/chacha20poly1305"

	"qmesh/internal/base/wire"
)

const (
	sealedHeader = 1 + keySize + chacha20poly1305.NonceSize
	// Overhead is what sealing adds to a message's body.
	Overhead = sealedHeader + 1 + chacha20poly1305.Overhead
)

// A Pair is the key that two devices of one log share without having met.
type Pair struct {
	aead cipher.AEAD
	// nonces keys the nonces of orders.
	nonces [16]byte
	Ticket Ticket
}

// NewPair derives it. It covers both devices' keys, since several Ed25519 keys give one X25519 secret.
func NewPair(own *ecdh.PrivateKey, self, other wire.Key, log wire.Hash) (Pair, error) {
	public, err := other.Exchange()
	if err != nil {
		return Pair{}, err
	}
	var shared x25519.Key // CIRCL takes two thirds of the standard library's time
	if !x25519.Shared(&shared, (*x25519.Key)(own.Bytes()), (*x25519.Key)(public.Bytes())) {
		return Pair{}, fmt.Errorf("%w: %s has a low order", wire.ErrMalformed, other.Short())
	}
	keys := []wire.Key{self, other}
	slices.SortFunc(keys, wire.Key.Compare)
	var p Pair
	key, err := hkdf.Key(sha256.New, shared[:], slices.Concat(log[:], keys[0][:], keys[1][:]), "qmesh/path/pair/1", chacha20poly1305.KeySize+len(p.nonces)+2)
	if err != nil {
		return Pair{}, err
	}
	key, rest := key[:chacha20poly1305.KeySize], key[chacha20poly1305.KeySize:]
	p.Ticket = Ticket(binary.BigEndian.Uint16(rest[copy(p.nonces[:], rest):]))
	p.aead, err = chacha20poly1305.New(key)
	return p, err
}

// seal encrypts a message. The nonce is random because the pair's key outlives restarts and
// lost disks. The sender's key is authenticated, so a packet cannot be reflected to its sender.
//
// An order's nonce is a MAC of the order, so each try gives the same bytes and the pieces of several add up.
func (k Pair) seal(b []byte, p *Packet) []byte {
	start := len(b)
	b = append(append(slices.Grow(b, Overhead+len(p.Body)), FirstSealed), p.From[:]...)[:start+sealedHeader]
	nonce := b[start+MarkOffset:]
	if p.IsOrder() {
		mac := hmac.New(sha256.New, slices.Clone(k.nonces[:]))
		mac.Write(b[start : start+MarkOffset])
		mac.Write(p.Body)
		copy(nonce, mac.Sum(nil))
	} else {
		_, _ = rand.Read(nonce) // never fails
	}
	if nonce[0] = Mark + byte(p.Lane()); p.IsRemoval() {
		binary.BigEndian.PutUint16(b[start+TicketOffset:], uint16(k.Ticket))
	}
	plain := append(append(b[len(b):], byte(p.Channel)), p.Body...)
	return k.aead.Seal(b, nonce, plain, b[start:start+MarkOffset])
}

// Open turns a Sealed packet into a Message with a body of its own, if it is authentic.
func (k Pair) Open(p *Packet) bool {
	plain, err := k.aead.Open(nil, p.Body[MarkOffset:sealedHeader], p.Body[sealedHeader:], p.Body[:MarkOffset])
	if err != nil {
		return false
	}
	p.Type, p.Channel, p.Body = Message, Channel(plain[0]), plain[1:]
	return true
}
