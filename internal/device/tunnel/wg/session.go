package wg

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"
	"golang.org/x/sys/cpu"
	"golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/replay"
)

// HardwareAES is set if this processor has instructions for AES-GCM. Without them it is slow, and leaks through timing.
var HardwareAES = cpu.X86.HasAES && cpu.X86.HasPCLMULQDQ || cpu.ARM64.HasAES && cpu.ARM64.HasPMULL

// A Session is a handshake's outcome. Its owner must end it after RejectAfterTime, which is
// ages before its counter could run out. Any goroutine may use it.
type Session struct {
	// Local and Remote are the indexes by which each end knows it.
	Local, Remote uint32
	AES           bool

	ours, theirs cipher.AEAD
	sent         atomic.Uint64

	mu   sync.Mutex
	seen replay.Filter
	// fresh counts what Fresh has kept, and reached is one more than its highest counter.
	fresh, reached uint64
}

func newSession(local, remote uint32, ours, theirs *noise.CipherState, useAES bool) *Session {
	aead := func(key [32]byte) cipher.AEAD {
		if useAES {
			return must(cipher.NewGCM(must(aes.NewCipher(key[:]))))
		}
		return must(chacha20poly1305.New(key[:]))
	}
	return &Session{Local: local, Remote: remote, AES: useAES, ours: aead(ours.UnsafeKey()), theirs: aead(theirs.UnsafeKey())}
}

// Room is the capacity that Seal needs for a packet of a size.
func Room(size, mtu int) int { return Overhead + padded(size, mtu) }

func padded(size, mtu int) int { return max(size, min((size+padding-1)&^(padding-1), mtu)) }

// Seal turns packets into transport messages where they lie. Each comes after HeaderSize
// bytes, in a buffer that has Room. An empty packet makes a keepalive.
func (s *Session) Seal(bufs [][]byte, mtu int) {
	counter := s.sent.Add(uint64(len(bufs))) - uint64(len(bufs))
	for i, buf := range bufs {
		whole := buf[:HeaderSize+padded(len(buf)-HeaderSize, mtu)]
		clear(whole[len(buf):])
		bufs[i] = s.ours.Seal(whole[:HeaderSize], nonce(whole, counter+uint64(i)), whole[HeaderSize:], nil)
		le.PutUint32(bufs[i], uint32(Transport))
		le.PutUint32(bufs[i][4:], s.Remote)
	}
}

// nonce is four zeros and the counter. It is built in a header, where the counter belongs anyway.
func nonce(header []byte, counter uint64) []byte {
	le.PutUint32(header[4:], 0)
	le.PutUint64(header[8:], counter)
	return header[4:HeaderSize]
}

// Open decrypts a transport message into buf, which is as long as the message and apart from it.
// What it returns has the packet and its padding after HeaderSize bytes, and may be a replay.
func (s *Session) Open(buf, message []byte) ([]byte, bool) {
	opened, err := s.theirs.Open(buf[:HeaderSize], nonce(buf, le.Uint64(message[8:])), message[HeaderSize:], nil)
	return opened, err == nil
}

// Fresh takes what Open has returned, and keeps, in place, what it has not seen before.
func (s *Session) Fresh(opened [][]byte) [][]byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	opened = slices.DeleteFunc(opened, func(buf []byte) bool { return !s.seen.ValidateCounter(le.Uint64(buf[8:]), device.RejectAfterMessages) })
	if n := len(opened); n > 0 {
		s.fresh, s.reached = s.fresh+uint64(n), max(s.reached, le.Uint64(opened[n-1][8:])+1)
	}
	return opened
}

// Received returns how many messages have come, and how many the peer is known to have sent.
func (s *Session) Received() (got, sent uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.fresh, s.reached
}
