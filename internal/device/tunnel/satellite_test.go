package tunnel

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"qmesh/internal/device/tunnel/wg"
)

// Both ends start at once, and a third of what is not data is lost, so that handshakes cross and are repeated.
func TestRekeysOverASatelliteLoseNothing(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		for seed := range uint64(2) {
			simulateCase(t, fmt.Sprint(delay, " ", seed), func(t *testing.T) {
				w, random := newWorld(t, "a", "b"), rand.New(rand.NewPCG(seed, 0))
				w.delay = delay
				a, b := w.up("a"), w.up("b")
				a.send(b)
				b.send(a)
				time.Sleep(10 * time.Second)
				w.setLoss(func(_, _ *node, body []byte) bool {
					data := wg.KindOf(body) == wg.Transport && len(body) > wg.Overhead
					return !data && random.IntN(3) == 0
				})
				atA, atB := a.got(b), b.got(a)
				const sent = 4000
				for range sent {
					a.send(b)
					b.send(a)
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(2 * delay)
				if atA, atB = a.got(b)-atA, b.got(a)-atB; atA != sent || atB != sent {
					t.Errorf("%d and %d of %d arrived", atA, atB, sent)
				}
			})
		}
	}
}
