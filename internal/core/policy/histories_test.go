package policy_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

var (
	histories    = flag.Uint64("histories", 200, "how many random histories of subnets to play")
	firstHistory = flag.Uint64("first-history", 0, "the seed of the first")
)

// A lan is the truth about the machines of one /24, which the test follows by what each change was meant to do.
type lan struct {
	hosts netip.Prefix
	at    roster.Route
	// lost is true once a format before 6 has let it leave its gateway by mistake.
	lost, released bool
	// known holds the routes at which the laptop has guarded it.
	known []roster.Route
}

// An intent is a change, with the route that it releases or the gateway to which it hands the numbers.
type intent struct {
	roster.Change
	text     string
	releases roster.Route
	heir     wire.Key
}

// A history has three clinics with the same numbers, whose gateways are moved, lent, paired, removed and replaced.
type history struct {
	*rand.Rand
	t        *testing.T
	org      *chaintest.Org
	gateways []wire.Key
	lans     []*lan
	waiting  []intent
	laptop   laptop
	told     []string
	// switched is true if the log began before format 6, and so cannot say what became of every subnet.
	switched bool
}

func oneOf[T any](h *history, all ...T) T { return all[h.IntN(len(all))] }

func (h *history) propose() (i intent) {
	r := h.org.Head.Roster
	a, b := oneOf(h, h.gateways...), oneOf(h, h.gateways...)
	hosts := netip.MustParsePrefix(oneOf(h, "192.168.6.0/24", "192.168.6.0/24", "192.168.7.0/24", "192.168.6.0/23"))
	network := []string{fmt.Sprint("clinic-", 1+h.IntN(3))}
	kind := oneOf(h, "route", "route", "handover", "handover", "release", "move", "move", "join", "leave", "remove", "replace", "pair", "retire", "laptop")
	if held := h.unreleased(); len(held) > 0 && kind != "route" && h.IntN(4) > 0 {
		a, hosts = oneOf(h, held...).at.Gateway, oneOf(h, held...).at.Hosts
	}
	place, _ := r.Place(a)
	routes := []netip.Prefix{hosts}
	switch kind {
	case "route":
		i.Edit, i.heir = []roster.MemberEdit{{Key: a, AddRoutes: routes}}, a
	case "handover":
		wider := []netip.Prefix{oneOf(h, hosts, hosts, netip.PrefixFrom(hosts.Addr(), 23).Masked())}
		i.Edit, i.heir = []roster.MemberEdit{{Key: a, DropRoutes: routes}, {Key: b, AddRoutes: wider}}, b
	case "release":
		i.Edit, i.releases = []roster.MemberEdit{{Key: a, DropRoutes: routes}}, roster.Route{Gateway: a, Hosts: hosts}
		if r.Format() >= roster.SubnetFormat && len(h.told)%3 == 0 {
			kind, i.Edit, i.releases = "close", []roster.MemberEdit{roster.Closing(a, routes)}, roster.Route{}
		}
	case "move":
		i.Edit = []roster.MemberEdit{{Key: a, Leave: place.Networks, Join: network}}
	case "join":
		i.Edit = []roster.MemberEdit{{Key: a, Join: network}}
	case "leave":
		i.Edit = []roster.MemberEdit{{Key: a, Leave: network}}
	case "remove":
		i.Remove = []wire.Key{a}
	case "replace":
		name := fmt.Sprint("spare-", len(h.gateways))
		heir := roster.Member{Key: wire.Key(wire.Digest("key", name)), Tunnel: wire.TunnelKey(wire.Digest("tunnel", name)), Name: name}
		i.Remove, i.Add, i.Replaces, i.heir = []wire.Key{a}, []roster.Member{heir}, a, heir.Key
		h.gateways = append(h.gateways, heir.Key)
	case "pair":
		shared := &roster.Pairing{Gateway: a, Shared: []netip.Addr{hosts.Addr().Next().Next()}}
		i.Edit = []roster.MemberEdit{{Key: b, AddRoutes: routes, Standby: shared}}
	case "retire":
		if standby, ok := r.Standby(a); ok && r.Format() >= roster.MergeFormat {
			i.Edit = []roster.MemberEdit{{Key: standby.Key, DropRoutes: routes, Standby: &roster.Pairing{Gateway: a}}}
		}
	case "laptop":
		self, _ := r.ByName("clinic-1-device-1")
		i.Edit = []roster.MemberEdit{{Key: self.Key, Leave: self.Networks, Join: network}}
	}
	i.Seen, i.text = r.Revision(), fmt.Sprint(kind, " ", a.Short(), " ", b.Short(), " ", hosts, " ", network)
	i.Change = h.org.Change(i.Change)
	return i
}

func (h *history) unreleased() []*lan {
	return slices.DeleteFunc(slices.Clone(h.lans), func(l *lan) bool { return l.released })
}

// holdings returns the routes and closed subnets, with their networks.
func holdings(r *roster.Roster) []roster.Vacancy {
	all := r.Closed()
	for _, m := range r.Routers() {
		for _, route := range m.Routes {
			all = append(all, m.Vacate(route))
		}
	}
	return all
}

