package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// A Conflict is why an item and another change cannot both do as they say.
type Conflict struct {
	// With is the id of the other change.
	With wire.Hash
	Text string
	// Restores means that the item would give back what the other takes away, and
	// that the log would let it. Only a change with no true revision can, or a replacement.
	// It also marks a grant that the other would pass to another person's device.
	Restores bool
}

// Conflicts returns those of each of some items with the others, with all else
// that waits, and with what has been saved since the item was made.
func Conflicts(l *chain.Ledger, waiting, items []Item) map[wire.Hash][]Conflict {
	tip := read(safety.Read(l), names{}).Tip
	all := slices.DeleteFunc(slices.Clone(items), func(item Item) bool { return item.Stage == Saved || item.Reseat })
	asked, place := len(all), map[wire.Hash]int{}
	for _, item := range all {
		place[item.id] = len(waiting) // a new change follows all that waits
	}
	for i, item := range waiting {
		if _, listed := place[item.id]; !listed && item.competes() {
			all = append(all, item)
		}
		place[item.id] = i
	}
	changes, found := make([]roster.Change, len(all)), map[wire.Hash][]Conflict{}
	ids := lists.Set(lists.Map(all, Item.Hash))
	for i, item := range all {
		changes[i] = item.Change()
		followsUnsaved := slices.ContainsFunc(changes[i].Follows, func(id wire.Hash) bool { return ids[id] })
		if followsUnsaved || changes[i].Seen > tip.Roster.Revision() { // so that nothing will overrule it
			changes[i].Seen, changes[i].Follows = 0, nil
		}
	}
	for _, c := range tip.Roster.Conflicts(changes, asked) {
		first, second := all[c.First], all[c.Second]
		settled := changes[c.First].Seen > 0 && changes[c.Second].Seen > 0
		for _, text := range conflictLines(tip.Roster, c, first.ID, second.ID, settled) {
			restores := !settled && c.Reason == roster.ErrOverruled && place[first.id] < place[second.id]
			found[first.id] = append(found[first.id], Conflict{With: second.id, Text: text})
			found[second.id] = append(found[second.id], Conflict{With: first.id, Text: text, Restores: restores})
		}
	}
	unsaved := make([]savedChange, len(all))
	for i := range all {
		unsaved[i] = savedChange{changes[i], all[i].id}
	}
	handedOver := handovers(tip.Roster, unsaved)
	for i, item := range all[:asked] {
		found[item.id] = append(found[item.id], handedOver[item.id]...)
		if changes[i].Seen == 0 && (changes[i].Merges() || changes[i].Networks != nil) {
			found[item.id] = append(found[item.id], overtakenBy(l, tip, changes[i])...)
		}
		if !changes[i].Replacing() {
			continue
		}
		rivals := append(savedSince(l, tip, changes[i].Base), unsaved...)
		for _, c := range changes[i].EachReplacement() {
			found[item.id] = append(found[item.id], replacement{c, item.ID}.conflicts(tip.Roster, rivals)...)
		}
	}
	return found
}

func conflictLines(r *roster.Roster, c roster.Conflict, first, second string, settled bool) (lines []string) {
	if c.Reason != roster.ErrOverruled && c.Reason != roster.ErrOverrules {
		return []string{fmt.Sprintf("if %s lands first, %s is not done as written: %v", first, second, c.Problem)}
	}
	format := "%[2]s cancels this part of %[1]s: %[3]s"
	switch {
	case c.Reason == roster.ErrOverruled && settled:
		format = "%s is stricter, so in either order this part of %s is not done: %s"
	case c.Reason == roster.ErrOverruled:
		format = "if it lands after %s, which is stricter, %s undoes that: %s"
	case !settled:
		format = "if it lands after %s, %s cancels this part of that: %s"
	}
	for _, line := range Describe(r, &c.Part) {
		lines = append(lines, fmt.Sprintf(format, first, second, line))
	}
	return lines
}

// overtakenBy compares an unstamped change with those that have been saved since it was made.
// The rules that one of them replaced are not known any more, so any rule that c would add is suspect.
func overtakenBy(l *chain.Ledger, tip *chain.Node, c roster.Change) (found []Conflict) {
	r := tip.Roster
	for _, other := range savedSince(l, tip, c.Base) {
		if other.OnlyRemoves() {
			continue
		}
		var parts []roster.Change
		for _, edit := range r.Difference(c).Networks {
			rewritten := slices.ContainsFunc(other.Networks, func(o roster.NetworkEdit) bool { return o.Name == edit.Name && (o.Rules != nil || o.EditsRules()) })
			if rewritten && (len(edit.Allow) > 0 || edit.Open) {
				parts = append(parts, roster.Change{Networks: []roster.NetworkEdit{{Name: edit.Name, Allow: edit.Allow, Open: edit.Open}}})
			}
		}
		other.Networks, other.Add, other.Seen = nil, nil, 0
		for _, conflict := range r.Conflicts([]roster.Change{other.Change, c}, 1) {
			if conflict.Reason == roster.ErrOverruled && conflict.First == 0 {
				parts = append(parts, conflict.Part)
			}
		}
		for i := range parts {
			text := fmt.Sprintf("%s was saved after this was proposed, and this may undo it: %s", other.id.Short(), Summary(r, &parts[i]))
			found = append(found, Conflict{With: other.id, Text: text, Restores: true})
		}
	}
	return found
}

type savedChange struct {
	roster.Change
	id wire.Hash
}

// savedSince returns the changes from after a position up to a saved entry, as far as the ledger holds them.
func savedSince(l *chain.Ledger, tip *chain.Node, position uint64) (all []savedChange) {
	take := func(changes []roster.Change) {
		for i := range changes {
			all = append(all, savedChange{changes[i], ID(&changes[i])})
		}
	}
	head := l.Head()
	for n := tip; n != nil && n.Header.Position > head.Header.Position; n = l.Node(n.Header.Parent) {
		take(n.Changes)
	}
	for at := head.Header.Position; at > position; at-- {
		record, held := l.Record(at)
		body, err := record.Entry.Open()
		if !held || err != nil {
			break
		}
		take(body.Changes)
	}
	return all
}
