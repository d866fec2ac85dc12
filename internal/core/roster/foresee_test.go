package roster_test

import (
	"slices"
	"testing"

	"qmesh/internal/core/roster"
)

func TestToolsRefuseExactlyWhatALogWouldMisapply(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		for name, c := range hardCases(t, format) {
			if f, err := c.r.Forecast().Then(c.change); c.holds(f.After) != (err == nil) {
				t.Errorf("in format %d, %s holds: %v, and the tools say %v", format, name, c.holds(f.After), err)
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
		f, err := cleared.Forecast().Then(editing(roster.NetworkEdit{Keep: rules[:1], Revoke: rules[1:]}))
		if n, _ := f.After.Network("d"); n.Closed && err == nil {
			t.Errorf("in format %d the network closes, and the tools allow it", format)
		}
	}
}

func TestToolsRefuseWhatOneEntryWouldHaveNoBudgetFor(t *testing.T) {
	t.Parallel()
	for _, format := range []uint64{4, roster.MergeFormat} {
		r := pairedCoop(t, format)
		untag, tag := editing(r, "bystander", roster.MemberEdit{Untag: slices.Repeat([]string{"x"}, 16000)}), editing(r, "bystander", roster.MemberEdit{Tag: slices.Repeat([]string{"y"}, 1500)})
		changes := []roster.Change{untag, tag, tag, tag, editing(r, "laptop", roster.MemberEdit{Expires: 1 << 32})}
		f := r.Forecast()
		for i, c := range changes {
			var err error
			f, err = f.Then(c)
			_, problems := r.Apply(changes[:i+1]...)
			spoilt := slices.ContainsFunc(roster.Notes(problems), func(n roster.Note) bool { return n.Change == i })
			if spoilt != (err != nil) || spoilt != (i == 3 || i == 4 && format == 4) {
				t.Errorf("in format %d, an entry of %d changes has %d problems, and the tools say %v", format, i+1, len(problems), err)
			}
		}
	}
}

func TestAWaitingEditBringsBackNoRuleThatWasClearedAndNotAddedAgain(t *testing.T) {
	for _, format := range []uint64{4, roster.MergeFormat} {
		r := pairedCoop(t, format)
		rules := parseRules(t, r, "any -> any icmp", "tag:vendor -> any tcp/22", "any -> any tcp/443")
		editing := func(e roster.NetworkEdit) roster.Change {
			e.Name = "d"
			return roster.Change{Seen: r.Revision(), Networks: []roster.NetworkEdit{e}}
		}
		r = apply(t, r, editing(roster.NetworkEdit{Allow: rules[:2]}))
		waiting := editing(roster.NetworkEdit{Allow: rules[2:]})
		r = apply(t, r, editing(roster.NetworkEdit{Open: true}))
		r = apply(t, r, editing(roster.NetworkEdit{Allow: rules[:1]}))
		f, err := r.Forecast().Then(waiting)
		n, _ := f.After.Network("d")
		right := slices.EqualFunc(n.Rules, []roster.Rule{rules[0], rules[2]}, roster.Rule.Equal)
		if right != (format == roster.MergeFormat) || right != (err == nil) {
			t.Errorf("in format %d there are %d rules, and the tools say %v", format, len(n.Rules), err)
		}
	}
}
