package policy

import (
	"fmt"
	"net/netip"
	"reflect"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A Memory is what a device keeps of its last layout. A log in format 1 forgets a
// removed gateway's subnets, and no log says which ones a device used to have business with.
type Memory struct {
	// Networks are the device's own.
	Networks []string `json:"networks,omitempty"`
	// Subnets are its claims, each as the vacancy that it is or would leave.
	Subnets []roster.Vacancy `json:"subnets,omitempty"`
	Since   Since            `json:"since,omitzero"`
}

// Since says which device made something of its log, and at what position that last changed.
// A device that loses its log, or is given an older one, keeps what it made until it has caught up.
type Since struct {
	Device   wire.Key `json:"device"`
	Position uint64   `json:"position"`
}

// Since dates what is made of l.
func (l *Layout) Since() Since { return Since{l.Self, l.position} }

// Before reports whether l comes from an older log than what s dates.
func (l *Layout) Before(s Since) bool { return l.Self == s.Device && l.position < s.Position }

// follow is Layout for a view, whose log may be older than the memory.
func (memory Memory) follow(v *view.View) *Layout {
	l := memory.Layout(v.Roster, v.Self)
	l.position, l.Memory.Since = v.Position, memory.Since
	if l.Before(memory.Since) {
		l.Memory = memory
	} else if !reflect.DeepEqual(l.Memory, memory) {
		l.Memory.Since = l.Since()
	}
	return l
}

// A Claim is a subnet whose packets go through the tunnel or nowhere.
type Claim struct {
	End
	// Vacant is true if Member only stands in for a removed gateway.
	Vacant bool
}

// String names a claim's gateway and its clinic.
func (c Claim) String() string {
	if c.Vacant {
		return fmt.Sprintf("%s (%s, removed)", c.Member.Name, c.Member.Networks[0])
	}
	return fmt.Sprintf("%s (%s)", c.Member.Name, c.Member.Networks[0])
}

// allClaims lists the log's routes and every open vacancy.
func allClaims(r *roster.Roster, memory Memory) (claims []Claim) {
	for _, router := range r.Routers() {
		for _, route := range router.Routes {
			claims = append(claims, Claim{End: End{router, route}})
		}
	}
	vacancies := slices.Clip(r.Vacancies())
	for _, v := range memory.Subnets {
		_, present := r.Member(v.Gateway)
		if !present && !slices.ContainsFunc(vacancies, v.Same) && !slices.ContainsFunc(r.Routers(), v.FilledBy) {
			vacancies = append(vacancies, v)
		}
	}
	for _, v := range vacancies {
		if !v.Released && len(v.Networks) > 0 {
			gone := &roster.Member{Key: v.Gateway, Name: r.Label(v.Gateway), Networks: v.Networks, Tags: v.Tags}
			claims = append(claims, Claim{End{gone, v.Subnet}, true})
		}
	}
	return claims
}

// claim fills in Claims, Routes and Memory. A subnet stays claimed when a rule stops allowing
// it, since programs go on sending to it, unless the device has moved out of a network.
func (l *Layout) claim(o outlook, memory Memory) {
	moved := slices.ContainsFunc(memory.Networks, func(name string) bool { return !o.me.In(name) })
	all := allClaims(l.Roster, memory)
	l.Memory, l.contest = Memory{Networks: o.me.Networks}, o.contest(all)
	for _, c := range all {
		v := c.Member.Vacate(c.Hosts)
		allowed := l.contest.holds(c)
		if !allowed && !c.Member.Shares(o.me) && (moved || !slices.ContainsFunc(memory.Subnets, v.Same)) {
			continue
		}
		l.Claims, l.Memory.Subnets = append(l.Claims, c), append(l.Memory.Subnets, v)
		if c.Vacant {
			l.Warnings = append(l.Warnings, fmt.Sprintf("%s is closed, because its gateway %s was removed: the admins can reassign it with 'qmesh route add', "+
				"or release it with 'qmesh route remove %[2]s %[1]s'", c.Hosts, c.Member.Name))
			continue
		}
		if alias, ok := l.Roster.Alias(c.Member, c.Hosts); ok {
			l.lookup.Insert(alias.Range, entrance{c.Member, alias})
		}
		if allowed && !l.Shadowed(c) {
			l.Routes = append(l.Routes, c.End)
			l.lookup.Insert(c.Hosts, entrance{c.Member, roster.Alias{Subnet: c.Hosts, Range: c.Hosts}})
		}
	}
	for _, subnet := range l.Subnets() {
		l.Warnings = append(l.Warnings, l.contest.meaning(subnet).warnings(l.Roster)...)
	}
}

// Subnets lists the plain addresses that this device has business with, ambiguous or not.
func (l *Layout) Subnets() (all []netip.Prefix) {
	for subnet := range l.contest.claims.AllSorted() {
		all = append(all, subnet)
	}
	return all
}

// Shadowed reports whether any of a claim's plain addresses stand for another gateway's machines, or might.
func (l *Layout) Shadowed(c Claim) bool { return l.contest.shadowed(c) }

// Vacancy finds the removed gateway's subnet that holds an address which Locate does not find.
func (l *Layout) Vacancy(addr netip.Addr) (End, bool) {
	for _, c := range l.Claims {
		if c.Vacant && (c.Hosts.Contains(addr) || aliasRange(l.Roster, c.End).Contains(addr)) {
			return c.End, true
		}
	}
	return End{}, false
}
