package console

import (
	"strings"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/access"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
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

// viewRules keeps the networks whose names hold some text, and of the others the rules that do.
func viewRules(p access.Present, find string) rulesView {
	v, find := p.Dated(), strings.ToLower(strings.TrimSpace(find))
	date, _ := v.Date(p.Now)
	all := rulesView{Networks: []networkView{}, Delegations: lists.Map(v.Roster.Delegations(), func(g roster.Delegation) delegationView {
		return delegationView{g.Name, g.Tags, g.Networks, g.RemoveOnly, g.NextUse(), g.Uses, g.Expires.Time(), g.Expires.PassedBy(date)}
	})}
	for _, n := range v.Roster.Networks() {
		shown, whole := networkView{n.Name, n.Open(), []ruleView{}}, strings.Contains(n.Name, find)
		for i, rule := range n.Rules {
			if text := policy.FormatRule(v.Roster, rule); whole || strings.Contains(strings.ToLower(text), find) {
				shown.Rules = append(shown.Rules, ruleView{i + 1, text, !v.InForce(&rule, p.Now)})
			}
		}
		if whole || len(shown.Rules) > 0 {
			all.Networks = append(all.Networks, shown)
		}
	}
	return all
}
