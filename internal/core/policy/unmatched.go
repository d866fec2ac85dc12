package policy

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Census finds what a side of a rule matches, for the commands that ask that of thousands of rules.
type Census struct {
	r                *roster.Roster
	all              []*roster.Member
	byNetwork, byTag map[string][]*roster.Member
}

// NewCensus reads every member once.
func NewCensus(r *roster.Roster) *Census {
	c := &Census{r, slices.Collect(r.Members()), map[string][]*roster.Member{}, map[string][]*roster.Member{}}
	for _, m := range c.all {
		for _, network := range m.Networks {
			c.byNetwork[network] = append(c.byNetwork[network], m)
		}
		for _, tag := range m.Tags {
			c.byTag[tag] = append(c.byTag[tag], m)
		}
	}
	return c
}

// In returns a network's members.
func (c *Census) In(network string) []*roster.Member { return c.byNetwork[network] }

// candidates returns some members, among which are all that a side of a rule of a network matches.
func (c *Census) candidates(network string, s roster.Selector) []*roster.Member {
	switch m, member := c.r.Member(s.Device); {
	case member:
		return []*roster.Member{m}
	case s.Device != wire.Key{}:
		return nil
	case !s.AnyNetwork:
		return c.byNetwork[cmp.Or(s.Network, network)]
	case s.Tag != "":
		return c.byTag[s.Tag]
	case s.Subnet.IsValid():
		return c.r.Routers()
	}
	return c.all
}

// Unmatched says why a rule of a network matches no traffic, or returns "" if each of its sides matches something.
func (c *Census) Unmatched(network string, rule roster.Rule) string {
	return cmp.Or(c.unmatchedSide(network, rule.From), c.unmatchedSide(network, rule.To), c.unmatchedAmong(network, &rule, "source"))
}

// unmatchedAmong says if a rule's list of networks leaves out all that its source matches.
func (c *Census) unmatchedAmong(network string, rule *roster.Rule, side string) string {
	letIn := func(m *roster.Member) bool { return LetsIn(rule, network, m) }
	if len(rule.Except)+len(rule.Among) > 0 && !slices.ContainsFunc(c.candidates(network, rule.From), letIn) {
		return "every " + side + " is in a network that is left out"
	}
	return ""
}

// UnmatchedTag is Unmatched for a tag by itself.
func (c *Census) UnmatchedTag(tag string) string {
	return c.unmatchedSide("", roster.Selector{AnyNetwork: true, Tag: tag})
}

// unmatchedSide names the one condition that no device in any network meets, or else all of them together.
func (c *Census) unmatchedSide(network string, s roster.Selector) string {
	r := c.r
	matches := func(s roster.Selector) bool {
		return slices.ContainsFunc(c.candidates(network, s), func(m *roster.Member) bool { return Selects(s, network, m) })
	}
	_, member := r.Member(s.Device)
	switch {
	case matches(s):
		return ""
	case s.Tag != "" && !matches(roster.Selector{AnyNetwork: true, Tag: s.Tag}):
		return "no device has the tag " + s.Tag
	case s.Device != (wire.Key{}) && !member:
		return fmt.Sprintf("%s (key %s) is not a member", cmp.Or(r.Name(s.Device), "its device"), s.Device.Short())
	case s.Subnet.IsValid() && !matches(roster.Selector{AnyNetwork: true, Subnet: s.Subnet}):
		return "no device routes " + s.Subnet.String()
	case s.AnyNetwork:
		return "nothing in any network is " + formatSelector(r, roster.Rule{From: s})
	}
	network, s.Network = cmp.Or(s.Network, network), ""
	if s == (roster.Selector{}) {
		return network + " has no members"
	}
	return fmt.Sprintf("nothing in %s is %s", network, formatSelector(r, roster.Rule{From: s}))
}
