package policy

import (
	"iter"
	"maps"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// A Layout says where each address lies, as seen from one device. Two clinics
// may route the same subnet, so the answer depends on who asks. It is immutable.
type Layout struct {
	Roster *roster.Roster
	Self   wire.Key
	// Ranges are the overlay ranges that hold this device or a member that it has any business with.
	Ranges []netip.Prefix
	// Routes are the subnets that this device serves or has any business with. None overlap.
	Routes []End
	// Claims are the routes, and the other subnets of this device's networks and of its past, which are closed.
	Claims []Claim
	// Warnings describe each vacancy, and each route that is left out because it overlaps another.
	Warnings []string
	// Memory is for the next layout.
	Memory Memory

	used   []Claim
	lookup bart.Table[End]
}

// NewLayout lays r out for the device self, as if it remembered nothing.
func NewLayout(r *roster.Roster, self wire.Key) *Layout { return Memory{}.Layout(r, self) }

// Layout lays r out for the device self.
func (memory Memory) Layout(r *roster.Roster, self wire.Key) *Layout {
	l := &Layout{Roster: r, Self: self, Memory: memory}
	me, ok := r.Member(self)
	if !ok {
		return l
	}
	local := []End{Own(me)}
	for _, route := range me.Routes {
		local = append(local, End{me, route})
	}
	for _, phone := range r.Phones(self) {
		local = append(local, Own(phone))
	}
	l.Ranges = ranges(r, local)
	l.claim(me, local, memory)
	return l
}

// ranges judges by network, not by member, so that it is quick and seldom changes.
func ranges(r *roster.Roster, local []End) []netip.Prefix {
	mine := map[string]bool{}
	for _, e := range local {
		for _, name := range e.Member.Networks {
			mine[name] = true
		}
	}
	near := maps.Clone(mine)
	for _, network := range r.Networks() {
		for i := range network.Rules {
			if from := network.Rules[i].From.Network; mine[from] || mine[network.Name] {
				near[from], near[network.Name] = true, true
			}
		}
	}
	var found []netip.Prefix
	for _, pool := range r.Pools() {
		if pool.Network == "" || near[pool.Network] {
			found = append(found, pool.Range)
		}
	}
	if len(found) == len(r.Pools()) {
		return found
	}
	for m := range r.Members() { // a member keeps its address when it changes networks
		if slices.ContainsFunc(m.Networks, func(name string) bool { return near[name] }) && !slices.ContainsFunc(found, single(m.Addr).Overlaps) {
			found = append(found, PoolOf(r, m).Range)
		}
	}
	return found
}

// PoolOf returns the pool that a member's address came from.
func PoolOf(r *roster.Roster, m *roster.Member) roster.Pool {
	for _, pool := range r.Pools() {
		if pool.Range.Contains(m.Addr) {
			return pool
		}
	}
	return roster.Pool{Range: single(m.Addr)}
}

// Phones returns the stock WireGuard phones behind a gateway, barred or not.
func (l *Layout) Phones(gateway wire.Key) []*roster.Member { return l.Roster.Phones(gateway) }

// Carriers yields the members that other addresses than their own lie behind, some of them twice.
func (l *Layout) Carriers() iter.Seq[wire.Key] {
	return func(yield func(wire.Key) bool) {
		for _, route := range l.Routes {
			if !yield(route.Member.Key) {
				return
			}
		}
		l.Roster.Gateways()(yield)
	}
}

// Locate finds the member that an address belongs to, barred or not, and the
// prefix by which it does.
func (l *Layout) Locate(addr netip.Addr) (End, netip.Prefix, bool) {
	if m, ok := l.Roster.ByAddr(addr); ok {
		return Own(m), single(addr), true
	}
	route, ok := l.lookup.Lookup(addr)
	return End{route.Member, single(addr)}, route.Hosts, ok
}

// whyNowhere gives the refusal for an address that Locate does not find.
func (l *Layout) whyNowhere(addr netip.Addr) wire.Refusal {
	if _, vacant := l.Vacancy(addr); vacant {
		return ErrNoGateway
	}
	if slices.ContainsFunc(l.Roster.Pools(), func(p roster.Pool) bool { return p.Resolver().Less(addr) && !p.Last.Less(addr) }) {
		return wire.ErrBarred // it was given out once
	}
	return ErrNotMember
}

// Sources returns every prefix that the log lets a tunnel neighbour send from.
func (l *Layout) Sources(m *roster.Member) []netip.Prefix {
	sources := []netip.Prefix{single(m.Addr)}
	for _, phone := range l.Phones(m.Key) {
		sources = append(sources, single(phone.Addr))
	}
	for _, route := range m.Routes {
		if e, ok := l.lookup.Get(route); ok && e.Member.Key == m.Key {
			sources = append(sources, route)
		}
	}
	return sources
}
