package overlay

import (
	"fmt"
	"testing"
	"time"

	"qmesh/internal/network/overlay/footing"
	"qmesh/internal/network/timing"
)

// A laptop is cut from all but one hub, of whose datagrams one is lost. What goes wide goes by TCP too, and arrives.
func TestAStrandedLaptopKeepsTheOneHubThatAnswers(t *testing.T) {
	for laptop := 1; laptop < 10; laptop++ {
		t.Run(fmt.Sprint(laptop), func(t *testing.T) {
			t.Parallel()
			for hub := range 7 {
				for after := time.Second; after < 4*time.Second; after += 300 * time.Millisecond {
					for lost := range 3 {
						w := settled(t, 7, 2, 2, 2, 2, 2, 2, 2, 10)
						d, open, sent := w.sites[7][laptop], w.sites[hub][0], 0
						d.keepBusy()
						w.pass(3 * time.Second)
						w.drops = func(from, to *device, s Send) bool {
							if from != d && to != d || from != open && to != open {
								return (from == d || from.site == hub) != (to == d || to.site == hub)
							}
							if s.Message.Kind == 0 || s.Message.Kind == Answer || s.Way == Wide {
								return false
							}
							sent++
							return sent == lost
						}
						w.pass(after)
						order := open.sign()
						if w.pass(2 * time.Second); !d.v.IsBarred(order) {
							t.Errorf("by hub %d, with datagram %d lost, it lacks an order from %v after the cut", hub, lost, after)
						}
					}
				}
			}
		})
	}
}

// Its place among the borders changes as each neighbour falls silent, and with that its hub. That must not restart its patience.
func TestALaptopThatIsCutFromEverythingSoonLooksForAHub(t *testing.T) {
	for laptop := 1; laptop < 10; laptop++ {
		w := settled(t, 7, 2, 2, 2, 2, 2, 2, 2, 10)
		d := w.sites[7][laptop]
		d.keepBusy()
		w.pass(3 * time.Second)
		d.peers.FarRTT = timing.RTT(2 * rtt) // as after a slow answer
		for _, hub := range d.hubs.Others() {
			hub.RTT = d.peers.FarRTT
		}
		w.drops = func(from, to *device, _ Send) bool { return from == d || to == d }
		w.pass(timing.BusyCheck + timing.MinTimeout + d.peers.FarRTT.Timeout() + timing.Prompt)
		for range 30 {
			if w.pass(timing.Prompt); d.judge.Verdict().Footing == footing.Served {
				t.Fatalf("laptop %d is not looking at %v", laptop, w.Now())
			}
		}
	}
}
