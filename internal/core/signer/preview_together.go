package signer

import (
	"reflect"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// PreviewTogether says what some changes would do only together with others that wait.
func PreviewTogether(r *roster.Roster, approved, waiting []Item) []string {
	bearing := func(items []Item) (changes []roster.Change) {
		for _, item := range items {
			if c := item.Change(); item.Stage != Saved && !item.Rejected && len(c.Edit)+len(c.Networks)+len(c.Add) > 0 {
				changes = append(changes, c)
			}
		}
		return changes
	}
	ours := func(item Item) bool {
		return slices.ContainsFunc(approved, func(a Item) bool { return a.id == item.id })
	}
	return PreviewBeside(r, bearing(approved), bearing(slices.DeleteFunc(slices.Clone(waiting), ours)))
}

// PreviewBeside names the plain addresses that two groups of changes move, and the access that they give, where neither does alone.
func PreviewBeside(r *roster.Roster, ours, others []roster.Change) []string {
	p := previewer{before: r}
	p.gainsTogether(ours, others)
	for _, move := range policy.MovesTogether(r, lists.Filter(ours, mayMove), lists.Filter(others, mayMove)) {
		p.say("WARNING: together with the other changes that wait, for %s, %s", some(move.Devices), move.Text)
	}
	return p.lines
}

func mayMove(c roster.Change) bool {
	return len(c.Edit)+len(c.Networks) > 0 || c.Replacing() || slices.ContainsFunc(c.Add, func(m roster.Member) bool { return len(m.Routes) > 0 })
}

// gainsTogether covers a rule that asks for two things of a device, such as a tag and a network, and a rule that waits itself.
func (p *previewer) gainsTogether(ours, others []roster.Change) {
	var devices []wire.Key
	for _, c := range ours {
		devices = append(devices, p.shaped(c)...)
	}
	own := lists.Set(devices)
	others = lists.Filter(others, func(c roster.Change) bool {
		return len(c.Networks) > 0 || slices.ContainsFunc(p.shaped(c), func(key wire.Key) bool { return own[key] })
	})
	if len(devices) == 0 || len(others) == 0 {
		return
	}
	apply := func(r *roster.Roster, changes []roster.Change) *roster.Roster {
		r, _ = r.Continue(p.before.Authority(), changes...) // what cannot be done gives nothing
		return r
	}
	// Any of the others may never land, so what one would take away is shown too.
	outcomes := [][]roster.Change{others}
	if grants := lists.Map(others, grantsOf); !reflect.DeepEqual(grants, others) {
		outcomes = append(outcomes, grants)
	}
	alone, told := apply(p.before, ours), map[wire.Key]bool{}
	theirs := lists.Map(outcomes, func(changes []roster.Change) *roster.Roster { return apply(p.before, changes) })
	both := lists.Map(theirs, func(r *roster.Roster) *roster.Roster { return apply(r, ours) })
	previewEach(p, devices, func(key wire.Key) {
		holder := both[0].Holder(key)
		if told[holder] {
			return
		}
		told[holder] = true
		var gains []string
		for i := range outcomes {
			shown := slices.Concat(gains, parts(p.before, key), parts(alone, alone.Holder(key)), parts(theirs[i], theirs[i].Holder(key)))
			gains = append(gains, lists.Without(parts(both[i], both[i].Holder(key)), shown)...)
		}
		p.sayParts("together with the other changes that wait, "+both[0].Label(holder)+" gains", gains)
	})
}

// grantsOf returns a change without the networks, tags, routes and rules that it takes away.
func grantsOf(c roster.Change) roster.Change {
	c.Edit, c.Networks = slices.Clone(c.Edit), slices.Clone(c.Networks)
	for i := range c.Edit {
		e := &c.Edit[i]
		e.Leave, e.Untag, e.DropRoutes = nil, nil, nil
	}
	for i := range c.Networks {
		e := &c.Networks[i]
		if e.Rules != nil {
			e.Allow, e.Rules = slices.Concat(e.Allow, *e.Rules), nil
		}
		e.Revoke, e.Keep, e.Only, e.Open = nil, nil, false, false
	}
	return c
}

// shaped returns the devices whose networks, tags or routes a change may set. One that it replaces comes before its successor.
func (p *previewer) shaped(c roster.Change) (keys []wire.Key) {
	for _, e := range c.Edit {
		keys = append(keys, p.before.Holder(e.Key))
	}
	for _, m := range c.Add {
		if old := c.Replaced(m.Key); old != (wire.Key{}) {
			keys = append(keys, old)
		}
		keys = append(keys, m.Key)
	}
	return keys
}
