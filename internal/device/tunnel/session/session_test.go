package session_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/envelope"
	"qmesh/internal/device/tunnel/session"
	. "qmesh/internal/device/tunnel/tunneltest"
	"qmesh/internal/device/tunnel/wg"
)

func decodeAs[M envelope.Message](body []byte) (M, bool) {
	m, _ := envelope.Decode(body)
	typed, ok := m.(M)
	return typed, ok
}

// watchEpochs keeps the choice of secret in the last response.
func watchEpochs(w *World) (uses func(epoch uint64) bool) {
	var chosen atomic.Pointer[[]uint64]
	w.SetLoss(func(_, _ *Node, body []byte) bool {
		if n, ok := decodeAs[envelope.Response](body); ok {
			chosen.Store(&n.Epochs)
		}
		return false
	})
	return func(epoch uint64) bool { return slices.Equal(*chosen.Load(), []uint64{epoch}) }
}

func TestPeersComeOnDemandAndGoWhenIdle(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "gateway", "a", "b")
		a, b := w.Up("a"), w.Up("b")
		for round := range 3 {
			if a.Sessions().HasPeers() || b.Sessions().HasPeers() {
				t.Fatalf("round %d: an idle device holds a peer", round)
			}
			if !Passes(a, b) || !Passes(b, a) {
				t.Fatalf("round %d: the first packet was lost", round)
			}
			time.Sleep(time.Minute)
			notes := w.Envelopes.Load()
			time.Sleep(session.IdleAfter)
			if w.Envelopes.Load() != notes {
				t.Error("an idle pair sent notes")
			}
			a, b = b, a
		}
		if got := a.Stats().Handshakes; got != 3 {
			t.Errorf("%d handshakes, want 3", got)
		}
	})
}

func TestABarredPeerIsForgottenAndDoesNotComeBack(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "stolen")
		a, stolen := w.Up("a"), w.Up("stolen")
		if !Passes(stolen, a) {
			t.Fatal("no tunnel")
		}
		if a.Publish(Bar(stolen)); Stream(stolen, a) < time.Minute || a.Sessions().HasPeers() {
			t.Error("the barred peer is still held")
		}
	})
}

func TestBothEndsAskAtOnce(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		a.SendTo(b)
		b.SendTo(a)
		time.Sleep(200 * time.Millisecond)
		if a.Got(b) != 1 || b.Got(a) != 1 || a.Stats().Handshakes != 1 {
			t.Errorf("got %d and %d packets after %d handshakes, want one of each", a.Got(b), b.Got(a), a.Stats().Handshakes)
		}
	})
}

// The same ten minutes of traffic, across rekeys and expiries, with and without rotations.
func TestRotationCostsNothing(t *testing.T) {
	type cost struct {
		lost       int
		handshakes uint64
		notes      int64
	}
	rotations := map[string]func(tick int, a, b *view.View){
		"in step, every second": func(tick int, a, b *view.View) {
			e := uint64(tick/10 + 2)
			a.Secrets, b.Secrets = Secrets(e, e-1), Secrets(e, e-1)
		},
		"in bursts that outrun each handshake": func(tick int, a, b *view.View) {
			e := uint64(tick + 2)
			a.Secrets, b.Secrets = Secrets(e), Secrets(e)
		},
		"so that the chosen secret is let go in flight": func(tick int, a, b *view.View) {
			e := uint64(tick + 2)
			a.Secrets, b.Secrets = Secrets(e, e-1), Secrets(e, e-1)
		},
		"with one end behind":      func(_ int, a, _ *view.View) { a.Secrets = Secrets(9, 8, 1) },
		"with no secret in common": func(_ int, a, b *view.View) { a.Secrets, b.Secrets = Secrets(9), Secrets(5) },
	}
	run := func(t *testing.T, every int, replies bool, rotate func(tick int, a, b *view.View)) (c cost) {
		Simulate(t, func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			w.Delay = 130 * time.Millisecond
			a, b := w.Up("a"), w.Up("b")
			for tick := range 6000 {
				if rotate != nil && tick > 5 {
					a.Publish(func(va *view.View) { b.Publish(func(vb *view.View) { rotate(tick, va, vb) }) })
				}
				if tick%every == 0 {
					a.SendTo(b)
				}
				if replies && tick%every == 0 && tick > 5 {
					b.SendTo(a)
				}
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Second)
			c = cost{a.Sent + b.Sent - a.Got(b) - b.Got(a), a.Stats().Handshakes, w.Envelopes.Load()}
		})
		return c
	}
	for _, traffic := range []struct {
		every   int
		replies bool
	}{{5, true}, {30, false}, {1750, true}, {1790, true}, {1850, false}} {
		calm := run(t, traffic.every, traffic.replies, nil)
		if calm.lost != 0 || calm.handshakes < 2 {
			t.Errorf("%+v with no rotation: %+v", traffic, calm)
		}
		for name, rotate := range rotations {
			if got := run(t, traffic.every, traffic.replies, rotate); got != calm {
				t.Errorf("%+v %s: %+v, but with no rotation %+v", traffic, name, got, calm)
			}
		}
	}
}

