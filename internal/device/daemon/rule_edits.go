package daemon

import (
	"slices"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/replica"
	"qmesh/internal/core/roster"
	"qmesh/internal/device/api"
)

// ruleHistory is how many entries exportRuleEdits looks back over. Every device that has followed them holds that many.
const ruleHistory = 1024

// exportRuleEdits returns what api.RuleEdits describes. It reads the entries beside the replica.
func (d *Daemon) exportRuleEdits() ([]byte, error) {
	var head uint64
	archive, err := ask(d, func(r *replica.Replica, _ clock.Time) (*chain.Archive, error) {
		l := r.Ledger()
		if l.Empty() {
			return nil, errNotAdmitted
		}
		head = l.Head().Header.Position
		return l.Archive(d.db), l.Err()
	})
	if err != nil {
		return nil, err
	}
	var past api.PastRules
	for position := head; position > head-min(head, ruleHistory); position-- {
		record, held := archive.Record(position)
		if !held {
			past.Lacks = position
			break
		}
		body, _ := record.Entry.Open() // a ledger holds no entry that does not open
		cancelled := roster.Cancelled(body.Changes)
		for i, c := range slices.Backward(body.Changes) {
			if c.FromPolicy {
				c.Networks = whatWasDone(c.Networks, lists.Filter(body.Notes, func(n roster.Note) bool { return n.Change == i }))
			}
			if edits := lists.Filter(c.Networks, func(e roster.NetworkEdit) bool { return e.EditsRules() }); len(edits) > 0 && !cancelled[i] {
				past.Changes, past.Positions = append(past.Changes, roster.Change{Networks: edits, FromPolicy: c.FromPolicy}), append(past.Positions, position)
			}
		}
	}
	slices.Reverse(past.Changes)
	slices.Reverse(past.Positions)
	return wire.Encode(past), archive.Err()
}

// whatWasDone takes out of a policy file's edits all that its notes say was not done, since that must not hide an earlier change by hand.
func whatWasDone(edits []roster.NetworkEdit, notes []roster.Note) []roster.NetworkEdit {
	failed := map[string][]roster.NetworkEdit{}
	for _, note := range lists.Filter(notes, func(n roster.Note) bool { return n.Reason != roster.ErrOverrules }) {
		if len(note.Part.Networks) == 0 { // the part was too large to record
			return nil
		}
		for _, part := range note.Part.Networks {
			failed[part.Name] = append(failed[part.Name], part)
		}
	}
	return lists.Map(edits, func(e roster.NetworkEdit) roster.NetworkEdit {
		for _, part := range failed[e.Name] {
			e.Allow, e.Revoke = rulesBut(e.Allow, part.Allow), rulesBut(e.Revoke, part.Revoke)
			e.Open, e.Only = e.Open && !part.Open, e.Only && !part.Only
		}
		return e
	})
}

func rulesBut(rules, others []roster.Rule) []roster.Rule {
	return lists.Filter(rules, func(rule roster.Rule) bool { return !slices.ContainsFunc(others, rule.Equal) })
}
