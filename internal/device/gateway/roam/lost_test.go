package roam

import (
	"encoding/binary"
	"testing"
	"testing/synctest"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A carrier puts many phones behind one address, and their keepalives for their gateways name no session of the hub's.
func TestNoOtherKeepalivesKeepALostPhoneWaiting(t *testing.T) {
	withHub(t, func(h *hub) {
		s, _, _ := h.arrive()
		h.restart()
		other := s.seal(nil)
		for index := range uint32(10 * maxLookups) {
			binary.LittleEndian.PutUint32(other[4:], index)
			h.draws("another session's keepalive", mobile, other)
		}
		h.draws("the phone's keepalive", mobile, s.seal(nil), mobile)
	})
}

func TestAnAnswerToACallNeedsNoCookie(t *testing.T) {
	for from, needsCookie := range map[packet.Remote]bool{mobile: false, victim: true} {
		withHub(t, func(h *hub) {
			s, _, _ := h.arrive()
			h.restart()
			r, _ := wg.NewIdentity(chaintest.TunnelKey(1, "phone")).Read(h.draws("a keepalive", mobile, s.seal(nil), mobile)[0].Data)
			_, response := r.Respond(2, [32]byte{}, false)
			busy := make(chan struct{})
			h.enqueue(func() { <-busy })
			h.give(from, sign(response))
			for range loadedAt {
				h.enqueue(func() {})
			}
			close(busy)
			synctest.Wait()
			if got := wg.KindOf(h.sent[len(h.sent)-1].Data) == wg.CookieReply; got != needsCookie {
				h.t.Errorf("a loaded hub answers the response from %v with %v", from.Addr, h.sent)
			}
		})
	}
}
