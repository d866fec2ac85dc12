package signer

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// previewed is how many devices or rules a preview names in one place.
const previewed = 10

// Preview says how access would differ if c landed after r, beyond what
// Describe says, and where c would not do as it says. It also returns the roster after c.
func Preview(r *roster.Roster, c roster.Change) (lines []string, after *roster.Roster) {
	return PreviewIn(r.Authority(), r, c)
}

// PreviewIn is Preview for a change that follows others in an entry, which judges sign.
func PreviewIn(judges *roster.Authority, r *roster.Roster, c roster.Change) (lines []string, after *roster.Roster) {
	after, problems := r.Continue(judges, c)
	p := previewer{before: r, after: after, census: sync.OnceValue(func() *policy.Census { return policy.NewCensus(after) })}
	p.successors(c)
	c = *r.Forward(&c)
	p.networks(c.Networks)
	p.unmatched(c)
	previewEach(&p, c.Remove, p.removal)
	if c.Replacing() {
		previewEach(&p, c.EachReplacement(), func(one roster.Change) { p.replacement(one.Add[0]) })
		problems = slices.DeleteFunc(problems, removedTwice)
		if err := strandedRoutes(r, after, &c); err != nil {
			problems = append(problems, err)
		}
	}
	if err := foreignAlias(r, after, &c); err != nil {
		problems = append(problems, err)
	}
	previewEach(&p, c.Add, func(m roster.Member) { p.member(m.Key) })
	previewEach(&p, c.Edit, func(e roster.MemberEdit) { p.member(e.Key) })
	p.redials(c.Edit)
	p.newNetworks(c)
	p.subnets()
	p.hubs(c)
	if a := after.Authority(); c.TouchesAdmins() && !judges.SameAdmins(r.Authority()) {
		p.say("in one entry with the other changes of admins, a change then needs %d of %d", a.K, len(a.Admins))
	}
	for _, problem := range problems[:min(len(problems), previewed)] {
		for _, line := range problemLines(after, problem) {
			p.say("WARNING: %s", line)
		}
	}
	if len(problems) > previewed {
		p.say("WARNING: %d more parts would not be done as written", len(problems)-previewed)
	}
	return p.lines, after
}

// problemLines puts in words a problem that Apply returned.
func problemLines(r *roster.Roster, problem error) (lines []string) {
	if reason := wire.Reason(problem); reason != roster.ErrOverruled && reason != roster.ErrOverrules {
		return []string{problem.Error()}
	}
	for _, line := range DescribeNote(r, roster.Notes([]error{problem})[0]) {
		lines = append(lines, line.Text)
	}
	return lines
}

type previewer struct {
	before, after *roster.Roster
	lines         []string
	// census is of after.
	census func() *policy.Census
	// indexes holds the rules of each roster that parts has been asked about.
	indexes map[*roster.Roster]ruleIndex
}

func (p *previewer) say(format string, args ...any) {
	p.lines = append(p.lines, fmt.Sprintf(format, args...))
}

// previewEach stops saying once a screen is full, and counts the rest.
func previewEach[T any](p *previewer, parts []T, preview func(T)) {
	const screen = 4 * previewed
	for i, part := range parts {
		if len(p.lines) >= screen {
			p.say("and likewise for %d more devices", len(parts)-i)
			return
		}
		preview(part)
	}
}

func some(names []string) string {
	slices.Sort(names)
	return lists.Few(names, previewed)
}

// networks comes first. If it has more than a screen to say, it keeps the warnings in preference.
func (p *previewer) networks(edits []roster.NetworkEdit) {
	for _, edit := range edits {
		p.network(edit.Name)
		p.reinstated(edit)
	}
	const screen = 4 * previewed
	if more := len(p.lines) - screen; more > 0 && len(edits) > 1 {
		warnings := lists.Filter(p.lines, func(line string) bool { return strings.HasPrefix(line, "WARNING") })
		p.lines = append(warnings, lists.Without(p.lines, warnings)...)[:screen]
		p.say("and %d more such lines, of which %d are warnings", more, max(len(warnings)-screen, 0))
	}
	if len(edits) > 1 {
		p.shutTogether(edits)
	}
}

