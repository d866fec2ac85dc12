package policyfile

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// Change returns the one change that gives r the file's rules, and the open networks that the file leaves out.
// It holds only the difference, so whatever lands while it waits keeps its effect.
func (f *File) Change(r *roster.Roster) (c roster.Change, unlisted []string, _ error) {
	wanted := map[string]roster.Network{}
	for _, n := range f.Networks {
		wanted[n.Name] = n
	}
	c.FromPolicy = true
	for _, present := range r.Networks() {
		switch want, listed := wanted[present.Name]; {
		case !listed && len(present.Rules) > 0:
			return c, nil, fmt.Errorf("it leaves out %s, which has rules; copy them from 'qmesh policy show', or call it closed", present.Name)
		case !listed && present.Open():
			unlisted = append(unlisted, present.Name)
		case listed:
			if edit := difference(present, want); edit.EditsRules() {
				c.Networks = append(c.Networks, edit)
			}
		}
	}
	return c, unlisted, nil
}

func difference(present, want roster.Network) roster.NetworkEdit {
	switch {
	case want.Closed:
		return roster.NetworkEdit{Name: present.Name, Revoke: present.Rules, Only: present.Open()}
	case want.Open() && present.Open():
		return roster.NetworkEdit{}
	}
	return present.Edit(want.Rules, true)
}

// A Failure is an assertion that does not hold.
type Failure struct {
	Line      int    `json:"line"`
	Assertion string `json:"assertion"`
	Because   string `json:"because"`
}

// Test tries the assertions on the rules of r.
func (f *File) Test(r *roster.Roster, now time.Time) (failures []Failure, _ error) {
	if len(f.Tests) == 0 {
		return nil, nil
	}
	examiner := policy.NewExaminer(r)
	for _, t := range f.Tests {
		if because, err := examiner.Test(t.Assertion, now); err != nil {
			return nil, fmt.Errorf("line %d: %w", t.Line, err)
		} else if because != "" {
			failures = append(failures, Failure{t.Line, t.Text, because})
		}
	}
	return failures, nil
}

// An Undoing is a part of an earlier change that a file would reverse.
type Undoing struct {
	// Index is that change's place in the list that Undone was given.
	Index int
	Part  roster.NetworkEdit
}

// Undone finds where c reverses the last word on a rule, if no policy file said that: the file's author may
// never have seen it. earlier holds changes, oldest first. A rule that has ended may go.
func Undone(r *roster.Roster, c roster.Change, earlier []roster.Change, now time.Time) (found []Undoing) {
	newestFirst := map[string][]Undoing{}
	for i, change := range slices.Backward(earlier) {
		if len(change.Networks) == 0 {
			continue
		}
		for _, edit := range r.Forward(&roster.Change{Seen: 1, Networks: change.Networks}).Networks {
			edit.Allow, edit.Revoke = asNamedNow(r, edit.Allow), asNamedNow(r, edit.Revoke)
			newestFirst[edit.Name] = append(newestFirst[edit.Name], Undoing{i, edit})
		}
	}
	for _, edit := range c.Networks {
		past := newestFirst[edit.Name]
		present, _ := r.Network(edit.Name)
		// reverses notes the newest edit of which the file would reverse some part.
		reverses := func(partOf func(past roster.NetworkEdit, byFile bool) roster.NetworkEdit) {
			for _, u := range past {
				if u.Part = partOf(u.Part, earlier[u.Index].FromPolicy); u.Part.EditsRules() {
					u.Part.Name = edit.Name
					if !earlier[u.Index].FromPolicy && !slices.ContainsFunc(found, func(o Undoing) bool { return reflect.DeepEqual(o, u) }) {
						found = append(found, u)
					}
					return
				}
			}
		}
		for _, rule := range edit.Allow {
			stood := slices.ContainsFunc(past, func(u Undoing) bool { return slices.ContainsFunc(u.Part.Allow, rule.Equal) })
			reverses(func(past roster.NetworkEdit, byFile bool) roster.NetworkEdit {
				if byFile { // whose word on another rule hides no withdrawal by hand
					past.Revoke = lists.Filter(past.Revoke, rule.Equal)
				}
				if gone := regranted(past, present, rule, now); gone != nil {
					return roster.NetworkEdit{Revoke: gone}
				}
				return roster.NetworkEdit{Open: past.Open && (stood || present.Open())}
			})
		}
		for _, rule := range edit.Revoke {
			if _, widened := (roster.Network{Name: edit.Name, Rules: edit.Allow}).Covers(rule); !widened && !rule.Ends.PassedBy(now) {
				reverses(func(past roster.NetworkEdit, _ bool) roster.NetworkEdit {
					return roster.NetworkEdit{Allow: lists.Filter(past.Allow, rule.Equal)}
				})
			}
		}
		if edit.Only && len(edit.Allow) == 0 {
			reverses(func(past roster.NetworkEdit, _ bool) roster.NetworkEdit { return roster.NetworkEdit{Open: past.Open} })
		}
		if i := slices.IndexFunc(past, func(u Undoing) bool { return u.Part.EditsRules() }); edit.Open && i >= 0 && !earlier[past[i].Index].FromPolicy {
			found = append(found, past[i])
		}
	}
	return found
}

// regranted returns a rule that a past edit withdrew, if a new one gives back any of it that the network does not allow today.
func regranted(past roster.NetworkEdit, present roster.Network, rule roster.Rule, now time.Time) []roster.Rule {
	for _, gone := range past.Revoke {
		taken := roster.NetworkEdit{Name: present.Name, Revoke: []roster.Rule{gone}, Keep: present.Rules}
		if !gone.Ends.PassedBy(now) && taken.TakesFrom(rule) {
			return taken.Revoke
		}
	}
	return nil
}

// asNamedNow returns past rules as a file would mean them today: of a replaced device's successor, or of a removed one's namesake.
func asNamedNow(r *roster.Roster, rules []roster.Rule) []roster.Rule {
	now := func(key wire.Key) wire.Key {
		if key == (wire.Key{}) || r.Has(key) {
			return key
		}
		key = r.Holder(key)
		if namesake, ok := r.ByName(r.Name(key)); ok {
			return namesake.Key
		}
		return key
	}
	rules = slices.Clone(rules)
	for i := range rules {
		rules[i].From.Device, rules[i].To.Device = now(rules[i].From.Device), now(rules[i].To.Device)
	}
	return rules
}
