package chain

import (
	"maps"
	"slices"
)

// ordered is a hash or a key.
type ordered[T any] interface {
	comparable
	Compare(T) int
}

// ascending reports whether xs is sorted and has no repeats.
func ascending[T ordered[T]](xs []T) bool {
	for i := 1; i < len(xs); i++ {
		if xs[i-1].Compare(xs[i]) >= 0 {
			return false
		}
	}
	return true
}

// sortedSet returns a sorted copy of xs with no repeats.
func sortedSet[T ordered[T]](xs []T) []T {
	if len(xs) == 0 {
		return nil
	}
	xs = slices.Clone(xs)
	slices.SortFunc(xs, T.Compare)
	return slices.Compact(xs)
}

// sortedKeys keeps map order from reaching any output, so that runs replay exactly.
func sortedKeys[K ordered[K], V any](m map[K]V) []K {
	return slices.SortedFunc(maps.Keys(m), K.Compare)
}

// has searches a sorted slice.
func has[T ordered[T]](sorted []T, x T) bool {
	_, ok := slices.BinarySearchFunc(sorted, x, T.Compare)
	return ok
}
