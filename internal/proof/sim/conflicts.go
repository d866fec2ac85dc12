package sim

import (
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer"
)

// The admins quarrel over two tags of the device that is never stolen, and two rules of its network.
var (
	disputedTags  = []string{"x", "y"}
	disputedRules = []roster.Rule{{Proto: 1}, {Proto: 17}}
)

func (w *world) disputed() *roster.Member { return &w.parts[w.Vouchers].member }

// disputes returns whether a roster grants each thing that is quarrelled over.
func (w *world) disputes(r *roster.Roster) map[string]bool {
	m, _ := r.Place(w.disputed().Key) // which outlasts a cheat's removal of it
	network, _ := r.Network(m.Networks[0])
	all := map[string]bool{}
	for _, tag := range disputedTags {
		all[tag] = slices.Contains(m.Tags, tag)
	}
	for _, rule := range disputedRules {
		all[fmt.Sprint(rule.Proto)] = slices.ContainsFunc(network.Rules, rule.Equal)
	}
	return all
}

// quarrel has a few admins each reverse one thing, as they see it at their desks.
func (w *world) quarrel() {
	tag, rule, overRule := pick(w.rng, disputedTags...), pick(w.rng, disputedRules...), w.chance(0.5)
	for range 1 + w.rng.IntN(3) {
		a, at := w.anyAdmin()
		if a == nil {
			return
		}
		_ = a.sit(at, func(s *signer.Session) signer.Options {
			if w.chance(0.5) {
				a.approveAll(s)
			}
			granted := w.disputes(s.Roster())
			edit, network := roster.MemberEdit{Key: w.disputed().Key}, roster.NetworkEdit{Name: w.disputed().Networks[0]}
			c := roster.Change{Edit: []roster.MemberEdit{edit}}
			switch {
			case overRule && granted[fmt.Sprint(rule.Proto)]:
				network.Revoke = []roster.Rule{rule}
			case overRule:
				network.Allow = []roster.Rule{rule}
			case granted[tag]:
				c.Edit[0].Untag = []string{tag}
			default:
				c.Edit[0].Tag = []string{tag}
			}
			if overRule {
				c = roster.Change{Networks: []roster.NetworkEdit{network}}
			}
			a.want(s, signer.Proposal{Change: c})
			return signer.Options{}
		})
	}
}

// stances returns the disputed things that a change grants, and those that it takes away.
func stances(c *roster.Change) (grants, takes []string) {
	for _, e := range c.Edit {
		grants, takes = append(grants, e.Tag...), append(takes, e.Untag...)
	}
	for _, e := range c.Networks {
		for _, rule := range e.Allow {
			grants = append(grants, fmt.Sprint(rule.Proto))
		}
		for _, rule := range e.Revoke {
			takes = append(takes, fmt.Sprint(rule.Proto))
		}
	}
	return grants, takes
}

// checkMerges checks that after a newly accepted entry, a thing is granted exactly if some
// grant was proposed with every withdrawal of it accepted, or named as saved. It goes by positions, as the roster does not.
func (o *oracle) checkMerges(e *entry) {
	if o.granted == nil {
		o.granted, o.taken = map[string]bool{}, map[string][]chain.Ref{}
	}
	for i := range e.Changes {
		grants, takes := stances(&e.Changes[i])
		for _, thing := range takes {
			o.granted[thing], o.taken[thing] = false, append(o.taken[thing], chain.Ref{Position: e.Header.Position, Hash: e.IDs[i]})
		}
		unseen := func(w chain.Ref) bool {
			return w.Position > e.Changes[i].Base && !slices.Contains(e.Changes[i].Follows, w.Hash)
		}
		for _, thing := range grants {
			if !slices.ContainsFunc(o.taken[thing], unseen) {
				o.granted[thing] = true
			} else {
				o.w.seen["overruled grants"]++
			}
		}
	}
	has := o.w.disputes(e.roster)
	for _, thing := range slices.Sorted(maps.Keys(has)) {
		if has[thing] != o.granted[thing] {
			o.w.fail(Merged, "after %s, %s is granted: %v", e.name, thing, has[thing])
		}
	}
}

// Merged promises that concurrent changes all take effect, but for grants of what one of them took away.
const Merged Promise = "merged"
