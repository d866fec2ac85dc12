package access

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"
	"strings"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A scene is all that one roster says of the target's side of a flow.
type scene struct {
	// target has no Member if the roster lacks it.
	target policy.End
	// lans holds the routed ends in which the target may have another address.
	lans []policy.End
	// carriers are the members whose standing decides the target's.
	carriers []*roster.Member
	networks []roster.Network
	// subnets are the sources that those networks' rules name, and times the moments at which those rules start or end.
	subnets []netip.Prefix
	times   []moment
	// quarantined holds the tags of the devices that may be suspended.
	quarantined []string

	rules map[policy.Grant]*Rule
}

func newScene(r *roster.Roster, target policy.End) *scene {
	s := &scene{target: target, quarantined: r.Quarantine().Tags, rules: map[policy.Grant]*Rule{}}
	if target.Member == nil {
		return s
	}
	s.carriers, s.lans = carriers(r, target), policy.LANs(r, target)
	networks := target.Member.Networks
	if s.lans != nil {
		s.carriers = append(s.carriers, carriers(r, s.lans[0])...)
		networks = append(lists.Without(s.lans[0].Member.Networks, networks), networks...)
	}
	for _, name := range networks {
		network, _ := r.Network(name)
		s.networks = append(s.networks, network)
		for i := range network.Rules {
			rule := &network.Rules[i]
			if rule.From.Subnet.IsValid() && !slices.Contains(s.subnets, rule.From.Subnet) {
				s.subnets = append(s.subnets, rule.From.Subnet)
			}
			if rule.Timed() {
				s.times = append(s.times, expiry(rule.Starts), expiry(rule.Ends))
			}
		}
	}
	return s
}

func expiry(e roster.Expiry) moment { return moment(e.Time().UnixMilli()) }

// carriers returns an end's member, and the gateway and standby that it depends on.
func carriers(r *roster.Roster, e policy.End) []*roster.Member {
	all, gateway, depends := []*roster.Member{e.Member}, e.Member, e.Routed()
	if e.Member.Phone() {
		if gateway, depends = r.Member(e.Member.Via); depends {
			all = append(all, gateway)
		}
	}
	if depends {
		if standby, paired := r.Standby(gateway.Key); paired {
			all = append(all, standby)
		}
	}
	return all
}

// same reports whether a source that has not changed gets the same verdict in both scenes, unless it needsLayouts.
func (s *scene) same(o *scene) bool {
	return s.target.Hosts == o.target.Hosts && slices.Equal(s.quarantined, o.quarantined) &&
		reflect.DeepEqual(s.carriers, o.carriers) && reflect.DeepEqual(s.networks, o.networks)
}

// suspendable goes by tags alone, since a device can stop being a gateway with no change of its own.
func (s *scene) suspendable(e policy.End) bool {
	return !e.Routed() && slices.ContainsFunc(e.Member.Tags, func(tag string) bool { return slices.Contains(s.quarantined, tag) })
}

// needsLayouts reports whether a subnet with only plain addresses may be an end. Any change can then make those ambiguous.
func (s *scene) needsLayouts(r *roster.Roster) bool {
	plain := func(e policy.End) bool { return e.Routed() && !e.Aliased(r) }
	if s.target.Member == nil || plain(s.target) || slices.ContainsFunc(s.lans, plain) {
		return s.target.Member != nil
	}
	return s.subnets != nil && slices.ContainsFunc(r.Routers(), func(m *roster.Member) bool { return slices.ContainsFunc(s.sources(m), plain) })
}

