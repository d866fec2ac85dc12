package choice

import (
	"qmesh/internal/base/lists"
	"qmesh/internal/base/rendezvous"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
)

// A picker adds peers to the place that is being chosen.
type picker struct {
	ev    *event.Context
	peers *peers.Table
	place *place.Place
}

// take gives a role to the first count candidates that are not silent, and returns those that it has made sources.
func (k picker) take(r peers.Role, candidates []wire.Key, count int) (taken []*peers.Peer) {
	for i, left := 0, count; i < len(candidates) && left > 0; i++ {
		p := k.peers.Get(candidates[i])
		p.Best = p.Best || i < count
		if p.Silent() {
			p.Role = max(p.Role, peers.PassedOver)
			continue
		}
		if r == peers.Source && p.Role != peers.Source {
			k.place.Sources, taken = append(k.place.Sources, p), append(taken, p)
		}
		p.Role, p.Linkable, left = max(p.Role, r), true, left-1
	}
	return taken
}

// takeFar takes hubs as sources.
func (k picker) takeFar(candidates []wire.Key, count int) {
	k.place.Far = append(k.place.Far, k.take(peers.Source, candidates, count)...)
}

// takeHubs is takeFar for hubs that the device needs. It is lacking if too few of them answer.
func (k picker) takeHubs(candidates []wire.Key, count int) {
	k.takeFar(candidates, count)
	chosen := lists.Filter(candidates, func(key wire.Key) bool { return k.peers.Get(key).Role == peers.Source })
	if len(chosen) < min(count, len(candidates)) {
		k.place.Lacking = true
	}
}

// shuffled puts the usable keys in this device's own order.
func (k picker) shuffled(keys []wire.Key) []wire.Key {
	return rendezvous.Shuffle(k.ev.View.Self, k.ev.Usable(keys))
}

// ranked puts the usable hubs in the order that a key gives them.
func (k picker) ranked(seed wire.Key, keys []wire.Key) []wire.Key {
	return directory.Ranking{Roster: k.ev.View.Roster, Uplinks: k.ev.Around.Uplinks}.For(seed, k.ev.Usable(keys))
}
