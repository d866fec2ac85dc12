package choice

import (
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
)

// A plan ranks the candidates. It depends on the view and the surroundings, and not on who answers.
type plan struct {
	isFull func(*peers.Peer) bool
	// order holds the hubs off site, in the order in which the site links to them. It follows from ranked, and that from seed and rates.
	order, ranked []wire.Key
	seed          wire.Key
	rates         map[wire.Key]directory.Kbits
	// upper is the start of Site.Lower that lies in the tiers above tier, which is the one that this device's key gives it.
	upper []wire.Key
	tier  int

	// nearby, vouchers and ownWayOut are those that the site was planned from.
	nearby    view.Sample
	vouchers  []wire.Key
	ownWayOut bool
}

func (p *plan) update(k picker, list *hubs.List) {
	seed, gateways := p.seed, k.place.Gateways
	if p.siteChanged(k) { // planning it takes time for each neighbour
		p.planSite(k)
	}
	reseeded := seed != p.seed || !slices.Equal(gateways, k.place.Gateways)
	if rates := k.ev.Around.Uplinks; list.Update() || reseeded || !maps.Equal(rates, p.rates) { // and ranking them for each hub
		offSite := peers.Keys(list.Others(), func(hub *peers.Peer) bool { return !slices.Contains(k.place.Gateways, hub.Key) })
		p.ranked, p.rates = k.ranked(p.seed, offSite), rates
	}
	p.order = p.roomyFirst(k, p.ranked)
}

func (p *plan) siteChanged(k picker) bool {
	v, around := k.ev.View, &k.ev.Around
	if p.nearby.Update(v, around.Nearby) || p.ownWayOut != around.OwnWayOut {
		return true
	}
	return !slices.Equal(v.Roster.Authority().Vouchers, p.vouchers) || k.place.Voucher != v.IsVoucher(v.Self)
}

func (p *plan) planSite(k picker) {
	v := k.ev.View
	a, site := v.Roster.Authority(), place.Site{Voucher: v.IsVoucher(v.Self)}
	p.vouchers, p.ownWayOut, p.seed = a.Vouchers, k.ev.Around.OwnWayOut, v.Self
	site.Members = slices.DeleteFunc(slices.Clone(p.nearby.Members), func(key wire.Key) bool {
		gateway := key != v.Self && a.IsVoucher(key)
		if gateway {
			site.Gateways = append(site.Gateways, key)
		}
		return gateway || key == v.Self
	})
	rank, _ := slices.BinarySearchFunc(site.Members, v.Self, wire.Key.Compare)
	sharesOrder := !site.Voucher && !p.ownWayOut
	if others := slices.Concat(site.Gateways, site.Members[:min(rank, 1)]); sharesOrder && len(others) > 0 {
		p.seed = others[0]
	}
	site.Gateways, site.Lower = k.shuffled(site.Gateways), p.rankLower(k, site.Members[:rank])
	k.place.Site = site
}

// rankLower orders the neighbours with lower keys, which come sorted: the tier above first, then the tiers above that, then this device's own.
func (p *plan) rankLower(k picker, lower []wire.Key) []wire.Key {
	const mostOfEachTier = 32
	some := func(keys []wire.Key) []wire.Key {
		keys = k.shuffled(keys)
		return keys[:min(len(keys), mostOfEachTier)]
	}
	p.upper, p.tier = nil, 0
	for size := place.TopTier; len(lower) >= size; size *= place.FanOut {
		p.upper, lower = append(some(lower[:size]), p.upper...), lower[size:]
		p.tier++
	}
	return slices.Concat(p.upper, some(lower))
}

// roomyFirst moves the hubs that have said that they are full behind the others. It looks only so far, or where all are full each caller would try them all.
func (p *plan) roomyFirst(k picker, order []wire.Key) []wire.Key {
	first := order[:min(len(order), 4*k.ev.M())]
	full := lists.Filter(first, func(key wire.Key) bool { return p.isFull(k.peers.Get(key)) })
	if len(full) == 0 {
		return order
	}
	return slices.Concat(lists.Without(first, full), full, order[len(first):])
}
