package console

import (
	"slices"
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/access"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
	"qmesh/internal/people/words"
)

type rulesView struct {
	Delegations []delegationView `json:"delegations"`
	Networks    []networkView    `json:"networks"`
}

type delegationView struct {
	Name       string    `json:"name"`
	Tags       []string  `json:"tags"`
	Networks   []string  `json:"networks"`
	RemoveOnly bool      `json:"remove_only"`
	Used       int       `json:"used"`
	Uses       int       `json:"uses"`
	Expires    time.Time `json:"expires"`
	Ended      bool      `json:"ended"`
	Stopped    string    `json:"stopped,omitempty"`
}

type networkView struct {
	Name  string     `json:"name"`
	Open  bool       `json:"open"`
	Rules []ruleView `json:"rules"`
}

type ruleView struct {
	Number int    `json:"number"`
	Text   string `json:"text"`
	// Idle means that its times keep it from allowing anything now.
	Idle bool `json:"idle,omitempty"`
}

// viewRules keeps the networks whose names hold some text, and of the others the rules that do or that let one of those in.
func viewRules(p access.Present, waiting signer.Situation, find string) rulesView {
	v, find := p.Dated(), strings.ToLower(strings.TrimSpace(find))
	date, _ := v.Date(p.Now)
	all := rulesView{Networks: []networkView{}, Delegations: lists.Map(v.Roster.Delegations(), func(g roster.Delegation) delegationView {
		return delegationView{g.Name, g.Tags, g.Networks, g.RemoveOnly, g.NextUse(), g.Uses, g.Expires.Time(), g.Expires.PassedBy(date), words.Stopped(waiting, g.Key)}
	})}
	named := lists.Filter(v.Roster.Networks(), func(n roster.Network) bool { return strings.Contains(n.Name, find) })
	for _, n := range v.Roster.Networks() {
		shown, whole := networkView{n.Name, n.Open(), []ruleView{}}, strings.Contains(n.Name, find)
		for i, rule := range n.Rules {
			if text := policy.FormatRule(v.Roster, rule); whole || letsInAny(rule, named) || strings.Contains(strings.ToLower(text), find) {
				shown.Rules = append(shown.Rules, ruleView{i + 1, text, !v.InForce(&rule, p.Now)})
			}
		}
		if whole || len(shown.Rules) > 0 {
			all.Networks = append(all.Networks, shown)
		}
	}
	return all
}

// letsInAny reports whether a rule's pattern stands for one of some networks.
func letsInAny(rule roster.Rule, networks []roster.Network) bool {
	return rule.From.AnyNetwork && slices.ContainsFunc(networks, func(n roster.Network) bool {
		return slices.Contains(rule.Among, n.Name) || rule.Among == nil && !slices.Contains(rule.Except, n.Name)
	})
}
