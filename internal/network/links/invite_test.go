package links

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/network/timing"
)

func TestAnInvitedPeerIsLinkedForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLAN(t, 20)
		time.Sleep(time.Minute)
		inviter := l.hosts[1]
		linked := func(h *host) bool { return slices.Contains(inviter.Peers(), h.key) }
		guest := l.hosts[slices.IndexFunc(l.hosts, func(h *host) bool { return h != inviter && !linked(h) })]

		inviter.Invite(guest.key)
		time.Sleep(5 * time.Second)
		inviter.Send(guest.key, []byte("a message"))
		time.Sleep(timing.Linger - 10*time.Second)
		if guest.want(t, []byte("a message")); !linked(guest) {
			t.Error("the link ended early")
		}
		if time.Sleep(timing.Linger); linked(guest) {
			t.Error("the link outlasts its invitation")
		}
	})
}
