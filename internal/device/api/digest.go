package api

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// Delegated says which delegate asked for a change, and counts the devices in it.
type Delegated struct {
	Delegate string   `json:"delegate"`
	Key      wire.Key `json:"key"`
	Added    int      `json:"added"`
	Replaced int      `json:"replaced"`
	Edited   int      `json:"edited"`
	Removed  int      `json:"removed"`
}

// DelegatedOf returns nil for a change of the admins' own.
func DelegatedOf(c *roster.Change) *Delegated {
	if c.Warrant == nil {
		return nil
	}
	uses, replaced := c.Uses(), len(c.EachReplacement())
	return &Delegated{
		Delegate: c.Warrant.Name, Key: c.Warrant.Key,
		Added: len(c.Add) - replaced, Replaced: replaced, Edited: len(c.Edit), Removed: uses.End - uses.First - len(c.Add) - len(c.Edit),
	}
}

// ByDelegates returns some entries with only what delegates asked for. A removal that was logged on its order alone becomes
// a change of its own, unless its request is there too.
func ByDelegates(entries []Entry) []Entry {
	asked := map[wire.Key]bool{}
	for _, e := range entries {
		for _, c := range e.Changes {
			for _, r := range c.Removals {
				asked[r.Key] = asked[r.Key] || c.Delegated != nil
			}
		}
	}
	return lists.Map(entries, func(e Entry) Entry {
		all := e.Changes
		e.Changes = nil
		for _, c := range all {
			if c.Delegated != nil {
				e.Changes = append(e.Changes, c)
			}
			for _, r := range c.Removals {
				if delegate := cmp.Or(r.Delegate, removal.DelegateIn(r.Reason)); delegate != "" && !asked[r.Key] {
					asked[r.Key] = true
					e.Changes = append(e.Changes, DelegatedRemoval(c.ID, r.Device, r.Key, delegate))
				}
			}
		}
		return e
	})
}

// DelegatedRemoval stands for the removal of one device, where the delegate's request is not at hand.
func DelegatedRemoval(id wire.Hash, device string, key wire.Key, delegate string) Change {
	text := fmt.Sprintf("remove %s (key %s), for %s", device, key.Short(), delegate)
	return Change{ID: id, Text: []string{text}, Delegated: &Delegated{Delegate: delegate, Removed: 1}}
}

// Digest sums up what delegates asked for in some entries. It is empty if that is nothing.
func Digest(entries []Entry) string {
	sums := map[string]Delegated{}
	for _, e := range ByDelegates(entries) {
		for _, c := range e.Changes {
			if d := c.Delegated; d != nil {
				sum := sums[d.Delegate]
				sums[d.Delegate] = Delegated{Added: sum.Added + d.Added, Replaced: sum.Replaced + d.Replaced, Edited: sum.Edited + d.Edited, Removed: sum.Removed + d.Removed}
			}
		}
	}
	var clauses []string
	for _, name := range slices.Sorted(maps.Keys(sums)) {
		d := sums[name]
		clauses = append(clauses, fmt.Sprintf("%s added %d, replaced %d, edited %d and removed %d", name, d.Added, d.Replaced, d.Edited, d.Removed))
	}
	return strings.Join(clauses, "; ")
}
