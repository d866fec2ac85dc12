// Package choice gives each peer its role, and so works out a device's place: which
// gateway, neighbours and hubs it counts on for news. A [Linker] then says which links to make and end.
package choice

import (
	"maps"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
)

// Needs is what the device's footing asks of a choice.
type Needs struct {
	// Lost is set if too few hubs are in reach of its site, and Enlisted if its site needs any way out that it may have.
	Lost, Enlisted bool
	// StrandedAt is when all its sources last owed an answer, or pace.Never.
	StrandedAt time.Duration
}

// A Chooser makes the choice, and is the only part that changes a place.Place or a peers.Want.
type Chooser struct {
	picker
	hubs   *hubs.List
	review *place.Review

	plan   plan
	border border
	// Needs are those that the last choice was made for.
	Needs Needs
	// Transients are the peers that it links to for a while.
	Transients *Transients
	// Spares are a lone device's hubs but the first.
	Spares *Spares
}

// New returns a Chooser that keeps at up to date.
func New(ev *event.Context, table *peers.Table, list *hubs.List, at *place.Place, review *place.Review, load Load) *Chooser {
	pick := picker{ev: ev, peers: table, place: at}
	return &Chooser{
		picker: pick, hubs: list, review: review, plan: plan{isFull: load.IsFull},
		border:     border{picker: pick, hubs: list, review: review, staleUntil: column.New(&table.Slots, time.Duration(0))},
		Transients: newTransients(pick, review), Spares: newSpares(pick, review, load.Congested),
	}
}

// Choose gives each peer its role if that is due, and reports whether it was.
func (c *Chooser) Choose(needs Needs) bool {
	choose, plan := c.review.Begin()
	if !choose {
		return false
	}
	if plan {
		c.plan.update(c.picker, c.hubs)
		c.Transients.forgetSeated()
	}
	was := c.place.Sources
	c.Needs = needs
	c.clear()
	c.takeUsualSources(needs)
	c.border.noteAnswer()
	c.joinLANs()
	c.Transients.takeFormerHubs()
	c.takeWaysBack(needs)
	c.Spares.unlink(needs.Lost)
	c.Transients.takeVisits()
	c.setReserves()
	for _, p := range lists.Without(c.place.Sources, was) {
		c.peers.Prompt(p) // which tells it that it is a source
	}
	return true
}

func (c *Chooser) clear() {
	for _, p := range c.peers.All() {
		if !p.Linkable {
			p.WantedAt = c.ev.Now
		}
		p.Want = peers.Want{WantedAt: p.WantedAt}
	}
	*c.place = place.Place{Site: c.place.Site, Border: true, NoGateway: c.place.NoGateway && !c.place.Voucher}
}

func (c *Chooser) takeUsualSources(needs Needs) {
	gateways := c.place.Gateways
	switch {
	case !c.ev.Member():
		c.takeHubs(c.plan.order, 2)
		c.take(peers.Transient, slices.Concat(gateways, c.shuffled(c.ev.Around.Borders)), 1) // to spare the uplink the membership
	case c.hubs.HasSelf(): // the hubs form a ring that no M-1 of them can cut, with a chord each to keep paths short
		c.takeHubs(c.plan.order, 1)
		c.takeHubs(c.hubs.Ring(), max((c.ev.M()+1)/2, 2))
		c.take(peers.Transient, gateways, 1)
	case c.place.Voucher:
		c.takeHubs(c.plan.order, c.ev.M())
		c.take(peers.Transient, gateways, 1)
	default:
		c.chooseAsDevice(needs)
	}
}

// chooseAsDevice takes the gateway, and a few neighbours with lower keys. Those that find too few are the site's borders,
// and share its links to the hubs. When one goes, the next lowest key finds itself short and takes over, so there is no election.
func (c *Chooser) chooseAsDevice(needs Needs) {
	at, m := c.place, c.ev.M()
	// The gateway links to the first M hubs of the site's order. If it lies, M more get round the other liars and a stolen border.
	share := share{order: c.plan.order, skip: m, links: m}
	if c.takeGateway(); at.Gateway == nil {
		share.skip, share.links = 0, m+1
	}
	here := len(at.Sources)
	lower := c.take(peers.Source, at.Lower, share.links)
	for _, p := range lower[min(2-here, len(lower)):] {
		p.Linkable = false // two links on the LAN carry the log, and checks carry orders
	}
	at.Rank = len(lower)
	if slices.ContainsFunc(at.Sources, func(p *peers.Peer) bool { return p.Said.Older }) {
		at.Rank = c.takeUpgraded(share.links)
	}
	lower, at.Sources = slices.Clone(at.Sources[here:]), at.Sources[:here]
	c.border.choose(share, needs.Lost)
	at.Sources = append(at.Sources, lower...)
}

