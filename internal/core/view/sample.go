package view

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Sample follows which of some keys are members, such as those on a LAN.
// It asks the roster only about what has changed, and about the Others.
type Sample struct {
	// Members and Others divide the keys, in order. Update replaces them, and never changes them.
	Members, Others []wire.Key

	keys   []wire.Key
	roster *roster.Roster
}

// Update keeps some sorted keys, and reports whether it has had to divide them again.
func (s *Sample) Update(v *View, keys []wire.Key) bool {
	checked, outdated := s.Members, s.roster == nil || s.outdated(v)
	if outdated {
		checked = nil
	}
	stale := outdated || !slices.Equal(keys, s.keys)
	if s.keys, s.roster = keys, v.Roster; !stale {
		return false
	}
	s.Others = nil
	for _, key := range keys {
		for len(checked) > 0 && checked[0].Compare(key) < 0 {
			checked = checked[1:]
		}
		if member := len(checked) > 0 && checked[0] == key || v.has(key); !member {
			s.Others = append(s.Others, key)
		}
	}
	if s.Members = keys; s.Others != nil {
		s.Members = slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool { return among(s.Others, key) })
	}
	return true
}

func (s *Sample) outdated(v *View) bool {
	for key := range v.Barred {
		if among(s.Members, key) {
			return true
		}
	}
	for key := range v.Roster.Changed(s.roster) {
		if among(s.Members, key) {
			return true
		}
	}
	return slices.ContainsFunc(s.Others, v.has)
}

// has is Member, without decoding one.
func (v *View) has(key wire.Key) bool {
	_, barred := v.Barred[key]
	return !barred && v.Roster.Has(key)
}

func among(sorted []wire.Key, key wire.Key) bool {
	_, found := slices.BinarySearchFunc(sorted, key, wire.Key.Compare)
	return found
}
