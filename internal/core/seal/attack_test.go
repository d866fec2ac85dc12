package seal

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

var seeds = flag.Uint64("seeds", 600, "how many random attacks to run for each size")

func pick[T any](w *world, from []T) T { return from[w.rng.IntN(len(from))] }

func (w *world) some() (nodes []*node) {
	for _, n := range w.honest {
		if w.rng.IntN(2) == 0 {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// mischief makes one move for the admins, the network, the power supply or the liars.
func (w *world) mischief() {
	switch n := pick(w, w.honest); w.rng.IntN(10) {
	case 0, 1:
		parent := pick(w, w.entries[max(0, len(w.entries)-4):])
		slot := chain.Slot{Term: parent.slot.Term, Step: parent.slot.Step + 1}
		if w.rng.IntN(2) == 0 {
			slot = chain.Slot{Term: parent.slot.Term + 1 + w.rng.Uint64N(3)}
		}
		w.save(parent, slot, w.some()...)
	case 2:
		n.learn(pick(w, w.entries))
		n.step()
	case 3:
		sides, loss, deaf := w.rng.Uint64(), w.rng.Float64()*0.7, w.rng.IntN(3) == 0
		w.lost = func(from, to *node, r *Report) bool {
			return sides>>index(from.key)&1 != sides>>index(to.key)&1 || w.rng.Float64() < loss || deaf && r != nil && r.Commit != nil
		}
		w.delay = pick(w, []time.Duration{time.Millisecond, 50 * time.Millisecond, 3 * time.Second})
	case 4:
		n.voucher = nil
		w.After(time.Duration(w.rng.IntN(2000))*time.Millisecond, n.start)
	default:
		for _, n := range w.some() {
			w.lie(n)
		}
	}
}

// lie has every liar back one recent ballot before one voucher.
func (w *world) lie(n *node) {
	if len(w.motions) == 0 {
		return
	}
	b := pick(w, w.motions[max(0, len(w.motions)-6):]).ballot
	echo, commit := motion{chain.Echo, b}, motion{chain.Commit, b}
	for _, liar := range w.liars {
		r := Report{Top: b.Round, Echo: w.sign(liar, echo), Commit: w.sign(liar, commit)}
		switch w.rng.IntN(6) {
		case 0:
			r.Echo.Sig = wire.Sig{}
		case 1:
			r.Top = chain.Round{Slot: chain.Slot{Term: w.rng.Uint64()}, Retry: w.rng.Uint64()}
		case 2, 3:
			if w.votes[echo] != nil {
				r.Lock = w.certificate(echo)
			}
		}
		n.receive(liar, r)
	}
}

var errStuck = errors.New("stuck")

// attack runs random mischief, checks that no fork is possible, and then that
// the healed set, with its liars silent, accepts a new entry.
func attack(seed uint64, vouchers, f, liars int) error {
	w := hubWorld(seed, vouchers, f, liars, int(seed%8)%vouchers)
	w.Run(time.Second)
	for range 120 {
		w.mischief()
		w.Run(pick(w, []time.Duration{0, 5 * time.Millisecond, 60 * time.Millisecond, 800 * time.Millisecond}))
	}
	if err := w.fork(); err != nil || liars > f {
		return err
	}
	w.lost, w.delay = func(_, _ *node, _ *Report) bool { return w.rng.IntN(50) == 0 }, 50*time.Millisecond
	for _, n := range w.honest {
		for _, e := range w.entries {
			n.learn(e)
		}
		n.step()
	}
	w.Run(5 * time.Minute)
	first := w.honest[0]
	for _, n := range w.honest { // gossip carries the seals
		first.accept(n.head, n.sealed)
	}
	for _, n := range w.honest {
		n.accept(first.head, first.sealed)
	}
	w.Run(5 * time.Minute)
	fresh := w.save(first.head, chain.Slot{Term: first.TopSlot().Term + 1}, w.honest...)
	if !w.Until(time.Minute, func() bool { return w.accepted(fresh) }) {
		return fmt.Errorf("%w: entry %v is not accepted a minute after it was saved", errStuck, fresh.Ref)
	}
	w.Run(time.Minute)
	before := w.sent
	if w.Run(time.Hour); w.sent != before {
		return fmt.Errorf("%d messages in an idle hour", w.sent-before)
	}
	return w.fork()
}

func TestNoAttackForksOrStopsTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for _, size := range [][2]int{{1, 0}, {2, 0}, {3, 0}, {4, 1}, {5, 1}, {7, 2}, {10, 3}} {
		t.Run(fmt.Sprint(size[0], " vouchers"), func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				if err := attack(seed, size[0], size[1], size[1]-int(seed%4/3)*size[1]); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		})
	}
}

// Among these the panel has five to seven members, of which up to four lie.
func TestNoAttackThroughAPanelForksOrStopsTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	t.Parallel()
	for seed := range *seeds / 4 {
		if err := attack(seed, 14, 4, 4-int(seed%3/2)*4); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
}

func TestOneLiarTooManyCanFork(t *testing.T) {
	for seed := range uint64(200) {
		if attack(seed, 4, 1, 2) != nil {
			return
		}
	}
	t.Fatal("the attack is too weak to find a fork that exists")
}
