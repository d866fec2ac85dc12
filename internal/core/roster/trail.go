package roster

import "slices"

// The log shows a subnet as released by a gateway that has handed it on. If the heir then moves to another network, it looks
// like any clinic's gateway with the same numbers. Only the precedents tell the two apart.

// ForgottenRevisions returns how many changes' precedents the roster holds no more.
func (r *Roster) ForgottenRevisions() uint64 {
	return r.settings.Revision - min(r.settings.Revision, uint64(len(r.settings.Precedents)))
}

// CarriedOff returns where a subnet that seems released may have gone: with each device that left its networks while it had those numbers.
func (r *Roster) CarriedOff(v Vacancy) (trail []Vacancy) {
	for i, p := range r.settings.Precedents {
		if p.drops(v) { // whoever left earlier did not have it yet
			trail = slices.DeleteFunc(trail, func(step Vacancy) bool { return step.Gateway != v.Gateway })
		}
		for _, e := range p.Edit {
			leaves := func(from Vacancy) bool { return slices.ContainsFunc(from.Networks, (&Member{Networks: e.Leave}).In) }
			if !leaves(v) && !slices.ContainsFunc(trail, leaves) {
				continue
			}
			if step, held := r.heldAfter(i, Vacancy{Subnet: v.Subnet, Gateway: e.Key}); held {
				trail = append(trail, step)
			}
		}
	}
	return trail
}

// heldAfter reports whether a gateway had any of a subnet after one of the precedents, and fills in the networks in which it last did.
func (r *Roster) heldAfter(precedent int, v Vacancy) (_ Vacancy, held bool) {
	place, _ := r.Place(v.Gateway) // one that is forgotten is known by its key
	v.Networks = place.Networks
	if slices.ContainsFunc(place.Routes, v.Subnet.Overlaps) {
		return v, true
	}
	earlier, later := r.settings.Precedents[:precedent+1], r.settings.Precedents[precedent+1:]
	drops := func(p *Change) bool { return p.drops(v) }
	if i := slices.IndexFunc(later, drops); i >= 0 {
		if left := r.firstLeft(later[i:], v); left != nil {
			v.Networks = left
		} else if len(v.Networks) > 1 { // it may have joined any but its home network since
			v.Networks = v.Networks[:1]
		}
		return v, true
	}
	vacated := slices.ContainsFunc(r.Vacancies(), func(o Vacancy) bool { return o.Gateway == v.Gateway && o.Subnet.Overlaps(v.Subnet) })
	return v, vacated && !r.Has(v.Gateway) && !slices.ContainsFunc(earlier, drops)
}

// drops reports whether a change takes any of a subnet from its gateway.
func (c *Change) drops(v Vacancy) bool {
	return slices.ContainsFunc(c.Edit, func(e MemberEdit) bool {
		return e.Key == v.Gateway && slices.ContainsFunc(e.DropRoutes, v.Subnet.Overlaps)
	})
}

// firstLeft returns the first networks that some changes take a gateway out of, or nil. It passes over those whose aliases show that they never had the subnet.
func (r *Roster) firstLeft(changes []*Change, v Vacancy) []string {
	for _, c := range changes {
		for _, e := range c.Edit {
			had := func(a Alias) bool { return a.Subnet.Overlaps(v.Subnet) && slices.Contains(e.Leave, a.Network) }
			if e.Key == v.Gateway && slices.ContainsFunc(r.Aliases(), had) {
				return e.Leave
			}
		}
	}
	return nil
}
