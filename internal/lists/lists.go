// Package lists has the operations on slices that package slices lacks. None changes its arguments.
package lists

import "slices"

// Every reports whether all items satisfy ok.
func Every[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}

// Filter returns the items that satisfy keep.
func Filter[T any](items []T, keep func(T) bool) []T {
	var kept []T
	for _, item := range items {
		if keep(item) {
			kept = append(kept, item)
		}
	}
	return kept
}

// Among returns the items that are in set.
func Among[T comparable](items, set []T) []T {
	in := Set(set)
	return Filter(items, func(item T) bool { return in[item] })
}

// Without returns the items that are not in set.
func Without[T comparable](items, set []T) []T {
	in := Set(set)
	return Filter(items, func(item T) bool { return !in[item] })
}

// Set returns a map that is true for each item.
func Set[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}
