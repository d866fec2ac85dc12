package tunnel_test

import (
	"testing"
	"testing/synctest"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel"
	"qmesh/internal/device/tunnel/shaper"
	. "qmesh/internal/device/tunnel/tunneltest"
)

// halfASecond is the packets that a Mbit/s carries in that time.
const halfASecond = 55

func burstThroughAMbit(t *testing.T, beyondLAN bool) (near, far *Node) {
	w := newWorld(t, "gateway", "near", "far")
	near, far = w.UpWith("near", tunnel.Config{Uplink: shaper.Uplink{Rate: shaper.Mbit}}), w.Up("far")
	near.Far.Store(beyondLAN)
	if !Passes(near, far) {
		t.Fatal("no tunnel")
	}
	for range halfASecond {
		near.SendTo(far)
	}
	time.Sleep(100 * time.Millisecond)
	synctest.Wait()
	return near, far
}

func TestTheUplinksRateLimitsOnlyWhatLeavesTheLAN(t *testing.T) {
	for beyondLAN, want := range map[bool][2]int{true: {10, 12}, false: {halfASecond + 1, halfASecond + 1}} {
		Simulate(t, func(t *testing.T) {
			if near, far := burstThroughAMbit(t, beyondLAN); far.Got(near) < want[0] || far.Got(near) > want[1] {
				t.Errorf("beyond the LAN is %v, and %d packets have come", beyondLAN, far.Got(near))
			}
		})
	}
}

func TestNoQueuedPacketOutlastsARemovalOrALapse(t *testing.T) {
	for name, end := range map[string]func(far *Node) func(*view.View){
		"removal": Bar, "lapse": func(*Node) func(*view.View) { return LeaseUntil(1) },
	} {
		SimulateCase(t, name, func(t *testing.T) {
			near, far := burstThroughAMbit(t, true)
			left := near.Stats().TxPackets
			near.Quietly(end(far))
			if time.Sleep(time.Second); far.Got(near) != int(left) || left > halfASecond/2 {
				t.Errorf("%d packets came, and %d had left", far.Got(near), left)
			}
		})
	}
}
