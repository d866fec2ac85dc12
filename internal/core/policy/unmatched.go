package policy

import (
	"cmp"
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// Unmatched says why a rule of a network matches no traffic, or returns "" if each of its sides matches something.
func Unmatched(r *roster.Roster, network string, rule roster.Rule) string {
	return cmp.Or(unmatchedSide(r, network, rule.From), unmatchedSide(r, network, rule.To))
}

// UnmatchedTag is Unmatched for a tag by itself.
func UnmatchedTag(r *roster.Roster, tag string) string {
	return unmatchedSide(r, "", roster.Selector{AnyNetwork: true, Tag: tag})
}

// unmatchedSide names the one condition that no device in any network meets, or else all of them together.
func unmatchedSide(r *roster.Roster, network string, s roster.Selector) string {
	matches := func(s roster.Selector) bool {
		for m := range r.Members() {
			if Selects(s, network, m) {
				return true
			}
		}
		return false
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
		return "nothing in any network is " + formatSelector(r, s)
	}
	network, s.Network = cmp.Or(s.Network, network), ""
	if s == (roster.Selector{}) {
		return network + " has no members"
	}
	return fmt.Sprintf("nothing in %s is %s", network, formatSelector(r, s))
}
