package links

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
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

func TestOnlyDevicesOfOneLogFinishAHandshake(t *testing.T) {
	for log, want := range map[wire.Hash]bool{{1}: true, {2}: false} {
		ours, _ := tlsConfig(wire.KeyFromSeed([32]byte{1}), wire.Hash{1})
		theirs, _ := tlsConfig(wire.KeyFromSeed([32]byte{2}), log)
		near, far := net.Pipe()
		go tls.Server(far, ours).HandshakeContext(t.Context()) //nolint:errcheck // the client is told
		if err := tls.Client(near, theirs).HandshakeContext(t.Context()); (err == nil) != want {
			t.Errorf("for log %s: %v", log.Short(), err)
		}
		near.Close()
	}
}
