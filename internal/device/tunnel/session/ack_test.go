package session_test

import (
	"bytes"
	"sync/atomic"
	"testing"
	"time"

	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
	"qmesh/internal/network/packet"
)

// keepalivesOf counts a node's, and keeps the last.
func keepalivesOf(n *Node) (count *atomic.Int64, last *atomic.Pointer[[]byte]) {
	count, last = new(atomic.Int64), new(atomic.Pointer[[]byte])
	n.World.SetLoss(func(from, _ *Node, body []byte) bool {
		if from == n && len(body) == wg.Overhead && wg.KindOf(body) == wg.Transport {
			count.Add(1)
			last.Store(new(bytes.Clone(body)))
		}
		return false
	})
	return count, last
}

func TestAFlowWithNoRepliesCostsAboutOneKeepaliveASecondAndNoChecks(t *testing.T) {
	for gap, want := range map[time.Duration]int64{50 * time.Millisecond: 80, 500 * time.Millisecond: 60, time.Second: 60, 3 * time.Second: 20} {
		SimulateCase(t, gap.String(), func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			a, b := w.Up("a"), w.Up("b")
			Passes(a, b)
			keepalives, _ := keepalivesOf(b)
			envelopes := w.Envelopes.Load()
			for range time.Minute / gap {
				a.SendTo(b)
				time.Sleep(gap)
			}
			if got := keepalives.Load(); got != want || a.Acks.Load() != want || w.Envelopes.Load() != envelopes {
				t.Errorf("%d keepalives, %d taken as acknowledgements, and %d checks", got, a.Acks.Load(), w.Envelopes.Load()-envelopes)
			}
		})
	}
}

func TestAFlowWithRepliesCostsNoKeepalives(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		Passes(a, b)
		Passes(b, a)
		keepalives, _ := keepalivesOf(b)
		for range 60 {
			Passes(a, b)
			Passes(b, a)
		}
		if keepalives.Load() != 0 {
			t.Errorf("%d keepalives", keepalives.Load())
		}
	})
}

func TestAForgedOrReplayedKeepaliveAcknowledgesNothing(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		_, last := keepalivesOf(b)
		for range 3 {
			Passes(a, b)
		}
		acks, forged := a.Acks.Load(), bytes.Clone(*last.Load())
		forged[8]++ // its counter
		a.Take(*last.Load(), packet.Remote{Key: b.Member.Key})
		a.Take(forged, packet.Remote{Key: b.Member.Key})
		if acks == 0 || a.Acks.Load() != acks {
			t.Errorf("it had %d acknowledgements, and then %d", acks, a.Acks.Load())
		}
	})
}
