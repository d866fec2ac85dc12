package roster

import (
	"cmp"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"qmesh/internal/base/lists"
)

// One rule keeps the subnets, whatever moved their routes: a subnet that leaves its gateway passes to the routes
// that hold its machines next. If there are none it is closed, unless the change asked for its release.

// A holding is a route or a closed subnet, as the vacancy that it is or would leave.
type holding struct {
	Vacancy
	state SubnetState
}

func (h holding) same(o holding) bool { return h.Same(o.Vacancy) && h.state == o.state }

// holdings lists the routes of some routers, and then those of some closed subnets that are not routed there again.
func holdings(routers []*Member, closed []Vacancy) (all []holding) {
	for _, m := range routers {
		for _, route := range m.Routes {
			all = append(all, holding{m.Vacate(route), Routed})
		}
	}
	routed := len(all)
	for _, v := range closed {
		if !slices.ContainsFunc(all[:routed], func(h holding) bool { return h.Same(v) }) {
			all = append(all, holding{v, Closed})
		}
	}
	return all
}

func routesOf(all []holding) map[Route]bool {
	routes := map[Route]bool{}
	for _, h := range all {
		routes[h.Route()] = true
	}
	return routes
}

func (d *draft) newSubnet(route Route, state SubnetState) Subnet {
	d.settings.LastSubnet++
	return Subnet{ID: d.settings.LastSubnet, Hosts: route.Hosts, Gateway: route.Gateway, State: state}
}

// numberSubnets is the switch to SubnetFormat.
func (d *draft) numberSubnets() {
	for _, p := range d.settings.Places {
		for _, v := range d.handedTo(p) {
			d.setVacancy(v)
		}
	}
	var all []Subnet
	for _, h := range holdings(d.routers, d.Closed()) {
		all = append(all, d.newSubnet(h.Route(), h.state))
	}
	for _, v := range d.Vacancies() {
		if v.Released {
			all = append(all, d.newSubnet(v.Route(), Untraced))
		}
	}
	for _, s := range all {
		d.settings.FirstSubnets = append(d.settings.FirstSubnets, s.Route())
	}
	d.settings.Subnets = withoutSettled(all)
}

// withoutSettled releases each untraced subnet that cannot have been handed over, since no other has any of its numbers.
func withoutSettled(all []Subnet) []Subnet {
	if !slices.ContainsFunc(all, func(s Subnet) bool { return s.State == Untraced }) {
		return all
	}
	var b netipx.IPSetBuilder
	for _, s := range all {
		if s.State != Untraced {
			b.AddPrefix(s.Hosts)
		}
	}
	held, _ := b.IPSet() // all are valid
	return slices.DeleteFunc(all, func(s Subnet) bool { return s.State == Untraced && !held.OverlapsPrefix(s.Hosts) })
}

// A subnetStep is one change's work on the subnets.
type subnetStep struct {
	*draft
	// routersBefore and closedBefore held the subnets before the change.
	routersBefore []*Member
	closedBefore  []Vacancy
	// dropped are the routes that the change takes away, and given the numbers that it gives to some gateway.
	dropped map[Route]bool
	given   *netipx.IPSet
}

// watchSubnets returns a function that brings the subnets up to date with what has been done to the routes since.
// It goes by the change as it was asked for, since a handover whose second half is overruled is no release.
func (d *draft) watchSubnets(asked *Change) (follow func()) {
	if d.Format() < SubnetFormat {
		return func() {}
	}
	step := subnetStep{d, d.routers, d.Closed(), map[Route]bool{}, givenNumbers(asked)}
	if slices.ContainsFunc(asked.Edit, func(e MemberEdit) bool { return len(e.DropRoutes) > 0 }) {
		for _, e := range slices.Concat(asked.Edit, d.Forward(asked).Edit) {
			for _, hosts := range e.DropRoutes {
				if !e.retires() {
					step.dropped[Route{Gateway: e.Key, Hosts: hosts}] = true
				}
			}
		}
	}
	return step.follow
}

func (st subnetStep) follow() {
	st.releaseByName()
	for _, v := range st.closedBefore {
		if st.Has(v.Gateway) && st.releases(v.Route()) {
			st.setReleased(v.Gateway, v.Subnet)
		}
	}
	routersBefore, routers := differing(st.routersBefore, st.routers)
	before, now := holdings(routersBefore, st.closedBefore), holdings(routers, st.Closed())
	if len(st.dropped) == 0 && slices.EqualFunc(before, now, holding.same) {
		return
	}
	held, stays := routesOf(before), routesOf(now)
	table := subnetTable(slices.DeleteFunc(slices.Clone(st.Subnets()), func(s Subnet) bool {
		return s.State == Untraced && st.releases(s.Route()) && !held[s.Route()]
	}))
	for _, h := range now {
		table.at(h.Route()).State = h.state
	}
	for _, was := range before {
		if !stays[was.Route()] {
			st.passOn(&table, was.Vacancy)
		}
	}
	for i, s := range table {
		if s.ID == 0 {
			table[i].ID = st.newSubnet(s.Route(), s.State).ID
		}
	}
	lists.Sort(table, func(a, b Subnet) int { return cmp.Compare(a.ID, b.ID) })
	st.settings.Subnets = withoutSettled(table)
}

