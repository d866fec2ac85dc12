package reach

import (
	"reflect"
	"strings"
	"testing"

	"qmesh/internal/overlay"
)

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	o := Options{Design: Shipped, Size: Small}
	digests := map[uint64]bool{}
	for seed := range uint64(3) {
		first, again := Run(seed, o), Run(seed, o)
		if !reflect.DeepEqual(first, again) {
			t.Errorf("seed %d: %d events and then %d", seed, first.Events, again.Events)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 3 {
		t.Error("two seeds gave one run")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for rule, spoil := range map[string]func(*overlay.Send) bool{
		"asking needs no link": func(s *overlay.Send) bool { return s.Way == overlay.Routed },
		"an ask races TCP": func(s *overlay.Send) bool {
			s.Way = min(s.Way, overlay.Direct)
			return true
		},
		"a part that is cut off says so": func(s *overlay.Send) bool {
			s.Message.Silent, s.Message.Flags = nil, s.Message.Flags&^overlay.Lost
			return true
		},
	} {
		t.Run(rule, func(t *testing.T) {
			t.Parallel()
			o := Options{Size: Tiny, Design: Shipped}
			o.Design.Start = func(s *Seat) Device { return start(s, spoil) }
			for seed := range uint64(300) {
				r := Run(seed, o)
				if strings.Contains(r.Miss, "the bound is") && Run(seed, Options{Size: Tiny, Design: Shipped}).Miss == "" {
					t.Log(r)
					return
				}
			}
			t.Error("no seed needs it")
		})
	}
}

func TestOrdersReachEveryConnectedDevice(t *testing.T) {
	t.Parallel()
	for size, seeds := range map[Size]uint64{Tiny: 150, Small: 10} {
		s := Batch(0, seeds, 4, Options{Design: Shipped, Size: size}, func(r Result) { t.Error(r) })
		if s.Waits[Searched][0].Count == 0 || s.Flows.Count == 0 {
			t.Errorf("%s: no route was searched for, or no tunnel timed", size)
		}
	}
}
