package policy

import (
	"qmesh/internal/base/clock"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// Grants returns all that lets one end open a flow to another, at gates that hold a view and a lease. A zero Service is any traffic.
// It is empty if either end is shut out, or if the flow would not cross the mesh.
func Grants(v *view.View, now clock.Time, from, to End, s Service) (all []Grant) {
	var nobodyTookOver leaders
	for _, e := range []End{from, to} {
		if _, refusal := nobodyTookOver.carrier(v, now, e); refusal != "" {
			return nil
		}
	}
	if from.Member.Key == to.Member.Key {
		return nil
	}
	wanted := func(rule *roster.Rule) bool { return (s == Service{} || serves(rule, s)) && v.InForce(rule, now) }
	eachGrant(v.Roster, from, to, wanted, func(g Grant) bool {
		all = append(all, g)
		return true
	})
	if all == nil || !addresses(v.Roster, from, to) || !addresses(v.Roster, to, from) {
		return nil
	}
	return all
}

// addresses reports whether one end's gate has an address for another. A subnet with no alias has only its plain ones, which may mean another's.
func addresses(r *roster.Roster, near, far End) bool {
	if !far.Routed() || far.Aliased(r) {
		return true
	}
	found, _, ok := NewLayout(r, near.Member.Key).Locate(far.Hosts.Addr())
	return ok && found.Member.Key == far.Member.Key
}

// Aliased reports whether a routed end has unique addresses.
func (e End) Aliased(r *roster.Roster) bool {
	_, ok := hostBehind(r, e.Member, e.Hosts.Addr())
	return ok
}

// Text returns the rule as `qmesh rules show` writes it, or "" for an open network.
func (g Grant) Text(r *roster.Roster) string {
	if g.Rule == 0 {
		return ""
	}
	return FormatRule(r, g.rule(r))
}

// ParseService reads a protocol, by name or number, and a port. With neither it gives the zero Service.
func ParseService(proto string, port uint16) (Service, error) {
	if proto == "" {
		return Service{}, nil
	}
	number, err := parseProto(proto)
	return Service{number, port}, err
}
