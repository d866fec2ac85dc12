package staff

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A row is an account of the simulated directory, and who is the human behind it.
type row struct {
	who           int
	id, name      string
	active        bool
	made, changed time.Time
}

type snapshot struct {
	rows []row
	at   time.Time
}

// A firm knows the truth that a sync only infers.
type firm struct {
	*world
	random *rand.Rand
	source string
	rows   []row
	// past holds the directory after each event, and synced those that the memory has taken in.
	past, synced []snapshot
	// user gives who has each device, and works who is employed or about to start.
	user   map[wire.Key]int
	works  map[int]bool
	gone   []row
	serial int
	// lag is the index in past that each replica has reached.
	lag    [3]int
	backup struct {
		memory Memory
		synced []snapshot
	}
}

func (f *firm) event(do func()) {
	f.now = f.now.Add(time.Duration(1+f.random.IntN(600)) * time.Minute)
	do()
	f.past = append(f.past, snapshot{slices.Clone(f.rows), f.now})
}

func (f *firm) fresh() int { f.serial++; return f.serial }

func (f *firm) hire(who int, name string, active bool) {
	r := row{who, fmt.Sprint("id-", f.fresh()), name, active, f.now, f.now}
	f.rows, f.works[who] = slices.Insert(f.rows, f.random.IntN(len(f.rows)), r), true
	f.enrol(r)
}

func (f *firm) enrol(r row) {
	f.give(r.name, fmt.Sprint("network-", f.fresh()))
	f.user[f.devices[len(f.devices)-1].Key] = r.who
}

// someone returns the index of a row of the staff, other than the last, which stays.
func (f *firm) someone() int {
	for {
		if i := f.random.IntN(len(f.rows) - 1); f.works[f.rows[i].who] {
			return i
		}
	}
}

func (f *firm) leave() {
	i := f.someone()
	who := f.rows[i].who
	f.works[who], f.gone = false, append(f.gone, f.rows[i])
	if f.source != "names" && f.rows[i].active && f.random.IntN(2) == 0 {
		f.rows[i].active, f.rows[i].changed = false, f.now
	} else {
		f.rows = slices.DeleteFunc(f.rows, func(r row) bool { return r.who == who })
	}
}

// reuse gives a leaver's name to a newcomer, or takes the leaver back once their devices have gone.
func (f *firm) reuse() {
	if len(f.gone) == 0 {
		return
	}
	r, who := f.gone[0], f.fresh()
	f.gone = f.gone[1:]
	if !slices.ContainsFunc(f.devices, func(d Device) bool { return f.user[d.Key] == r.who }) {
		who = r.who
	} else if f.source == "names" { // which cannot tell a namesake
		return
	}
	if i := slices.IndexFunc(f.rows, func(old row) bool { return old.id == r.id }); i >= 0 && who == r.who {
		f.rows[i].active, f.rows[i].changed, f.works[who] = true, f.now, true
		f.enrol(r)
	} else {
		f.hire(who, r.name, true)
	}
}

// rename lets a list of bare names have both for a run.
func (f *firm) rename() {
	i := f.someone()
	renamed := f.rows[i]
	renamed.name, renamed.changed = fmt.Sprint("married-", f.fresh()), f.now
	if f.source == "names" {
		f.event(func() { f.rows = slices.Insert(f.rows, i+1, renamed) })
		f.sync(f.list(f.past[len(f.past)-1], 0), f.past[len(f.past)-1])
		f.rows = slices.Delete(f.rows, i+1, i+2)
	}
	f.rows[i] = renamed
}

func (f *firm) change() {
	switch f.random.IntN(9) {
	case 0, 1:
		f.hire(f.fresh(), fmt.Sprint("staff-", f.fresh()), f.source == "names" || f.random.IntN(3) > 0)
	case 2:
		for i, r := range f.rows { // a first day
			if f.works[r.who] && !r.active {
				f.rows[i].active, f.rows[i].changed = true, f.now
			}
		}
	case 3, 4:
		f.leave()
	case 5:
		f.rename()
	case 6:
		f.reuse()
	case 7:
		f.enrol(f.rows[f.someone()])
	default:
		d, r := &f.devices[f.random.IntN(len(f.devices))], f.rows[f.someone()]
		if d.Owner != r.name {
			d.Owner, f.user[d.Key], f.given[d.Key] = r.name, r.who, f.now
		}
	}
}

func (f *firm) list(s snapshot, replica int) (l List) {
	if f.source == "server" {
		l.Search, l.Replicas = "search", []string{fmt.Sprint(replica)}
		for _, r := range s.rows {
			l.Accounts = append(l.Accounts, Account{ID: r.id, Names: []string{r.name}, Active: r.active, Entry: Entry{Replica: l.Replicas[0], Made: r.made, Changed: r.changed}})
		}
		return l
	}
	text := map[string]string{"names": "owner\n", "ids": "owner,account id,active\n"}[f.source]
	for _, r := range s.rows {
		text += map[string]string{"names": r.name + "\n", "ids": fmt.Sprintf("%s,%s,%v\n", r.name, r.id, r.active)}[f.source]
	}
	l = mustParse(f.t, text)
	l.File.Saved = s.at
	return l
}

