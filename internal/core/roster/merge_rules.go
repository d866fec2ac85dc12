package roster

import (
	"cmp"
	"fmt"
	"slices"
)

// editRules applies an edit of a network's rules, and returns its precedent.
// That of an edit which opens the network holds in Allow the rules that it cleared.
func (m *merge) editRules(e *NetworkEdit) NetworkEdit {
	spare := m.work - editBudget
	if spare < 0 {
		m.noteRules(e.Name, *e, errManyEdits)
		return NetworkEdit{}
	}
	m.work = editBudget
	defer func() { m.work = spare + max(m.work, 0) }()
	if err := cmp.Or(e.checkRules(), m.createNetworks(e.Name)); err != nil {
		m.noteRules(e.Name, *e, err)
		return NetworkEdit{}
	}
	precedent := NetworkEdit{Name: e.Name, Revoke: e.Revoke, Only: e.Only, Open: e.Open}
	if len(e.Revoke) > 0 || e.Only {
		precedent.Keep = slices.Concat(e.Keep, e.Allow)
	}
	n, _ := m.Network(e.Name)
	open := n.Open()
	if m.mergesExactly() && e.Open && len(e.Revoke) > 0 { // clearing takes nothing from the network's own members
		precedent.Revoke, precedent.Keep = slices.DeleteFunc(slices.Clone(e.Revoke), n.admitsOwn), freely
	}
	openWithNoHistory := m.mergesExactly() && m.forgotten && open
	if openWithNoHistory && !precedent.EditsRules() { // with all its rules lost, it would only close the network
		m.allow(e.Name, nil, e.Allow)
		return precedent
	}
	if openWithNoHistory && !e.Open && !e.Only { // a clearing that this would overrule has taken the other rules
		m.noteRules(e.Name, NetworkEdit{Revoke: e.Revoke}, errForgotten)
	}
	if !e.Open {
		n.Rules, open = m.reinstate(n), false
	}
	var kept, unlisted []Rule
	for _, rule := range n.Rules {
		if !precedent.forbids(rule, &m.work) {
			kept = append(kept, rule)
		} else if !slices.ContainsFunc(e.Revoke, rule.Equal) {
			unlisted = append(unlisted, rule)
		}
	}
	m.noteRules(e.Name, NetworkEdit{Allow: unlisted}, errOverrules)
	n.Rules = m.allow(e.Name, kept, e.Allow)
	switch {
	case e.Open && m.anyRival(func(p *Change) bool { return editsRules(p, e.Name, func(o *NetworkEdit) bool { return !o.Open }) }):
		m.noteRules(e.Name, NetworkEdit{Open: true}, m.overruled())
	case e.Open:
		precedent.Allow, n.Rules, open = n.Rules, nil, true
	}
	n.Closed = !open && len(n.Rules) == 0
	m.edited[e.Name] = n
	m.work.spend(m.NetworkCount() + len(n.Rules)*(1+len(e.Allow)))
	return precedent
}

func (e *NetworkEdit) checkRules() error {
	if e.Rules != nil || e.Open && len(e.Allow)+len(e.Keep) > 0 {
		return fmt.Errorf("%w: an edit replaces, changes or clears the rules, and only one of those", ErrInvalid)
	}
	return cmp.Or(checkRules(e.Allow), checkRules(e.Revoke), checkRules(e.Keep))
}

func (m *merge) noteRules(network string, part NetworkEdit, err error) {
	if part.Name = network; part.EditsRules() {
		m.note(fmt.Sprintf("network %.70q", network), Change{Networks: []NetworkEdit{part}}, err)
	}
}

// editsRules reports whether a precedent holds an edit of a network that is as described.
func editsRules(p *Change, network string, is func(*NetworkEdit) bool) bool {
	for i := range p.Networks {
		if p.Networks[i].Name == network && is(&p.Networks[i]) {
			return true
		}
	}
	return false
}

// unforbidden splits rules by whether a concurrent change leaves all that they allow.
func (m *merge) unforbidden(network string, rules []Rule) (kept, lost []Rule) {
	elsewhere := func(p rival) bool { return !editsRules(p.Change, network, func(*NetworkEdit) bool { return true }) }
	here := *m
	here.rivals = slices.DeleteFunc(slices.Clone(m.rivals), elsewhere)
	return granted(rules, func(rule Rule) bool {
		return here.anyRival(func(p *Change) bool {
			return editsRules(p, network, func(o *NetworkEdit) bool { return o.forbids(rule, &m.work) })
		})
	})
}

func (m *merge) allow(network string, rules, more []Rule) []Rule {
	more, lost := m.unforbidden(network, missingFrom(rules, more))
	m.noteRules(network, NetworkEdit{Allow: lost}, m.overruled())
	room := min(len(more), max(MaxRules-len(rules), 0))
	m.noteRules(network, NetworkEdit{Allow: more[room:]}, fmt.Errorf("%w: more than %d rules in one network", ErrLimit, MaxRules))
	return slices.Concat(rules, more[:room])
}

// reinstate returns a network's rules as if no concurrent change had cleared them,
// since any other edit means that the network is to have rules. A clearing stands once a later edit has built on it.
func (m *merge) reinstate(n Network) []Rule {
	rules := n.Rules
	for i, p := range m.rivals {
		for _, e := range p.Networks {
			if e.Name != n.Name || !e.Open || m.builtOn(i, n.Name) {
				continue
			}
			if n.Open() {
				m.noteRules(n.Name, NetworkEdit{Open: true}, errOverrules)
			}
			if m.mergesExactly() && len(e.Revoke) > 0 && len(e.Keep) == 0 { // before MergeFormat it also took, for good, the rules that overlap those
				m.noteRules(n.Name, NetworkEdit{Open: true}, errForgotten)
			}
			m.work.spend(len(rules) * len(e.Allow))
			since := *m
			since.rivals = m.rivals[i+1:]
			back, _ := since.unforbidden(n.Name, missingFrom(rules, e.Allow))
			rules = slices.Concat(rules, back)
		}
	}
	return rules
}

// builtOn reports whether a network's rules were edited again by a proposer who had seen one of the rivals.
func (m *merge) builtOn(i int, network string) bool {
	earlier := m.rivals[i]
	return m.mergesExactly() && slices.ContainsFunc(m.rivals[i+1:], func(later rival) bool {
		if !editsRules(later.Change, network, func(e *NetworkEdit) bool { return !e.Open }) {
			return false
		}
		return later.Seen > earlier.revision || m.among(earlier.Change, nonces(later.Follows))
	})
}
