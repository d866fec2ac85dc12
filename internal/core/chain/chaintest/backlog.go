package chaintest

import (
	"fmt"
	"net/netip"

	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Paired returns an organisation of nine admins, with the devices of Clinics. At each site the gateway routes
// the subnet that lan gives it, counted from 0, and device 1 is its standby.
func Paired(sites, devicesPerSite int, lan func(site int) netip.Prefix) *Org {
	o := New(Spec{Seed: 1, Admins: 9, Devices: Clinics(sites, devicesPerSite)})
	var routes, pairs roster.Change
	for i := range sites {
		gateway, subnet := o.Key(fmt.Sprint("clinic-", i+1, "-gateway")), []netip.Prefix{lan(i)}
		pairing := &roster.Pairing{Gateway: gateway, Shared: []netip.Addr{lan(i).Addr().Next().Next()}}
		routes.Edit = append(routes.Edit, roster.MemberEdit{Key: gateway, AddRoutes: subnet})
		pairs.Edit = append(pairs.Edit, roster.MemberEdit{Key: o.Key(fmt.Sprint("clinic-", i+1, "-device-1")), AddRoutes: subnet, Standby: pairing})
	}
	o.Append(o.Change(routes))
	o.Append(o.Change(pairs))
	return o
}

// HomeLAN gives every site the same numbers, as their routers do.
func HomeLAN(int) netip.Prefix { return netip.MustParsePrefix("192.168.1.0/24") }

// Chores returns n changes to the sites of Paired, eight for one site after another. The first two renumber its pair.
// The others route a further subnet, edit devices 2 and 3, change a rule and add a device.
func (o *Org) Chores(n int) (changes []roster.Change) {
	r := o.Head.Roster
	for site := 0; len(changes) < n; site++ {
		network := fmt.Sprint("clinic-", site+1)
		gateway, _ := r.ByName(network + "-gateway")
		laptop, mover := o.Key(network+"-device-2"), o.Key(network+"-device-3")
		for _, e := range []roster.MemberEdit{
			{Key: gateway.Key, AddRoutes: []netip.Prefix{Subnet(1024 + site)}},
			{Key: gateway.Key, DropRoutes: gateway.Routes},
			{Key: gateway.Key, AddRoutes: []netip.Prefix{Subnet(2048 + site)}},
			{Key: laptop, Tag: []string{"clinician"}},
			{Key: laptop, Join: []string{"imaging"}},
			{Key: mover, Leave: []string{network}, Join: []string{"stores"}},
		} {
			changes = append(changes, roster.Change{Edit: []roster.MemberEdit{e}})
		}
		changes = append(changes,
			roster.Change{Networks: []roster.NetworkEdit{{Name: network, Allow: []roster.Rule{{}, {From: roster.Selector{Network: "imaging", Tag: "clinician"}}}}}},
			roster.Change{Add: []roster.Member{Device{Name: network + "-new", Networks: []string{network}}.Member(o.Spec.Seed)}})
	}
	for i, c := range changes {
		if c.Merges() {
			c.Seen = r.Revision()
		}
		changes[i] = o.Change(c)
	}
	return changes[:n]
}

// Queue returns some changes as the first admin's proposals, each in an entry after the last.
func (o *Org) Queue(changes ...roster.Change) chain.Bundle {
	b, tip := chain.Bundle{Log: o.Scope.Log}, o.Head
	for _, c := range changes {
		tip = Child(tip, c)
		proposal := o.VoteAndOrder(tip, o.Admins[0])
		b.Records, b.Orders = append(b.Records, proposal.Records...), append(b.Orders, proposal.Orders...)
	}
	return b
}
