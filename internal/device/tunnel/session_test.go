package tunnel

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"golang.zx2c4.com/wireguard/device"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/device/tunnel/wg"
)

// watchEpochs keeps the choice of secret in the last response.
func (w *world) watchEpochs() (uses func(epoch uint64) bool) {
	var chosen atomic.Pointer[[]uint64]
	w.setLoss(func(_, _ *node, body []byte) bool {
		if n, err := decodeNote(body); err == nil && n.Kind == response {
			chosen.Store(&n.Epochs)
		}
		return false
	})
	return func(epoch uint64) bool { return slices.Equal(*chosen.Load(), []uint64{epoch}) }
}

func TestPeersComeOnDemandAndGoWhenIdle(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "gateway", "a", "b")
		a, b := w.up("a"), w.up("b")
		for round := range 3 {
			if a.busy() || b.busy() {
				t.Fatalf("round %d: an idle device holds a peer", round)
			}
			if !passes(a, b) || !passes(b, a) {
				t.Fatalf("round %d: the first packet was lost", round)
			}
			time.Sleep(time.Minute)
			notes := w.notes.Load()
			time.Sleep(idleAfter)
			if w.notes.Load() != notes {
				t.Error("an idle pair sent notes")
			}
			a, b = b, a
		}
		if got := a.Stats().Handshakes; got != 3 {
			t.Errorf("%d handshakes, want 3", got)
		}
	})
}

func TestBothEndsAskAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		a.send(b)
		b.send(a)
		time.Sleep(200 * time.Millisecond)
		if a.got(b) != 1 || b.got(a) != 1 || a.Stats().Handshakes != 1 {
			t.Errorf("got %d and %d packets after %d handshakes, want one of each", a.got(b), b.got(a), a.Stats().Handshakes)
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
			a.Secrets, b.Secrets = secrets(e, e-1), secrets(e, e-1)
		},
		"in bursts that outrun each handshake": func(tick int, a, b *view.View) {
			e := uint64(tick + 2)
			a.Secrets, b.Secrets = secrets(e), secrets(e)
		},
		"so that the chosen secret is let go in flight": func(tick int, a, b *view.View) {
			e := uint64(tick + 2)
			a.Secrets, b.Secrets = secrets(e, e-1), secrets(e, e-1)
		},
		"with one end behind":      func(_ int, a, _ *view.View) { a.Secrets = secrets(9, 8, 1) },
		"with no secret in common": func(_ int, a, b *view.View) { a.Secrets, b.Secrets = secrets(9), secrets(5) },
	}
	run := func(t *testing.T, every int, replies bool, rotate func(tick int, a, b *view.View)) (c cost) {
		simulate(t, func(t *testing.T) {
			w := newWorld(t, "a", "b")
			w.delay = 130 * time.Millisecond
			a, b := w.up("a"), w.up("b")
			for tick := range 6000 {
				if rotate != nil && tick > 5 {
					a.publish(func(va *view.View) { b.publish(func(vb *view.View) { rotate(tick, va, vb) }) })
				}
				if tick%every == 0 {
					a.send(b)
				}
				if replies && tick%every == 0 && tick > 5 {
					b.send(a)
				}
				time.Sleep(100 * time.Millisecond)
			}
			time.Sleep(time.Second)
			c = cost{a.sent + b.sent - a.got(b) - b.got(a), a.Stats().Handshakes, w.notes.Load()}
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
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		uses := w.watchEpochs()
		a.publish(func(v *view.View) { v.Secrets = secrets(9, 7, 5, 1) })
		b.publish(func(v *view.View) { v.Secrets = secrets(8, 5, 1) })
		if !passes(a, b) || !uses(5) {
			t.Error("the pair is not on epoch 5")
		}
		if a.wants.Load() != 0 || b.wants.Load() != 1 {
			t.Errorf("the secret was wanted %d times by the end ahead and %d by the end behind", a.wants.Load(), b.wants.Load())
		}
		b.publish(func(v *view.View) { v.Secrets = secrets(9, 8) })
		time.Sleep(wg.RekeyAfterTime)
		if !passes(a, b) || !uses(9) {
			t.Error("the rekey did not move to epoch 9")
		}
		a.publish(func(v *view.View) { v.Secrets = []view.Secret{{Epoch: 9, Key: [32]byte{1}}} })
		time.Sleep(wg.RejectAfterTime)
		if passes(a, b) {
			t.Error("a device with the wrong secret got a session")
		}
	})
}

