package session_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// Both ends start at once, and a third of what is not data is lost, so that handshakes cross and are repeated.
func TestRekeysOverASatelliteLoseNothing(t *testing.T) {
	for _, delay := range []time.Duration{300 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		for seed := range uint64(2) {
			SimulateCase(t, fmt.Sprint(delay, " ", seed), func(t *testing.T) {
				w, random := NewWorld(t, "a", "b"), rand.New(rand.NewPCG(seed, 0))
				w.Delay = delay
				a, b := w.Up("a"), w.Up("b")
				a.SendTo(b)
				b.SendTo(a)
				time.Sleep(10 * time.Second)
				w.SetLoss(func(_, _ *Node, body []byte) bool {
					data := wg.KindOf(body) == wg.Transport && len(body) > wg.Overhead
					return !data && random.IntN(3) == 0
				})
				atA, atB := a.Got(b), b.Got(a)
				const sent = 4000
				for range sent {
					a.SendTo(b)
					b.SendTo(a)
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(2 * delay)
				if atA, atB = a.Got(b)-atA, b.Got(a)-atB; atA != sent || atB != sent {
					t.Errorf("%d and %d of %d arrived", atA, atB, sent)
				}
			})
		}
	}
}
