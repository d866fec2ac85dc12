package signer

import (
	"fmt"
	"net/netip"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/policy"
	"qmesh/internal/core/roster"
)

// subnets says where plain and unique addresses would lead. It never leaves out a move.
func (p *previewer) subnets() {
	p.pairs()
	p.releases()
	p.suffix()
	var slight int
	for _, move := range policy.Moves(p.before, p.after) {
		if move.Grave {
			p.say("WARNING: for %s, %s", some(move.Devices), move.Text)
		} else if slight++; slight <= previewed {
			p.say("for %s, %s", some(move.Devices), move.Text)
		}
	}
	if slight > previewed {
		p.say("and likewise for %d more subnets or groups of devices", slight-previewed)
	}
	if p.after.Format() < 3 {
		return
	}
	var fresh []string
	for _, m := range p.after.Routers() {
		for _, route := range m.Routes {
			if p.alias(m, route) {
				fresh = append(fresh, policy.HostName(p.after, policy.End{Member: m, Hosts: netip.PrefixFrom(route.Addr(), 32)}))
			}
		}
	}
	if fresh != nil {
		p.say("the routed machines get addresses that are unique in the mesh, which 'qmesh devices' will list, and names from %s on", some(fresh))
	}
}

// releases says which subnets devices stop guarding, and which they cannot.
func (p *previewer) releases() {
	var released, untraced, kept []string
	routes := p.after.ReleasedSince(p.before)
	for _, route := range routes {
		released = append(released, p.behind(route))
	}
	for _, s := range p.after.Subnets() {
		if s.State == roster.Untraced && p.mayBeReleased(s, routes) {
			untraced = append(untraced, p.behind(s.Route()))
		}
	}
	if p.after.Format() < roster.SubnetFormat {
		for _, v := range p.withdrawn() {
			kept = append(kept, p.behind(v.Route()))
		}
	}
	if released != nil {
		p.say("devices stop guarding %s, and may then send there unencrypted", some(released))
	}
	for _, v := range p.after.Closed() {
		if p.after.Has(v.Gateway) && !slices.ContainsFunc(p.before.Closed(), v.Same) {
			p.say("away from its own LAN, devices refuse to send to %s, until 'qmesh route add' reassigns it or 'qmesh route remove --release' frees its numbers. "+
				"Members on that LAN lose it too if they or the gateway run an earlier release", p.behind(v.Route()))
		}
	}
	if untraced != nil {
		p.say("devices that knew %s go on guarding those numbers, which another gateway has: if they were released, say so with 'qmesh route remove --release' once this is accepted", some(untraced))
	}
	if kept != nil {
		p.say("WARNING: a log in format %d cannot release %s, so devices go on guarding it, and lose a LAN with those numbers: run 'qmesh set format %d' first",
			p.after.Format(), some(kept), roster.SubnetFormat)
	}
}

// suffix says what becomes of the names under one that the change replaces.
func (p *previewer) suffix() {
	switch former := p.before.Suffix(); {
	case former == p.after.Suffix(), former == roster.DefaultSuffix:
	case p.after.ReleasedSuffix(former):
		p.say("WARNING: .%s has been released before, so queries for its names may then leave unencrypted", former)
	case !slices.Contains(p.after.ReplacedSuffixes(), former):
		p.say("WARNING: the log will not record .%s, so only the present devices go on keeping its names from other name servers, until 'qmesh set suffix %[1]s --release'", former)
	default:
		p.say("devices go on keeping names under .%s from other name servers, until 'qmesh set suffix %[1]s --release'", former)
	}
}

// mayBeReleased picks when to speak of an untraced subnet: at the switch, or if its gateway has an heir, once that one releases it.
func (p *previewer) mayBeReleased(s roster.Subnet, released []roster.Route) bool {
	heir := p.after.Carrier(s.Gateway)
	if p.before.Format() < roster.SubnetFormat {
		return !p.after.Guards(roster.Route{Gateway: heir, Hosts: s.Hosts}) || heir == s.Gateway
	}
	return heir != s.Gateway && slices.Contains(released, roster.Route{Gateway: heir, Hosts: s.Hosts})
}

