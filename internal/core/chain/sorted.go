package chain

import (
	"qmesh/internal/base/lists"
)

// Short names for what this package does on nearly every page.

func ascending[T lists.Ordered[T]](xs []T) bool           { return lists.Ascending(xs) }
func sortedSet[T lists.Ordered[T]](xs []T) []T            { return lists.SortedSet(xs) }
func sortedKeys[K lists.Ordered[K], V any](m map[K]V) []K { return lists.SortedKeys(m) }
func has[T lists.Ordered[T]](sorted []T, x T) bool        { return lists.Has(sorted, x) }
