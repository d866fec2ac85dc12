package wg

import (
	"bytes"
	"crypto/ecdh"
	"slices"
	"testing"

	"qmesh/internal/base/wire"
)

// Package tunnel tests all this against wireguard-go.

func identity(seed byte) (*Identity, wire.TunnelKey) {
	key := must(ecdh.X25519().NewPrivateKey(bytes.Repeat([]byte{seed}, 32)))
	return NewIdentity(key), wire.TunnelKey(key.PublicKey().Bytes())
}

var (
	alice, aliceKey = identity(1)
	bob, bobKey     = identity(2)
	psk             = [32]byte{3}
)

func shake(tb testing.TB, offer, accept bool) (i *Initiator, theirs *Session, response []byte) {
	i, initiation := alice.Initiate(bobKey, 1, NextStamp(Stamp{}), offer)
	r, ok := bob.Read(initiation)
	if !ok || r.Peer != aliceKey || KindOf(initiation) != Initiation {
		tb.Fatal("the initiation was not read")
	}
	theirs, response = r.Respond(2, psk, accept)
	return i, theirs, response
}

func seal(s *Session, packet []byte, mtu int) []byte {
	bufs := [][]byte{append(make([]byte, HeaderSize, Room(len(packet), mtu)), packet...)}
	s.Seal(bufs, mtu)
	return bufs[0]
}

func carries(from, to *Session) bool {
	message := seal(from, []byte("a study"), 1280)
	opened, ok := to.Open(make([]byte, len(message)), message)
	return ok && Receiver(message) == to.Local && string(opened[HeaderSize:]) == "a study\x00\x00\x00\x00\x00\x00\x00\x00\x00" && len(to.Fresh([][]byte{opened, opened})) == 1
}

func TestAESNeedsBothEnds(t *testing.T) {
	for _, offer := range []bool{false, true} {
		for _, accept := range []bool{false, true} {
			i, theirs, response := shake(t, offer, accept)
			ours, ok := i.Finish(response, psk)
			if !ok || KindOf(response) != Response || ours.AES != (offer && accept) || !carries(ours, theirs) || !carries(theirs, ours) || carries(ours, ours) {
				t.Errorf("offered %v and accepted %v: no session, or the wrong one", offer, accept)
			}
		}
	}
}

func TestAForgedResponseSpoilsNothing(t *testing.T) {
	i, theirs, response := shake(t, true, true)
	forgeries := [][]byte{
		slices.Delete(bytes.Clone(response), 44, 45),                  // without the choice of cipher
		slices.Concat(response[:12], make([]byte, 32), response[44:]), // a point of low order
	}
	for at := 8; at < len(response)-macsSize; at++ {
		forgeries = append(forgeries, bytes.Clone(response))
		forgeries[len(forgeries)-1][at] ^= 1
	}
	for _, forged := range forgeries {
		if _, ok := i.Finish(forged, psk); ok {
			t.Fatalf("accepted %x", forged)
		}
	}
	if _, ok := i.Finish(response, [32]byte{}); ok {
		t.Fatal("accepted with the wrong preshared key")
	}
	if ours, ok := i.Finish(response, psk); !ok || !carries(ours, theirs) {
		t.Error("the true response then failed")
	}
	if _, ok := i.Finish(response, psk); ok {
		t.Error("one handshake made two sessions, which would share nonces")
	}
}

func TestPaddingStopsAtTheMTU(t *testing.T) {
	_, s, _ := shake(t, false, false)
	for size, want := range map[int]int{0: 0, 1: 16, 1408: 1408, 1409: 1420, 1420: 1420, 1500: 1500} {
		if got := len(seal(s, make([]byte, size), 1420)) - Overhead; got != want {
			t.Errorf("%d bytes were padded to %d, want %d", size, got, want)
		}
	}
}

func TestStampsRise(t *testing.T) {
	for last, n := NextStamp(Stamp{}), 0; n < 200; n++ {
		next := NextStamp(last)
		if !next.After(last) || next[len(next)-1] != 0 {
			t.Fatalf("%x came after %x", next, last)
		}
		last = next
	}
}

// FuzzMessage starts from true messages of another handshake.
func FuzzMessage(f *testing.F) {
	_, other, response := shake(f, true, true)
	var jar Jar
	jar.Init(bobKey)
	_, initiation := alice.Initiate(aliceKey, 1, Stamp{}, false)
	for _, message := range [][]byte{initiation, response, alice.Challenge(initiation, nil), seal(other, []byte("x"), 1280)} {
		f.Add(message)
	}
	jar.Sign(bytes.Clone(initiation))
	i, s, _ := shake(f, true, true)
	f.Fuzz(func(t *testing.T, message []byte) {
		var accepted bool
		switch KindOf(message) {
		case Malformed:
		case Initiation:
			_, accepted = bob.Read(message)
			accepted = accepted || bob.Addressed(message) || bob.Challenge(message, nil) == nil
		case Response:
			_, accepted = i.Finish(message, psk)
		case CookieReply:
			accepted = jar.Take(message)
		case Transport:
			_, accepted = s.Open(make([]byte, len(message)), message)
		}
		if accepted {
			t.Error("accepted")
		}
	})
}

// BenchmarkResponder is the cryptography of answering one handshake.
func BenchmarkResponder(b *testing.B) {
	_, initiation := alice.Initiate(bobKey, 1, NextStamp(Stamp{}), true)
	for b.Loop() {
		r, _ := bob.Read(initiation)
		r.Respond(2, psk, true)
	}
}

func BenchmarkPacket(b *testing.B) {
	for name, useAES := range map[string]bool{"aes": true, "chacha": false} {
		i, theirs, response := shake(b, useAES, useAES)
		ours, _ := i.Finish(response, psk)
		buf, message := make([]byte, Room(1280, 1280)), seal(ours, make([]byte, 1280), 1280)
		b.Run("seal/"+name, func(b *testing.B) {
			for bufs := make([][]byte, 1); b.Loop(); {
				bufs[0] = buf[:HeaderSize+1280]
				ours.Seal(bufs, 1280)
			}
		})
		b.Run("open/"+name, func(b *testing.B) {
			for b.Loop() {
				theirs.Open(buf, message)
			}
		})
	}
}
