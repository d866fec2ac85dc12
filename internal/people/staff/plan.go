package staff

import (
	"cmp"
	"fmt"
	"iter"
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
	// LeftOrRenamed went from the list as someone else came, with no id to tell the two apart.
	LeftOrRenamed Employment = "left-or-renamed"
	// Beyond marks a leaver's device that the delegate may not remove.
	Beyond Employment = "beyond-delegate"
)

var meanings = map[Employment]string{
	Left:          "has left",
	Unowned:       "no owner",
	Unknown:       "the directory has never had this owner",
	Renamed:       "the account has another name now",
	Unstarted:     "the account has never been enabled",
	HandedOn:      "a leaver had this name, and another account has it now",
	Doubtful:      "the owner may have left, or may be listed under another name",
	LeftOrRenamed: "has left, or has been renamed, which only an account id would show",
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
	return slices.Contains([]Employment{Doubtful, Beyond, HandedOn, LeftOrRenamed}, f.Employment)
}

// A Plan is what one run is to do.
type Plan struct {
	// ID is the same for as long as the same people have left, and the same devices are to go or to be checked.
	ID string `json:"id"`
	// Staff counts those who work now.
	Staff  int       `json:"staff"`
	Remove []Finding `json:"remove"`
	Keep   []Finding `json:"left_alone"`
	// Objections say why the list may be broken. With any, nothing is to be done until a person accepts the plan.
	Objections []string `json:"objections"`
	// Unchecked holds the owners whom no run could ever find to have left, until a person has checked them.
	// So a mistyped owner, or a leaver who was forgotten with a lost memory, keeps no device unseen.
	Unchecked []string `json:"unchecked"`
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
	p := Plan{Remove: []Finding{}, Keep: []Finding{}, Unchecked: []string{}}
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
		_, passed := m.Going[d.Key]
		if employment == LeftOrRenamed && passed {
			employment = Left
		}
		f := Finding{d, employment, meanings[employment]}
		if employment == Left || employment == LeftOrRenamed {
			if err := removable(d.Key); err != nil {
				f.Employment, f.Why = Beyond, fmt.Sprint(f.Why, ", but ", err)
			}
		}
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
	p.notice(m)
	p.Objections, p.ID = loss.objections(m, l), loss.id(p.Unchecked)
	if len(p.Objections) > 0 { // whoever accepts the plan says that all these people have left
		p.removeReplaced()
	}
	p.RestsOnAbsence = slices.ContainsFunc(r.departed(), isAbsent)
	return p, nil
}

// Claims returns what a person who settles the plan vouches for. It is empty if there is nothing to settle.
func (p *Plan) Claims() (claims []string) {
	if slices.ContainsFunc(p.Keep, isLeftOrRenamed) {
		claims = append(claims, "everyone who may have been renamed has left, so that their devices are to go")
	}
	if len(p.Memory.HandedOn) > 0 {
		claims = append(claims, "each device with a leaver's name belongs to whoever has that name now")
	}
	if len(p.Unchecked) > 0 {
		claims = append(claims, "the owners whom the directory cannot follow are to keep their devices")
	}
	return claims
}

func isLeftOrRenamed(f Finding) bool { return f.Employment == LeftOrRenamed }

func (p *Plan) removeReplaced() {
	for _, f := range lists.Filter(p.Keep, isLeftOrRenamed) {
		p.Remove, p.Memory.Going[f.Key] = append(p.Remove, f), Asking{}
	}
	p.Keep = slices.DeleteFunc(p.Keep, isLeftOrRenamed)
}

// Settle takes a person's word for the plan's Claims.
func (p *Plan) Settle() {
	p.removeReplaced()
	p.Keep = slices.DeleteFunc(p.Keep, func(f Finding) bool { return f.Employment == HandedOn })
	clear(p.Memory.HandedOn)
	p.Memory.Noted, p.Unchecked = nil, []string{}
	for mark := range p.unfollowed() {
		p.Memory.Noted = append(p.Memory.Noted, mark)
	}
}

// unfollowed yields each owner whom no run could ever find to have left, after the mark by which a Memory notes that owner.
func (p *Plan) unfollowed() iter.Seq2[string, string] {
	return func(yield func(mark, owner string) bool) {
		seen := map[string]bool{}
		for _, f := range p.Keep {
			mark := string(f.Employment) + " " + nameKey(f.Owner)
			if seen[mark] || !slices.Contains([]Employment{Unknown, Unstarted, Renamed}, f.Employment) {
				continue
			}
			if seen[mark] = true; !yield(mark, f.Owner) {
				return
			}
		}
	}
}

func (p *Plan) notice(m Memory) {
	noted := lists.Set(m.Noted)
	for mark, owner := range p.unfollowed() {
		if noted[mark] {
			p.Memory.Noted = append(p.Memory.Noted, mark)
		} else {
			p.Unchecked = append(p.Unchecked, owner)
		}
	}
}