func TestRestartedPeerReconnects(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		for _, down := range []time.Duration{0, 3 * time.Second, 17 * time.Second, 200 * time.Second} {
			stream(a, b)
			b.Close()
			for began := time.Now(); time.Since(began) < down; time.Sleep(100 * time.Millisecond) {
				a.send(b)
			}
			b = w.up("b")
			if took := stream(a, b); took > 2*time.Second {
				t.Errorf("down for %v: reached again after %v", down, took)
			}
			b.Close()
			if b = w.up("b"); !passes(b, a) {
				t.Errorf("down for %v: its own first packet was lost", down)
			}
		}
	})
}

// futureInitiation is a real one from a to b, made today. Simulated time starts in 2000.
func futureInitiation(t *testing.T) []byte {
	w := newWorld(t, "a", "b")
	caught := make(chan []byte, 1)
	w.setLoss(func(_, _ *node, body []byte) bool {
		if len(caught) == 0 {
			caught <- body
		}
		return true
	})
	a, b := w.up("a"), w.up("b")
	defer a.Close()
	defer b.Close()
	a.send(b)
	return <-caught
}

func TestClockThatWentBackwards(t *testing.T) {
	future := futureInitiation(t)
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		b.receiveNote(a.member.Key, future)
		time.Sleep(time.Second)
		if b.peers.find(a.member.Key).unproven.Load() == nil {
			t.Fatal("the initiation from the future was not accepted")
		}
		if !passes(a, b) || !passes(b, a) {
			t.Error("a peer whose clock went back was ignored")
		}
	})
}

func TestReplayedNotesDisturbNothing(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a, b := w.up("a"), w.up("b")
		var replays []func()
		w.setLoss(func(from, to *node, body []byte) bool {
			if _, err := decodeNote(body); err == nil && len(replays) < 8 {
				replays = append(replays, func() { to.receiveNote(from.member.Key, body) })
			}
			return false
		})
		for range 600 {
			a.send(b)
			b.send(a)
			w.mu.Lock()
			for _, replay := range replays {
				replay()
			}
			w.mu.Unlock()
			time.Sleep(500 * time.Millisecond)
		}
		if a.got(b) != 600 || b.got(a) != 600 || a.Stats().Handshakes != 3 {
			t.Errorf("%d and %d of 600 packets, and %d handshakes for 3", a.got(b), b.got(a), a.Stats().Handshakes)
		}
	})
}

func TestHandshakeUnderLoss(t *testing.T) {
	for seed := range uint64(40) {
		simulate(t, func(t *testing.T) {
			w := newWorld(t, "a", "b")
			dice, losses := rand.New(rand.NewPCG(seed, 0)), 0
			w.setLoss(func(*node, *node, []byte) bool {
				lost := losses < 3 && dice.IntN(2) == 0
				if lost {
					losses++
				}
				return lost
			})
			a, b := w.up("a"), w.up("b")
			if seed%2 == 0 {
				b.send(a)
			}
			if took := stream(a, b) + stream(b, a); took > 4*time.Second {
				t.Errorf("seed %d: three lost packets cost %v", seed, took)
			}
		})
	}
}

func TestHeldPacketsAreCapped(t *testing.T) {
	simulate(t, func(t *testing.T) {
		names := []string{"a", "b"}
		for i := range 40 {
			names = append(names, fmt.Sprint("off", i))
		}
		w := newWorld(t, names...)
		a, b := w.up("a"), w.up("b")
		for _, name := range names[2:] {
			m, _ := w.org.Head.Roster.ByName(name)
			for range 400 {
				a.sendAs(a.member.Addr, m.Addr)
			}
		}
		if !passes(a, b) {
			t.Error("packets for dead peers crowded out a live one's")
		}
		a.peers.mu.Lock()
		held := a.peers.heldBytes
		a.peers.mu.Unlock()
		if held == 0 || held > maxHeldBytes || a.Stats().Drops[string(ErrQueueFull)] == 0 {
			t.Errorf("%d bytes held, drops %v", held, a.Stats().Drops)
		}
		time.Sleep(giveUpAfter + 2*sweepEvery)
		if peers := a.peers.all(); len(peers) != 1 || a.peers.heldBytes != 0 {
			t.Errorf("%d peers and %d bytes remain", len(peers), a.peers.heldBytes)
		}
	})
}

