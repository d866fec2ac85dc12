package staff

import (
	"slices"

	"qmesh/internal/base/lists"
)

// A register is everyone whom the directory has ever had, brought up to date with one list.
type register struct {
	people []person
	// before holds the state that each of the people had at the last run. It is shorter if some are new.
	before []state
	byID   map[string]int
	// holders gives the people who have, or ever had, a name.
	holders map[string][]int
	// lastKept is the last account to appear of those that the list before had too.
	lastKept string
}

// newRegister is told which names own devices. At the first run, those are the disabled accounts that must once have been in use.
func newRegister(m Memory, l List, owns func(name string) bool) *register {
	r := &register{people: slices.Clone(m.People), byID: make(map[string]int, len(l.Accounts)), holders: make(map[string][]int, len(l.Accounts))}
	for i := range r.people {
		p := &r.people[i]
		r.before, r.byID[p.ID], p.State = append(r.before, p.State), i, absent
	}
	for _, a := range l.Accounts {
		r.enter(a)
	}
	for i := range r.people {
		p := &r.people[i]
		if len(m.People) == 0 && p.State == unstarted && slices.ContainsFunc(p.Names, owns) {
			p.State = shut
		}
		for _, name := range slices.Concat(p.Names, p.Former) {
			r.holders[name] = append(r.holders[name], i)
		}
	}
	r.findLookalikes()
	r.findReplaced()
	return r
}

// enter takes one account. Of two entries for the same person, an active one counts.
func (r *register) enter(a Account) {
	id := a.identity()
	i, known := r.byID[id]
	if !known {
		i, r.byID[id] = len(r.people), len(r.people)
		r.people = append(r.people, person{ID: id})
	}
	p := &r.people[i]
	if p.State == absent {
		if r.was(i) != absent {
			r.lastKept = id
		}
		p.Names, p.Former, p.Like, p.Replaced = nil, slices.Concat(p.Former, p.Names), "", false
	}
	for _, name := range lists.Map(a.Names, nameKey) {
		if name != "" && !slices.Contains(p.Names, name) {
			p.Names, p.Former = append(p.Names, name), slices.DeleteFunc(p.Former, func(former string) bool { return former == name })
		}
	}
	switch {
	case a.Active:
		p.State = active
	case i < len(r.before) && r.before[i] != unstarted:
		p.State = max(p.State, shut)
	default:
		p.State = max(p.State, unstarted)
	}
}

// was returns a person's state at the last run.
func (r *register) was(i int) state {
	if i < len(r.before) {
		return r.before[i]
	}
	return absent
}

// keeps reports whether a person in this state keeps their devices. Every guard is about those who stop doing so.
func (s state) keeps() bool { return s == active || s == unstarted }

// inUse reports whether an account that keeps its devices has a name now.
func (r *register) inUse(name string) bool {
	return slices.ContainsFunc(r.holders[name], func(i int) bool { return r.people[i].State.keeps() && slices.Contains(r.people[i].Names, name) })
}

// departed returns those who kept their devices at the last run, and under none of their names do now.
func (r *register) departed() (people []*person) {
	for i, was := range r.before {
		if p := &r.people[i]; was.keeps() && !p.State.keeps() && !slices.ContainsFunc(p.Names, r.inUse) {
			people = append(people, p)
		}
	}
	return people
}

func isAbsent(p *person) bool { return p.State == absent }

// findLookalikes marks those who have gone from the list just as a name like theirs has come.
func (r *register) findLookalikes() {
	gone := map[string][]*person{}
	for _, p := range lists.Filter(r.departed(), isAbsent) {
		for _, name := range p.Names {
			for _, form := range outlines(name) {
				gone[form] = append(gone[form], p)
			}
		}
	}
	if len(gone) == 0 {
		return
	}
	for i, newcomer := range r.people {
		if !newcomer.State.keeps() || r.was(i) == newcomer.State {
			continue
		}
		for _, name := range newcomer.Names {
			for _, form := range outlines(name) {
				for _, p := range gone[form] {
					p.Like = name
				}
			}
		}
	}
}

// findReplaced marks those who have gone from the list just as an account has come that may be their own. Only ids rule
// that out: both must have one, and some of the last list's must be left, as none is in a directory that was built afresh.
func (r *register) findReplaced() {
	var came, cameWithNoID bool
	for i, p := range r.people {
		if p.State.keeps() && !r.was(i).keeps() && len(p.Names) > 0 {
			came, cameWithNoID = true, cameWithNoID || !p.identified() || r.lastKept == ""
		}
	}
	for _, p := range lists.Filter(r.departed(), isAbsent) {
		p.Replaced = p.Like == "" && (cameWithNoID || came && !p.identified())
	}
}

// employment says what the directory makes of an owner.
func (r *register) employment(name string) Employment {
	if name == "" {
		return Unowned
	}
	count := map[Employment]int{}
	var hadIt, hasIt bool // among accounts with an ID, since no other can be told from its namesake
	for _, i := range r.holders[name] {
		switch p := r.people[i]; {
		case p.State == active && slices.Contains(p.Names, name):
			count[Employed]++
			hasIt = hasIt || p.identified()
		case p.State == active:
			count[Renamed]++
		case p.State == unstarted:
			count[Unstarted]++
		case p.State == absent && slices.ContainsFunc(append(lists.Without(p.Names, []string{name}), p.Like), r.inUse): // as in a directory that was built afresh
			count[Doubtful]++
		case p.Replaced:
			count[LeftOrRenamed]++
			hadIt = hadIt || r.was(i) == active && p.identified()
		default:
			count[Left]++
			hadIt = hadIt || r.was(i) == active && p.identified()
		}
	}
	if count[LeftOrRenamed] > 0 { // an earlier leaver with the name adds no doubt
		delete(count, Left)
	}
	switch {
	case hadIt && hasIt:
		return HandedOn
	case count[Employed] > 0:
		return Employed
	case len(count) > 1:
		return Doubtful
	}
	for only := range count {
		return only
	}
	return Unknown
}
