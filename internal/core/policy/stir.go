package policy

import (
	"iter"
	"reflect"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A stir is what differs between two rosters that could change a contest. Whether a device
// has business with a claim follows from the two alone, and from the rules of their networks.
type stir struct {
	was, now assessment
	// edited holds the members that differ, and rewritten the answers so far on whether a network does.
	edited    map[wire.Key]bool
	rewritten map[string]bool
	// lost and gained are the claims of each roster that the other lacks, or whose networks have other rules there.
	lost, gained []Claim
}

func newStir(was, now assessment) *stir {
	s := &stir{was: was, now: now, edited: map[wire.Key]bool{}, rewritten: map[string]bool{}}
	for _, keys := range []iter.Seq[wire.Key]{now.r.Changed(was.r), was.r.Changed(now.r)} {
		for key := range keys {
			s.edited[key] = true
		}
	}
	s.lost, s.gained = s.unlike(was.claims, now.claims), s.unlike(now.claims, was.claims)
	return s
}

func (s *stir) unlike(claims, others []Claim) []Claim {
	held := map[roster.Route]Claim{}
	for _, c := range others {
		held[c.route()] = c
	}
	return lists.Filter(claims, func(c Claim) bool {
		o, both := held[c.route()]
		return !both || o.Vacant != c.Vacant || !o.Member.Equal(c.Member) || s.underOtherRules(c.Member)
	})
}

func (s *stir) underOtherRules(m *roster.Member) bool {
	return !s.was.r.SameNetworks(s.now.r) && slices.ContainsFunc(m.Networks, func(name string) bool {
		if _, known := s.rewritten[name]; !known {
			before, _ := s.was.r.Network(name)
			after, _ := s.now.r.Network(name)
			s.rewritten[name] = !reflect.DeepEqual(before, after)
		}
		return s.rewritten[name]
	})
}

// members yields, as each was and as it is, those of both rosters to whom addresses may mean something else.
func (s *stir) members() iter.Seq2[*roster.Member, *roster.Member] {
	onlyEdits := len(s.lost)+len(s.gained) == 0 && s.was.r.SameNetworks(s.now.r)
	return func(yield func(old, m *roster.Member) bool) {
		reached := map[[2]string]bool{}
		for key := range s.now.r.Keys() {
			if onlyEdits && !s.edited[key] {
				continue
			}
			m, _ := s.now.r.Member(key)
			if !s.edited[key] {
				kind := [2]string{s.was.kind(m), s.now.kind(m)}
				if _, known := reached[kind]; !known {
					reached[kind] = s.reaches(m)
				}
				if !reached[kind] {
					continue
				}
			}
			if old, ok := s.was.r.Member(key); ok && !yield(old, m) {
				return
			}
		}
	}
}

// reaches is about a member that is the same in both rosters.
func (s *stir) reaches(m *roster.Member) bool {
	principal := s.now.r.Principal(m)
	standsByAlike := s.was.r.Principal(m).Key == principal.Key && !s.edited[principal.Key]
	if !standsByAlike || s.underOtherRules(m) || s.underOtherRules(principal) {
		return true
	}
	local := []End{Own(m)}
	for _, route := range principal.Routes {
		local = append(local, End{principal, route})
	}
	concerns := func(r *roster.Roster, claims []Claim) bool {
		return slices.ContainsFunc(claims, func(c Claim) bool {
			return c.Member.Shares(m) || slices.ContainsFunc(local, func(e End) bool { return Touches(r, e, c.End) })
		})
	}
	return concerns(s.was.r, s.lost) || concerns(s.now.r, s.gained)
}
