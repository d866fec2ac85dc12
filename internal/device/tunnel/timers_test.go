package tunnel

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

// countInitiations counts the distinct initiations that are sent, whether or not they complete.
func (w *world) countInitiations() *atomic.Int64 {
	var count atomic.Int64
	seen := map[string]bool{}
	w.setLoss(func(_, _ *node, body []byte) bool {
		if n, err := decodeNote(body); err == nil && n.Kind == initiation && !seen[string(n.Packet)] {
			seen[string(n.Packet)] = true
			count.Add(1)
		}
		return false
	})
	return &count
}

// crowd fills n's allowance of unanswered peers, so that it invites any other to start the handshake.
func (n *node) crowd() {
	for i := range maxUnanswered {
		m, _ := n.w.org.Head.Roster.ByName(fmt.Sprint("off", i))
		n.sendAs(n.member.Addr, m.Addr)
	}
	time.Sleep(time.Millisecond)
}

func crowdedWorld(t *testing.T) *world {
	names := []string{"a", "b"}
	for i := range maxUnanswered {
		names = append(names, fmt.Sprint("off", i))
	}
	return newWorld(t, names...)
}

// The answer arrives before the thread that asked has armed WireGuard's timer.
func TestAnEarlyAnswerCostsNoSecondHandshake(t *testing.T) {
	simulateCase(t, "to a rekey", func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b, initiations := w.up("a"), w.up("b"), w.countInitiations()
		a.send(b)
		time.Sleep(wg.RekeyAfterTime + time.Second)
		a.stall.Store(int64(5 * w.delay))
		a.send(b)
		time.Sleep(time.Second)
		b.send(a) // WireGuard owes a keepalive when its stray timer fires
		time.Sleep(100 * time.Second)
		if initiations.Load() != 2 || b.got(a) != 2 || a.got(b) != 1 {
			t.Errorf("%d initiations, want 2; %d and %d packets", initiations.Load(), b.got(a), a.got(b))
		}
	})
	simulateCase(t, "to a packet that makes the peer rekey", func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b, initiations := w.up("a"), w.up("b"), w.countInitiations()
		b.send(a)
		time.Sleep(170 * time.Second)
		a.stall.Store(int64(10 * w.delay))
		a.send(b)
		time.Sleep(w.delay / 2)
		a.stall.Store(0)
		time.Sleep(time.Minute)
		if initiations.Load() != 2 || !passes(a, b) {
			t.Errorf("%d initiations, want 2", initiations.Load())
		}
	})
	simulateCase(t, "to a packet", func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b, initiations := w.up("a"), w.up("b"), w.countInitiations()
		a.send(b)
		time.Sleep(20 * time.Second)
		a.stall.Store(int64(5 * w.delay))
		a.send(b)
		time.Sleep(2 * w.delay)
		b.send(a)
		time.Sleep(90 * time.Second)
		if initiations.Load() != 1 || !passes(a, b) {
			t.Errorf("%d initiations, want 1", initiations.Load())
		}
	})
}

func TestALateAnswerCostsNoSecondHandshake(t *testing.T) {
	for _, trip := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second, 9 * time.Second} {
		for _, start := range []string{"a", "b", "both", "an invitation", "a reply"} {
			simulateCase(t, fmt.Sprint(trip, " after ", start), func(t *testing.T) {
				w := crowdedWorld(t)
				w.delay = trip / 2
				a, b, initiations := w.up("a"), w.up("b"), w.countInitiations()
				want := int64(1)
				switch start {
				case "b":
					b.send(a)
				case "both":
					a.send(b)
					b.send(a)
					want = 2
				case "an invitation":
					a.crowd()
					a.send(b)
				case "a reply":
					a.send(b)
					time.Sleep(w.delay + time.Millisecond)
					b.send(a)
				default:
					a.send(b)
				}
				for range 60 {
					time.Sleep(time.Second)
					a.publish(func(*view.View) {})
					b.publish(func(*view.View) {})
				}
				if start == "an invitation" {
					a.sent -= maxUnanswered
				}
				if initiations.Load() != want || a.Stats().Handshakes != 1 || b.Stats().Handshakes != 1 || b.got(a) != a.sent || a.got(b) != b.sent {
					t.Errorf("%d initiations, want %d; %d and %d handshakes; %d of %d and %d of %d packets", initiations.Load(), want,
						a.Stats().Handshakes, b.Stats().Handshakes, b.got(a), a.sent, a.got(b), b.sent)
				}
			})
		}
	}
}

func TestARestartedPeerThatInvitesIsAnswered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := crowdedWorld(t)
		a, b := w.up("a"), w.up("b")
		stream(b, a)
		time.Sleep(wg.RekeyTimeout)
		a.Close()
		a = w.up("a")
		if a.crowd(); !passes(a, b) {
			t.Error("its invitation was taken for a late copy")
		}
	})
}

func TestALostKeepaliveCostsNoHandshake(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		passes(a, b)
		w.setLoss(everything)
		time.Sleep(wg.KeepaliveTimeout)
		initiations := w.countInitiations()
		time.Sleep(time.Minute)
		if initiations.Load() != 0 || !passes(a, b) {
			t.Errorf("%d initiations", initiations.Load())
		}
	})
}

// A session that the peer still has, but that goes unheard, is replaced as WireGuard would.
func TestSilenceStillStartsAHandshake(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		stream(a, b)
		w.setLoss(func(_, _ *node, body []byte) bool { return wg.KindOf(body) == wg.Transport })
		for range (wg.KeepaliveTimeout+wg.RekeyTimeout)/time.Second + 1 {
			a.send(b)
			time.Sleep(time.Second)
		}
		if got := a.Stats().Handshakes; got != 2 {
			t.Errorf("%d handshakes, want 2", got)
		}
	})
}