// sources returns a member, and the parts of its subnets that some rule names.
func (s *scene) sources(m *roster.Member) []policy.End {
	if s.target.Member == nil {
		return nil
	}
	ends := []policy.End{policy.Own(m)}
	for _, route := range m.Routes {
		for _, named := range s.subnets {
			end := policy.End{Member: m, Hosts: slices.MaxFunc([]netip.Prefix{route, named}, func(a, b netip.Prefix) int { return a.Bits() - b.Bits() })}
			if route.Overlaps(named) && !slices.Contains(ends, end) {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

// judgeAll has every source in a roster judged, on many processors, and returns the results that are not nil.
// The judge gets a copy of the scene that no other is using, and must keep no pointer to a source's member.
func judgeAll[T any](r *roster.Roster, s *scene, judge func(*scene, policy.End) *T) [][]*T {
	shares := make([]int, roster.Shares)
	for i := range shares {
		shares[i] = i
	}
	return lists.MapAtOnce(shares, func(share int) (results []*T) {
		own := *s
		own.rules = map[policy.Grant]*Rule{}
		for m := range r.ScanShare(share) {
			for _, source := range own.sources(m) {
				if result := judge(&own, source); result != nil {
					results = append(results, result)
				}
			}
		}
		return results
	})
}

// byLAN returns the rules that let a source reach an address which may be the target's, and says so.
func (s *scene) byLAN(v *view.View, now clock.Time, source policy.End, service policy.Service) (rules []*Rule, why string) {
	for _, lan := range s.lans {
		for _, rule := range s.quote(v.Roster, source, policy.Grants(v, now, source, lan, service)) {
			if !slices.Contains(rules, rule) {
				rules, why = append(rules, rule), "only at the gateway's own address in its subnet, if a rule covers that"
			}
		}
	}
	return rules, why
}

// besideARouter reports whether a gateway of one of the target's networks routes a subnet, which the target may be plugged into.
func (s *scene) besideARouter(r *roster.Roster) bool {
	m := s.target.Member
	return m != nil && !m.Phone() && !s.target.Routed() && slices.ContainsFunc(r.Routers(), m.Shares)
}

// quote returns the rules of some grants. A rule that names only a few of a source's machines is left to their own line.
func (s *scene) quote(r *roster.Roster, source policy.End, grants []policy.Grant) (rules []*Rule) {
	for _, g := range grants {
		if source.Routed() {
			if network, _ := r.Network(g.Network); network.Rules[g.Rule-1].From.Subnet.Bits() > source.Hosts.Bits() {
				continue
			}
		}
		if s.rules[g] == nil {
			s.rules[g] = &Rule{g.Network, g.Rule, g.Text(r)}
		}
		rules = append(rules, s.rules[g])
	}
	return rules
}

// findTarget reads a name or an address as a roster would. The end has no Member if it means nothing there.
func findTarget(r *roster.Roster, text string) (policy.End, error) {
	if m, ok := policy.Find(r, text); ok {
		return policy.Own(m), nil
	}
	if host, ok := policy.FindHost(r, text); ok {
		return host.End, nil
	}
	address, err := netip.ParseAddr(text)
	if err != nil {
		return policy.End{}, nil
	}
	if m, ok := r.ByAddr(address); ok {
		return policy.Own(m), nil
	}
	if host, ok := policy.HostAt(r, address); ok {
		return host.End, nil
	}
	hosts := netip.PrefixFrom(address, address.BitLen())
	switch holders := lists.Filter(r.Routers(), func(m *roster.Member) bool { return slices.ContainsFunc(m.Routes, hosts.Overlaps) }); len(holders) {
	case 0:
		return policy.End{}, nil
	case 1:
		return policy.End{Member: holders[0], Hosts: hosts}, nil
	default:
		return policy.End{}, fmt.Errorf("%w: %d gateways route %s; add the machine's network, as in %s.%s", policy.ErrAmbiguous,
			len(holders), address, strings.ReplaceAll(address.String(), ".", "-"), holders[0].Networks[0])
	}
}

// A finder looks one target up in any roster of a log.
type finder func(*roster.Roster) (policy.End, error)

// newFinder settles by the newest roster whether some text is a key, since keys never change hands.
func newFinder(newest *roster.Roster, text string) (finder, error) {
	switch keyed := policy.Keyed(newest, text); len(keyed) {
	case 0:
		return func(r *roster.Roster) (policy.End, error) { return findTarget(r, text) }, nil
	case 1:
		return func(r *roster.Roster) (policy.End, error) {
			if m, ok := r.Member(keyed[0].Key); ok {
				return policy.Own(m), nil
			}
			return policy.End{}, nil
		}, nil
	default:
		return nil, policy.Ambiguous(text, keyed)
	}
}

// known reports whether some text is, or was, a target of the log.
func known(newest *roster.Roster, text string) bool {
	end, err := findTarget(newest, text)
	return err != nil || end.Member != nil || len(policy.Candidates(newest, text)) > 0
}
