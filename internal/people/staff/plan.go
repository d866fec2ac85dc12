package staff

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// An Employment is what the directory makes of a device's owner.
type Employment string

// Only the devices of those who have Left are removed.
const (
	Employed Employment = "employed"
	Left     Employment = "left"
	Unowned  Employment = "no-owner"
	Unknown  Employment = "never-in-directory"
	Renamed  Employment = "renamed"
	// Unstarted is an account that has been disabled ever since it appeared.
	Unstarted Employment = "not-started"
	// HandedOn is a name that passed from a leaver to another account while the device had it.
	HandedOn Employment = "name-reused"
	// Doubtful is a name that may mean a leaver, or someone who stays.
	Doubtful Employment = "doubtful"
	// Beyond marks a leaver's device that the delegate may not remove.
	Beyond Employment = "beyond-delegate"
)

var meanings = map[Employment]string{
	Left:      "has left",
	Unowned:   "no owner",
	Unknown:   "the directory has never had this owner",
	Renamed:   "the account has another name now",
	Unstarted: "the account has never been enabled",
	HandedOn:  "a leaver had this name, and another account has it now",
	Doubtful:  "the owner may have left, or may be listed under another name",
}

// A Device is a member of the mesh.
type Device struct {
	Name     string   `json:"name"`
	Key      wire.Key `json:"key"`
	Owner    string   `json:"owner"`
	Networks []string `json:"networks"`
}

// A Finding is a device whose owner is not plainly among the staff.
type Finding struct {
	Device
	Employment Employment `json:"standing"`
	Why        string     `json:"why"`
}

// NeedsAPerson reports whether the device stays although its owner may have left.
func (f Finding) NeedsAPerson() bool {
	return f.Employment == Doubtful || f.Employment == Beyond || f.Employment == HandedOn
}

// A Plan is what one run is to do.
type Plan struct {
	// ID is the same for as long as the same people have left, and the same devices are to go.
	ID string `json:"id"`
	// Staff counts those who work now.
	Staff  int       `json:"staff"`
	Remove []Finding `json:"remove"`
	Keep   []Finding `json:"left_alone"`
	// Objections say why the list may be broken. With any, nothing is to be done until a person accepts the plan.
	Objections []string `json:"objections"`
	// RestsOnAbsence means that someone who had not left at the last run is not in the list at all.
	RestsOnAbsence bool `json:"-"`
	// Memory is for the next run, if this plan is carried out.
	Memory Memory `json:"-"`
}

// Compare makes a plan. Removable says why a leaver's device is beyond the delegate, if it is.
func Compare(m Memory, l List, devices []Device, limits Limits, removable func(wire.Key) error) (Plan, error) {
	owners := lists.Map(devices, func(d Device) string { return nameKey(d.Owner) })
	owned := lists.Set(owners)
	r := newRegister(m, l, func(name string) bool { return owned[name] })
	p := Plan{Remove: []Finding{}, Keep: []Finding{}}
	p.Memory = Memory{People: r.people, File: l.File, Search: l.Search, HandedOn: map[wire.Key]string{}, Going: map[wire.Key]Asking{}}
	for _, person := range r.people {
		if person.State == active && len(person.Names) > 0 {
			p.Staff++
		}
	}
	if p.Staff == 0 {
		return p, ErrEmpty
	}
	loss := loss{limits: limits, register: r, followed: map[string]int{}}
	for i, d := range devices {
		employment := r.employment(owners[i])
		if employment == Employed && m.HandedOn[d.Key] == owners[i] {
			employment = HandedOn
		}
		if employment == HandedOn {
			p.Memory.HandedOn[d.Key] = owners[i]
		}
		f := Finding{d, employment, meanings[employment]}
		if employment == Left {
			if err := removable(d.Key); err != nil {
				f.Employment, f.Why = Beyond, fmt.Sprint("has left, but ", err)
			}
		}
		_, passed := m.Going[d.Key]
		switch loss.count(f, passed); f.Employment {
		case Left:
			p.Remove, p.Memory.Going[d.Key] = append(p.Remove, f), m.Going[d.Key]
		case Employed:
		default:
			p.Keep = append(p.Keep, f)
		}
	}
	byOwner := func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Employment, b.Employment), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name))
	}
	slices.SortFunc(p.Remove, byOwner)
	slices.SortFunc(p.Keep, byOwner)
	p.Objections, p.ID = loss.objections(m, l), loss.id()
	p.RestsOnAbsence = slices.ContainsFunc(r.departed(), isAbsent)
	p.notice(m)
	return p, nil
}

// Settle takes a person's word that each device whose owner's name was handed on belongs to the account that has the name now.
func (p *Plan) Settle() {
	p.Keep = slices.DeleteFunc(p.Keep, func(f Finding) bool { return f.Employment == HandedOn })
	clear(p.Memory.HandedOn)
}

// notice has the admins told once of each owner whom no run could ever find to have left. So a mistyped owner,
// or a leaver who was forgotten with a lost memory, keeps no device unseen.
func (p *Plan) notice(m Memory) {
	noted, seen, fresh := lists.Set(m.Noted), map[string]bool{}, map[Employment][]string{}
	for _, f := range p.Keep {
		mark := string(f.Employment) + " " + nameKey(f.Owner)
		if seen[mark] || !slices.Contains([]Employment{Unknown, Unstarted, Renamed}, f.Employment) {
			continue
		}
		if seen[mark], p.Memory.Noted = true, append(p.Memory.Noted, mark); !noted[mark] {
			fresh[f.Employment] = append(fresh[f.Employment], fmt.Sprintf("%.40q", f.Owner))
		}
	}
	p.Memory.Untold = slices.Clone(m.Untold)
	for _, employment := range slices.Sorted(maps.Keys(fresh)) {
		p.Memory.Untold = append(p.Memory.Untold, fmt.Sprintf("check the devices of %s, which are left alone: %s", lists.Few(fresh[employment], 3), meanings[employment]))
	}
}