func (p *previewer) behind(route roster.Route) string {
	return fmt.Sprintf("%s (%s)", route.Hosts, p.after.Label(route.Gateway))
}

// withdrawn returns the routes and closed subnets that the change leaves to no gateway.
func (p *previewer) withdrawn() []roster.Vacancy {
	had, closed := p.before.Closed(), p.after.Closed()
	for _, m := range lists.Without(p.before.Routers(), p.after.Routers()) {
		for _, route := range m.Routes {
			had = append(had, m.Vacate(route))
		}
	}
	return slices.DeleteFunc(had, func(v roster.Vacancy) bool {
		gateway, _ := p.after.Place(v.Gateway)
		return slices.Contains(gateway.Routes, v.Subnet) || slices.ContainsFunc(closed, v.Same) || slices.ContainsFunc(p.after.Routers(), v.FilledBy)
	})
}

// alias reports whether a route gets a new one. It says so if the route gets none, or takes one over.
func (p *previewer) alias(m *roster.Member, route netip.Prefix) (fresh bool) {
	old, routed := p.before.Member(m.Key)
	routed = routed && slices.Contains(old.Routes, route)
	had := aliasHeld(p.before, m.Key, route)
	alias, ok := p.after.Alias(m, route)
	if had.Range.IsValid() && alias != had {
		p.say("WARNING: %s, the unique addresses of %s in %s, stop leading through %s", had.Range, route, had.Network, m.Name)
	}
	switch {
	case !ok && (!routed || p.before.Format() < 3):
		p.say("WARNING: %s behind %s is reached only by its plain addresses: %s", route, m.Name, policy.NoRoom)
	case alias == had:
	case slices.Contains(p.before.Aliases(), alias):
		p.say("%s, the unique addresses of %s in %s, then lead through %s", alias.Range, route, alias.Network, m.Name)
	default:
		return true
	}
	return false
}

// foreignAlias refuses a change after which one clinic's unique addresses lead to a subnet of a gateway at another.
// The log gives a route the first alias that any of its gateway's networks has. Only a removed gateway's successor is meant to take that over.
func foreignAlias(before, after *roster.Roster, c *roster.Change) error {
	for _, m := range after.Routers() {
		if c.Replaced(m.Key) != (wire.Key{}) {
			continue
		}
		clinic := clinicMeant(before, m)
		for _, route := range m.Routes {
			alias, ok := after.Alias(m, route)
			foreign := ok && alias.Network != clinic && slices.Contains(before.Aliases(), alias)
			if foreign && alias != aliasHeld(before, m.Key, route) && !before.Vacant(alias) {
				return fmt.Errorf("%w: %s, the unique addresses of %s in %s, would lead to machines behind %s, at %s; "+
					"make this change while it is not in %[4]s, and then let it join. If they are the same machines, have it leave %[4]s, and then leave its other networks and join %[4]s in one change",
					roster.ErrTaken, alias.Range, route, alias.Network, m.Name, clinic)
			}
		}
	}
	return nil
}

// clinicMeant returns a gateway's home, or if it has just moved, the network that it joined. The log puts that last.
// One that only leaves its home has named no other.
func clinicMeant(before *roster.Roster, m *roster.Member) string {
	if old, ok := before.Member(m.Key); ok && old.Networks[0] != m.Networks[0] {
		if joined := lists.Without(m.Networks, old.Networks); len(joined) > 0 {
			return joined[0]
		}
		return old.Networks[0]
	}
	return m.Networks[0]
}

// aliasHeld returns the zero alias unless a device has that route, or stands by for it.
func aliasHeld(r *roster.Roster, key wire.Key, route netip.Prefix) (alias roster.Alias) {
	if m, ok := r.Member(key); ok && slices.Contains(r.Principal(m).Routes, route) {
		alias, _ = r.Alias(r.Principal(m), route)
	}
	return alias
}
