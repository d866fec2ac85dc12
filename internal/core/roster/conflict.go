package roster

import (
	"errors"
	"slices"

	"qmesh/internal/base/trie"
)

// A Conflict is a part of one change that does not take effect as written once another has landed.
type Conflict struct {
	// First and Second are places in a list of changes, in the order that causes the Problem.
	First, Second int
	*Problem
}

// Conflicts compares each of the first n of some changes with all the others, as they would land after r.
// It judges a change with no revision as if it had one, though that takes effect as written.
func (r *Roster) Conflicts(changes []Change, n int) (found []Conflict) {
	contest := r.newContest(changes)
	for i := range n {
		for _, j := range contest.rivalsOf(i) {
			if j > i && !undoes(&changes[i], &changes[j]) && !undoes(&changes[j], &changes[i]) {
				found = append(found, r.conflict(changes, i, j)...)
			}
		}
	}
	return found
}

func undoes(u, c *Change) bool { return u.Nonce == UndoNonce(c.ID()) }

// conflict prefers the order in which a grant is overruled, since that says what the result is.
func (r *Roster) conflict(changes []Change, i, j int) (found []Conflict) {
	for _, order := range [][2]int{{i, j}, {j, i}} {
		for _, p := range r.Spoils(changes[order[0]], changes[order[1]]) {
			found = append(found, Conflict{order[0], order[1], p})
		}
	}
	if slices.ContainsFunc(found, func(c Conflict) bool { return c.Reason == ErrOverruled }) {
		found = slices.DeleteFunc(found, func(c Conflict) bool { return c.Reason == ErrOverrules })
	}
	return found
}

// Spoils returns the problems that a second change has only because a first lands before it in the entry after r.
func (r *Roster) Spoils(first, second Change) (problems []*Problem) {
	_, alone := r.Apply(r.withRevision(second))
	between, _ := r.Apply(r.withRevision(first))
	seen := r.withRevision(second).Seen
	second = between.withRevision(second)
	second.Seen = seen
	_, after := between.Continue(r.Authority(), second)
	for _, err := range after {
		p, _ := errors.AsType[*Problem](err)
		known := slices.ContainsFunc(alone, func(o error) bool { return o.Error() == err.Error() })
		if !known && !p.RemovedTwice() {
			problems = append(problems, p)
		}
	}
	return problems
}

// RemovedTwice reports whether a note says only that an earlier change had removed a key, so that nothing is lost.
func (n Note) RemovedTwice() bool { return len(n.Part.Remove) > 0 && n.Reason == ErrRemoved }

// withRevision returns c as the tool would have made it in format 2, with r accepted.
func (r *Roster) withRevision(c Change) Change {
	if c.Warrant = nil; c.Seen == 0 { // a warrant covers the revision
		c = r.Difference(c)
		c.Seen = r.settings.Revision + 1
	}
	return c
}

// Difference returns c with each list of rules that replaces another turned into the edit that does the same after r.
func (r *Roster) Difference(c Change) Change {
	c.Networks = slices.Clone(c.Networks)
	for i, edit := range c.Networks {
		if network, ok := r.Network(edit.Name); ok && edit.Rules != nil {
			c.Networks[i] = network.Edit(*edit.Rules, true)
			c.Networks[i].Range = edit.Range
		}
	}
	return c
}

// SameAccess reports whether two rosters have the same members, rules, admins, vouchers, hubs
// and settings. It ignores addresses, the group secret and the order of lists.
func SameAccess(a, b *Roster) bool {
	x, y := a.Authority(), b.Authority()
	sameAuthority := slices.Equal(x.Admins, y.Admins) && slices.Equal(x.Vouchers, y.Vouchers) &&
		[...]int{x.WantK, x.WantM} == [...]int{y.WantK, y.WantM} && x.Lease == y.Lease
	sameSettings := a.Suffix() == b.Suffix() && slices.Equal(a.Panel(), b.Panel()) && a.Quarantine().Compare(b.Quarantine()) == 0
	sameMembers := a.Len() == b.Len() && a.grantsAll(b) && b.grantsAll(a)
	return sameAuthority && sameSettings && sameMembers && slices.EqualFunc(a.Hubs(), b.Hubs(), Hub.Equal)
}

func (r *Roster) grantsAll(o *Roster) bool {
	for key := range r.Changed(o) {
		m, _ := o.Member(key)
		if twin, ok := r.Member(key); !ok || !twin.hasAll(m) {
			return false
		}
	}
	for c := range o.sets[networkSet].Beyond(r.sets[networkSet]) {
		n := trie.Keep(c, decodeNetwork)
		twin, ok := r.Network(n.Name)
		// A network that only one of them has created holds no member, and means nothing until it has rules.
		if ok && twin.Open() != n.Open() || len(missingFrom(twin.Rules, n.Rules)) > 0 {
			return false
		}
	}
	return true
}

func (m *Member) hasAll(o *Member) bool {
	lacking := len(amend(o.Networks, m.Networks, nil)) + len(amend(o.Tags, m.Tags, nil)) + len(amend(o.Routes, m.Routes, nil))
	sameGateway := m.Via == o.Via && m.StandsBy == o.StandsBy
	return lacking == 0 && m.Name == o.Name && sameGateway && m.Expires == o.Expires
}
