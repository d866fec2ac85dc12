package staff

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A judge brings each device's custody up to date with one list.
type judge struct {
	*register
	memory *Memory
	// file is nil for a server, and server is of no use for a file.
	file   *Shape
	server reading
	mesh   Mesh
	// listed is the register's newest.
	listed stamp
}

func newJudge(r *register, m *Memory, l List, mesh Mesh) judge {
	return judge{register: r, memory: m, file: l.File, server: r.reading(l), mesh: mesh, listed: r.newest()}
}

func ids(people []*person) []string { return lists.Map(people, func(p *person) string { return p.ID }) }

func keeps(p *person) bool { return p.State.keeps() }

// doubted reports whether the device was in doubt under an owner.
func (c custody) doubted(owner string) bool {
	return c.Owner == owner && c.Standing != "" && c.Standing != Left
}

// handoverTakes is how long before its owner leaves a device may have been handed on.
const handoverTakes = 30 * 24 * time.Hour

// judge says what the directory makes of a device's owner.
func (j judge) judge(key wire.Key, owner string) (custody, Employment) {
	c := j.memory.Devices[key]
	if c.Owner != owner {
		c = j.open(key, owner)
	}
	if h, ok := errors.AsType[Handover](j.mesh.Removable(key)); ok && h.MayLapse {
		c.Offered, c.Vouched = j.now, false
	} else if j.now.since(c.Offered) > handoverTakes {
		c.Offered = 0
	}
	bearers := j.bearers(owner)
	meant := j.follow(&c, bearers)
	gone := lists.Filter(meant, func(p *person) bool { return !keeps(p) })
	switch {
	case len(gone) == 0:
		return custody{Owner: owner, Since: c.Since, Accounts: c.Accounts, Offered: c.Offered}, present(meant, bearers)
	case len(bearers) > 0:
		c.Standing = HandedOn
	case len(gone) < len(meant) || slices.ContainsFunc(gone, j.mayBeListed):
		c.Standing = Doubtful
	case c.Going != nil && j.mesh.Dismissals[key] > c.Dismissals: // To ask again would overrule that admin.
		c.Standing = Dismissed
	case c.Standing == "":
		c.Standing = j.weigh(key, c, gone)
	case c.Standing == HandedOn || c.Standing == Doubtful, c.Standing == Unclear && slices.ContainsFunc(gone, isAbsent):
		c.Standing = LeftOrRenamed
	case c.Standing == Unclear: // which is asked again at each run, since the marks may come to agree
		c.Standing = Left
	}
	if c.Standing == Left && !c.Vouched && slices.ContainsFunc(gone, func(p *person) bool { return p.unclear && p.State == shut }) {
		c.Standing = Unclear
	}
	if c.Standing == Left && !c.Vouched && c.Offered != 0 {
		c.Standing = LeftOrHandedOver
	}
	if c.Standing != Left {
		c.Vouched, c.Going = false, nil
	}
	c.Dismissals = j.mesh.Dismissals[key]
	return c, c.Standing
}

// open starts the custody of a device that no run has seen with its owner. It may have been given at any time since the last run.
func (j judge) open(key wire.Key, owner string) custody {
	c := custody{Owner: owner, Since: j.now}
	all := j.holders[owner]
	meant := lists.Filter(all, func(i int) bool { return j.was(i).keeps() || j.people[i].State.keeps() })
	if j.memory.isVersion1() {
		asking, going := j.memory.Going[key]
		if j.memory.HandedOn[key] == owner {
			c.Standing = HandedOn
		} else if going && !slices.ContainsFunc(all, func(i int) bool { return j.was(i).keeps() || j.people[i].Replaced }) {
			c.Standing, c.Going = Left, &asking
		}
		if c.Standing != "" || !slices.ContainsFunc(all, func(i int) bool { return j.was(i).keeps() }) {
			meant = nil
		}
	}
	if len(meant) == 0 {
		meant = all
	}
	c.Accounts = lists.Map(meant, func(i int) string { return j.people[i].ID })
	return c
}

// follow returns all whom the owner's name may mean. Those who have it now are added. An account that
// gives way to a newcomer of the same name is dropped if no ids tell the two apart, as when a list gains or loses its ids.
func (j judge) follow(c *custody, bearers []*person) []*person {
	succeeded := func(p *person) bool {
		return isAbsent(p) && j.was(j.byID[p.ID]).keeps() && slices.ContainsFunc(bearers, func(heir *person) bool {
			return heir.came() == j.now && (!p.identified() || !heir.identified())
		})
	}
	meant := slices.Clone(bearers)
	for _, id := range c.Accounts {
		if p := &j.people[j.byID[id]]; !slices.Contains(meant, p) && !succeeded(p) {
			meant = append(meant, p)
		}
	}
	c.Accounts = ids(meant)
	return meant
}

// present is the standing of an owner who has not gone.
func present(meant, bearers []*person) Employment {
	isActive := func(p *person) bool { return p.State == active }
	switch {
	case slices.ContainsFunc(bearers, isActive):
		return Employed
	case slices.ContainsFunc(meant, isActive):
		return Renamed
	case len(meant) > 0:
		return Unstarted
	}
	return Unknown
}

// mayBeListed reports whether someone who is absent may be in the list by another name, as in a directory that was built afresh.
func (j judge) mayBeListed(p *person) bool {
	return isAbsent(p) && (slices.ContainsFunc(p.Names, j.inUse) || j.inUse(p.Like))
}

// weigh says whether this list is evidence that some people have left, in the run that finds them gone.
func (j judge) weigh(key wire.Key, c custody, gone []*person) Employment {
	var doubt Employment
	for _, p := range gone {
		switch {
		case isAbsent(p) && (p.Replaced || p.Like != ""):
			doubt = LeftOrRenamed
		case !j.was(j.byID[p.ID]).keeps():
			doubt = LeftOrComing
		case j.server.mayLag(p), j.file != nil && j.listed < max(p.started(), p.Back), j.predatesDevice(p, key, c):
			doubt = LeftOrBehind
		}
	}
	return cmp.Or(doubt, Left)
}

// predatesDevice reports whether the source may be speaking of an earlier owner of the name, or of an earlier time in the owner's life.
func (j judge) predatesDevice(p *person, key wire.Key, c custody) bool {
	older := func(said stamp) bool { return said != 0 && said < c.Since && said < stampOf(j.mesh.Given(key)) }
	switch {
	case j.file != nil:
		// If no list since the device has had its owner, the name may have passed to a newcomer, who has since taken another.
		unseen := j.memory.File != nil && j.lastCame >= c.Since && older(stampOf(j.memory.File.Saved))
		return unseen || older(stampOf(j.file.Saved))
	case j.memory.isVersion1(): // which does not say what devices it has seen
		return false
	case p.State == absent: // A server does not say since when, and it may be a lagging one that had the account back.
		return c.Since == j.now || p.Back != 0 && p.Back <= c.Since && j.now.since(p.Back) <= replicationTakes
	}
	return p.changed != 0 && !p.Seen.endedBy(j.now) && older(p.changed+stamp(time.Second.Milliseconds())) // since servers round down
}
