package signer

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// A ruleIndex finds the rules that may concern a member, so that previewing thousands of devices does not walk every rule for each.
type ruleIndex struct {
	networks []roster.Network
	// sources holds each rule under what its source asks of a member, and own each network's place.
	sources map[source][]rulePlace
	own     map[string]int
}

// A source is part of a rule's From. An empty field asks nothing.
type source struct {
	network, tag string
	device       wire.Key
}

// A rulePlace is a network's index and a rule's, or openNetwork in place of that.
type rulePlace struct{ network, rule int }

const openNetwork = -1

func newRuleIndex(r *roster.Roster) ruleIndex {
	x := ruleIndex{r.Networks(), map[source][]rulePlace{}, map[string]int{}}
	for i, n := range x.networks {
		x.own[n.Name] = i
		for j, rule := range n.Rules {
			from := source{cmp.Or(rule.From.Network, n.Name), rule.From.Tag, rule.From.Device}
			if rule.From.AnyNetwork {
				from.network = ""
			}
			x.sources[from] = append(x.sources[from], rulePlace{i, j})
		}
	}
	return x
}

// near returns, in order, the rules of a member's networks and those whose source it may be.
func (x ruleIndex) near(m *roster.Member) (places []rulePlace) {
	for _, network := range append([]string{""}, m.Networks...) {
		for _, tag := range append([]string{""}, m.Tags...) {
			places = slices.Concat(places, x.sources[source{network, tag, wire.Key{}}], x.sources[source{network, tag, m.Key}])
		}
		if i, known := x.own[network]; known {
			if x.networks[i].Open() {
				places = append(places, rulePlace{i, openNetwork})
			}
			for j := range x.networks[i].Rules {
				places = append(places, rulePlace{i, j})
			}
		}
	}
	lists.Sort(places, func(a, b rulePlace) int { return cmp.Or(a.network-b.network, a.rule-b.rule) })
	return slices.Compact(places)
}

// parts lists the access that a member has or gives.
func (p *previewer) parts(r *roster.Roster, key wire.Key) (all []string) {
	m, ok := r.Member(key)
	if !ok {
		return nil
	}
	x := p.index(r)
	for _, at := range x.near(m) {
		n := &x.networks[at.network]
		if at.rule == openNetwork {
			all = append(all, "free access to and from every member of "+n.Name)
			for _, route := range m.Routes {
				all = append(all, fmt.Sprintf("a way for %s to be reached by every member of %s", route, n.Name))
			}
			continue
		}
		rule := n.Rules[at.rule]
		if policy.LetsIn(&rule, n.Name, m) {
			all = append(all, fmt.Sprintf("a way into %s: %s", n.Name, policy.FormatRule(r, rule)))
		}
		if policy.Selects(rule.To, n.Name, m) {
			all = append(all, fmt.Sprintf("a way to be reached in %s: %s", n.Name, policy.FormatRule(r, rule)))
		}
	}
	return all
}

func (p *previewer) index(r *roster.Roster) ruleIndex {
	if p.indexes == nil {
		p.indexes = map[*roster.Roster]ruleIndex{}
	}
	if _, made := p.indexes[r]; !made {
		p.indexes[r] = newRuleIndex(r)
	}
	return p.indexes[r]
}