// shutTogether puts first, and never shortens, the list of open networks whose members a change of many would cut off from each other.
func (p *previewer) shutTogether(edits []roster.NetworkEdit) {
	var shut []string
	var members int
	for _, edit := range edits {
		was, _ := p.before.Network(edit.Name)
		now, _ := p.after.Network(edit.Name)
		if _, free := now.Covers(roster.Rule{}); !was.Open() || now.Open() || free {
			continue
		}
		if n := len(p.census().In(edit.Name)); n > 0 {
			shut, members = append(shut, edit.Name), members+n
		}
	}
	if len(shut) > 1 {
		p.lines = slices.Insert(p.lines, 0, fmt.Sprintf("WARNING: this SHUTS %d networks that have no rules now. Their %d members then reach only what these rules allow: %s. "+
			"To keep their access, reject this, and first add 'any -> any any' and a rule for each routed subnet", len(shut), members, strings.Join(shut, ", ")))
	}
}

// leftOut names the members of the networks that a new rule leaves out, whom it lets in all the same.
func (p *previewer) leftOut(network string, rule roster.Rule) {
	for _, except := range policy.LeftOut(p.after, rule) {
		var names []string
		for _, m := range p.census().In(except) {
			if policy.LetsIn(&rule, network, m) {
				names = append(names, m.Name)
			}
		}
		if names != nil {
			p.say("WARNING: these members of %s still get into %s, because they are in another network too: %s", except, network, some(names))
		}
	}
}

// pattern says once what a new rule's pattern stands for, however many networks get that rule.
func (p *previewer) pattern(network string, rule roster.Rule) {
	line := fmt.Sprintf("network:%s lets in members of these %d networks, and of none that is added later: %s", rule.Pattern, len(rule.Among), lists.Few(rule.Among, previewed))
	if unknown := lists.Filter(rule.Among, func(name string) bool { _, ok := p.after.Network(name); return !ok }); unknown != nil {
		line = fmt.Sprintf("WARNING: network:%s also lets in networks that do not exist yet: %s", rule.Pattern, some(unknown))
	}
	if !slices.Contains(p.lines, line) {
		p.say("%s", line)
	}
	p.leftOut(network, rule)
}

func (p *previewer) network(name string) {
	was, _ := p.before.Network(name)
	now, _ := p.after.Network(name)
	for _, rule := range was.Rules {
		if wider, ok := now.Covers(rule); ok && !slices.ContainsFunc(now.Rules, rule.Equal) {
			p.say("%s stays allowed, by the rule %s", policy.FormatRule(p.before, rule), policy.FormatRule(p.after, wider))
		}
	}
	for _, rule := range now.Rules {
		if rule.From.AnyNetwork && len(rule.Except)+len(rule.Among) == 0 && !slices.ContainsFunc(was.Rules, rule.Equal) {
			p.say("network:* lets in members of all %d networks, and of every network that is added later", p.after.NetworkCount())
			break
		}
	}
	for _, rule := range now.Rules {
		if len(rule.Except) > 0 && !slices.ContainsFunc(was.Rules, rule.Equal) {
			p.say("network:* lets in members of every network but %s, those that are added later too", list(rule.Except))
			p.leftOut(name, rule)
		}
		if rule.Pattern != "" && !slices.ContainsFunc(was.Rules, rule.Equal) {
			p.pattern(name, rule)
		}
	}
	if now.Open() || slices.EqualFunc(was.Rules, now.Rules, roster.Rule.Equal) && was.Closed == now.Closed {
		return
	}
	var members int
	var unreachable []string
	for _, m := range p.census().In(name) {
		if members++; admits(was, m) && !admits(now, m) {
			unreachable = append(unreachable, m.Name)
		}
	}
	if _, free := now.Covers(roster.Rule{}); was.Open() && members > 0 && !free {
		ping := ", ping included"
		if slices.ContainsFunc(now.Rules, func(rule roster.Rule) bool { return rule.Proto == policy.ICMP }) {
			ping = ""
		}
		p.say("WARNING: %s has no rules now, so its %d members reach each other freely. This blocks all other traffic between them%s", name, members, ping)
	}
	if unreachable != nil {
		p.say("no rule of %s then lets anything reach %s", name, some(unreachable))
	}
	p.subnetsShut(was, now)
}

