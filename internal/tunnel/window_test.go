package tunnel

import (
	"testing"
	"time"
)

func TestAWindowWaitsLongerOnlyAfterItGaveUpTooSoon(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWindow(1)
		stalls := func(want time.Duration, when string) {
			t.Helper()
			w.enter(int(w.size))
			began := time.Now()
			if w.await(); time.Since(began) != want {
				t.Errorf("%s it waited %v", when, time.Since(began))
			}
		}
		stalls(stallAfter, "at first")
		w.leave(int(w.size))
		stalls(starvedStall, "after packets that were only late")
		stalls(stallAfter, "after packets that were lost")
		w.leave(1)
		time.Sleep(starvedFor)
		stalls(stallAfter, "long afterwards")
	})
}
