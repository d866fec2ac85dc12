package roster

import (
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A Vacancy is a subnet that a gateway no longer routes. If the gateway was
// removed, the subnet stays closed until the admins reassign or release it.
type Vacancy struct {
	Subnet  netip.Prefix `cbor:"1,keyasint" json:"subnet"`
	Gateway wire.Key     `cbor:"2,keyasint" json:"gateway"`
	// Networks and Tags are the gateway's last, which say who had business with the subnet.
	Networks []string `cbor:"3,keyasint,omitempty" json:"networks,omitempty"`
	Tags     []string `cbor:"4,keyasint,omitempty" json:"tags,omitempty"`
	// Released means that the subnet was handed over or released. Only a Subnet tells which.
	Released bool `cbor:"5,keyasint,omitempty" json:"-"`
}

// Vacate returns the vacancy that m's removal would leave.
func (m *Member) Vacate(subnet netip.Prefix) Vacancy {
	return Vacancy{Subnet: subnet, Gateway: m.Key, Networks: m.Networks, Tags: m.Tags}
}

// Same reports whether both concern one route.
func (v Vacancy) Same(o Vacancy) bool { return v.Gateway == o.Gateway && v.Subnet == o.Subnet }

// FilledBy reports whether m routes the whole subnet for one of the same networks.
func (v Vacancy) FilledBy(m *Member) bool {
	covers := func(route netip.Prefix) bool { return route.Bits() <= v.Subnet.Bits() && route.Overlaps(v.Subnet) }
	return slices.ContainsFunc(m.Routes, covers) && slices.ContainsFunc(v.Networks, m.In)
}

// Vacancies returns those that have arisen since the log took format 2.
func (r *Roster) Vacancies() []Vacancy { return r.settings.Vacancies }

// Closed returns the subnets that wait for the admins.
func (r *Roster) Closed() []Vacancy {
	closed := slices.DeleteFunc(slices.Clone(r.Vacancies()), func(v Vacancy) bool { return v.Released })
	if r.Format() >= SubnetFormat {
		return closed
	}
	for _, p := range r.settings.Places {
		closed = append(closed, r.handedTo(p)...)
	}
	return closed
}

// handedTo returns the subnets that were handed to a gateway which had just been removed. The log releases them, but nobody meant that.
// SubnetFormat has closeGiven instead.
func (r *Roster) handedTo(p *Place) (closed []Vacancy) {
	if r.Format() >= SubnetFormat {
		return nil
	}
	all := r.Vacancies()
	for _, route := range p.Routes {
		v := Vacancy{Subnet: route, Gateway: p.Key, Networks: p.Networks, Tags: p.Tags}
		handed := slices.ContainsFunc(all, func(old Vacancy) bool { return old.Released && old.Subnet.Overlaps(route) })
		if handed && !slices.ContainsFunc(all, v.Same) && !slices.ContainsFunc(r.Routers(), v.FilledBy) {
			closed = append(closed, v)
		}
	}
	return closed
}

// closeGiven closes the routes that a gateway is given after its removal, as they would be had they come first.
func (d *draft) closeGiven(p Place, routes []netip.Prefix) {
	if d.Format() < SubnetFormat || p.hasHeir() || len(p.Networks) == 0 {
		return
	}
	gone := &Member{Key: p.Key, Networks: p.Networks, Tags: p.Tags}
	for _, route := range routes {
		if checkPrefix(route) == nil && d.checkFree(route, gone.Shares) == nil {
			d.setVacancy(gone.Vacate(route))
		}
	}
}

// keepClosed makes vacancies of the subnets that only a place keeps closed, before the log forgets it.
func (d *draft) keepClosed(p *Place) {
	if d.Format() < MergeFormat {
		return
	}
	for _, v := range d.handedTo(p) {
		d.setVacancy(v)
	}
}

// followRoutes keeps the vacancies in step with a member that becomes next, or with none is removed.
func (d *draft) followRoutes(old *Member, next ...*Member) {
	if d.Format() < 2 {
		return
	}
	for _, route := range old.Routes {
		if len(next) == 0 {
			d.setVacancy(old.Vacate(route))
		} else if !slices.Contains(next[0].Routes, route) {
			d.setReleased(old.Key, route)
		}
	}
	for _, m := range next {
		for _, v := range d.settings.Vacancies {
			if v.FilledBy(m) {
				d.setReleased(v.Gateway, v.Subnet)
			}
		}
	}
}

func (d *draft) setReleased(gateway wire.Key, subnet netip.Prefix) {
	d.setVacancy(Vacancy{Subnet: subnet, Gateway: gateway, Released: true})
}

func (d *draft) setVacancy(v Vacancy) {
	d.settings.Vacancies = append(slices.DeleteFunc(slices.Clone(d.settings.Vacancies), v.Same), v)
}

// release is the one edit that a removed gateway takes. The log cannot check the
// subnets of one that was removed in format 1, which only devices remember.
func (d *draft) release(edit MemberEdit) error {
	if !d.isRemoved(edit.Key) || len(edit.DropRoutes) == 0 {
		return ErrNotMember
	}
	if d.Format() < 2 {
		return fmt.Errorf("%w: only format 2 of the log can release a removed gateway's subnets", ErrOldFormat)
	}
	var closed []netip.Prefix
	for _, v := range d.settings.Vacancies {
		if v.Gateway == edit.Key && !v.Released {
			closed = append(closed, v.Subnet)
		}
	}
	if len(edit.DropRoutes) > MaxRoutes {
		return fmt.Errorf("%w: more than %d routes", ErrLimit, MaxRoutes)
	}
	for _, subnet := range edit.DropRoutes {
		if err := checkPrefix(subnet); err != nil {
			return err
		}
		if closed != nil && !slices.Contains(closed, subnet) {
			return fmt.Errorf("%w: it left %s closed, and not %s", ErrInvalid, closed, subnet)
		}
	}
	for _, subnet := range edit.DropRoutes {
		d.setReleased(edit.Key, subnet)
	}
	return nil
}

// CheckReopening refuses a change that would hand a removed gateway's subnet to one that has the same numbers already, as
// another clinic's has, or to an address range, without saying so. Applying it does, so whoever proposes a change must ask first.
func (r *Roster) CheckReopening(c Change) error {
	closed := r.Closed()
	if len(closed) == 0 {
		return nil
	}
	for _, v := range closed {
		if slices.ContainsFunc(c.Networks, func(e NetworkEdit) bool { return e.Range.Overlaps(v.Subnet) }) {
			return fmt.Errorf("%w: the range overlaps %s, which %s has left closed: choose another, or first release it with 'qmesh route remove %[3]s %[2]s --release'",
				ErrTaken, v.Subnet, r.Label(v.Gateway))
		}
	}
	after, _ := r.Apply(c)
	for _, m := range after.Routers() {
		key := m.Key
		if _, member := r.Member(key); !member {
			key = c.Replaced(key)
		}
		place, ok := r.Place(key)
		if !ok {
			continue
		}
		old := &Member{Routes: place.Routes, Networks: place.Networks}
		moved := Member{Routes: old.Routes, Networks: m.Networks}
		for _, v := range closed {
			if v.Gateway == m.Key && !v.FilledBy(m) && slices.Contains(lists.Without(m.Routes, old.Routes), v.Subnet) { // the log would take the two for one
				return fmt.Errorf("%w: %s has left %s closed at another clinic: first give that to a gateway there, or release it with 'qmesh route remove %[2]s %[3]s --release'",
					ErrInvalid, m.Name, v.Subnet)
			}
			if v.FilledBy(m) && v.FilledBy(&moved) && !v.FilledBy(old) {
				return fmt.Errorf("%w: %s is closed since %s stopped routing it, and this would lead it to the machines behind %s: "+
					"if that is meant, first release it with 'qmesh route remove %[3]s %[2]s --release'", ErrInvalid, v.Subnet, r.Label(v.Gateway), m.Name)
			}
		}
	}
	return nil
}
