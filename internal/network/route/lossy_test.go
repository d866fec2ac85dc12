package route_test

import (
	"testing"
	"time"

	"qmesh/internal/network/packet"
	"qmesh/internal/network/route"
)

// losesData stands in for d's tunnel through some acks.
func (d *device) losesData(of *device, acks int) {
	for range acks {
		d.Lossy(d.w.Now(), of.key)
		d.flush()
		for range 10 {
			d.w.flows(d, of)
		}
	}
}

func TestAPathThatLosesOnlyDataIsLeftUnlessTheLossFollows(t *testing.T) {
	trio(t, func(t *testing.T, w *world, a, b *device) {
		if a.losesData(b, 2); a.routeTo(b).Kind == route.Direct || b.routeTo(a).Kind == route.Direct {
			t.Fatalf("the routes are %s and %s", a.routeTo(b).Kind, b.routeTo(a).Kind)
		}
		a.losesData(b, 2)
		w.settle(a, b, route.Direct)
	})
}

func TestAPathThatLosesLargeProbesTooOrHadOneOutageIsKept(t *testing.T) {
	trio(t, func(t *testing.T, w *world, a, b *device) {
		if a.losesData(b, 1); a.routeTo(b).Kind != route.Direct {
			t.Fatal("it was left after one outage")
		}
		w.wait(2 * time.Minute)
		large := 0
		b.deaf = func(_ route.Hop, pkt packet.Packet) bool {
			if pkt.Size() < 500 {
				return false
			}
			large++
			return large%2 == 0
		}
		for range 10 {
			if a.losesData(b, 1); a.routeTo(b).Kind != route.Direct {
				t.Fatal("it was left for a full queue")
			}
		}
	})
}