// releaseByName records the release of each removed gateway's route that the log has never given an id.
func (st subnetStep) releaseByName() {
	if len(st.dropped) == 0 {
		return
	}
	for _, v := range st.Vacancies() {
		route := v.Route()
		if !v.Released || !st.releases(route) || st.Has(v.Gateway) {
			continue
		}
		if !st.Guards(route) && !slices.Contains(st.settings.FirstSubnets, route) {
			st.settings.ReleasedRoutes = amend(st.settings.ReleasedRoutes, nil, []Route{route})
		}
	}
}

// passOn gives a subnet that has left its gateway to its heirs, or else closes or releases it.
func (st subnetStep) passOn(table *subnetTable, was Vacancy) {
	s, heirs := *table.at(was.Route()), st.heirs(was)
	if len(heirs) == 0 && st.mustClose(s) {
		st.setVacancy(was)
		table.at(was.Route()).State = Closed
		return
	}
	*table = slices.DeleteFunc(*table, func(o Subnet) bool { return o.State != Untraced && o.Route() == was.Route() })
	for _, heir := range heirs {
		if table.at(heir.Route()).inherit(s) { // only one can keep the id
			s.Hosts = netip.Prefix{}
		}
	}
}

// A subnetTable holds the subnets while a change is applied. A new one has no id until no other can give it one.
type subnetTable []Subnet

// at returns the subnet of a route, which it adds if need be.
func (t *subnetTable) at(route Route) *Subnet {
	i := slices.IndexFunc(*t, func(s Subnet) bool { return s.Route() == route && s.State != Untraced })
	if i < 0 {
		i, *t = len(*t), append(*t, Subnet{Hosts: route.Hosts, Gateway: route.Gateway})
	}
	return &(*t)[i]
}

// differing cuts off the routers with which two lists both begin or end, so that a change to one gateway costs little.
func differing(a, b []*Member) (_, _ []*Member) {
	if len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] {
		return nil, nil
	}
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	for len(a) > 0 && len(b) > 0 && a[len(a)-1] == b[len(b)-1] {
		a, b = a[:len(a)-1], b[:len(b)-1]
	}
	return a, b
}

// releases reports whether the change takes a route away, and gives none of its numbers to anyone.
func (st subnetStep) releases(route Route) bool {
	return st.dropped[route] && !st.given.OverlapsPrefix(route.Hosts)
}

// releasesPart reports whether the change takes a route away, and leaves some of its numbers to nobody.
func (st subnetStep) releasesPart(route Route) bool {
	return st.dropped[route] && !st.given.ContainsPrefix(route.Hosts)
}

// mustClose reports whether a subnet with no heir stays guarded. No device has seen one that this entry began.
func (st subnetStep) mustClose(s Subnet) bool {
	known := st.parent.Format() < SubnetFormat || slices.Min(s.IDs()) <= st.parent.LastSubnet()
	return known && !st.releasesPart(s.Route())
}

// heirs returns the holdings that have the machines of a subnet which has left its gateway: those with its numbers, in its networks.
func (st subnetStep) heirs(was Vacancy) []holding {
	if st.releases(was.Route()) {
		return nil
	}
	gateway, _ := st.Place(was.Gateway)
	site := Member{Networks: slices.Concat(was.Networks, gateway.Networks)}
	heirs := lists.Filter(holdings(lists.Filter(st.routers, site.Shares), st.Closed()), func(h holding) bool {
		return h.Subnet.Overlaps(was.Subnet) && slices.ContainsFunc(h.Networks, site.In)
	})
	var b netipx.IPSetBuilder
	for _, h := range heirs {
		b.AddPrefix(h.Subnet)
	}
	if taken, _ := b.IPSet(); !taken.ContainsPrefix(was.Subnet) && !st.releasesPart(was.Route()) {
		return nil // the rest of its machines would go unguarded
	}
	return heirs
}

// inherit makes s go on as another subnet, and reports so. If s has an id or other numbers, it absorbs that one instead.
func (s *Subnet) inherit(from Subnet) (same bool) {
	if same = s.ID == 0 && s.Hosts == from.Hosts; same {
		s.ID = from.ID
	}
	s.Absorbed = lists.Without(amend(s.Absorbed, nil, from.IDs()), []SubnetID{s.ID})
	return same
}
