package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/policy/policyfile"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// A withdrawal takes some rules from every network that the admin named. Whether a network holds one when the change
// lands is not known yet, since what waits may land or be rejected. So the change also names those that seem not to.
type withdrawal struct {
	// expected has the effect of what this admin has approved, and accepted does not.
	expected, accepted *roster.Roster
	// coming holds the rules that waiting changes would add, by network, and opening the networks that they would clear.
	coming  map[string][]roster.Rule
	opening map[string]bool
	// gone holds the rules that recent changes, or this admin's waiting ones, have withdrawn.
	gone  map[string][]roster.Rule
	texts []string
	times policy.TimeReader
}

func newWithdrawal(expected, accepted *roster.Roster, past []roster.Change, waiting []signer.Item, texts []string) withdrawal {
	w := withdrawal{expected, accepted, map[string][]roster.Rule{}, map[string]bool{}, map[string][]roster.Rule{}, texts, typedTime(time.Now())}
	for _, item := range lists.Filter(waiting, func(item signer.Item) bool { return !item.Rejected }) {
		for _, edit := range item.Change().Networks {
			w.coming[edit.Name], w.opening[edit.Name] = append(w.coming[edit.Name], edit.Allow...), w.opening[edit.Name] || edit.Open
		}
		if item.Approved {
			past = append(slices.Clip(past), item.Change())
		}
	}
	for _, c := range past {
		for _, edit := range c.Networks {
			w.gone[edit.Name] = append(w.gone[edit.Name], edit.Revoke...)
		}
	}
	return w
}

// from returns the change. Each rule must be in one of the networks.
func (w withdrawal) from(names []string) (c roster.Change, _ error) {
	for _, text := range w.texts {
		if err := w.checkHeld(names, text); err != nil {
			return c, err
		}
	}
	for _, name := range names {
		edit, err := w.edit(name)
		if err != nil {
			return c, err
		}
		if edit.EditsRules() {
			c.Networks = append(c.Networks, edit)
		}
	}
	return c, nil
}

func (w withdrawal) checkHeld(names []string, text string) (unread error) {
	for _, name := range names {
		network, _ := w.expected.Network(name)
		typed, err := policyfile.NewRuleList(w.expected, network.Rules).Parse(text, w.times)
		if unread = err; err == nil && len(w.candidates(name, typed, network.Rules)) > 0 {
			return nil
		}
	}
	return withNext(misspelt(errors.Join(fmt.Errorf("the network has no rule %.80q", text), unread)), "see 'qmesh rules show'")
}

func (w withdrawal) edit(name string) (none roster.NetworkEdit, _ error) {
	expected, _ := w.expected.Network(name)
	accepted, _ := w.accepted.Network(name)
	known := slices.Concat(expected.Rules, accepted.Rules, w.coming[name])
	var taken, unseen []roster.Rule
	for _, text := range w.texts {
		typed, err := policyfile.NewRuleList(w.expected, known).Parse(text, w.times)
		if err != nil { // it names what only another network's rules do
			continue
		}
		meant := w.candidates(name, typed, expected.Rules)
		if len(meant) > 1 {
			return none, w.errAmbiguous(name, text, meant)
		}
		if meant == nil {
			meant = w.candidates(name, typed, known)
		}
		if taken = append(taken, meant...); meant == nil {
			unseen = append(unseen, typed)
		}
	}
	isTaken := func(rule roster.Rule) bool { return slices.ContainsFunc(taken, rule.Equal) }
	left := slices.DeleteFunc(slices.Clone(expected.Rules), isTaken)
	switch mayBeOpen := expected.Open() || accepted.Open() || w.opening[name]; {
	case taken == nil && (unseen == nil || mayBeOpen): // any withdrawal would close it
		return none, nil
	case expected.Closed:
		return roster.NetworkEdit{Name: name, Revoke: distinct(slices.Concat(taken, unseen))}, nil
	case expected.Open():
		return none, withNext(fmt.Errorf("another change to this rule of %s waits", name), "let that land or reject it, and run this again")
	case len(left) == 0:
		return none, errNoRuleLeft(name)
	case taken == nil: // only a grant that this device has not heard of is to lose
		left = distinct(known)
	}
	return roster.Network{Name: name, Rules: distinct(slices.Concat(left, taken, unseen))}.Edit(left, false), nil
}

func (w withdrawal) errAmbiguous(network, text string, rules []roster.Rule) error {
	shown := lists.Map(rules, func(rule roster.Rule) string { return "'" + policy.FormatRule(w.expected, rule) + "'" })
	return withNext(fmt.Errorf("%s has no rule that is just %.80q, and several that it could mean", network, text),
		"give those that are to go, of %s", strings.Join(shown, " "))
}

// candidates returns those of a network's rules that a typed one names: itself, or failing that, those whose
// pattern stood for fewer networks. A rule that has outlived a wider one is its successor, and is not meant.
func (w withdrawal) candidates(network string, typed roster.Rule, rules []roster.Rule) []roster.Rule {
	if slices.ContainsFunc(rules, typed.Equal) {
		return []roster.Rule{typed}
	}
	return distinct(lists.Filter(rules, func(rule roster.Rule) bool {
		wider := func(gone roster.Rule) bool { return standsFor(typed, gone) && !standsFor(rule, gone) }
		return standsFor(typed, rule) && !slices.ContainsFunc(w.gone[network], wider)
	}))
}

// distinct leaves out repeats, as when a promotion has made two rules alike.
func distinct(rules []roster.Rule) (each []roster.Rule) {
	for _, rule := range rules {
		if !slices.ContainsFunc(each, rule.Equal) {
			each = append(each, rule)
		}
	}
	return each
}
