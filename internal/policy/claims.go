package policy

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/roster"
)

// A Memory is what a device keeps of its last layout. A log in format 1 forgets a
// removed gateway's subnets, and no log says which ones a device used to have business with.
type Memory struct {
	// Networks are the device's own.
	Networks []string `json:"networks,omitempty"`
	// Subnets are its claims, each as the vacancy that it is or would leave.
	Subnets []roster.Vacancy `json:"subnets,omitempty"`
}

// A Claim is a subnet whose packets go through the tunnel or nowhere.
type Claim struct {
	End
	// Vacant is true if Member only stands in for a removed gateway.
	Vacant bool
}

// allClaims lists the log's routes and every open vacancy, the nearest first.
func allClaims(r *roster.Roster, me *roster.Member, memory Memory) (claims []Claim) {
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
		if !v.Released {
			gone := &roster.Member{Key: v.Gateway, Name: r.Label(v.Gateway), Networks: v.Networks, Tags: v.Tags}
			claims = append(claims, Claim{End{gone, v.Subnet}, true})
		}
	}
	slices.SortStableFunc(claims, func(a, b Claim) int {
		return cmp.Or(distance(me, a.Member)-distance(me, b.Member), a.Member.Key.Compare(b.Member.Key))
	})
	return claims
}

// distance ranks the routers that compete for a subnet.
func distance(me, router *roster.Member) int {
	switch {
	case router == me:
		return 0
	case router.In(me.Networks[0]):
		return 1
	case router.Shares(me):
		return 2
	}
	return 3
}

// claim fills in Claims, Routes and Memory. A subnet stays claimed when a rule stops allowing
// it, since programs go on sending to it, unless the device has moved out of a network.
func (l *Layout) claim(me *roster.Member, local []End, memory Memory) {
	moved := slices.ContainsFunc(memory.Networks, func(name string) bool { return !me.In(name) })
	l.Memory = Memory{Networks: me.Networks}
	for _, c := range allClaims(l.Roster, me, memory) {
		v := c.Member.Vacate(c.Hosts)
		allowed := c.Member == me || slices.ContainsFunc(local, func(near End) bool { return Touches(l.Roster, near, c.End) })
		remembered := !moved && slices.ContainsFunc(memory.Subnets, v.Same)
		if !allowed && !remembered && !c.Member.Shares(me) {
			continue
		}
		l.Claims, l.Memory.Subnets = append(l.Claims, c), append(l.Memory.Subnets, v)
		if c.Vacant {
			l.Warnings = append(l.Warnings, fmt.Sprintf("%s is closed, because its gateway %s was removed: the admins can reassign it with 'qmesh route add', "+
				"or release it with 'qmesh route remove %[2]s %[1]s'", c.Hosts, c.Member.Name))
		}
		if allowed {
			l.use(c)
		}
	}
}

// Shadowed reports whether any of a claim's addresses stand for another gateway's machines.
func (l *Layout) Shadowed(c Claim) bool { return !slices.Contains(l.Routes, c.End) && l.rival(c) >= 0 }

// rival finds a claim in use that overlaps c. A vacancy keeps out other clinics'
// routes, but not one that the admins gave to a gateway of its own network.
func (l *Layout) rival(c Claim) int {
	return slices.IndexFunc(l.used, func(nearer Claim) bool {
		return nearer.Hosts.Overlaps(c.Hosts) && (!nearer.Vacant || !nearer.Member.Shares(c.Member))
	})
}

// use gives a claim its addresses, unless it has a rival.
func (l *Layout) use(c Claim) {
	at := l.rival(c)
	switch {
	case c.Vacant:
		l.used = append(l.used, c)
	case at < 0:
		l.used, l.Routes = append(l.used, c), append(l.Routes, c.End)
		l.lookup.Insert(c.Hosts, c.End)
	default:
		l.Warnings = append(l.Warnings, fmt.Sprintf("the route to %s through %s is not used: it overlaps %s through %s",
			c.Hosts, c.Member.Name, l.used[at].Hosts, l.used[at].Member.Name))
	}
}

// Vacancy finds the removed gateway's subnet that holds an address which Locate does not find.
func (l *Layout) Vacancy(addr netip.Addr) (End, bool) {
	for _, c := range l.Claims {
		if c.Vacant && c.Hosts.Contains(addr) {
			return c.End, true
		}
	}
	return End{}, false
}
