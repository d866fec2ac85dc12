package policy

import (
	"maps"
	"net/netip"
	"reflect"
	"slices"

	"github.com/gaissmai/bart"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/view"
)

// A Layout says where each address lies, as seen from one device. Two clinics
// may route the same subnet, so the answer depends on who asks. It is immutable.
type Layout struct {
	Roster *roster.Roster
	Self   wire.Key
	// Principal is the gateway that this device stands by for, or else Self.
	Principal wire.Key
	// Ranges are the overlay ranges that hold this device or a member that it has any business with.
	Ranges []netip.Prefix
	// Routes are the subnets that this device serves or reaches by their plain addresses. No two gateways' overlap.
	Routes []End
	// Claims are the routes, and the other subnets of this device's networks and of its past, which are closed.
	Claims []Claim
	// Warnings describe each vacancy, and each subnet whose plain addresses could mean more than one gateway's.
	Warnings []string
	// Memory is for the next layout.
	Memory Memory

	position uint64
	// ended is the latest end of a rule that had passed when it was made.
	ended   roster.Expiry
	contest *contest
	// aliases and plain lead from the subnets' unique addresses, and from their plain ones.
	aliases, plain *bart.Table[entrance]
	// phones holds the layouts of this gateway's phones, by address, where those differ from its own. phone is true of them.
	phones map[[4]byte]*Layout
	phone  bool
	// phonesOnly holds the claims with which only its phones have business.
	phonesOnly []Claim
	// steady means that it was made from the same Memory as it leaves.
	steady bool
}

// An entrance is a range of addresses that leads to a gateway's subnet: its alias, or the subnet itself.
type entrance struct {
	gateway *roster.Member
	roster.Alias
}

// NewLayout lays r out for the device self, as if it remembered nothing.
func NewLayout(r *roster.Roster, self wire.Key) *Layout { return Memory{}.Layout(r, self) }

// Layout lays r out for the device self.
func (memory Memory) Layout(r *roster.Roster, self wire.Key) *Layout {
	return memory.layoutAt(r, self, 0)
}

// lastEnded returns the latest expiry that a device has seen pass.
func lastEnded(v *view.View) roster.Expiry {
	if len(v.Ended) == 0 {
		return 0
	}
	return v.Ended[len(v.Ended)-1]
}

func (memory Memory) layoutAt(r *roster.Roster, self wire.Key, ended roster.Expiry) *Layout {
	l := &Layout{Roster: r, Self: self, Principal: self, Memory: memory, ended: ended, contest: &contest{}}
	l.aliases, l.plain = new(bart.Table[entrance]), new(bart.Table[entrance])
	if me, ok := r.Member(self); ok {
		o := newOutlook(r, me).after(ended)
		l.Principal, l.Ranges = o.principal.Key, o.ranges()
		l.claim(o, memory)
	}
	return l.shareWithPhones()
}

// holdsFor reports whether laying out another roster would give the same. It does for most entries,
// which add, remove or edit some other device that has no routes.
func (l *Layout) holdsFor(r *roster.Roster, self wire.Key) bool {
	if !l.steady || l.Self != self || r.Format() != l.Roster.Format() || r.Suffix() != l.Roster.Suffix() {
		return false
	}
	old := l.Roster
	was, _ := old.Member(self)
	me, member := r.Member(self)
	sameSelf := member && me.Equal(was) && r.Principal(me).Key == l.Principal &&
		slices.EqualFunc(r.Phones(l.Principal), old.Phones(l.Principal), (*roster.Member).Equal)
	return sameSelf && sameSubnets(old, r) && sameRanges(old, r) && sameRanges(r, old)
}

// sameSubnets reports whether two rosters surely have the same routes, and the same rules for them.
func sameSubnets(a, b *roster.Roster) bool {
	return slices.Equal(a.Routers(), b.Routers()) && a.SameNetworks(b) && reflect.DeepEqual(a.Subnets(), b.Subnets()) &&
		reflect.DeepEqual(a.Vacancies(), b.Vacancies()) && reflect.DeepEqual(a.Aliases(), b.Aliases()) // at once, where they share a slice
}