func TestPresharedKeyIsTheNewestInCommon(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		uses := watchEpochs(w)
		a.Publish(func(v *view.View) { v.Secrets = Secrets(9, 7, 5, 1) })
		b.Publish(func(v *view.View) { v.Secrets = Secrets(8, 5, 1) })
		if !Passes(a, b) || !uses(5) {
			t.Error("the pair is not on epoch 5")
		}
		if a.Wants.Load() != 0 || b.Wants.Load() != 1 {
			t.Errorf("the secret was wanted %d times by the end ahead and %d by the end behind", a.Wants.Load(), b.Wants.Load())
		}
		b.Publish(func(v *view.View) { v.Secrets = Secrets(9, 8) })
		time.Sleep(wg.RekeyAfterTime)
		if !Passes(a, b) || !uses(9) {
			t.Error("the rekey did not move to epoch 9")
		}
		a.Publish(func(v *view.View) { v.Secrets = []view.Secret{{Epoch: 9, Key: [32]byte{1}}} })
		time.Sleep(wg.RejectAfterTime)
		if Passes(a, b) {
			t.Error("a device with the wrong secret got a session")
		}
	})
}

func TestRestartedPeerReconnects(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		for _, down := range []time.Duration{0, 3 * time.Second, 17 * time.Second, 200 * time.Second} {
			Stream(a, b)
			b.Close()
			for began := time.Now(); time.Since(began) < down; time.Sleep(100 * time.Millisecond) {
				a.SendTo(b)
			}
			b = w.Up("b")
			if took := Stream(a, b); took > 2*time.Second {
				t.Errorf("down for %v: reached again after %v", down, took)
			}
			b.Close()
			if b = w.Up("b"); !Passes(b, a) {
				t.Errorf("down for %v: its own first packet was lost", down)
			}
		}
	})
}

// futureInitiation is a real one from a to b, made today. Simulated time starts in 2000.
func futureInitiation(t *testing.T) []byte {
	w := NewWorld(t, "a", "b")
	caught := make(chan []byte, 1)
	w.SetLoss(func(_, _ *Node, body []byte) bool {
		if len(caught) == 0 {
			caught <- body
		}
		return true
	})
	a, b := w.Up("a"), w.Up("b")
	defer a.Close()
	defer b.Close()
	a.SendTo(b)
	return <-caught
}

func TestClockThatWentBackwards(t *testing.T) {
	future := futureInitiation(t)
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		b.TakeEnvelope(a.Member.Key, future)
		time.Sleep(time.Second)
		if b.Sessions().Unproven(a.Member.Key) == nil {
			t.Fatal("the initiation from the future was not accepted")
		}
		if !Passes(a, b) || !Passes(b, a) {
			t.Error("a peer whose clock went back was ignored")
		}
	})
}

func TestReplayedNotesDisturbNothing(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		var replays []func()
		w.SetLoss(func(from, to *Node, body []byte) bool {
			if _, err := envelope.Decode(body); err == nil && len(replays) < 8 {
				replays = append(replays, func() { to.TakeEnvelope(from.Member.Key, body) })
			}
			return false
		})
		for range 600 {
			a.SendTo(b)
			b.SendTo(a)
			w.Mu.Lock()
			for _, replay := range replays {
				replay()
			}
			w.Mu.Unlock()
			time.Sleep(500 * time.Millisecond)
		}
		if a.Got(b) != 600 || b.Got(a) != 600 || a.Stats().Handshakes != 3 {
			t.Errorf("%d and %d of 600 packets, and %d handshakes for 3", a.Got(b), b.Got(a), a.Stats().Handshakes)
		}
	})
}

func TestHandshakeUnderLoss(t *testing.T) {
	for seed := range uint64(40) {
		Simulate(t, func(t *testing.T) {
			w := NewWorld(t, "a", "b")
			dice, losses := rand.New(rand.NewPCG(seed, 0)), 0
			w.SetLoss(func(*Node, *Node, []byte) bool {
				lost := losses < 3 && dice.IntN(2) == 0
				if lost {
					losses++
				}
				return lost
			})
			a, b := w.Up("a"), w.Up("b")
			if seed%2 == 0 {
				b.SendTo(a)
			}
			if took := Stream(a, b) + Stream(b, a); took > 4*time.Second {
				t.Errorf("seed %d: three lost packets cost %v", seed, took)
			}
		})
	}
}

