package shaper

import (
	"testing"
	"time"
)

func TestABurstOfRepairsHoldsTheQueueBackOnlyBriefly(t *testing.T) {
	for name, c := range map[string]struct{ learnt, given Rate }{"learnt": {learnt: leastRate}, "given": {given: leastRate}} {
		s, tunnel := New[int](c.given), new(Tunnel[int])
		tunnel.autorate.limit = limit{rate: c.learnt, share: c.learnt}
		for range 100 {
			s.Charge(0, tunnel, 1300)
		}
		s.Enqueue(0, tunnel, append([]byte{0x45}, make([]byte, 99)...), 1)
		if r := s.Dequeue(0, make([]int, 1)); len(r.Parcels) > 0 || r.Next > time.Second {
			t.Errorf("at a %s rate, %d packets left at once, and the next leaves after %v", name, len(r.Parcels), r.Next)
		}
	}
}
