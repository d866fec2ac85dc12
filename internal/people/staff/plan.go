package staff

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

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
	// LeftOrBehind went from a source that may be older than the person's account, or than the device.
	LeftOrBehind Employment = "left-or-source-behind"
	// LeftOrComing was not among the staff when a run first saw the device, and so may be about to start.
	LeftOrComing Employment = "left-or-starting"
	// Unclear has marks that disagree, or that say neither.
	Unclear Employment = "marks-unclear"
	// Dismissed was to go, but an admin has called that a false alarm.
	Dismissed Employment = "removal-dismissed"
	// LeftOrHandedOver has left, but a delegate had asked to give the device to someone else.
	LeftOrHandedOver Employment = "left-or-handed-over"
	// Beyond marks a leaver's device that the delegate may not remove, and OutOfReach such a device of someone who stays.
	Beyond     Employment = "beyond-delegate"
	OutOfReach Employment = "out-of-reach"
)

var meanings = map[Employment]string{
	Left:             "has left",
	Unowned:          "no owner",
	Unknown:          "the directory has never had this owner",
	Renamed:          "the account has another name now",
	Unstarted:        "the account has never been enabled",
	HandedOn:         "a leaver had this name, and another account has it now",
	Doubtful:         "the owner may have left, or may be listed under another name",
	LeftOrRenamed:    "has left, or has been renamed, which only an account id would show",
	LeftOrBehind:     "has left, or the source is an old copy or a replica that lags",
	LeftOrComing:     "has left, or is yet to start: no run has seen the owner at work with this device",
	Unclear:          "may have left, but the list's marks disagree or do not say",
	Dismissed:        "has left by the list, but an admin has dismissed a report on this device",
	LeftOrHandedOver: "has left, though a delegate has asked to give the device to someone else",
	Employed:         "works here, and would keep it after leaving",
}

// mayHaveLeft reports whether a person's word that the owner has left is all that a removal lacks.
func (e Employment) mayHaveLeft() bool {
	return slices.Contains([]Employment{LeftOrRenamed, LeftOrBehind, LeftOrComing, Unclear, Dismissed, LeftOrHandedOver}, e)
}

// A Device is a member of the mesh.
type Device struct {
	Name     string   `json:"name"`
	Key      wire.Key `json:"key"`
	Owner    string   `json:"owner"`
	Networks []string `json:"networks"`
}

// A Mesh is what the log says at one time.
type Mesh struct {
	Now     time.Time
	Devices []Device
	// Removable says why a device is beyond the delegate, if it is.
	Removable func(wire.Key) error
	// Dismissals counts the reports on each device that admins have ever dismissed.
	Dismissals map[wire.Key]int
	// Given returns a time by which a device had been given to its owner.
	Given func(wire.Key) time.Time
}

// A Handover is a change of owner that waits, and so keeps a device beyond the delegate.
type Handover struct {
	To string
	// MayLapse is true of a delegate's request, which can end though nobody has decided against it.
	MayLapse bool
}

func (h Handover) Error() string { return fmt.Sprintf("a change that gives it to %.40q waits", h.To) }

// A Finding is a device whose owner is not plainly among the staff, or which the delegate could not remove.
type Finding struct {
	Device
	Employment Employment `json:"standing"`
	Why        string     `json:"why"`
}

// NeedsAPerson reports whether the device stays although its owner may have left.
func (f Finding) NeedsAPerson() bool {
	return f.Employment.mayHaveLeft() || slices.Contains([]Employment{Doubtful, Beyond, HandedOn}, f.Employment)
}

// A Plan is what one run is to do.
type Plan struct {
	// ID is the same for as long as a person who accepts the plan is asked the same, about the same people and devices.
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

	register *register
}

