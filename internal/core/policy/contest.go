package policy

import (
	"fmt"
	"iter"
	"net/netip"
	"slices"
	"strings"

	"github.com/gaissmai/bart"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/roster"
)

// A contest holds the subnets that one device has business with, and decides what a plain address
// means to it: the home network's machine, or else the only candidate. Between others it never chooses.
// The subnets of its own networks compete whatever the rules say, so that taking access to one away redirects nothing.
type contest struct {
	home   string
	claims bart.Table[[]Claim]
	// open holds those that have a gateway, and that the rules connect with the device.
	open map[Claim]bool
	// spent holds those of other networks whose rules have all ended. They give way to any other.
	spent map[Claim]bool
}

func (o outlook) contest(all []Claim) *contest {
	t := &contest{home: o.me.Networks[0], open: map[Claim]bool{}, spent: map[Claim]bool{}}
	for _, c := range all {
		allowed := o.touches(c.End)
		if allowed || c.Member.Shares(o.me) {
			t.open[c] = allowed && !c.Vacant
			t.spent[c] = !c.Member.Shares(o.me) && c.Member != o.principal && o.spent(c.End)
			alike, _ := t.claims.Get(c.Hosts)
			t.claims.Insert(c.Hosts, append(alike, c))
		}
	}
	return t
}

func (t *contest) holds(c Claim) bool {
	alike, _ := t.claims.Get(c.Hosts)
	return slices.Contains(alike, c)
}

// overlapping yields each claim that shares an address with a subnet.
func (t *contest) overlapping(subnet netip.Prefix) iter.Seq[Claim] {
	return func(yield func(Claim) bool) {
		for prefix := range overlapping(&t.claims, subnet) {
			alike, _ := t.claims.Get(prefix)
			for _, c := range alike {
				if !yield(c) {
					return
				}
			}
		}
	}
}

func overlapping[V any](t *bart.Table[V], subnet netip.Prefix) iter.Seq[netip.Prefix] {
	return func(yield func(netip.Prefix) bool) {
		for prefix := range t.Supernets(subnet) {
			if !yield(prefix) {
				return
			}
		}
		for prefix := range t.Subnets(subnet) {
			if prefix != subnet && !yield(prefix) {
				return
			}
		}
	}
}

func (t *contest) shadowed(c Claim) bool {
	for rival := range t.overlapping(c.Hosts) {
		outranked := c.Member.In(t.home) && !rival.Member.In(t.home) || t.outlasts(c, rival)
		// Two in one network are one gateway's, or a vacancy and the route that the admins put in its place.
		sameClinic := c.Member.Shares(rival.Member)
		if !outranked && (!sameClinic || c.Vacant && !rival.Vacant) {
			return true
		}
	}
	return false
}

func (t *contest) outlasts(c, rival Claim) bool { return t.spent[rival] && t.open[c] && !t.spent[c] }

// ambiguous reports whether several claims hold an address, and none wins.
func (t *contest) ambiguous(address netip.Addr) bool { return t.meaning(single(address)).ambiguous() }

// A meaning is where a subnet's plain addresses lead, for one device.
type meaning struct {
	subnet netip.Prefix
	// used is what they lead to. If it is empty and unused is not, they are ambiguous.
	used, unused []Claim
	// open is true if packets can pass there.
	open bool
}

func (t *contest) meaning(subnet netip.Prefix) meaning {
	m := meaning{subnet: subnet}
	for c := range t.overlapping(subnet) {
		if !t.shadowed(c) {
			m.used, m.open = append(m.used, c), m.open || t.open[c]
		} else if !c.Vacant || !slices.ContainsFunc(slices.Collect(t.overlapping(c.Hosts)), c.replacedBy) {
			m.unused = append(m.unused, c)
		}
	}
	return m
}

func (c Claim) replacedBy(o Claim) bool { return !o.Vacant && c.Member.Shares(o.Member) }

func (m meaning) ambiguous() bool { return len(m.used) == 0 && len(m.unused) > 0 }

func (m meaning) warnings(r *roster.Roster) []string {
	switch {
	case m.ambiguous():
		return []string{fmt.Sprintf("%s is refused as ambiguous, since it could mean the subnet of %s: %s", m.subnet, either(m.unused), m.remedy(r))}
	case slices.ContainsFunc(m.unused, func(c Claim) bool { return c.Hosts == m.subnet && !c.Vacant }):
		return []string{fmt.Sprintf("%s means the subnet of %s, and not that of %s: %s", m.subnet, either(m.used), either(m.unused), m.remedy(r))}
	}
	return nil
}

// Ambiguity says why a plain address is refused as ambiguous, or "" if it is not.
func (l *Layout) Ambiguity(address netip.Addr) string {
	if _, _, ok := l.Locate(address); ok || !l.contest.ambiguous(address) {
		return ""
	}
	subnet, _, _ := l.contest.claims.LookupPrefixLPM(single(address))
	m := l.contest.meaning(subnet)
	return fmt.Sprintf("%s is refused as ambiguous, since %s could mean the subnet of %s: %s", address, subnet, either(slices.Concat(m.used, m.unused)), remedy(l.Roster, m.unused, address))
}

func (m meaning) remedy(r *roster.Roster) string { return remedy(r, m.unused, m.subnet.Addr().Next()) }

// remedy says how to reach a machine behind one of some gateways, for example that at a plain address.
func remedy(r *roster.Roster, claims []Claim, address netip.Addr) string {
	if r.Format() < 3 {
		return "each subnet gets addresses and names of its own once the admins run 'qmesh set format 4'"
	}
	named := lists.Filter(claims, func(c Claim) bool { return !c.Vacant && aliasRange(r, c.End).IsValid() })
	if len(named) == 0 {
		return NoRoom
	}
	c := slices.MinFunc(named, func(a, b Claim) int { return strings.Compare(a.Member.Name, b.Member.Name) })
	if !c.Hosts.Contains(address) {
		address = c.Hosts.Addr()
	}
	host := End{c.Member, single(address)}
	return fmt.Sprintf("use a name such as %s, or its unique address, %s", HostName(r, host), UniqueAddress(r, host))
}

// NoRoom says why a route in format 3 has no alias.
const NoRoom = "the mesh's range has no room for its unique addresses until the admins give a larger one with 'qmesh set range'"

// either lists the gateways of some claims.
func either(claims []Claim) string {
	names := make([]string, len(claims))
	for i, c := range claims {
		names[i] = c.String()
	}
	slices.Sort(names)
	return firstFew(slices.Compact(names))
}

func firstFew(names []string) string {
	const most = 5
	if len(names) > most {
		names = append(names[:most:most], fmt.Sprintf("%d more", len(names)-most))
	}
	return strings.Join(names, " or ")
}
