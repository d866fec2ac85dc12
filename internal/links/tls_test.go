package links

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/wire"
)

// A link's packets are taken to be from whoever holds their address, so only TLS proves who is at the other end.
func TestALinkNeedsThePeersOwnKey(t *testing.T) {
	for name, impostor := range map[string]int{"it is dialled": 0, "it dials": 1} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				l := newLAN(t, 2)
				bad, good := l.hosts[impostor], l.hosts[1-impostor]
				bad.stop()
				bad.certified = new(wire.KeyFromSeed(sha256.Sum256([]byte("another key"))))
				good.note(func() { good.ups = 0 })
				bad.start()
				for range 60 {
					bad.Send(good.key, []byte("a message"))
					time.Sleep(time.Second)
				}
				good.want(t)
				good.note(func() {
					if good.ups > 0 {
						t.Error("it was linked to")
					}
				})
			})
		})
	}
}
func (h *host) want(t *testing.T, want ...[]byte) {
	t.Helper()
	if got := h.take(); !slices.EqualFunc(got, want, bytes.Equal) {
		t.Fatalf("got %q, want %q", got, want)
	}
}
