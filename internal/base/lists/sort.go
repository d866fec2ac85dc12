package lists

import (
	"iter"
	"slices"
	"sort"
)

// The sorts of package slices are compiled anew for each type of item, at 30 KB of resident memory each. These
// give the same order, more slowly, with one copy of the code. Keys, pointers and long lists keep package slices.

// Sort is slices.SortFunc, so it sorts in place.
func Sort[T any](items []T, compare func(a, b T) int) {
	if len(items) > 1 {
		sort.Slice(items, func(i, j int) bool { return compare(items[i], items[j]) < 0 })
	}
}

// SortStable is slices.SortStableFunc.
func SortStable[T any](items []T, compare func(a, b T) int) {
	if len(items) > 1 {
		sort.SliceStable(items, func(i, j int) bool { return compare(items[i], items[j]) < 0 })
	}
}

// Sorted is slices.SortedFunc.
func Sorted[T any](seq iter.Seq[T], compare func(a, b T) int) []T {
	items := slices.Collect(seq)
	Sort(items, compare)
	return items
}

// SortedStable is slices.SortedStableFunc.
func SortedStable[T any](seq iter.Seq[T], compare func(a, b T) int) []T {
	items := slices.Collect(seq)
	SortStable(items, compare)
	return items
}