// takeUpgraded takes lower neighbours until some number of them read all that this device does, and returns how many do.
// One of an earlier release still answers checks once the log has left it behind, and passes nothing on.
func (c *Chooser) takeUpgraded(wanted int) (found int) {
	lower := c.place.Lower
	for i := 0; i < len(lower) && found < wanted; i++ {
		p := c.peers.Get(lower[i])
		linkable := p.Linkable
		c.take(peers.Source, lower[i:i+1], 1)
		if !p.Silent() && !p.Said.Older {
			found++
			linkable = linkable || found <= 2
		}
		p.Linkable = linkable
	}
	return found
}

// joinLANs has a device that is on several LANs take sources on each. Those that it takes among
// all its neighbours may lie on one, and then nothing would carry an order to or from the others.
func (c *Chooser) joinLANs() {
	for _, lan := range c.ev.Around.LANs {
		members := lists.Filter(lan, c.ev.View.Known)
		gateways := lists.Filter(members, c.ev.View.IsVoucher)
		c.take(peers.Source, gateways, 1)
		c.take(peers.Source, lists.Without(members, gateways), c.ev.M())
	}
}

// takeWaysBack adds whatever may lead to the rest of the mesh, when the usual sources do not.
func (c *Chooser) takeWaysBack(needs Needs) {
	others := c.hubs.Others()
	if needs.Lost || needs.Enlisted { // a hub that is not leads back to the rest
		sound := c.shuffled(peers.Keys(others, c.peers.Sound))
		linked := lists.Filter(sound, func(key wire.Key) bool { return c.peers.Get(key).Link() != peers.Unlinked })
		c.takeFar(directory.AppendNew(linked, sound...), c.ev.M())
	}
	// It keeps a hub that has answered since it was stranded, until one of its own choices has too.
	// Those change as its neighbours fall silent one by one, and may all be out of reach.
	proven := func(p *peers.Peer) bool { return c.peers.HeardSince(p, needs.StrandedAt) }
	if !slices.ContainsFunc(c.place.Sources, proven) {
		c.takeFar(peers.Keys(others, proven), 1)
	}
	if alone := len(others) == 0 && len(c.place.Sources) == 0; alone || c.place.Hubless() {
		c.take(peers.Transient, c.fallback(), 3)
	}
}

// fallback lists whom to try with no hub in reach, since they may hold the entries that introduce new ones.
func (c *Chooser) fallback() (keys []wire.Key) {
	const mostOfEach = 16
	v, around := c.ev.View, &c.ev.Around
	strangers := lists.Filter(around.Nearby, func(key wire.Key) bool { return !v.Known(key) })
	groups := [][]wire.Key{slices.Collect(maps.Keys(v.Provisional)), strangers, c.hubs.Contacts(), around.FormerHubs}
	if len(c.place.Sources) == 0 {
		groups = append(groups, around.Nearby)
	}
	for _, group := range groups {
		group = c.shuffled(group)
		keys = directory.AppendNew(keys, group[:min(len(group), mostOfEach)]...)
	}
	return slices.DeleteFunc(keys, c.hubs.Has)
}

// Links describes the last choice to the routes. It leaves out the budgets.
func (c *Chooser) Links() directory.Links {
	all := c.peers.All()
	answering := func(r peers.Role) []wire.Key {
		return peers.Keys(all, func(p *peers.Peer) bool { return p.Role == r && p.Answering() && !p.Bridge })
	}
	return directory.Links{
		Sources:   slices.Concat(answering(peers.Reserve), peers.Keys(c.place.Sources, (*peers.Peer).Answering), answering(peers.Transient)),
		Followers: peers.Keys(all, c.peers.Follows),
		Silent:    peers.Keys(all, c.missed),
		Awaited:   peers.Keys(c.place.Far, func(p *peers.Peer) bool { return p.Best && !p.Answering() }),
		Border:    c.place.Border || slices.ContainsFunc(c.place.Far, (*peers.Peer).Linked),
	}
}

// missed reports whether a peer that this device has a use for is silent. A hub has a use for every other.
func (c *Chooser) missed(p *peers.Peer) bool {
	switch p.Role {
	case peers.PassedOver:
		return true
	case peers.Unwanted:
		return p.Silent() && c.hubs.HasSelf() && c.hubs.Has(p.Key)
	}
	return p.Silent()
}
