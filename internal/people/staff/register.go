package staff

import (
	"slices"
	"time"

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
	// lastCame is when one of the staff last came, if that was lately.
	lastCame, now stamp
}

// newRegister is told which names own devices. At the first run, those are the disabled accounts that may once have been in use.
func newRegister(m Memory, l List, now stamp, owns func(name string) bool) *register {
	r := &register{now: now, people: slices.Clone(m.People), byID: make(map[string]int, len(l.Accounts)), holders: make(map[string][]int, len(l.Accounts))}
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
			p.State, p.New = shut, false
		}
		if r.was(i).keeps() && !p.State.keeps() {
			p.Went = now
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
		r.people = append(r.people, person{ID: id, New: true, First: r.now})
	}
	p := &r.people[i]
	if p.State == absent {
		if r.was(i) != absent {
			r.lastKept = id
		}
		p.Names, p.Former, p.Like, p.Replaced = nil, slices.Concat(p.Former, p.Names), "", false
		p.unclear, p.changed = false, 0
	}
	for _, name := range lists.Map(a.Names, nameKey) {
		if name != "" && !slices.Contains(p.Names, name) {
			p.Names, p.Former = append(p.Names, name), slices.DeleteFunc(p.Former, func(former string) bool { return former == name })
		}
	}
	if p.New && a.Active && i < len(r.before) {
		p.Began = r.now
	}
	switch p.New = p.New && !a.Active && !a.Unclear; {
	case a.Active:
		p.State = active
	case p.New:
		p.State = max(p.State, unstarted)
	default:
		p.State, p.unclear, p.changed = max(p.State, shut), p.unclear || a.Unclear, max(p.changed, stampOf(a.Entry.Changed))
		return
	}
	if known && i < len(r.before) && !r.before[i].keeps() {
		p.Back = r.now
	}
	p.Seen.note(a.Entry, i < len(r.before) && r.before[i] != p.State, r.now)
}

// newest returns when the sync learnt the latest thing that the list bears out. A file's own date proves nothing, since a copy renews it.
// That someone has gone counts only if the list is late enough to have had them.
func (r *register) newest() stamp {
	var arrival, departure stamp
	for i := range r.people {
		if p := &r.people[i]; p.State == active {
			arrival = max(arrival, p.started())
		} else if p.State != absent {
			arrival = max(arrival, p.First)
		}
	}
	for i := range r.people {
		if p := &r.people[i]; !p.State.keeps() && max(p.started(), p.Back) <= arrival {
			departure = max(departure, p.Went)
		}
	}
	return max(arrival, departure)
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

// bearers returns the accounts that keep their devices, and have a name now.
func (r *register) bearers(name string) (people []*person) {
	for _, i := range r.holders[name] {
		if p := &r.people[i]; p.State.keeps() && slices.Contains(p.Names, name) {
			people = append(people, p)
		}
	}
	return people
}

func (r *register) inUse(name string) bool { return len(r.bearers(name)) > 0 }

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

// renameTakes is how long a list may have someone under both an old name and a new one.
const renameTakes = 30 * 24 * time.Hour

// findReplaced marks those who have gone from the list soon after an account has come that may be their own. Only ids rule
// that out: both must have one, and some of the last list's must be left, as none is in a directory that was built afresh.
func (r *register) findReplaced() {
	var cameWithNoID stamp
	for i := range r.people {
		p := &r.people[i]
		inFirstList := p.came() == r.people[0].First
		if !p.State.keeps() || len(p.Names) == 0 || inFirstList || r.now.since(p.came()) > renameTakes {
			continue
		}
		if r.lastCame = max(r.lastCame, p.came()); !p.identified() || r.lastKept == "" {
			cameWithNoID = max(cameWithNoID, p.came())
		}
	}
	for _, p := range lists.Filter(r.departed(), isAbsent) {
		p.Replaced = cameWithNoID >= p.came() || r.lastCame >= p.came() && !p.identified()
	}
}
