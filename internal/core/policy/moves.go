package policy

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/gaissmai/bart"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Move is a change in what the plain addresses of a subnet mean to some devices.
type Move struct {
	// Text says what becomes of the addresses.
	Text string
	// Grave is true if traffic that reaches one clinic, or none, would go to another, or would stop.
	Grave   bool
	Devices []string
}

// Moves compares two rosters for the subnets whose numbers more than one site routes, or has routed. The gravest come first.
func Moves(before, after *roster.Roster) []Move {
	was, now := newAssessment(before), newAssessment(after)
	return movesAmong(was, now, newStir(was, now).members())
}

// movesAmong compares the contests of some members, each as it was and as it is.
func movesAmong(was, now assessment, members iter.Seq2[*roster.Member, *roster.Member]) []Move {
	shared := sharedSubnets(was, now)
	if shared.Size() == 0 {
		return nil
	}
	byKind, byText := map[[2]string][]*Move{}, map[string]*Move{}
	for old, m := range members {
		kind := [2]string{was.kind(old), now.kind(m)}
		if _, known := byKind[kind]; !known {
			byKind[kind] = nil
			for _, move := range compare(now.r, was.contest(old), now.contest(m), shared) {
				byText[move.Text] = cmp.Or(byText[move.Text], &move)
				byKind[kind] = append(byKind[kind], byText[move.Text])
			}
		}
		for _, move := range byKind[kind] {
			move.Devices = append(move.Devices, m.Name)
		}
	}
	var grave, slight []Move
	for _, text := range slices.Sorted(maps.Keys(byText)) {
		if move := *byText[text]; move.Grave {
			grave = append(grave, move)
		} else {
			slight = append(slight, move)
		}
	}
	return append(grave, slight...)
}

// MovesTogether returns the grave moves that two groups of changes make together, and neither makes alone.
// It takes the rosters after each group, and after both.
func MovesTogether(r, ours, theirs, both *roster.Roster) []Move {
	together := slices.DeleteFunc(Moves(r, both), func(m Move) bool { return !m.Grave })
	if len(together) == 0 {
		return nil
	}
	alone := slices.Concat(Moves(r, ours), Moves(r, theirs))
	return slices.DeleteFunc(together, func(m Move) bool {
		return slices.ContainsFunc(alone, func(other Move) bool { return reflect.DeepEqual(m, other) })
	})
}

// An assessment works out contests under one roster.
type assessment struct {
	r      *roster.Roster
	claims []Claim
	// named holds the devices that a rule names.
	named func() map[wire.Key]bool
}

func newAssessment(r *roster.Roster) assessment { return assess(r, allClaims(r, Memory{})) }

func assess(r *roster.Roster, claims []Claim) assessment {
	return assessment{r, claims, sync.OnceValue(func() map[wire.Key]bool {
		named := map[wire.Key]bool{}
		for name := range r.NamingDevices() {
			network, _ := r.Network(name)
			for _, rule := range network.Rules {
				named[rule.From.Device], named[rule.To.Device] = true, true
			}
		}
		return named
	})}
}

// kind is equal for devices that no rule can tell apart.
func (s assessment) kind(m *roster.Member) string {
	if s.named()[m.Key] || m.IsStandby() || len(m.Routes) > 0 {
		return m.Name
	}
	return strings.Join(m.Networks, " ") + "/" + strings.Join(m.Tags, " ")
}

func (s assessment) contest(m *roster.Member) *contest { return newOutlook(s.r, m).contest(s.claims) }

// sharedSubnets returns each subnet whose numbers have been routed at more than one site, with the names of those sites.
func sharedSubnets(assessments ...assessment) *bart.Table[[]string] {
	var all, shared bart.Table[[]string]
	note := func(subnet netip.Prefix, site string) {
		sites, _ := all.Get(subnet)
		all.Insert(subnet, append(sites, site))
	}
	for _, s := range assessments {
		for _, c := range s.claims {
			note(c.Hosts, c.Member.Networks[0])
		}
		for _, alias := range s.r.Aliases() {
			note(alias.Subnet, alias.Network)
		}
		for _, v := range s.r.Vacancies() {
			if place, _ := s.r.Place(v.Gateway); len(place.Networks) > 0 {
				note(v.Subnet, place.Networks[0])
			} else {
				note(v.Subnet, s.r.Label(v.Gateway))
			}
		}
	}
	for subnet := range all.All() {
		var sites []string
		for prefix := range overlapping(&all, subnet) {
			more, _ := all.Get(prefix)
			sites = append(sites, more...)
		}
		slices.Sort(sites)
		if sites = slices.Compact(sites); len(sites) > 1 {
			shared.Insert(subnet, sites)
		}
	}
	return &shared
}

// compare says how one device's contest changes.
func compare(r *roster.Roster, before, after *contest, shared *bart.Table[[]string]) (moves []Move) {
	for subnet := range after.claims.All() {
		sites, ok := shared.Get(subnet)
		if !ok {
			continue
		}
		if move := describe(r, before.meaning(subnet), after.meaning(subnet), sites); move.Text != "" {
			moves = append(moves, move)
		}
	}
	return moves
}

func describe(r *roster.Roster, was, now meaning, sites []string) Move {
	say := func(grave bool, format string, args ...any) Move {
		return Move{Text: now.subnet.String() + " " + fmt.Sprintf(format, args...), Grave: grave}
	}
	const refused = "is refused as ambiguous while it could mean the subnet of %s, and goes to whichever is left once the others are not allowed: %s"
	switch moved := !sameClinics(now.used, was.used); {
	case now.ambiguous() && len(was.used) > 0:
		return say(true, "stops leading to %s. It "+refused, either(was.used), either(now.unused), now.remedy(r))
	case now.ambiguous() && !within(now.unused, was.unused):
		return say(false, refused, either(now.unused), now.remedy(r))
	case now.ambiguous():
	case moved && len(was.used) > 0:
		return say(true, "moves from %s to %s", either(was.used), either(now.used))
	case moved && was.ambiguous():
		return say(true, "starts leading to %s, where it could have meant %s", either(now.used), either(was.unused))
	case moved, now.open && !was.open:
		others := slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return site == now.used[0].Member.Networks[0] })
		return say(false, "leads to %s, and not to the same numbers at %s", either(now.used), firstFew(others))
	case !within(now.unused, was.unused):
		return say(true, "still leads to %s, and not to %s: %s", either(now.used), either(now.unused), now.remedy(r))
	}
	return Move{}
}

func sameClinics(a, b []Claim) bool { return within(a, b) && within(b, a) }

// within reports whether each of some claims is in the same clinic as one of some others. A new gateway is no move.
func within(some, others []Claim) bool {
	clinics := map[string]bool{}
	for _, c := range others {
		clinics[c.Member.Networks[0]] = true
	}
	return !slices.ContainsFunc(some, func(c Claim) bool { return !clinics[c.Member.Networks[0]] })
}
