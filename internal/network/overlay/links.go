package overlay

import (
	"reflect"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/lease"
	"qmesh/internal/network/directory"
)

// Links is whom a device has chosen to turn to.
type Links struct {
	directory.Links
	// Tier, Above and Congested are those of lease.Surroundings.
	Tier      int
	Above     []wire.Key
	Congested bool
}

// ForReplica returns what the replica is to know of a device's place. named lists the hubs that the admins chose for duties.
func (l Links) ForReplica(around Surroundings, named []wire.Key) lease.Surroundings {
	hubs := lists.Without(around.Hubs, l.Silent)
	slices.SortFunc(hubs, wire.Key.Compare)
	nearby := around.Nearby
	if slices.ContainsFunc(l.Silent, func(key wire.Key) bool { return among(nearby, key) }) {
		nearby = lists.Without(nearby, l.Silent)
	}
	return lease.Surroundings{
		Sources: l.Sources, Followers: l.Followers, Hubs: hubs, Duty: duty(hubs, named, around.Uplinks), Tier: l.Tier, Above: l.Above, Congested: l.Congested,
		Inner:  !l.Border && around.LANs == nil && !around.OwnWayOut,
		Nearby: nearby, Borders: lists.Without(around.Borders, l.Silent),
	}
}

// tellLinks passes a change of links on to the routes and the replica.
func (n *Node) tellLinks() {
	answering := func(r role) []wire.Key {
		return keysOf(n.peers, func(p *peer) bool { return p.role == r && p.answering() && !p.bridge })
	}
	l := Links{Tier: n.tier, Above: n.keysAbove(), Congested: n.congested(), Links: directory.Links{
		Sources:   slices.Concat(answering(standby), keysOf(n.sources, (*peer).answering), answering(guest)),
		Followers: keysOf(n.peers, n.follows),
		Silent:    keysOf(n.peers, n.missed),
		Border:    n.border || slices.ContainsFunc(n.far, (*peer).linked),
		Budgets:   n.budgets(),
	}}
	if !reflect.DeepEqual(l, n.told) {
		n.told, n.out.Links = l, &l
	}
}

// missed reports whether a peer that this device has a use for is silent.
func (n *Node) missed(p *peer) bool {
	wanted := p.role != unwanted || n.hub() && n.isHub[p.key]
	return p.role == passedOver || p.silent && wanted
}
