package session_test

import (
	"bytes"
	"testing"
	"time"

	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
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
		SimulateCase(t, name, func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			a, b := w.Up("a"), w.Up("b")
			var old []byte
			w.SetLoss(func(from, _ *Node, body []byte) bool {
				if from == b && isData(body) {
					old = bytes.Clone(body)
				}
				return false
			})
			Passes(a, b)
			Passes(b, a)
			began := time.Now()
			w.SetLoss(func(from, _ *Node, body []byte) bool { return c.lose(from == a, body, time.Since(began)) })
			for range 25 {
				a.SendTo(b)
				a.Take(bytes.Clone(old), packet.Remote{Key: b.Member.Key})
				time.Sleep(time.Second)
			}
			if got := a.DataComplaints.Load() > 0; got != c.withheld {
				t.Errorf("the Mux was told %d times", a.DataComplaints.Load())
			}
		})
	}
}

func TestTheMuxIsToldOfAHandshakeThatIsNeverAnswered(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		w.SetLoss(Everything)
		a.SendTo(b)
		if time.Sleep(session.Patience + time.Second); a.OtherComplaints.Load() != 1 || a.DataComplaints.Load() != 0 {
			t.Errorf("it was told %d times, and %d of data alone", a.OtherComplaints.Load(), a.DataComplaints.Load())
		}
	})
}
