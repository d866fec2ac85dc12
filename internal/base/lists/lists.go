// Package lists has the operations on slices that package slices lacks. Only Sort and SortStable change their arguments.
package lists

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Every reports whether all items satisfy ok.
func Every[T any](items []T, ok func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !ok(item) })
}

// Count returns how many items satisfy ok.
func Count[T any](items []T, ok func(T) bool) (n int) {
	for _, item := range items {
		if ok(item) {
			n++
		}
	}
	return n
}

// Filter returns the items that satisfy keep.
func Filter[T any](items []T, keep func(T) bool) []T {
	var kept []T
	for _, item := range items {
		if keep(item) {
			if kept == nil { // one allocation serves a short list
				kept = make([]T, 0, min(len(items), 8))
			}
			kept = append(kept, item)
		}
	}
	return kept
}

// Among returns the items that are in set.
func Among[T comparable](items, set []T) []T {
	return Filter(items, in(set, len(items)))
}

// Without returns the items that are not in set.
func Without[T comparable](items, set []T) []T {
	if len(set) == 0 && len(items) > 0 {
		return slices.Clone(items)
	}
	isIn := in(set, len(items))
	return Filter(items, func(item T) bool { return !isIn(item) })
}

// in returns a test of membership. A list is quicker to search than to index if it is short, or if few tests are to come.
func in[T comparable](set []T, tests int) func(T) bool {
	if len(set) <= 32 || tests <= 8 {
		return func(item T) bool { return slices.Contains(set, item) }
	}
	index := Set(set)
	return func(item T) bool { return index[item] }
}

// Set returns a map that is true for each item.
func Set[T comparable](items []T) map[T]bool {
	set := make(map[T]bool, len(items))
	for _, item := range items {
		set[item] = true
	}
	return set
}

// Map returns what f makes of each item.
func Map[T, U any](items []T, f func(T) U) []U {
	made := make([]U, len(items))
	for i, item := range items {
		made[i] = f(item)
	}
	return made
}

// MapAtOnce is Map with a goroutine for each item.
func MapAtOnce[T, U any](items []T, f func(T) U) []U {
	results := make([]U, len(items))
	var work sync.WaitGroup
	for i, item := range items {
		work.Go(func() { results[i] = f(item) })
	}
	work.Wait()
	return results
}

// Few names the first few of some things, and counts the rest.
func Few(names []string, few int) string {
	if len(names) <= few {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:few], ", "), len(names)-few)
}