func (h *history) land(i intent) {
	before := h.org.Head.Roster
	h.org.Append(i.Change)
	h.told = append(h.told, i.text)
	r, released := h.org.Head.Roster, i.releases
	if released.Hosts.IsValid() {
		released.Gateway = before.Forward(&i.Change).Edit[0].Key
	}
	was, now := holdings(before), holdings(r)
	at := func(route roster.Route) func(roster.Vacancy) bool {
		return func(v roster.Vacancy) bool { return v.Route() == route }
	}
	// Of a route that is gone from an older log, the admins' word is all that there is.
	restated := h.switched && before.Format() >= roster.SubnetFormat && !slices.ContainsFunc(was, at(released))
	for _, l := range h.unreleased() {
		if restated {
			l.known = slices.DeleteFunc(l.known, func(route roster.Route) bool { return route == released || route == i.releases })
		}
		switch {
		case l.lost: // it has no route, so it goes once the admins are shown the release of its numbers
			l.released = slices.ContainsFunc(r.ReleasedSince(before), func(route roster.Route) bool { return route.Hosts.Overlaps(l.hosts) })
		case slices.ContainsFunc(now, at(l.at)):
		case l.at == released:
			l.released = true
		default:
			old := was[slices.IndexFunc(was, at(l.at))]
			moved, _ := r.Place(old.Gateway)
			old.Subnet, old.Networks = l.hosts, slices.Concat(old.Networks, moved.Networks)
			heir := slices.IndexFunc(now, func(v roster.Vacancy) bool {
				return old.FilledBy(&roster.Member{Routes: []netip.Prefix{v.Subnet}, Networks: v.Networks})
			})
			if l.lost = heir < 0; !l.lost {
				l.at = now[heir].Route()
			} else if r.Format() >= roster.SubnetFormat {
				h.fail("%v is nowhere", l.at.Hosts)
			}
		}
	}
	for _, v := range now {
		for _, hosts := range []netip.Prefix{netip.MustParsePrefix("192.168.6.0/24"), netip.MustParsePrefix("192.168.7.0/24")} {
			tracked := func(l *lan) bool { return !l.lost && l.at == v.Route() && l.hosts == hosts }
			if v.Subnet.Overlaps(hosts) && !slices.ContainsFunc(h.unreleased(), tracked) {
				h.lans = append(h.lans, &lan{hosts: hosts, at: v.Route()})
			}
		}
	}
}

func (h *history) fail(format string, args ...any) {
	h.t.Helper()
	h.t.Fatalf("%s, after:\n%s", fmt.Sprintf(format, args...), strings.Join(h.told, "\n"))
}

func (h *history) look() {
	l, r := h.laptop.look(h.t, h.org), h.org.Head.Roster
	h.told = append(h.told, "look")
	for _, lan := range h.unreleased() {
		if len(lan.known) > 0 && !guards(l, lan.hosts) {
			h.fail("%v, now behind %s, is unguarded", lan.hosts, lan.at.Gateway.Short())
		}
		if !lan.lost && slices.ContainsFunc(l.Claims, func(c policy.Claim) bool { return c.Member.Key == lan.at.Gateway && c.Hosts == lan.at.Hosts }) {
			lan.known = append(lan.known, lan.at)
		}
	}
	if h.switched {
		return
	}
	fresh := policy.NewLayout(r, l.Self)
	for _, c := range l.Claims {
		owed := func(lan *lan) bool { return lan.at.Hosts == c.Hosts && len(lan.known) > 0 }
		if !guards(fresh, c.Hosts) && !slices.ContainsFunc(h.unreleased(), owed) {
			h.fail("it still guards %v, which was released", c.Hosts)
		}
	}
}

func TestAfterAnyHistoryALaptopThatWasOffGuardsEachSubnetThatItKnewAndNobodyReleased(t *testing.T) {
	t.Parallel()
	seeds := []uint64{554, 712, 10135, 15036, 17822, 24281, 30220, 43925, 67356, 77736} // which once failed
	for seed := range *histories {
		seeds = append(seeds, *firstHistory+seed)
	}
	for _, seed := range seeds {
		h := &history{Rand: rand.New(rand.NewPCG(seed, 6)), t: t}
		format := oneOf[uint64](h, 4, 4, 5, 5, 6, 6)
		h.org, h.told = chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Format: format, Devices: chaintest.Clinics(3, 4)}), []string{fmt.Sprint("seed ", seed, ", format ", format)}
		h.switched = format < roster.SubnetFormat
		for n := range 6 {
			h.gateways = append(h.gateways, h.org.Key(fmt.Sprintf("clinic-%d-device-%d", 1+n/2, 2+n%2)))
		}
		for switchAt, step := h.IntN(50), 0; step < 40; step++ {
			if step == switchAt {
				h.land(intent{Change: h.org.Change(roster.Change{Format: roster.SubnetFormat}), text: "switch"})
			}
			for h.waiting = append(h.waiting, h.propose()); len(h.waiting) > 0 && h.IntN(4) > 0; {
				next := h.IntN(len(h.waiting))
				h.land(h.waiting[next])
				h.waiting = slices.Delete(h.waiting, next, next+1)
			}
			if h.IntN(8) == 0 {
				h.look()
			}
		}
		h.look()
	}
}
