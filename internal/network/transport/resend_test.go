package transport_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/packet"
)

func TestWhatWasOnItsWayThroughARemovedRelayIsSentAgain(t *testing.T) {
	for name, lease := range map[string]time.Duration{"with a lease": time.Hour, "but not after a lapse": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCrowd(t, 1, 4, 2)
				a, b := c.hosts[4], c.hosts[6]
				time.Sleep(30 * time.Second)
				c.mu.Lock()
				c.ailing[[2]int{a.index, b.index}], c.ailing[[2]int{b.index, a.index}] = ailment{}, ailment{}
				c.mu.Unlock()
				var arrived atomic.Bool
				b.HandleTunnel(func(run packet.Run) func() {
					if run.Data[len(run.Data)-1] == 1 {
						arrived.Store(true)
					}
					return nil
				})
				send := func(mark byte) {
					a.SendTunnel(packet.Remote{Key: b.key}, append([]byte{4, 0, 0, 0}, bytes.Repeat([]byte{mark}, 60)...))
					time.Sleep(100 * time.Millisecond)
				}
				for range 50 {
					send(0)
				}
				relay := a.Route(b.key).Relay
				bar := func(v *view.View) { v.Barred = map[wire.Key]struct{}{relay: {}} }
				a.change(func(v *view.View) { v.LeaseEnd = time.Since(c.began) + lease })
				b.change(bar)
				if send(1); arrived.Load() {
					t.Fatal("a packet was taken from the removed relay")
				}
				a.change(bar)
				if time.Sleep(100 * time.Millisecond); arrived.Load() != (lease == time.Hour) {
					t.Errorf("it arrived: %v", arrived.Load())
				}
			})
		})
	}
}

func (h *slowHost) change(edit func(*view.View)) {
	v := *h.view.Load()
	edit(&v)
	h.view.Store(&v)
	h.ViewChanged()
}