// sync runs with nobody present, and with agents who may be away.
func (f *firm) sync(l List, s snapshot) Plan {
	p, err := f.plan(l)
	if err != nil {
		f.t.Fatal(err)
	} else if len(p.Objections) > 0 {
		return p
	}
	for _, gone := range p.Remove {
		if f.works[f.user[gone.Key]] {
			f.t.Fatalf("removes %s from %s, who works here", gone.Name, gone.Owner)
		}
	}
	devices := f.devices
	if f.accept(p); f.random.IntN(3) == 0 {
		f.devices = devices
	}
	f.synced = append(slices.Clip(f.synced), s)
	return p
}

// misread runs the sync on what a fault leaves it.
func (f *firm) misread() {
	s, replica := f.past[len(f.past)-1], 0
	switch f.random.IntN(8) {
	case 0:
		f.memory, f.synced = Memory{}, nil
	case 1:
		f.backup.memory, f.backup.synced = f.memory, f.synced
	case 2:
		if f.source != "server" && len(f.backup.synced) > 0 { // the whole machine is restored
			f.memory, f.synced = f.backup.memory, f.backup.synced
			s = f.synced[len(f.synced)-1]
		}
	case 3:
		if f.source != "server" && len(f.synced) > 0 { // an old file is copied back, with a new date
			s = snapshot{f.synced[f.random.IntN(len(f.synced))].rows, f.now}
			if p, err := f.plan(f.list(s, 0)); err != nil || len(p.Objections) == 0 && slices.ContainsFunc(p.Remove, func(gone Finding) bool { return f.works[f.user[gone.Key]] }) {
				f.t.Fatalf("an old copy gave %v, %v", p.Remove, err)
			}
			return
		}
	default:
		replica = 1 + f.random.IntN(2)
		f.lag[replica] = max(f.lag[replica], len(f.past)-1-f.random.IntN(12))
		s = f.past[f.lag[replica]]
	}
	f.sync(f.list(s, replica), s)
}

// No run takes a device from someone who works, and none on a true list passes over a leaver's in silence.
func TestYearsOfHiresLeaversAndFaults(t *testing.T) {
	t.Parallel()
	removed := map[string]int{}
	for seed := range uint64(60) {
		source := []string{"names", "ids", "server"}[seed%3]
		t.Run(fmt.Sprint(source, seed), func(t *testing.T) {
			f := &firm{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 0)), source: source, user: map[wire.Key]int{}, works: map[int]bool{}}
			f.rows = []row{{id: "id-0", name: "the last row", active: true, made: f.now, changed: f.now}}
			f.event(func() {
				for range 25 {
					f.hire(f.fresh(), fmt.Sprint("staff-", f.fresh()), true)
				}
			})
			f.sync(f.list(f.past[0], 0), f.past[0])
			for range 60 {
				f.beyond = []error{nil, nil, nil, errors.New("the delegation lacks it")}[f.random.IntN(4)]
				if f.event(f.change); f.random.IntN(2) == 0 {
					f.misread()
					continue
				}
				s := f.past[len(f.past)-1]
				s.at = f.now
				removed[source] += f.checkLeavers(f.sync(f.list(s, 0), s))
			}
		})
	}
	if removed["ids"] < 100 || removed["server"] < 100 {
		t.Errorf("runs removed only %v devices by themselves", removed)
	}
}

// checkLeavers returns how many devices a plan removes.
func (f *firm) checkLeavers(p Plan) int {
	if len(p.Objections) > 0 {
		return 0
	}
	told := lists.Filter(p.Keep, func(k Finding) bool { return k.NeedsAPerson() || slices.Contains(p.Unchecked, k.Owner) })
	seen := lists.Set(lists.Map(slices.Concat(told, p.Remove), func(k Finding) wire.Key { return k.Key }))
	for _, d := range f.devices {
		if f.works[f.user[d.Key]] || seen[d.Key] {
			continue
		}
		// A namesake hides the leaver only from a memory that never had the two together with the device.
		known := slices.ContainsFunc(f.synced, func(s snapshot) bool {
			return slices.ContainsFunc(s.rows, func(r row) bool { return r.who == f.user[d.Key] && r.active })
		})
		if known || !slices.ContainsFunc(f.rows, func(r row) bool { return r.name == d.Owner && f.works[r.who] }) {
			f.t.Fatalf("%s stays in silence, though %s has left", d.Name, d.Owner)
		}
	}
	return len(p.Remove)
}
