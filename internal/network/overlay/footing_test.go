package overlay

import (
	"testing"
	"time"
)

// A standby moves whenever it takes or gives up the shared address.
func TestAMoveIsNoNewsAtADarkSite(t *testing.T) {
	t.Parallel()
	w := settled(t, 2, 1, 1, 11)
	w.drops = func(from, to *device, _ Send) bool { return (from.site == 2) != (to.site == 2) }
	w.pass(time.Minute)
	for i, d := range w.sites[2] {
		moved := w.around(d, firstN(2))
		moved.Moves++
		d.do(func(now time.Duration) { d.Survey(now, moved) })
		w.pass(10 * time.Second)
		for j, other := range w.sites[2] {
			if unheard := other.Unheard(w.Now()); unheard < Promise {
				t.Fatalf("after device %d moved, device %d has not heard for only %v", i, j, unheard)
			}
		}
	}
}
