package tunnel

import (
	"bytes"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// A replay of the peer's last packet goes with every second's traffic.
func TestTheMuxIsToldOnlyOfAPathThatPassesHandshakesAndWithholdsData(t *testing.T) {
	isData := func(body []byte) bool { return wg.KindOf(body) == wg.Transport }
	for name, c := range map[string]struct {
		lose     func(fromA bool, body []byte, since time.Duration) bool
		withheld bool
	}{
		"both ways": {func(_ bool, body []byte, _ time.Duration) bool { return isData(body) }, true},
		"there":     {func(fromA bool, body []byte, _ time.Duration) bool { return fromA && isData(body) }, true},
		"back":      {func(fromA bool, body []byte, _ time.Duration) bool { return !fromA && isData(body) }, true},
		"a keepalive is lost": {func(fromA bool, body []byte, since time.Duration) bool {
			return !fromA && isData(body) && since < 12*time.Second
		}, false},
		"an outage": {func(_ bool, _ []byte, since time.Duration) bool { return since < 17*time.Second }, false},
	} {
		simulateCase(t, name, func(t *testing.T) {
			w := newWorld(t, "a", "b")
			a, b := w.up("a"), w.up("b")
			var old []byte
			w.setLoss(func(from, _ *node, body []byte) bool {
				if from == b && isData(body) {
					old = bytes.Clone(body)
				}
				return false
			})
			passes(a, b)
			passes(b, a)
			began := time.Now()
			w.setLoss(func(from, _ *node, body []byte) bool { return c.lose(from == a, body, time.Since(began)) })
			for range 25 {
				a.send(b)
				a.take(bytes.Clone(old), packet.Remote{Key: b.member.Key})
				time.Sleep(time.Second)
			}
			if got := a.withheld.Load() > 0; got != c.withheld {
				t.Errorf("the Mux was told %d times", a.withheld.Load())
			}
		})
	}
}

func TestTheMuxIsToldOfAHandshakeThatIsNeverAnswered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		w.setLoss(everything)
		a.send(b)
		if time.Sleep(patience + time.Second); a.ignored.Load() != 1 || a.withheld.Load() != 0 {
			t.Errorf("it was told %d times, and %d of data alone", a.ignored.Load(), a.withheld.Load())
		}
	})
}

func (n *node) Withheld(_ wire.Key, onlyData bool) {
	if onlyData {
		n.withheld.Add(1)
	} else {
		n.ignored.Add(1)
	}
}
