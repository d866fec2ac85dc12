package pace

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/wire"
)

func TestWaitsDoubleUpToTheLimit(t *testing.T) {
	var r Retry
	var tries []time.Duration
	for now := time.Duration(0); now < 5*time.Second; now += 100 * time.Millisecond {
		if r.Try(now, 2*time.Second) {
			tries = append(tries, now/time.Millisecond)
		}
	}
	if want := []time.Duration{0, 300, 900, 2100, 4100}; !slices.Equal(tries, want) {
		t.Errorf("tried at %d ms, want %d", tries, want)
	}
	if r.Hurry(); r.Next(time.Hour) != 4100*time.Millisecond+First {
		t.Errorf("after Hurry the next try is at %v", r.Next(time.Hour))
	}
}

func keys(n int) []wire.Key {
	keys := make([]wire.Key, n)
	for i := range keys {
		keys[i][0] = byte(i)
	}
	return keys
}

func TestASilentNetworkGetsATrickleThatLeavesNobodyOut(t *testing.T) {
	var w Window
	w.Open(0, keys(139), 0)
	asked := map[wire.Key]bool{}
	for range 18 {
		some := w.Ask(w.Next(time.Minute), time.Minute, 139, func(wire.Key) bool { return true })
		if len(some) != Trickle {
			t.Fatalf("asked %d at once", len(some))
		}
		for _, key := range some {
			asked[key] = true
		}
	}
	if len(asked) != 139 {
		t.Errorf("asked %d of 139", len(asked))
	}
}

func TestASlowNetworkIsAskedNoMoreThanAFastOne(t *testing.T) {
	for _, gap := range []time.Duration{time.Millisecond, 100 * time.Millisecond, 900 * time.Millisecond} {
		var w Window
		w.Open(0, keys(139), 16)
		var queue []wire.Key
		answered, questions := map[wire.Key]bool{}, 0
		for now := time.Duration(0); len(answered) < 73; now += gap {
			ask := w.Ask(now, time.Second, 73-len(answered)+Spare(74), func(k wire.Key) bool { return !answered[k] })
			queue, questions = append(queue, ask...), questions+len(ask)
			answered[queue[0]] = true
			w.Heard(now, queue[0])
			queue = queue[1:]
		}
		if questions > 73+Spare(74) {
			t.Errorf("with an answer every %v, %d questions", gap, questions)
		}
	}
}
