package column_test

import (
	"math/rand/v2"
	"testing"

	"qmesh/internal/network/column"
)

func TestAPeerNeverSeesAnothersValue(t *testing.T) {
	const initial = -1
	var slots column.Slots
	c, random := column.New(&slots, initial), rand.New(rand.NewPCG(1, 2))
	held, want := make([]column.Slot, 20), map[int]int{}
	for step := range 5000 {
		switch peer := random.IntN(len(held)); {
		case held[peer] == 0:
			*c.Edit(held[peer]) = step // which keeps nothing
			held[peer], want[peer] = slots.Take(), initial
		case random.IntN(3) == 0:
			slots.Release(&held[peer])
			want[peer] = initial
		default:
			*c.Edit(held[peer]), want[peer] = step, step
		}
		for peer, value := range want {
			if got := *c.Read(held[peer]); got != value {
				t.Fatalf("after step %d, peer %d has %d and not %d", step, peer, got, value)
			}
		}
	}
}