// sameRanges reports whether b has a's ranges, and each of a's members that brings one network's range into another network.
func sameRanges(a, b *roster.Roster) bool {
	if !slices.EqualFunc(a.Pools(), b.Pools(), func(p, q roster.Pool) bool { return p.Range == q.Range && p.Network == q.Network }) {
		return false
	}
	if !slices.ContainsFunc(a.Pools(), func(p roster.Pool) bool { return p.Network != "" }) {
		return true
	}
	for key := range b.Changed(a) {
		m, _ := a.Member(key)
		if owner := PoolOf(a, m).Network; owner != "" && !slices.Equal(m.Networks, []string{owner}) {
			return false
		}
	}
	return true
}

// An outlook is whom one device may have business with.
type outlook struct {
	r *roster.Roster
	// principal is the gateway that me stands by for, or else me.
	me, principal *roster.Member
	// local holds the device and its subnets.
	local []End
	// near holds their networks and its phones', and those that a rule connects with one.
	near map[string]bool
	// everyone makes every network near.
	everyone bool
	// ended is as in a Layout.
	ended roster.Expiry
}

func newOutlook(r *roster.Roster, me *roster.Member) outlook {
	o := outlook{r: r, me: me, principal: r.Principal(me), local: []End{Own(me)}}
	for _, route := range o.principal.Routes {
		o.local = append(o.local, End{o.principal, route})
	}
	mine := map[string]bool{}
	for _, m := range append([]*roster.Member{me, o.principal}, r.Phones(o.principal.Key)...) {
		for _, name := range m.Networks {
			mine[name] = true
		}
	}
	o.near = maps.Clone(mine)
	for network, source := range r.Sources() {
		if source == roster.AnySource || mine[source] || mine[network] {
			o.near[source], o.near[network] = true, true
		}
		o.everyone = o.everyone || source == roster.AnySource && mine[network]
	}
	return o
}

func (o outlook) after(ended roster.Expiry) outlook {
	o.ended = ended
	return o
}

func (o outlook) isNear(m *roster.Member) bool {
	return o.everyone || slices.ContainsFunc(m.Networks, func(name string) bool { return o.near[name] })
}

// touches reports whether the device serves a subnet, or a rule allows some flow with it.
func (o outlook) touches(subnet End) bool {
	return subnet.Member == o.principal || o.isNear(subnet.Member) && slices.ContainsFunc(o.local, func(e End) bool { return Touches(o.r, e, subnet) })
}

// spent reports whether every rule that connects the device with a subnet has ended.
func (o outlook) spent(subnet End) bool {
	lasts := func(rule *roster.Rule) bool { return rule.Ends == 0 || rule.Ends > o.ended }
	return o.ended != 0 && !slices.ContainsFunc(o.local, func(e End) bool {
		_, opens := findGrant(o.r, e, subnet, lasts)
		_, answers := findGrant(o.r, subnet, e, lasts)
		return opens || answers
	})
}

// ranges judges by network, not by member, so that it is quick and seldom changes.
func (o outlook) ranges() []netip.Prefix {
	r := o.r
	var found []netip.Prefix
	for _, pool := range r.Pools() {
		if pool.Network == "" || o.everyone || o.near[pool.Network] {
			found = append(found, pool.Range)
		}
	}
	if len(found) == len(r.Pools()) {
		return found
	}
	for m := range r.Scan() { // a member keeps its address when it changes networks
		if o.isNear(m) && !slices.ContainsFunc(found, single(m.Addr).Overlaps) {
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

// Locate finds the member that an address belongs to, barred or not, and the
// prefix by which it does. The end holds a routed machine's plain address.
func (l *Layout) Locate(addr netip.Addr) (End, netip.Prefix, bool) {
	if m, ok := l.Roster.ByAddr(addr); ok {
		return Own(m), single(addr), true
	}
	e, ok := l.aliases.Lookup(addr)
	if !ok {
		e, ok = l.plain.Lookup(addr)
	}
	if !ok {
		return End{}, netip.Prefix{}, false
	}
	return End{e.gateway, single(e.Plain(addr))}, e.Range, true
}

// whyNowhere gives the refusal for an address that Locate does not find.
func (l *Layout) whyNowhere(addr netip.Addr) wire.Refusal {
	if _, vacant := l.Vacancy(addr); vacant {
		return ErrNoGateway
	}
	if l.contest.ambiguous(addr) {
		return ErrAmbiguous
	}
	if l.Roster.Gave(addr) {
		return wire.ErrBarred
	}
	claimed := slices.ContainsFunc(l.Claims, func(c Claim) bool { return c.Hosts.Contains(addr) })
	if _, routed := HostAt(l.Roster, addr); routed || claimed {
		return ErrNoRule
	}
	return ErrNotMember
}
