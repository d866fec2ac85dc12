package pace

import (
	"slices"
	"testing"
	"time"

	"qmesh/internal/wire"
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

func TestThinningLeavesNobodyOut(t *testing.T) {
	keys := make([]wire.Key, 139)
	for i := range keys {
		keys[i][0] = byte(i)
	}
	r, asked := Retry{tries: 10}, map[wire.Key]bool{}
	for range 18 {
		some := r.Thin(keys)
		if len(some) != 8 {
			t.Fatalf("asked %d at once", len(some))
		}
		for _, key := range some {
			asked[key] = true
		}
	}
	if len(asked) != len(keys) {
		t.Errorf("asked %d of %d", len(asked), len(keys))
	}
}
