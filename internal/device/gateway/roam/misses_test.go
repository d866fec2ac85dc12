package roam

import (
	"bytes"
	"encoding/binary"
	"net/netip"
	"testing"
	"time"
)

func TestAnAddressWhoseIndexWasNoPhonesWaitsForItsNextSearch(t *testing.T) {
	withHub(t, func(h *hub) {
		s, _, _ := h.arrive()
		h.restart()
		keepalive := s.seal(nil)
		binary.LittleEndian.PutUint32(keepalive[4:], h.allPeers()[Outside].formerIndex(h.phone.Tunnel, 7))
		unknown := bytes.Clone(keepalive)
		unknown[6]++
		h.draws("an unknown index", victim, unknown)
		h.draws("that address's next", victim, keepalive)
		h.draws("another address's", mobile, keepalive, mobile)
	})
}

func TestStrangersCauseFewComparisonsHoweverManyThePhones(t *testing.T) {
	const while = 10 * time.Minute
	for _, phones := range []int{100, 9800, 60_000} {
		for _, addresses := range []int{1, 250} {
			var m misses
			compared := 0
			for i := range int(while / (20 * time.Millisecond)) {
				now, from := time.Duration(i)*20*time.Millisecond, netip.AddrFrom4([4]byte{192, 0, 2, byte(i % addresses)})
				if m.allow(now, from) {
					m.charge(now, from, phones)
					compared += phones
				}
				if addresses == 1 && !m.allow(now, netip.IPv6Loopback()) {
					t.Fatalf("among %d phones, one stranger kept a phone from being found", phones)
				}
			}
			if each := compared / int(while/time.Second); each > 11_000 {
				t.Errorf("among %d phones, %d addresses caused %d comparisons a second", phones, addresses, each)
			}
		}
	}
}
