package policy

import (
	"net/netip"
	"slices"

	"qmesh/internal/core/roster"
)

// A device guards each subnet that it has known until the log says that the subnet was released. Only roster.SubnetFormat can say so.

// A Known is a subnet that a device has claimed, as the vacancy that it was or would have left.
type Known struct {
	roster.Vacancy
	// ID is 0 if the log had given it none.
	ID roster.SubnetID `json:"id,omitempty"`
}

// A recollection is what has become of the subnets that a device knew.
type recollection struct {
	r *roster.Roster
	// ids holds that of each route and closed subnet.
	ids map[roster.Route]roster.SubnetID
	// traced holds the routes to which the log has followed them.
	traced map[roster.Route]bool
	// untraced are those that the log has neither followed nor released.
	untraced []Known
}

func (memory Memory) recollect(r *roster.Roster) recollection {
	rec := recollection{r: r, ids: map[roster.Route]roster.SubnetID{}, traced: map[roster.Route]bool{}}
	heirs := map[roster.SubnetID][]roster.Subnet{}
	for _, s := range r.Subnets() {
		if s.State != roster.Untraced {
			rec.ids[s.Route()] = s.ID
		}
		for _, id := range s.IDs() {
			heirs[id] = append(heirs[id], s)
		}
	}
	atSwitch := r.SubnetsAtSwitch()
	for _, k := range memory.Subnets {
		ids := atSwitch[k.Route()]
		if k.ID != 0 {
			ids = []roster.SubnetID{k.ID}
		}
		untraced := !rec.accountsFor(k, ids)
		for _, id := range ids {
			for _, s := range heirs[id] {
				if s.State == roster.Untraced {
					untraced = true
				} else if s.Hosts.Overlaps(k.Subnet) {
					rec.traced[s.Route()] = true
				}
			}
		}
		if untraced {
			rec.untraced = append(rec.untraced, k)
		}
	}
	return rec
}

// accountsFor reports whether the log would still hold one of some ids, had nobody released the subnet.
func (rec recollection) accountsFor(k Known, ids []roster.SubnetID) bool {
	r := rec.r
	if len(ids) == 0 {
		return r.ReleasedByName(k.Route())
	}
	_, removed := r.Removed(k.Gateway)
	sameLog := removed || r.Has(k.Gateway)
	return sameLog && slices.Max(ids) <= r.LastSubnet()
}

// holds reports whether a claim has, or may have, some machines of a subnet that the device knew.
func (rec recollection) holds(c Claim) bool {
	return rec.traced[c.route()] || slices.ContainsFunc(rec.untraced, func(k Known) bool {
		return c.Hosts.Overlaps(k.Subnet) && (c.Member.Key == k.Gateway || slices.ContainsFunc(k.Networks, c.Member.In))
	})
}

// renews reports whether remembering a claim keeps all that is known of an untraced subnet. It does if they look alike,
// or if an older log shows that their gateway has never given those numbers up. A removal writes over that record.
func (rec recollection) renews(c Claim, k Known) bool {
	switch {
	case c.route() != k.Route():
		return false
	case rec.ids[c.route()] == k.ID && slices.Equal(c.Member.Networks, k.Networks):
		return true
	case c.Vacant || rec.r.Format() >= roster.SubnetFormat:
		return false
	}
	return !slices.ContainsFunc(rec.r.Vacancies(), k.Same)
}

// claimUntraced remembers each untraced subnet, and claims it behind its gateway as that was.
// That is needless while one of its networks has a route for those numbers, and a gateway never guarded its own.
func (l *Layout) claimUntraced(rec recollection) {
	logged := l.Claims
	for _, k := range rec.untraced {
		if slices.ContainsFunc(logged, func(c Claim) bool { return rec.renews(c, k) }) {
			continue
		}
		filled := slices.ContainsFunc(logged, func(c Claim) bool {
			return k.FilledBy(&roster.Member{Routes: []netip.Prefix{c.Hosts}, Networks: c.Member.Networks})
		})
		if filled && forgottenByFormat1(l.Roster, k.Vacancy) { // and so it is reassigned, as a later format would record
			continue
		}
		l.Memory.Subnets = append(l.Memory.Subnets, k)
		if !filled && k.Gateway != l.Principal {
			l.Claims = append(l.Claims, Claim{standIn(l.Roster, k.Vacancy), !l.Roster.Has(k.Gateway)})
		}
	}
}

func (c Claim) route() roster.Route { return roster.Route{Gateway: c.Member.Key, Hosts: c.Hosts} }

// forgottenByFormat1 reports whether a subnet's gateway is gone, and the log has no record of that route.
func forgottenByFormat1(r *roster.Roster, v roster.Vacancy) bool {
	return !r.Has(v.Gateway) && !slices.ContainsFunc(r.Vacancies(), v.Same) && !slices.ContainsFunc(r.Closed(), v.Same)
}
