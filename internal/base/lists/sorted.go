package lists

import (
	"maps"
	"slices"
)

// Ordered is a hash or a key.
type Ordered[T any] interface {
	comparable
	Compare(T) int
}

// Ascending reports whether xs is sorted and has no repeats.
func Ascending[T Ordered[T]](xs []T) bool {
	for i := 1; i < len(xs); i++ {
		if xs[i-1].Compare(xs[i]) >= 0 {
			return false
		}
	}
	return true
}

// SortedSet returns a sorted copy of xs with no repeats.
func SortedSet[T Ordered[T]](xs []T) []T {
	if len(xs) == 0 {
		return nil
	}
	xs = slices.Clone(xs)
	slices.SortFunc(xs, T.Compare)
	return slices.Compact(xs)
}

// SortedKeys keeps map order from reaching any output, so that runs replay exactly.
func SortedKeys[K Ordered[K], V any](m map[K]V) []K {
	return slices.SortedFunc(maps.Keys(m), K.Compare)
}

// Has searches a sorted slice.
func Has[T Ordered[T]](sorted []T, x T) bool {
	_, ok := slices.BinarySearchFunc(sorted, x, T.Compare)
	return ok
}