// subnetsShut names the routed subnets that a network's first rules stop its members from reaching freely.
func (p *previewer) subnetsShut(was, now roster.Network) {
	if !was.Open() {
		return
	}
	var shut []string
	for _, m := range p.census().In(now.Name) {
		for _, route := range m.Routes {
			if _, free := now.Covers(roster.Rule{To: roster.Selector{Device: m.Key, Subnet: route}}); !free {
				shut = append(shut, fmt.Sprintf("%s behind %s", route, m.Name))
			}
		}
	}
	if shut != nil {
		p.say("WARNING: 'any' matches no routed machine, so this blocks the members of %s from these subnets, except as a rule that names one allows: %s", now.Name, some(shut))
	}
}

// reinstated names the rules that an edit brings back, because they were cleared while it waited.
func (p *previewer) reinstated(edit roster.NetworkEdit) {
	if !edit.EditsRules() {
		return
	}
	was, _ := p.before.Network(edit.Name)
	now, _ := p.after.Network(edit.Name)
	for _, rule := range now.Rules {
		if !slices.ContainsFunc(was.Rules, rule.Equal) && !slices.ContainsFunc(edit.Allow, rule.Equal) {
			p.say("WARNING: the rules of %s were cleared while this waited, and it brings back: %s", edit.Name, policy.FormatRule(p.after, rule))
		}
	}
}

func admits(n roster.Network, m *roster.Member) bool {
	return n.Open() || slices.ContainsFunc(n.Rules, func(rule roster.Rule) bool { return policy.Selects(rule.To, n.Name, m) })
}

func (p *previewer) removal(key wire.Key) {
	m, ok := p.before.Member(key)
	if !ok {
		return
	}
	owner := ""
	if m.Owner != "" {
		owner = fmt.Sprintf(", owned by %q", m.Owner)
	}
	p.say("%s is %s in %s%s", m.Name, m.Addr, some(slices.Clone(m.Networks)), owner)
	if phones := p.phones(key); phones != "" {
		p.say("WARNING: the phones behind %s lose all access until they are moved: %s", m.Name, phones)
	}
	place, _ := p.after.Place(key)
	if heir, ok := p.after.Member(place.Promoted); ok {
		p.say("its standby, %s, takes over its routes and phones", heir.Name)
	} else if len(m.Routes) > 0 && place.Successor == (wire.Key{}) {
		p.say("WARNING: the routes through %s end: %s, which stay closed until they are reassigned or released", m.Name, list(m.Routes))
	}
	if p.before.Authority().IsVoucher(key) {
		p.say("WARNING: %s is one of the %d vouchers", m.Name, len(p.before.Authority().Vouchers))
	}
}

func (p *previewer) replacement(added roster.Member) {
	m, ok := p.after.Member(added.Key)
	if !ok {
		return
	}
	p.say("%s gets a new address, and is in %s", m.Name, some(slices.Clone(m.Networks)))
	if m.Owner != added.Owner {
		p.say("%s is owned by %q", m.Name, m.Owner)
	}
	if len(m.Tags) > 0 {
		p.say("%s is tagged %s", m.Name, list(m.Tags))
	}
	if len(m.Routes) > 0 {
		p.say("%s routes %s", m.Name, list(m.Routes))
	}
	if m.Expires != 0 {
		p.say("the access of %s ends on %s", m.Name, m.Expires)
	}
	if phones := p.phones(m.Key); phones != "" {
		p.say("these phones move behind %s, which needs 'qmesh phone restore', or else each needs the settings from 'qmesh phone show': %s", m.Name, phones)
	}
}

func (p *previewer) phones(gateway wire.Key) string {
	var names []string
	for _, phone := range p.after.Phones(gateway) {
		names = append(names, phone.Name)
	}
	return some(names)
}

// member says which open networks and which rules a device starts or ceases to have a part in.
func (p *previewer) member(key wire.Key) {
	_, paired := p.after.Standby(key)
	if m, ok := p.after.Member(key); ok && !paired && m.Expires != 0 && len(m.Routes)+len(p.after.Phones(key)) > 0 {
		p.say("WARNING: the subnets and phones behind %s lose their access with it, on %s", m.Name, m.Expires)
	}
	was, now := p.parts(p.before, key), p.parts(p.after, key)
	p.sayParts(p.after.Label(key)+" gains", lists.Without(now, was))
	p.sayParts(p.after.Label(key)+" loses", lists.Without(was, now))
}

func (p *previewer) sayParts(start string, parts []string) {
	for _, part := range parts[:min(len(parts), previewed)] {
		p.say("%s %s", start, part)
	}
	if len(parts) > previewed {
		p.say("%s %d more kinds of access", start, len(parts)-previewed)
	}
}
