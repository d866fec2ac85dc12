package path

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"qmesh/internal/wire"
)

// A packet's first byte gives its type. WireGuard uses 1 to 4, and QUIC always
// sets one of the top two bits. Version 1 of this package uses 0x10 to 0x1f.
const (
	typeSealed    = 0x10 // sender's key, nonce, then a channel and body under the pair's key
	typeBeacon    = 0x11 // a beacon
	typeWho       = 0x12 // nothing: "I do not know your address, so probe me"
	typePiece     = 0x13 // serial, index, count, then part of a larger packet
	typeForward   = 0x14 // the target's id, then a packet for it
	typeIntroduce = 0x15 // the same with the whole key, which the relay may have to look up
	typeForwarded = 0x16 // the origin's id, then its packet
)

// TypeBeat starts a packet that is not QUIC's, but travels with them through PacketConn.
const TypeBeat = 0x17

// The channels that this package uses itself.
const (
	channelProbe Channel = iota
	channelLookup
	channelRecords
)

const (
	keySize      = len(wire.Key{})
	idSize       = 8
	sealedHeader = 1 + keySize + chacha20poly1305.NonceSize
	sealOverhead = sealedHeader + 1 + chacha20poly1305.Overhead

	// maxPacket leaves room for the largest message inside relays' headers.
	maxPacket = MaxMessage + 512
	// maxDepth bounds the relay headers round a packet, which ends any loop.
	maxDepth = 4
)

func isTunnel(packet []byte) bool { return len(packet) >= 4 && packet[0] >= 1 && packet[0] <= 4 }

// isLink reports whether a packet is QUIC's or a beat.
func isLink(packet []byte) bool {
	return len(packet) > 0 && (packet[0]&0xc0 != 0 || packet[0] == TypeBeat)
}

// An id is the start of a key. It keeps relay headers short, and is never what
// authenticates a packet.
type id uint64

func idOf(key wire.Key) id { return id(binary.BigEndian.Uint64(key[:])) }

// wrap puts a relay header in front of a copy of packet.
func wrap(kind byte, who id, packet []byte) []byte {
	out := append(make([]byte, 0, 1+idSize+len(packet)), kind)
	return append(binary.BigEndian.AppendUint64(out, uint64(who)), packet...)
}

// unwrap takes off one relay header. It returns an empty packet if there is none.
func unwrap(packet []byte) (who id, inner []byte) {
	header := 1 + idSize
	switch {
	case len(packet) == 0 || packet[0] < typeForward || packet[0] > typeForwarded:
		return 0, nil
	case packet[0] == typeIntroduce:
		header = 1 + keySize
	}
	if len(packet) <= header {
		return 0, nil
	}
	return id(binary.BigEndian.Uint64(packet[1:])), packet[header:]
}

// innermost returns what lies under every relay header, and how many there are.
func innermost(packet []byte) (inner []byte, depth int) {
	for ; depth <= maxDepth; depth++ {
		if _, inner = unwrap(packet); len(inner) == 0 {
			break
		}
		packet = inner
	}
	return packet, depth
}

// pairCipher derives the key that two devices of one log share without having met. It
// covers both their keys, since several Ed25519 keys give one X25519 secret.
func pairCipher(own *ecdh.PrivateKey, self, other wire.Key, log wire.Hash) (cipher.AEAD, error) {
	public, err := other.Exchange()
	if err != nil {
		return nil, err
	}
	shared, err := own.ECDH(public)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", wire.ErrMalformed, err)
	}
	pair := []wire.Key{self, other}
	slices.SortFunc(pair, wire.Key.Compare)
	key, err := hkdf.Key(sha256.New, shared, slices.Concat(log[:], pair[0][:], pair[1][:]), "qmesh/path/pair/1", chacha20poly1305.KeySize)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.New(key)
}

// seal encrypts a message. The nonce is random because the pair's key outlives
// restarts and lost disks. The sender's key is authenticated, so a packet cannot
// be reflected to its sender.
func seal(pair cipher.AEAD, from wire.Key, channel Channel, body []byte) []byte {
	packet := make([]byte, sealedHeader, sealOverhead+len(body))
	packet[0] = typeSealed
	copy(packet[1:], from[:])
	nonce := packet[1+keySize:]
	_, _ = rand.Read(nonce) // never fails
	plain := append(append(packet[sealedHeader:], byte(channel)), body...)
	pair.Seal(plain[:0], nonce, plain, packet[:1+keySize])
	return packet[:cap(packet)]
}

// unseal reverses seal, for a packet of at least sealOverhead bytes.
func unseal(pair cipher.AEAD, packet []byte) (Channel, []byte, bool) {
	plain, err := pair.Open(nil, packet[1+keySize:sealedHeader], packet[sealedHeader:], packet[:1+keySize])
	if err != nil {
		return 0, nil, false
	}
	return Channel(plain[0]), plain[1:], true
}
