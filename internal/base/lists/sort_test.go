package lists

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// Equal items too must fall as package slices has them, since some of these orders are signed.
func TestSortsGiveTheOrderOfPackageSlices(t *testing.T) {
	byTens := func(a, b int) int { return a/10 - b/10 }
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, 300).Draw(t, "size")
		items := slices.Values(rapid.SliceOfN(rapid.IntRange(0, 99), size, size).Draw(t, "items"))
		if got, want := Sorted(items, byTens), slices.SortedFunc(items, byTens); !slices.Equal(got, want) {
			t.Errorf("Sorted gave %v, want %v", got, want)
		}
		if got, want := SortedStable(items, byTens), slices.SortedStableFunc(items, byTens); !slices.Equal(got, want) {
			t.Errorf("SortedStable gave %v, want %v", got, want)
		}
	})
}