// Compare makes a plan.
func Compare(m Memory, l List, mesh Mesh, limits Limits) (Plan, error) {
	owners := lists.Map(mesh.Devices, func(d Device) string { return nameKey(d.Owner) })
	owned, now := lists.Set(owners), max(stampOf(mesh.Now), m.At+1) // so that a clock which is set back keeps the runs in order
	r := newRegister(m, l, now, func(name string) bool { return owned[name] })
	p := Plan{Remove: []Finding{}, Keep: []Finding{}, Unchecked: []string{}, register: r}
	p.Memory = Memory{People: r.people, Search: l.Search, At: now, Devices: make(map[wire.Key]custody, len(owners))}
	p.Memory.File, p.Memory.Earlier = m.filesAfter(l.File)
	for _, person := range r.people {
		if person.State == active && len(person.Names) > 0 {
			p.Staff++
		}
	}
	if p.Staff == 0 {
		return p, ErrEmpty
	}
	j, loss := newJudge(r, &m, l, mesh), loss{limits: limits, register: r, followed: map[string]int{}}
	for i, d := range mesh.Devices {
		if owners[i] == "" {
			p.Keep = append(p.Keep, Finding{d, Unowned, meanings[Unowned]})
			continue
		}
		c, employment := j.judge(d.Key, owners[i])
		f := Finding{d, employment, meanings[employment]}.within(mesh.Removable)
		loss.count(f, c.Going != nil || employment != Left && m.Devices[d.Key].doubted(owners[i]))
		switch p.Memory.Devices[d.Key] = c; f.Employment {
		case Left:
			p.remove(f)
		case Employed:
		default:
			p.Keep = append(p.Keep, f)
		}
	}
	p.sort()
	p.notice(m)
	p.RestsOnAbsence = slices.ContainsFunc(r.departed(), isAbsent)
	if p.Objections = loss.objections(m, l); len(p.Objections) == 0 {
		p.ID = digest("claims", p.Unchecked, lists.Filter(p.Keep, Finding.isClaimed))
		return p, nil
	}
	going := lists.Set(lists.Map(loss.going, func(f Finding) wire.Key { return f.Key }))
	p.vouch(func(f Finding) bool { return going[f.Key] }) // whoever accepts the plan says that all these people have left
	p.ID = digest(strings.Join(p.Objections, "\n"), lists.Map(r.departed(), func(p *person) string { return p.ID }), loss.going)
	return p, nil
}

// digest identifies a question to a person, with the people and the devices that it is about, and what was shown of each device.
func digest(question string, people []string, devices []Finding) string {
	lines := lists.Map(devices, func(f Finding) string { return fmt.Sprintf("%x %s %s", f.Key[:], f.Employment, f.Owner) })
	return wire.Digest("leavers/2", [][]string{{question}, slices.Sorted(slices.Values(people)), slices.Sorted(slices.Values(lines))}).Short()
}

// within says so if the device is beyond the delegate.
func (f Finding) within(removable func(wire.Key) error) Finding {
	becomes, joint := Beyond, ", but "
	if f.Employment == Employed {
		becomes, joint = OutOfReach, ", since "
	} else if f.Employment != Left && !f.Employment.mayHaveLeft() {
		return f
	}
	if err := removable(f.Key); err != nil {
		f.Employment, f.Why = becomes, fmt.Sprint(f.Why, joint, err)
	}
	return f
}

func (p *Plan) sort() {
	byOwner := func(a, b Finding) int {
		return cmp.Or(cmp.Compare(a.Employment, b.Employment), cmp.Compare(a.Owner, b.Owner), cmp.Compare(a.Name, b.Name))
	}
	slices.SortFunc(p.Remove, byOwner)
	slices.SortFunc(p.Keep, byOwner)
}

func (p *Plan) remove(f Finding) {
	c := p.Memory.Devices[f.Key]
	c.Standing, c.Vouched, c.Going = Left, c.Vouched || f.Employment != Left, new(*cmp.Or(c.Going, &Asking{}))
	p.Remove, p.Memory.Devices[f.Key] = append(p.Remove, f), c
}

// vouch takes a person's word that the owners of some of the devices in doubt have left.
func (p *Plan) vouch(asked func(Finding) bool) {
	goes := func(f Finding) bool { return f.Employment.mayHaveLeft() && asked(f) }
	for _, f := range lists.Filter(p.Keep, goes) {
		p.remove(f)
	}
	p.Keep = slices.DeleteFunc(p.Keep, goes)
}

func (f Finding) isHandedOn() bool { return f.Employment == HandedOn }

func (f Finding) isClaimed() bool { return f.isHandedOn() || f.Employment.mayHaveLeft() }

// Claims returns what a person who settles the plan vouches for. It is empty if there is nothing to settle.
func (p *Plan) Claims() (claims []string) {
	if doubted := lists.Filter(p.Keep, func(f Finding) bool { return f.Employment.mayHaveLeft() }); len(doubted) > 0 {
		owners := slices.Compact(lists.Map(doubted, func(f Finding) string { return fmt.Sprintf("%.40q", f.Owner) }))
		claims = append(claims, fmt.Sprintf("all who may have left (%s) have done so, and their devices are to go", lists.Few(owners, 5)))
	}
	if slices.ContainsFunc(p.Keep, Finding.isHandedOn) {
		claims = append(claims, "each device with a leaver's name belongs to whoever has that name now")
	}
	if len(p.Unchecked) > 0 {
		claims = append(claims, "the owners whom the directory cannot follow are to keep their devices")
	}
	return claims
}

// Settle takes a person's word for the plan's Claims.
func (p *Plan) Settle() {
	p.vouch(func(Finding) bool { return true })
	for _, f := range lists.Filter(p.Keep, Finding.isHandedOn) {
		c := p.Memory.Devices[f.Key]
		p.Memory.Devices[f.Key] = custody{Owner: c.Owner, Since: c.Since, Accounts: ids(p.register.bearers(c.Owner))}
	}
	p.Keep = slices.DeleteFunc(p.Keep, Finding.isHandedOn)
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
