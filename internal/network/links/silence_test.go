package links

import (
	"testing"
	"testing/synctest"
	"time"
)

// QUIC waits twice as long after each loss, so a link that outlives an outage with its window full
// stays blocked for a while after it. That and one comparison must fit the 30 s of a removal.
func TestABusyLinkWorksOrEndsSoonAfterAnOutage(t *testing.T) {
	t.Parallel()
	const digestEvery, deadAfter = 10 * time.Second, 34 * time.Second
	digest := []byte("a digest")
	const limit = 30*time.Second - digestEvery
	for _, lag := range []time.Duration{0, 4 * time.Millisecond, 6 * time.Millisecond, 7 * time.Millisecond, 21 * time.Millisecond} {
		for outage := digestEvery; outage < deadAfter+digestEvery; outage += time.Second {
			synctest.Test(t, func(t *testing.T) {
				l := newLAN(t, 2)
				a, b := l.hosts[0], l.hosts[1]
				l.lag.Store(int64(lag))
				for range 10 { // for QUIC to learn the round trip
					a.Send(b.key, digest)
					time.Sleep(100 * time.Millisecond)
				}
				b.take()
				ups := 0
				a.note(func() { a.ups = 0 })
				l.lose(func(_, _ *host, _ []byte) bool { return true })
				a.Send(b.key, make([]byte, 60<<10))
				for s := time.Duration(0); len(b.take()) == 0 && ups == 0; s += time.Second {
					switch {
					case s > outage+limit:
						t.Fatalf("with a lag of %v, it is still blocked %v after an outage of %v", lag, limit, outage)
					case s == outage:
						l.lose(nil)
					case s%digestEvery == 0:
						b.Send(a.key, digest)
					}
					time.Sleep(time.Second)
					a.note(func() { ups = a.ups })
				}
			})
		}
	}
}