func TestHeldPacketsAreCapped(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		names := []string{"a", "b"}
		for i := range 40 {
			names = append(names, fmt.Sprint("off", i))
		}
		w := NewWorld(t, names...)
		a, b := w.Up("a"), w.Up("b")
		for _, name := range names[2:] {
			m, _ := w.Org.Head.Roster.ByName(name)
			for range 400 {
				a.SendAs(a.Member.Addr, m.Addr)
			}
		}
		if !Passes(a, b) {
			t.Error("packets for dead peers crowded out a live one's")
		}
		held := a.Sessions().Usage().StagedBytes
		if held == 0 || held > session.MaxStagedBytes || a.Stats().Drops[string(session.ErrQueueFull)] == 0 {
			t.Errorf("%d bytes held, drops %v", held, a.Stats().Drops)
		}
		time.Sleep(session.GiveUpAfter + 2*session.SweepEvery)
		if u := a.Sessions().Usage(); u.Peers != 1 || u.StagedBytes != 0 {
			t.Errorf("%d peers and %d bytes remain", u.Peers, u.StagedBytes)
		}
	})
}

func TestPeersThatStayOffHoldFewPackets(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		const off, perSecond = 100, 2
		names := []string{"a", "b"}
		for i := range off {
			names = append(names, fmt.Sprint("off", i))
		}
		w := NewWorld(t, names...)
		a, b := w.Up("a"), w.Up("b")
		for range perSecond * (session.GiveUpAfter / time.Second) {
			for _, name := range names[2:] {
				m, _ := w.Org.Head.Roster.ByName(name)
				a.Host.Out <- TCPSegment(a.Member.Addr, m.Addr, header.TCPFlagSyn)
			}
			time.Sleep(time.Second / perSecond)
		}
		held := func() int {
			u := a.Sessions().Usage()
			if u.Staged != u.StagedByCount {
				t.Errorf("%d packets are held, and %d counted", u.Staged, u.StagedByCount)
			}
			return u.Staged
		}
		if n := held(); n < off*session.AssuredStaged || n > session.ManyStaged {
			t.Errorf("%d packets are held", n)
		}
		if !Passes(a, b) {
			t.Error("packets for dead peers crowded out a live one's")
		}
		time.Sleep(session.GiveUpAfter + 2*session.SweepEvery)
		if n := held(); n != 0 {
			t.Errorf("%d packets remain", n)
		}
	})
}

func TestStalePacketsAreNotDelivered(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a := w.Up("a")
		m, _ := w.Org.Head.Roster.ByName("b")
		for range 200 {
			a.SendAs(a.Member.Addr, m.Addr)
			time.Sleep(time.Second)
		}
		b := w.Up("b")
		Stream(a, b)
		if old := b.Got(a) - (a.Sent - 200); old > int((session.GiveUpAfter + session.SweepEvery).Seconds()) {
			t.Errorf("a packet was delivered %d s late", old)
		}
	})
}

func TestEveryPairAtOnce(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		var names []string
		for i := range 2*session.MaxUnanswered + 4 {
			names = append(names, fmt.Sprint("n", i))
		}
		w := NewWorld(t, names...)
		var nodes []*Node
		for _, name := range names {
			nodes = append(nodes, w.Up(name))
		}
		eachPair := func(f func(a, b *Node)) {
			for _, a := range nodes {
				for _, b := range nodes {
					if a != b {
						f(a, b)
					}
				}
			}
		}
		eachPair((*Node).SendTo)
		time.Sleep(500 * time.Millisecond)
		eachPair(func(a, b *Node) {
			if n := a.Stats().Handshakes; b.Got(a) != 1 || n != uint64(len(nodes)-1) {
				t.Fatalf("%s got %d packets from %s, which made %d handshakes", b.Member.Name, b.Got(a), a.Member.Name, n)
			}
		})
	})
}

func TestDaemonsAgreeOnAES(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "a", "b")
		a, b := w.Up("a"), w.Up("b")
		if !Passes(a, b) || !Passes(b, a) || a.Sessions().Newest(b.Member.Key).AES != wg.HardwareAES {
			t.Error("the session does not follow the hardware")
		}
	})
}

func TestARestartedServerAnswersTheFirstStrayPacket(t *testing.T) {
	Simulate(t, func(t *testing.T) {
		w := NewWorld(t, "client", "server")
		client, server := w.Up("client"), w.Up("server")
		Stream(client, server)
		time.Sleep(20 * time.Second)
		server.Close()
		server = w.Up("server")
		client.SendTo(server)
		time.Sleep(5 * w.Delay)
		if !Passes(client, server) {
			t.Error("the second packet was lost")
		}
	})
}
