package signer

import (
	"cmp"
	"fmt"
	"slices"

	"qmesh/internal/core/roster"
)

// A log in an earlier format misapplies some changes that were proposed at once. The tools keep the second from being approved.

// aliasFormat is the first format in which the log keeps each clinic to its own unique addresses.
const aliasFormat = 4

// crossesInAnOldFormat refuses an undecided item that such a log would misapply beside a saved, an approved or an earlier change.
func (b *board) crossesInAnOldFormat(item Item, beside func() []Item) error {
	c, format := item.Change(), b.Head.Roster.Format()
	setsPanel, mayRoute := format < roster.MergeFormat && c.Panel != nil, format < aliasFormat && len(c.Edit) > 0
	if !setsPanel && !mayRoute {
		return nil
	}
	var rivals []savedChange
	ahead := true
	for _, other := range beside() {
		if other.id == item.id {
			ahead = false
		} else if ahead || other.Settled() || other.Approved {
			rivals = append(rivals, savedChange{other.Change(), other.id})
		}
	}
	var panel, alias error
	if setsPanel {
		panel = crossesAPanel(slices.Concat(rivals, savedSince(b.Ledger, b.Tip, c.Base)))
	}
	if mayRoute {
		alias = crossesAnAlias(b.Tip.Roster, c, rivals)
	}
	return cmp.Or(panel, alias)
}

func crossesAPanel(rivals []savedChange) error {
	i := slices.IndexFunc(rivals, func(rival savedChange) bool { return rival.Panel != nil })
	if i < 0 {
		return nil
	}
	return fmt.Errorf("%w: %s sets the panel too; reject one of the two, or propose this afresh once that is accepted", roster.ErrOverrules, rivals[i].id.Short())
}

// crossesAnAlias is foreignAlias for a change that may land before or after its rivals.
func crossesAnAlias(r *roster.Roster, c roster.Change, rivals []savedChange) error {
	moves := func(e roster.MemberEdit) bool { return len(e.Join)+len(e.Leave)+len(e.AddRoutes) > 0 }
	if !slices.ContainsFunc(c.Edit, moves) {
		return nil
	}
	inTurn := func(changes ...roster.Change) error {
		before := r
		for i := range changes {
			after, _ := before.Apply(changes[i])
			if err := foreignAlias(before, after, &changes[i]); err != nil {
				return err
			}
			before = after
		}
		return nil
	}
	err := inTurn(c)
	for _, rival := range rivals {
		if err == nil && slices.ContainsFunc(rival.Edit, moves) && inTurn(rival.Change) == nil {
			err = cmp.Or(inTurn(rival.Change, c), inTurn(c, rival.Change))
		}
	}
	return err
}
