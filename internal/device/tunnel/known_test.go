package tunnel

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/core/chain/chaintest"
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
