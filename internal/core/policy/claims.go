package policy

import (
	"cmp"
	"fmt"
	"net/netip"
	"reflect"
	"slices"

	"github.com/gaissmai/bart"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A Memory is what a device keeps of its last layout. A log in format 1 forgets a
// removed gateway's subnets, and no log says which ones a device used to have business with.
type Memory struct {
	// Subnets are its claims.
	Subnets []Known `json:"subnets,omitempty"`
	// Used are the subnets that its plain addresses have ever led to, and Moved the phones
	// that came to it from another clinic's gateway. They tell whose a connection of unknown age can be.
	Used  []Use        `json:"used,omitempty"`
	Moved []netip.Addr `json:"moved,omitempty"`
	// Suffixes are the last that the mesh's names have had, apart from the default and those that are released.
	Suffixes []string `json:"suffixes,omitempty"`
	Since    Since    `json:"since,omitzero"`
}

// A Use is a clinic's subnet.
type Use struct {
	Subnet  netip.Prefix `json:"subnet"`
	Network string       `json:"network"`
}

// doubts reports whether a plain address has meant machines of more than one clinic, to this device or to one of its phones.
func (memory Memory) doubts(plain netip.Addr, user *roster.Member) bool {
	clinic := ""
	for _, use := range memory.Used {
		if use.Subnet.Contains(plain) {
			if clinic = cmp.Or(clinic, use.Network); clinic != use.Network {
				return true
			}
		}
	}
	return slices.Contains(memory.Moved, user.Addr)
}

// recall adds what plain addresses mean now to what they have meant.
func (l *Layout) recall(last *Layout) {
	m, known := &l.Memory, map[Use]bool{}
	m.Used, m.Moved = slices.Clip(last.Memory.Used), slices.Clip(last.Memory.Moved)
	for _, use := range m.Used {
		known[use] = true
	}
	routes := slices.Clip(l.Routes)
	for _, phone := range l.Phones(l.Principal) {
		if seen, ok := l.phones[phone.Addr.As4()]; ok {
			routes = append(routes, seen.Routes...)
		}
	}
	for _, route := range routes {
		if use := (Use{route.Hosts, route.Member.Networks[0]}); !known[use] {
			m.Used, known[use] = append(m.Used, use), true
		}
	}
	if last.Roster == nil {
		return
	}
	for _, phone := range l.Phones(l.Principal) {
		was, ok := last.Roster.Member(phone.Key)
		if ok && !slices.Contains(m.Moved, phone.Addr) && viewpoint(last.Roster, was).Networks[0] != viewpoint(l.Roster, phone).Networks[0] {
			m.Moved = append(m.Moved, phone.Addr)
		}
	}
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

// next returns the layout for a view, whose log may be older than the memory.
func (l *Layout) next(v *view.View) *Layout {
	if v.Position >= l.position && l.ended == lastEnded(v) && l.holdsFor(v.Roster, v.Self) {
		same := *l
		same.Roster, same.position = v.Roster, v.Position
		return same.shareWithPhones()
	}
	last, memory := l, l.Memory
	l = memory.layoutAt(v.Roster, v.Self, lastEnded(v))
	l.recall(last)
	l.Memory.Suffixes = keepSuffixes(memory.Suffixes, last.Roster, v.Roster)
	l.position, l.Memory.Since = v.Position, memory.Since
	if l.Before(memory.Since) {
		l.Memory.Subnets = memory.Subnets
	} else if l.steady = reflect.DeepEqual(l.Memory, memory); !l.steady {
		l.Memory.Since = l.Since()
	}
	return l.shareWithPhones()
}

// A Claim is a subnet whose packets go through the tunnel or nowhere.
type Claim struct {
	End
	// Vacant is true if Member only stands in for a gateway that no longer routes it.
	Vacant bool
}

// String names a claim's gateway and its clinic.
func (c Claim) String() string {
	if c.Vacant {
		return fmt.Sprintf("%s (%s, closed)", c.Member.Name, c.Member.Networks[0])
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
	vacancies := r.Closed()
	for _, k := range memory.Subnets {
		if k.ID == 0 && forgottenByFormat1(r, k.Vacancy) && !slices.ContainsFunc(r.Routers(), k.FilledBy) {
			vacancies = append(vacancies, k.Vacancy)
		}
	}
	for _, v := range vacancies {
		if len(v.Networks) == 0 { // its gateway's place was taken out of every network
			v.Networks = []string{roster.Nowhere}
		}
		claims = append(claims, Claim{standIn(r, v), true})
	}
	return claims
}

// standIn returns a vacancy's subnet, behind its gateway as that was.
func standIn(r *roster.Roster, v roster.Vacancy) End {
	return End{&roster.Member{Key: v.Gateway, Name: r.Label(v.Gateway), Networks: v.Networks, Tags: v.Tags}, v.Subnet}
}

// claim fills in Claims, Routes and Memory. A subnet stays claimed when a rule stops allowing
// it, or the device leaves its network, since programs go on sending to it.
func (l *Layout) claim(o outlook, memory Memory) {
	all := allClaims(l.Roster, memory)
	l.Memory, l.contest = Memory{}, o.contest(all)
	known, callers := memory.recollect(l.Roster), o.callers(all)
	for _, c := range all {
		switch {
		case l.contest.holds(c):
		case slices.ContainsFunc(callers, func(phone caller) bool { return phone.holds(c) }):
			l.phonesOnly = append(l.phonesOnly, c)
		case !known.holds(c):
			continue
		}
		l.Claims, l.Memory.Subnets = append(l.Claims, c), append(l.Memory.Subnets, Known{c.Member.Vacate(c.Hosts), known.ids[c.route()]})
		if c.Vacant {
			l.Warnings = append(l.Warnings, fmt.Sprintf("%s is closed, because its gateway %s %s: the admins can reassign it with 'qmesh route add', "+
				"or release it with 'qmesh route remove %[2]s %[1]s --release'", c.Hosts, c.Member.Name, whyClosed(l.Roster, c.End)))
			continue
		}
		if alias, ok := l.Roster.Alias(c.Member, c.Hosts); ok {
			l.aliases.Insert(alias.Range, entrance{c.Member, alias})
		}
	}
	l.Routes, l.plain = l.lead(l.contest)
	l.phones = map[[4]byte]*Layout{}
	l.placePhones(callers)
	l.claimUntraced(known)
	for _, subnet := range l.Subnets() {
		l.Warnings = append(l.Warnings, l.contest.meaning(subnet).warnings(l.Roster)...)
	}
}

// whyClosed says what has become of a closed subnet's gateway.
func whyClosed(r *roster.Roster, subnet End) string {
	if r.Has(subnet.Member.Key) {
		return "no longer routes it"
	}
	return "was removed"
}

// lead returns the subnets to which plain addresses lead under a contest. This device's own need no rule for that, but only no rival.
func (l *Layout) lead(t *contest) (routes []End, plain *bart.Table[entrance]) {
	plain = new(bart.Table[entrance])
	for _, c := range l.Claims {
		if (t.open[c] || !c.Vacant && c.Member.Key == l.Principal) && !t.shadowed(c) {
			routes = append(routes, c.End)
			plain.Insert(c.Hosts, entrance{c.Member, roster.Alias{Subnet: c.Hosts, Range: c.Hosts}})
		}
	}
	return routes, plain
}

// Subnets lists the plain addresses that this device has business with, ambiguous or not.
func (l *Layout) Subnets() (all []netip.Prefix) {
	for subnet := range l.contest.claims.AllSorted() {
		all = append(all, subnet)
	}
	return all
}

// Former reports whether only its memory makes this device claim the whole of a subnet.
func (l *Layout) Former(hosts netip.Prefix) bool {
	_, current := l.contest.claims.LookupPrefix(hosts)
	return !current && !slices.ContainsFunc(l.phonesOnly, func(c Claim) bool { return c.Hosts == hosts })
}

// Shadowed reports whether any of a claim's plain addresses stand for another gateway's machines, or might.
func (l *Layout) Shadowed(c Claim) bool {
	elsewhere := func(rival Claim) bool { return rival.Hosts.Overlaps(c.Hosts) && !rival.Member.Shares(c.Member) }
	return l.contest.shadowed(c) || !l.contest.holds(c) && slices.ContainsFunc(l.Claims, elsewhere)
}

// Vacancy finds the removed gateway's subnet that holds an address which Locate does not find.
func (l *Layout) Vacancy(addr netip.Addr) (End, bool) {
	for _, c := range l.Claims {
		if c.Vacant && (c.Hosts.Contains(addr) || aliasRange(l.Roster, c.End).Contains(addr)) {
			return c.End, true
		}
	}
	return End{}, false
}
