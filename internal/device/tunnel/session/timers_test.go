package session_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

// countInitiations counts the distinct initiations that are sent, whether or not they complete.
func countInitiations(w *World) *atomic.Int64 {
	var count atomic.Int64
	seen := map[string]bool{}
	w.SetLoss(func(_, _ *Node, body []byte) bool {
		if n, ok := decodeAs[envelope.Initiation](body); ok && !seen[string(n.Packet)] {
			seen[string(n.Packet)] = true
			count.Add(1)
		}
		return false
	})
	return &count
}

// crowd fills n's allowance of unanswered peers, so that it invites any other to start the handshake.
func crowd(n *Node) {
	for i := range session.MaxUnanswered {
		m, _ := n.World.Org.Head.Roster.ByName(fmt.Sprint("off", i))
		n.SendAs(n.Member.Addr, m.Addr)
	}
	time.Sleep(time.Millisecond)
}

func crowdedWorld(t *testing.T) *World {
	names := []string{"a", "b"}
	for i := range session.MaxUnanswered {
		names = append(names, fmt.Sprint("off", i))
	}
	return NewWorld(t, names...)
}

// The answer arrives before the thread that asked has armed WireGuard's timer.
func TestAnEarlyAnswerCostsNoSecondHandshake(t *testing.T) {
	SimulateCase(t, "to a rekey", func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b, initiations := w.Up("a"), w.Up("b"), countInitiations(w)
		a.SendTo(b)
		time.Sleep(wg.RekeyAfterTime + time.Second)
		a.Stall.Store(int64(5 * w.Delay))
		a.SendTo(b)
		time.Sleep(time.Second)
		b.SendTo(a) // WireGuard owes a keepalive when its stray timer fires
		time.Sleep(100 * time.Second)
		if initiations.Load() != 2 || b.Got(a) != 2 || a.Got(b) != 1 {
			t.Errorf("%d initiations, want 2; %d and %d packets", initiations.Load(), b.Got(a), a.Got(b))
		}
	})
	SimulateCase(t, "to a packet that makes the peer rekey", func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b, initiations := w.Up("a"), w.Up("b"), countInitiations(w)
		b.SendTo(a)
		time.Sleep(170 * time.Second)
		a.Stall.Store(int64(10 * w.Delay))
		a.SendTo(b)
		time.Sleep(w.Delay / 2)
		a.Stall.Store(0)
		time.Sleep(time.Minute)
		if initiations.Load() != 2 || !Passes(a, b) {
			t.Errorf("%d initiations, want 2", initiations.Load())
		}
	})
	SimulateCase(t, "to a packet", func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b, initiations := w.Up("a"), w.Up("b"), countInitiations(w)
		a.SendTo(b)
		time.Sleep(20 * time.Second)
		a.Stall.Store(int64(5 * w.Delay))
		a.SendTo(b)
		time.Sleep(2 * w.Delay)
		b.SendTo(a)
		time.Sleep(90 * time.Second)
		if initiations.Load() != 1 || !Passes(a, b) {
			t.Errorf("%d initiations, want 1", initiations.Load())
		}
	})
}

func TestALateAnswerCostsNoSecondHandshake(t *testing.T) {
	for _, trip := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second, 9 * time.Second} {
		for _, start := range []string{"a", "b", "both", "an invitation", "a reply"} {
			SimulateCase(t, fmt.Sprint(trip, " after ", start), func(t *testing.T) {
				w := crowdedWorld(t)
				w.Delay = trip / 2
				a, b, initiations := w.Up("a"), w.Up("b"), countInitiations(w)
				want := int64(1)
				switch start {
				case "b":
					b.SendTo(a)
				case "both":
					a.SendTo(b)
					b.SendTo(a)
					want = 2
				case "an invitation":
					crowd(a)
					a.SendTo(b)
				case "a reply":
					a.SendTo(b)
					time.Sleep(w.Delay + time.Millisecond)
					b.SendTo(a)
				default:
					a.SendTo(b)
				}
				for range 60 {
					time.Sleep(time.Second)
					a.Publish(func(*view.View) {})
					b.Publish(func(*view.View) {})
				}
				if start == "an invitation" {
					a.Sent -= session.MaxUnanswered
				}
				if initiations.Load() != want || a.Stats().Handshakes != 1 || b.Stats().Handshakes != 1 || b.Got(a) != a.Sent || a.Got(b) != b.Sent {
					t.Errorf("%d initiations, want %d; %d and %d handshakes; %d of %d and %d of %d packets", initiations.Load(), want,
						a.Stats().Handshakes, b.Stats().Handshakes, b.Got(a), a.Sent, a.Got(b), b.Sent)
				}
			})
		}
	}
}

