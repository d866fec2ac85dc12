package roster

import (
	"cmp"
	"net/netip"
	"slices"
)

// Equal reports whether two rules are written alike.
func (r Rule) Equal(o Rule) bool {
	sameService := r.Proto == o.Proto && slices.Equal(r.Ports, o.Ports)
	return sameService && r.From == o.From && r.To == o.To && r.sameScope(o)
}

// in returns the rule as one of a network, with the network that it lets in spelt out.
func (r Rule) in(network string) Rule {
	if len(r.Among) == 1 {
		r.From.AnyNetwork, r.From.Network, r.Among = false, r.Among[0], nil
	}
	if !r.From.AnyNetwork {
		r.From.Network = cmp.Or(r.From.Network, network)
	}
	return r
}

// shared returns the rule for the traffic that two rules both allow, if there is any.
// Two different tags, devices or networks count as having nothing in common.
func (r Rule) shared(o Rule) (both Rule, ok bool) {
	var from, to bool
	if both.Proto, ok = narrower(r.Proto, o.Proto); !ok {
		return both, false
	}
	both.From, from = r.From.shared(o.From)
	both.To, to = r.To.shared(o.To)
	switch {
	case !from || !to || !both.narrowScope(&r, &o):
		return both, false
	case len(r.Ports) == 0 || len(o.Ports) == 0:
		both.Ports = slices.Concat(r.Ports, o.Ports)
		return both, true
	}
	for _, p := range r.Ports {
		for _, q := range o.Ports {
			if first, last := max(p.First, q.First), min(p.Last, q.Last); first <= last {
				both.Ports = append(both.Ports, PortRange{First: first, Last: last})
			}
		}
	}
	return both, len(both.Ports) > 0
}

func (s Selector) shared(o Selector) (both Selector, ok bool) {
	var network, tag, device bool
	both.Network, network = narrower(s.Network, o.Network)
	both.AnyNetwork = s.AnyNetwork && o.AnyNetwork
	both.Tag, tag = narrower(s.Tag, o.Tag)
	both.Device, device = narrower(s.Device, o.Device)
	if both.Subnet = s.Subnet; o.Subnet.Bits() > s.Subnet.Bits() {
		both.Subnet = o.Subnet
	}
	hosts := s.Subnet == o.Subnet || s.Subnet.Overlaps(o.Subnet)
	return both, network && tag && device && hosts
}

// narrower combines two conditions, of which the zero value matches everything.
func narrower[T comparable](a, b T) (T, bool) {
	both := cmp.Or(a, b)
	return both, cmp.Or(b, a) == both
}

// within reports whether o allows all that r does.
func (r Rule) within(o Rule) bool {
	if cmp.Or(o.Proto, r.Proto) != r.Proto || !r.From.within(o.From) || !r.To.within(o.To) || !r.scopeWithin(o) {
		return false
	}
	beyond := func(p PortRange) bool {
		return !slices.ContainsFunc(o.Ports, func(q PortRange) bool { return q.First <= p.First && p.Last <= q.Last })
	}
	return len(o.Ports) == 0 || len(r.Ports) > 0 && !slices.ContainsFunc(r.Ports, beyond)
}

func (s Selector) within(o Selector) bool {
	both, ok := s.shared(o)
	return ok && both == s
}

// Covers returns one of the network's rules that allows all that another rule does.
func (n Network) Covers(rule Rule) (Rule, bool) {
	for _, o := range n.Rules {
		if rule.in(n.Name).within(o.in(n.Name)) {
			return o, true
		}
	}
	return Rule{}, false
}

// freely holds the rules that together say what an open network allows.
var freely = func() (rules []Rule) {
	ends := []Selector{{}, {Subnet: netip.MustParsePrefix("0.0.0.0/0")}}
	for _, from := range ends {
		for _, to := range ends {
			rules = append(rules, Rule{From: from, To: to})
		}
	}
	return rules
}()

func missingFrom(have, rules []Rule) []Rule {
	return slices.DeleteFunc(slices.Clone(rules), func(r Rule) bool { return slices.ContainsFunc(have, r.Equal) })
}

// Edit returns the edit that gives the network some rules in place of its own, as the difference.
// With only, what an open network allows besides counts as taken away. No rules at all open the network.
func (n Network) Edit(rules []Rule, only bool) NetworkEdit {
	e := NetworkEdit{Name: n.Name, Allow: missingFrom(n.Rules, rules), Revoke: missingFrom(rules, n.Rules), Only: only && n.Open()}
	if len(rules) == 0 { // which takes nothing from its own members, unless a rule for every network has that in common with theirs
		others := NetworkEdit{Name: n.Name, Revoke: slices.DeleteFunc(slices.Clone(e.Revoke), n.admitsOwn)}
		e.Revoke = slices.DeleteFunc(e.Revoke, func(r Rule) bool { return n.admitsOwn(r) && !others.forbids(r, new(editBudget)) })
		e.Open, e.Only = true, false
	}
	e.Keep = slices.DeleteFunc(missingFrom(e.Allow, rules), func(r Rule) bool {
		return !slices.ContainsFunc(e.Revoke, func(gone Rule) bool {
			_, ok := r.in(n.Name).shared(gone.in(n.Name))
			return ok
		})
	})
	return e
}

// admitsOwn reports whether a rule lets in only members of the network itself.
func (n Network) admitsOwn(r Rule) bool { return r.in(n.Name).From.Network == n.Name }

// EditsRules reports whether the edit changes rules by their difference.
func (e *NetworkEdit) EditsRules() bool { return len(e.Allow)+len(e.Revoke) > 0 || e.Open || e.Only }

// TakesFrom reports whether the edit took away some of what a rule would allow.
func (e *NetworkEdit) TakesFrom(rule Rule) bool { return e.forbids(rule, new(editBudget)) }

// forbids reports whether a rule allows some of what a precedent took away.
// Once the work is spent, it says so of every rule.
func (e *NetworkEdit) forbids(rule Rule, work *budget) bool {
	if work.spend(len(e.Revoke)) || slices.ContainsFunc(e.Revoke, rule.Equal) {
		return true
	}
	taken := e.Revoke
	if e.Only {
		taken = slices.Concat(taken, freely)
	}
	return slices.ContainsFunc(taken, func(gone Rule) bool {
		if work.spend(len(rule.Ports)*len(gone.Ports) + rule.scopeSize() + gone.scopeSize()) {
			return true
		}
		both, ok := rule.in(e.Name).shared(gone.in(e.Name))
		covers := func(kept Rule) bool {
			return !work.spend(1+len(both.Ports)*len(kept.Ports)+(1+both.scopeSize())*len(kept.Except)+len(both.Among)) && both.within(kept.in(e.Name))
		}
		return ok && !slices.ContainsFunc(e.Keep, covers)
	})
}
