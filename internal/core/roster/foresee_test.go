package roster_test

import (
	"testing"

	"qmesh/internal/core/roster"
)

func TestToolsRefuseExactlyWhatALogWouldMisapply(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		for name, c := range hardCases(t, format) {
			if after, err := c.r.Foresee(c.change); c.holds(after) != (err == nil) {
				t.Errorf("in format %d, %s holds: %v, and the tools say %v", format, name, c.holds(after), err)
			}
		}
	}
}

func TestToolsRefuseAWithdrawalThatAForgottenClearingWouldTurnIntoAClosing(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		r := pairedCoop(t, format)
		rules := parseRules(t, r, "any -> any icmp", "any -> any tcp/22")
		r = apply(t, r, roster.Change{Networks: []roster.NetworkEdit{{Name: "d", Allow: rules}}})
		editing := func(e roster.NetworkEdit) roster.Change {
			e.Name = "d"
			return roster.Change{Seen: r.Revision(), Networks: []roster.NetworkEdit{e}}
		}
		cleared := inTurn(r, editing(roster.NetworkEdit{Open: true}), bulkEdit(r))
		after, err := cleared.Foresee(editing(roster.NetworkEdit{Keep: rules[:1], Revoke: rules[1:]}))
		if n, _ := after.Network("d"); n.Closed && err == nil {
			t.Errorf("in format %d the network closes, and the tools allow it", format)
		}
	}
}
