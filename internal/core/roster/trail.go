package roster

import (
	"net/netip"
	"slices"

	"qmesh/internal/base/wire"
)

// The log shows a subnet as released by a gateway that has handed it on. If the heir then moves to another network, it looks
// like any clinic's gateway with the same numbers. Only the precedents tell the two apart.

// ForgottenRevisions returns how many changes' precedents the roster holds no more.
func (r *Roster) ForgottenRevisions() uint64 {
	return r.settings.Revision - min(r.settings.Revision, uint64(len(r.settings.Precedents)))
}

// CarriedOff returns where a subnet may have gone since its gateway gave it up: with each device that has left its networks, and has had its numbers.
func (r *Roster) CarriedOff(v Vacancy) (trail []Vacancy) {
	networks := v.Networks
	for _, p := range r.settings.Precedents {
		if slices.ContainsFunc(p.Edit, func(e MemberEdit) bool { return e.Key == v.Gateway && slices.Contains(e.DropRoutes, v.Subnet) }) {
			trail, networks = nil, v.Networks
		}
		for _, e := range p.Edit {
			left := Member{Networks: e.Leave}
			if slices.ContainsFunc(networks, left.In) && r.hasRouted(e.Key, v.Subnet) {
				now, _ := r.Place(e.Key) // one that is forgotten is known by its key
				trail = append(trail, Vacancy{Subnet: v.Subnet, Gateway: e.Key, Networks: now.Networks})
				networks = amend(networks, nil, now.Networks)
			}
		}
	}
	return trail
}

// hasRouted reports whether a device routes any of a subnet, or has since the log took format 2.
func (r *Roster) hasRouted(key wire.Key, subnet netip.Prefix) bool {
	if m, ok := r.Member(key); ok && slices.ContainsFunc(m.Routes, subnet.Overlaps) {
		return true
	}
	return slices.ContainsFunc(r.Vacancies(), func(v Vacancy) bool { return v.Gateway == key && v.Subnet.Overlaps(subnet) })
}
