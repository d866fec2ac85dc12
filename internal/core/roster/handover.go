package roster

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// A handover is a change that takes a subnet from one gateway and gives it to another. Nobody means it to release
// the subnet, after which devices would send there in the clear. So from MergeFormat on, one that fails takes nothing.

var errNoHeir = fmt.Errorf("%w: the subnet stays where it was, since its new gateway cannot take it", ErrInvalid)

// givenNumbers returns the addresses of all the routes that a change's edits give.
func givenNumbers(c *Change) *netipx.IPSet {
	var b netipx.IPSetBuilder
	for _, e := range c.Edit {
		for _, route := range e.ownRoutes() {
			b.AddPrefix(route)
		}
	}
	given, _ := b.IPSet() // it leaves out a prefix that is not valid
	return given
}

// handedOver returns the routes that a merged change is about to hand over, each as the vacancy that it is or would leave.
// From SubnetFormat on, a handover is one even if a concurrent change has overruled its second half.
func (d *draft) handedOver(c, asked *Change) (handed []Vacancy) {
	if !d.mergesExactly() || len(c.Edit) < 2 {
		return nil
	}
	if d.Format() < SubnetFormat {
		asked = c
	}
	given := givenNumbers(asked)
	for _, e := range c.Edit {
		for _, route := range e.DropRoutes {
			if given.ContainsPrefix(route) {
				handed = append(handed, d.guardedAs(Vacancy{Subnet: route, Gateway: e.Key})...)
			}
		}
	}
	return handed
}

// guardedAs fills in a vacancy, unless its gateway neither routes the subnet nor has left it closed.
func (r *Roster) guardedAs(v Vacancy) []Vacancy {
	if m, ok := r.Member(v.Gateway); ok && slices.Contains(m.Routes, v.Subnet) {
		return []Vacancy{m.Vacate(v.Subnet)}
	}
	if i := slices.IndexFunc(r.Vacancies(), v.Same); i >= 0 && !r.Vacancies()[i].Released {
		return r.Vacancies()[i : i+1]
	}
	return nil
}

// takeBack undoes those of some handovers that have left their subnets unguarded.
func (d *draft) takeBack(handed []Vacancy) {
	if len(handed) == 0 {
		return
	}
	holders := slices.Clone(d.Routers())
	for _, v := range d.Closed() {
		holders = append(holders, &Member{Routes: []netip.Prefix{v.Subnet}, Networks: v.Networks})
	}
	for _, v := range handed {
		if slices.ContainsFunc(holders, v.FilledBy) {
			continue
		}
		routes := []netip.Prefix{v.Subnet}
		if !d.Has(v.Gateway) {
			d.setVacancy(v)
		} else if d.edit(MemberEdit{Key: v.Gateway, AddRoutes: routes}) != nil {
			continue // the change has given part of it away, which no tool proposes
		}
		d.note("device "+v.Gateway.Short(), Change{Edit: []MemberEdit{{Key: v.Gateway, DropRoutes: routes}}}, errNoHeir)
	}
}