func TestPeersThatStayOffHoldFewPackets(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const off, perSecond = 100, 2
		names := []string{"a", "b"}
		for i := range off {
			names = append(names, fmt.Sprint("off", i))
		}
		w := newWorld(t, names...)
		a, b := w.up("a"), w.up("b")
		for range perSecond * (giveUpAfter / time.Second) {
			for _, name := range names[2:] {
				m, _ := w.org.Head.Roster.ByName(name)
				a.host.out <- tcpSegment(a.member.Addr, m.Addr, header.TCPFlagSyn)
			}
			time.Sleep(time.Second / perSecond)
		}
		held := func() (packets int) {
			a.peers.mu.Lock()
			defer a.peers.mu.Unlock()
			for p := range a.peers.waiting {
				packets += len(p.held)
			}
			if packets != a.peers.heldPackets {
				t.Errorf("%d packets are held, and %d counted", packets, a.peers.heldPackets)
			}
			return packets
		}
		if n := held(); n < off*assuredHeld || n > manyHeld {
			t.Errorf("%d packets are held", n)
		}
		if !passes(a, b) {
			t.Error("packets for dead peers crowded out a live one's")
		}
		time.Sleep(giveUpAfter + 2*sweepEvery)
		if n := held(); n != 0 {
			t.Errorf("%d packets remain", n)
		}
	})
}

func TestStalePacketsAreNotDelivered(t *testing.T) {
	simulate(t, func(t *testing.T) {
		w := newWorld(t, "a", "b")
		a := w.up("a")
		m, _ := w.org.Head.Roster.ByName("b")
		for range 200 {
			a.sendAs(a.member.Addr, m.Addr)
			time.Sleep(time.Second)
		}
		b := w.up("b")
		stream(a, b)
		if old := b.got(a) - (a.sent - 200); old > int((giveUpAfter + sweepEvery).Seconds()) {
			t.Errorf("a packet was delivered %d s late", old)
		}
	})
}

func TestEveryPairAtOnce(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var names []string
		for i := range 2*maxUnanswered + 4 {
			names = append(names, fmt.Sprint("n", i))
		}
		w := newWorld(t, names...)
		var nodes []*node
		for _, name := range names {
			nodes = append(nodes, w.up(name))
		}
		eachPair := func(f func(a, b *node)) {
			for _, a := range nodes {
				for _, b := range nodes {
					if a != b {
						f(a, b)
					}
				}
			}
		}
		eachPair((*node).send)
		time.Sleep(500 * time.Millisecond)
		eachPair(func(a, b *node) {
			if n := a.Stats().Handshakes; b.got(a) != 1 || n != uint64(len(nodes)-1) {
				t.Fatalf("%s got %d packets from %s, which made %d handshakes", b.member.Name, b.got(a), a.member.Name, n)
			}
		})
	})
}

func FuzzDecodeNote(f *testing.F) {
	packet := make([]byte, device.MessageInitiationSize)
	packet[0] = device.MessageInitiationType
	f.Add(wire.Encode(note{Version: noteVersion, Kind: initiation, Packet: packet, Epochs: []uint64{1}}))
	f.Add(wire.Encode(note{Version: noteVersion, Kind: response, Packet: packet[:3]}))
	f.Fuzz(func(t *testing.T, body []byte) {
		n, err := decodeNote(body)
		if err != nil && wire.Reason(err) == "" {
			t.Errorf("unnamed refusal: %v", err)
		}
		if err == nil && n.Kind <= response && len(n.Packet) < device.MessageResponseSize {
			t.Errorf("accepted a packet of %d bytes", len(n.Packet))
		}
	})
}
