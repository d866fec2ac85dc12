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
		invited := l.hosts[slices.IndexFunc(l.hosts, func(h *host) bool { return h != inviter && !linked(h) })]

		inviter.Invite(invited.key)
		time.Sleep(5 * time.Second)
		inviter.Send(invited.key, []byte("a message"))
		time.Sleep(timing.Linger - 10*time.Second)
		if invited.want(t, []byte("a message")); !linked(invited) {
			t.Error("the link ended early")
		}
		if time.Sleep(timing.Linger); linked(invited) {
			t.Error("the link outlasts its invitation")
		}
	})
}