func TestARestartedPeerThatInvitesIsAnswered(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := crowdedWorld(t)
		a, b := w.Up("a"), w.Up("b")
		Stream(b, a)
		time.Sleep(wg.RekeyTimeout)
		a.Close()
		a = w.Up("a")
		if crowd(a); !Passes(a, b) {
			t.Error("its invitation was taken for a late copy")
		}
	})
}

func TestALostKeepaliveCostsNoHandshake(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		Passes(a, b)
		w.SetLoss(Everything)
		time.Sleep(wg.KeepaliveTimeout)
		initiations := countInitiations(w)
		time.Sleep(time.Minute)
		if initiations.Load() != 0 || !Passes(a, b) {
			t.Errorf("%d initiations", initiations.Load())
		}
	})
}

// A session that the peer still has, but that goes unheard, is replaced as WireGuard would.
func TestSilenceStillStartsAHandshake(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		Stream(a, b)
		w.SetLoss(func(_, _ *Node, body []byte) bool { return wg.KindOf(body) == wg.Transport })
		for range (wg.KeepaliveTimeout+wg.RekeyTimeout)/time.Second + 1 {
			a.SendTo(b)
			time.Sleep(time.Second)
		}
		if got := a.Stats().Handshakes; got != 2 {
			t.Errorf("%d handshakes, want 2", got)
		}
	})
}

func TestAFlowWithNoRepliesChecksACrowdedPeerOnlyInItsTurn(t *testing.T) {
	for turn, most := range map[time.Duration]int64{0: 60, 4 * time.Second: 12} {
		SimulateCase(t, turn.String(), func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			a, b := w.Up("a"), w.Up("b")
			a.PeersTurn.Store(int64(turn))
			b.PeersTurn.Store(int64(4 * time.Second)) // so it acknowledges nothing
			var checks atomic.Int64
			w.SetLoss(func(_, _ *Node, body []byte) bool {
				if _, ok := decodeAs[envelope.Check](body); ok {
					checks.Add(1)
				}
				return false
			})
			for range 240 {
				a.SendTo(b)
				time.Sleep(250 * time.Millisecond)
			}
			if got := checks.Load(); got > most || got < most/3 {
				t.Errorf("%d checks in a minute", got)
			}
		})
	}
}

func TestACrowdedPeerThatRestartsNeedNotWaitForATurn(t *testing.T) {
	for laptop, gateway := range map[string]string{"a": "b", "b": "a"} { // either may have the lower key
		SimulateCase(t, laptop, func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			from, to := w.Up(laptop), w.Up(gateway)
			from.PeersTurn.Store(int64(12 * time.Second))
			Stream(from, to)
			for down := time.Second; down < time.Minute; down += 3 * time.Second {
				to.Close()
				for began := time.Now(); time.Since(began) < down; time.Sleep(250 * time.Millisecond) {
					from.SendTo(to)
				}
				to = w.Up(gateway)
				if took := Stream(from, to); took > 2*time.Second {
					t.Errorf("down for %v: reached again after %v", down, took)
				}
			}
		})
	}
}

// A gateway that restarts among many asks only a few of them itself, and invites the rest.
func TestAnInvitationEndsTheWaitForATurn(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		a.PeersTurn.Store(int64(12 * time.Second))
		w.SetLoss(Everything)
		for range 24 {
			a.SendTo(b)
			time.Sleep(250 * time.Millisecond)
		}
		w.SetLoss(nil)
		a.TakeEnvelope(b.Member.Key, envelope.Check{}.Encode())
		if time.Sleep(time.Second); a.Stats().Handshakes != 1 {
			t.Error("it did not repeat its initiation")
		}
	})
}
