package rendezvous

import (
	"slices"
	"testing"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

func keys(kind wire.Label, count int) (all []wire.Key) {
	for i := range count {
		all = append(all, wire.Key(wire.Digest(kind, i)))
	}
	return all
}

func TestKeysComeFirstInProportionToTheirWeights(t *testing.T) {
	hubs, firsts := keys("hub/1", 4), map[wire.Key]int{}
	weight := func(i int) float64 { return float64(i + 1) }
	for _, seed := range keys("device/1", 10_000) {
		first := First(seed, hubs, weight)
		if firsts[first]++; first != Rank(seed, hubs, weight)[0] {
			t.Fatal("First and Rank disagree")
		}
	}
	for i, hub := range hubs {
		if want := 1000 * (i + 1); firsts[hub] < want-150 || firsts[hub] > want+150 {
			t.Errorf("a weight of %d in 10 came first %d times in 10,000", i+1, firsts[hub])
		}
	}
}

func TestDroppingAKeyLeavesTheOrderOfTheOthers(t *testing.T) {
	hubs := keys("hub/1", 20)
	for _, seed := range keys("device/1", 100) {
		if !slices.Equal(Shuffle(seed, hubs[1:]), lists.Without(Shuffle(seed, hubs), hubs[:1])) {
			t.Fatal("the order changed")
		}
	}
}
