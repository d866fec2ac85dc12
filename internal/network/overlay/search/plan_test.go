package search

import (
	"math/rand/v2"
	"testing"

	"qmesh/internal/network/overlay/footing"
	"qmesh/internal/network/timing"
)

func TestEveryPlanSparesTheHubs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		s := situation{
			Verdict: footing.Verdict{Footing: footing.Footing(random.IntN(4)), Lost: random.IntN(2) == 0},
			Crowd:   Crowd{Neighbours: random.IntN(1 << random.IntN(12)), Hubs: 1 + random.IntN(1<<random.IntN(8))},
			border:  random.IntN(2) == 0, members: 1 + random.IntN(100_000),
		}
		if s.lone = s.border && s.Neighbours == 0; !s.border && random.IntN(2) == 0 {
			s.Alarm = footing.Enlisted
		}
		sought := 1 + random.IntN(s.Hubs)
		s.seek = func(reasons) int { return sought }
		switch p, ok := planSearch(s); {
		case !ok, p.round < timing.FirstPass:
			t.Fatalf("%+v looks too often, or never: %+v", s, p)
		case p.gap == 0 && p.spread == 0:
			t.Fatalf("%+v makes all its looks at once: %+v", s, p)
		case !s.border && !s.sweeps() && s.Large() && p.tcp != noTCP:
			t.Fatalf("%+v has a whole crowd dial: %+v", s, p)
		}
	}
}
