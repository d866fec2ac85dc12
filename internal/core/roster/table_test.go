package roster

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestChangesInPlaceMatchCopiesAndSpareTheBase(t *testing.T) {
	x := index[int, int]{shard: func(k int) uint8 { return uint8(k % 3) }, compare: cmp.Compare[int]}
	random := rand.New(rand.NewPCG(1, 0))
	var base table[int]
	for range 200 {
		was, inPlace, copied := slices.Collect(base.all()), base, base
		for range random.IntN(20) {
			key := random.IntN(12)
			value := []int{key}[:random.IntN(2)]
			x.setIn(&inPlace, &base, key, value...)
			x.set(&copied, key, value...)
		}
		if got, want := slices.Collect(inPlace.all()), slices.Collect(copied.all()); !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		if is := slices.Collect(base.all()); !slices.Equal(is, was) {
			t.Fatalf("the base went from %v to %v", was, is)
		}
		base = inPlace
	}
}
