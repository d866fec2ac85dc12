package tunnel_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// This shows an open bug. It passes while the bug shows, and fails once that is gone.
func TestKnownAReplacementDoesNotFindAnIdlePhoneInThreeMinutes(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		former := chaintest.TunnelKey(1, "old")
		s := NewStock(t, former)
		if s.SendUp(10 * time.Minute); !s.SendDown(time.Second) { // so the gateway made the last handshake
			t.Fatal("the gateway cannot call the phone")
		}
		Must(0, s.IpcSet(fmt.Sprintf("public_key=%x\npersistent_keepalive_interval=25\n", former.PublicKey().Bytes())))
		s.Gateway.Close()
		s.MoveTo(s.Gateway.World.Up("gateway", former))
		s.Gateway.Phone.Store(s)
		if time.Sleep(3 * time.Minute); s.SendDown(time.Second) {
			t.Error("fixed: the phone is back in time")
		}
		if time.Sleep(time.Minute); !s.SendDown(time.Second) {
			t.Error("the phone never comes back")
		}
	})
}

// This shows an open bug. Every packet that does arrive counts as an answer, so the path is never put to the test.
func TestKnownAPathThatLosesMostDataIsKept(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w, random := NewWorld(t, "a", "b"), rand.New(rand.NewPCG(1, 0))
		a, b := w.Up("a"), w.Up("b")
		Passes(a, b)
		w.SetLoss(func(_, _ *Node, body []byte) bool { return wg.KindOf(body) == wg.Transport && random.IntN(5) > 0 })
		for range 1000 {
			a.SendTo(b)
			b.SendTo(a)
			time.Sleep(100 * time.Millisecond)
		}
		if got := b.Got(a); got < 100 || got > 300 {
			t.Fatalf("%d of 1,000 packets arrived", got)
		}
		if a.DataComplaints.Load()+b.DataComplaints.Load() > 0 {
			t.Error("fixed: the Mux was told")
		}
	})
}
