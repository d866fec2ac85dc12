package tunnel

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/device/tunnel/wg"
)

// This shows an open bug. It passes while the bug shows, and fails once that is gone.
func TestKnownAReplacementDoesNotFindAnIdlePhoneInThreeMinutes(t *testing.T) {
	simulate(t, func(t *testing.T) {
		former := chaintest.TunnelKey(1, "old")
		s := newStock(t, former)
		if s.up(10 * time.Minute); !s.down(time.Second) { // so the gateway made the last handshake
			t.Fatal("the gateway cannot call the phone")
		}
		must(0, s.IpcSet(fmt.Sprintf("public_key=%x\npersistent_keepalive_interval=25\n", former.PublicKey().Bytes())))
		s.gateway.Close()
		s.moveTo(s.gateway.w.up("gateway", former))
		s.gateway.phone.Store(s)
		if time.Sleep(3 * time.Minute); s.down(time.Second) {
			t.Error("fixed: the phone is back in time")
		}
		if time.Sleep(time.Minute); !s.down(time.Second) {
			t.Error("the phone never comes back")
		}
	})
}

// This shows an open bug. Every packet that does arrive counts as an answer, so the path is never put to the test.
func TestKnownAPathThatLosesMostDataIsKept(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w, random := newWorld(t, "a", "b"), rand.New(rand.NewPCG(1, 0))
		a, b := w.up("a"), w.up("b")
		passes(a, b)
		w.setLoss(func(_, _ *node, body []byte) bool { return wg.KindOf(body) == wg.Transport && random.IntN(5) > 0 })
		for range 1000 {
			a.send(b)
			b.send(a)
			time.Sleep(100 * time.Millisecond)
		}
		if got := b.got(a); got < 100 || got > 300 {
			t.Fatalf("%d of 1,000 packets arrived", got)
		}
		if a.withheld.Load()+b.withheld.Load() > 0 {
			t.Error("fixed: the Mux was told")
		}
	})
}
