package policy

import (
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// maxSuffixes bounds the packet filter, in which each takes some hundreds of rules.
const maxSuffixes = 5

// keepSuffixes adds a roster's suffixes to those that a device had known at the last one, which may be nil. Programs go on using a former suffix.
func keepSuffixes(known []string, last, r *roster.Roster) []string {
	if last == nil || !last.SameNetworks(r) {
		for _, suffix := range r.ReplacedSuffixes() {
			known = append(lists.Filter(known, func(other string) bool { return other != suffix }), suffix)
		}
	}
	known = lists.Filter(known, func(suffix string) bool { return suffix != r.Suffix() && !r.ReleasedSuffix(suffix) })
	if r.Suffix() != roster.DefaultSuffix {
		known = append(known, r.Suffix())
	}
	if len(known) == 0 {
		return nil
	}
	return known[max(0, len(known)-maxSuffixes):]
}

// FormerSuffixes returns those of some known suffixes that the present one does not cover.
// The one that every mesh begins with is always known, and it is nobody else's.
func FormerSuffixes(present string, known []string) []string {
	return lists.Filter(slices.Concat([]string{roster.DefaultSuffix}, known), func(suffix string) bool { return !Within(suffix, present) })
}

// Within reports whether a name is a domain, or lies under it.
func Within(name, suffix string) bool { return strings.HasSuffix("."+name, "."+suffix) }
