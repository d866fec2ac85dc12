package overlay

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/view"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/timing"
)

// A choice is whom a device turns to.
type choice struct {
	plan
	tiers
	// sources are the peers that it counts on for news, the first of them before the others. far holds the hubs among them.
	sources, far []*peer
	// lacking is set if too few hubs answer to fill far.
	lacking bool
	// border is set if it is one of those that link the site to the hubs. rank counts the neighbours before it, up to the last border.
	border bool
	rank   int
	// standInAt is when it stops waiting to hear of a border, or 0. standsIn is set while it is one, and has been answered by a hub.
	standInAt time.Duration
	standsIn  bool
	// toVisit says since when each former hub has been one, or holds pace.Never once it has been visited.
	toVisit map[wire.Key]time.Duration
	// told is the last Effects.Links.
	told Links
	// planned and chosen are cleared when the plan or the choice must be made again.
	planned, chosen bool
	chosenAt        time.Duration
}

// A plan ranks the candidates. It depends on the view and the surroundings, and not on who answers.
type plan struct {
	sitePlan
	nearby view.Sample
	// isHub may hold this device. targets holds the others in the order in which to look for them, and order
	// those off site in the order in which the site links to them.
	isHub   map[wire.Key]bool
	targets []*peer
	order   []wire.Key
}

// A sitePlan is the part that concerns the LAN.
type sitePlan struct {
	// vouchers and ownWayOut are those that it was made from.
	vouchers  []wire.Key
	ownWayOut bool
	// seed gives the site its order of hubs.
	seed    wire.Key
	voucher bool
	// gateways are the vouchers on this LAN, and lower the other members here with lower keys, in an order of this device's own.
	gateways, lower []wire.Key
	// upper is the start of lower that lies in the tiers above tierByKey.
	upper     []wire.Key
	tierByKey int
	// site lists the other members on this LAN that are no vouchers, in key order, and neighbours counts them.
	site       []wire.Key
	neighbours int
}

func (n *Node) replan()   { n.planned = false; n.rechoose() }
func (n *Node) rechoose() { n.chosen = false; n.wake(n.chosenAt + timing.Rechoose) }

func (n *Node) member() bool {
	_, member := n.view.Member(n.view.Self)
	return member
}

// hub reports whether this device is one.
func (n *Node) hub() bool { return n.isHub[n.view.Self] }

// m is one more than the number of lying vouchers that links must get round.
func (n *Node) m() int { return max(n.view.Roster.Authority().M(), 2) }

// planSite takes time for each neighbour, so it is skipped unless one of them or a voucher has changed.
func (n *Node) planSite() {
	v := n.view
	a := v.Roster.Authority()
	if !n.nearby.Update(v, n.around.Nearby) && slices.Equal(a.Vouchers, n.vouchers) && n.ownWayOut == n.around.OwnWayOut && n.voucher == v.IsVoucher(v.Self) {
		return
	}
	n.sitePlan = sitePlan{vouchers: a.Vouchers, ownWayOut: n.around.OwnWayOut, voucher: v.IsVoucher(v.Self), seed: v.Self}
	n.site = slices.DeleteFunc(slices.Clone(n.nearby.Members), func(key wire.Key) bool {
		gateway := key != v.Self && a.IsVoucher(key)
		if gateway {
			n.gateways = append(n.gateways, key)
		}
		return gateway || key == v.Self
	})
	rank, _ := slices.BinarySearchFunc(n.site, v.Self, wire.Key.Compare)
	if others := slices.Concat(n.gateways, n.site[:min(rank, 1)]); len(others) > 0 && !n.voucher && !n.around.OwnWayOut {
		n.seed = others[0]
	}
	n.gateways, n.neighbours = n.shuffled(v.Self, n.gateways), len(n.site)
	n.rankLower(n.site[:rank])
}

func (n *Node) makePlan() {
	n.planSite()
	v := n.view
	n.targets = nil
	hubs := lists.Filter(n.around.Hubs, v.IsVoucher)
	switch {
	case !n.member():
		hubs = slices.Concat(hubs, lists.Without(n.cfg.Contacts, hubs))
	case len(hubs) == 0: // as on one LAN
		hubs = lists.Filter(v.Roster.Authority().Vouchers, v.IsVoucher)
	}
	n.isHub = lists.Set(hubs)
	maps.DeleteFunc(n.toVisit, func(key wire.Key, _ time.Duration) bool { return v.IsVoucher(key) })
	for _, key := range n.usable(hubs) {
		n.targets = append(n.targets, n.peer(key))
	}
	n.order = n.roomyFirst(n.weighted(n.seed, lists.Without(hubs, n.gateways)))
}

// choose gives each peer its role.
func (n *Node) choose() {
	if n.chosen && n.now < n.chosenAt+timing.IdleCheck || !n.due(n.chosenAt+timing.Rechoose) {
		return
	}
	if !n.planned {
		n.makePlan()
	}
	for _, p := range n.peers {
		if !p.linkable {
			p.wantedAt = n.now
		}
		p.role, p.best, p.linkable = unwanted, false, false
	}
	was := n.sources
	n.planned, n.chosen, n.chosenAt = true, true, n.now
	n.sources, n.far, n.lacking, n.border, n.rank = nil, nil, false, true, 0
	n.tiers = tiers{noGateway: n.noGateway && !n.voucher}
	switch {
	case !n.member():
		n.takeHubs(n.order, 2)
		n.take(guest, slices.Concat(n.gateways, n.shuffled(n.view.Self, n.around.Borders)), 1) // to spare the uplink the membership
	case n.hub():
		n.chooseAsHub()
	case n.voucher:
		n.takeHubs(n.order, n.m())
		n.take(guest, n.gateways, 1)
	default:
		n.chooseAsDevice()
	}
	n.standsIn = n.border && (n.standsIn || slices.ContainsFunc(n.far, (*peer).answering))
	n.joinLANs()
	n.visitFormerHubs()
	if n.lost || n.alarm == enlisted { // a hub that is not leads back to the rest
		sound := n.shuffled(n.view.Self, keysOf(n.targets, n.sound))
		linked := lists.Filter(sound, func(key wire.Key) bool { return n.peer(key).link != unlinked })
		n.far = append(n.far, n.take(source, directory.AppendNew(linked, sound...), n.m())...)
	}
	n.holdOn()
	if n.lacking && len(n.far) == 0 || len(n.targets) == 0 && len(n.sources) == 0 {
		n.take(guest, n.fallback(), 3)
	}
	n.take(guest, keysOf(n.peers, func(p *peer) bool { return n.now < p.visitUntil && !n.view.IsBarred(p.key) }), len(n.peers))
	n.takeBridges()
	for _, p := range lists.Without(n.sources, was) {
		n.prompt(p) // which tells it that it is a source
	}
	n.markNamed()
	n.countCallers()
	n.tellLinks()
}

// holdOn keeps a hub that has answered since the device was stranded, until one of its own choices has too.
// Those change as its neighbours fall silent one by one, and may all be out of reach.
func (n *Node) holdOn() {
	if !slices.ContainsFunc(n.sources, n.proven) {
		n.far = append(n.far, n.take(source, keysOf(n.targets, n.proven), 1)...)
	}
}

// take gives a role to the first count candidates that are not silent, and returns those that it has made sources.
func (n *Node) take(r role, candidates []wire.Key, count int) (taken []*peer) {
	for i, left := 0, count; i < len(candidates) && left > 0; i++ {
		p := n.peer(candidates[i])
		p.best = p.best || i < count
		if p.silent {
			p.role = max(p.role, passedOver)
			continue
		}
		if r == source && p.role != source {
			n.sources, taken = append(n.sources, p), append(taken, p)
		}
		p.role, p.linkable, left = max(p.role, r), true, left-1
	}
	return taken
}

// takeHubs takes hubs as sources. The device is lacking if too few of them answer.
func (n *Node) takeHubs(candidates []wire.Key, count int) {
	n.far = append(n.far, n.take(source, candidates, count)...)
	chosen := lists.Filter(candidates, func(key wire.Key) bool { return n.peer(key).role == source })
	n.lacking = n.lacking || len(chosen) < min(count, len(candidates))
}

// chooseAsHub joins the hubs in a ring that no M-1 of them can cut, with a chord each to keep paths short.
func (n *Node) chooseAsHub() {
	ring := slices.SortedFunc(maps.Keys(n.isHub), wire.Key.Compare)
	i := slices.Index(ring, n.view.Self)
	n.takeHubs(n.order, 1)
	n.takeHubs(n.usable(slices.Concat(ring[i:], ring[:i])), max((n.m()+1)/2, 2))
	n.take(guest, n.gateways, 1)
}

// chooseAsDevice takes the gateway, and a few neighbours with lower keys. Those that find too few are the site's borders,
// and share its links to the hubs. When one goes, the next lowest key finds itself short and takes over, so there is no election.
func (n *Node) chooseAsDevice() {
	// The gateway links to the first M hubs of the site's order. If it lies, M more get round the other liars and a stolen border.
	skip, links := n.m(), n.m()
	if n.takeGateway(); n.gateway == nil {
		skip, links = 0, n.m()+1
	}
	here := len(n.sources)
	lower := n.take(source, n.lower, links)
	for _, p := range lower[min(2-here, len(lower)):] {
		p.linkable = false // two links on the LAN carry the log, and checks carry orders
	}
	n.rank = len(lower)
	if slices.ContainsFunc(n.sources, func(p *peer) bool { return p.older }) {
		n.rank = n.takeUpgraded(links)
	}
	lower, n.sources = slices.Clone(n.sources[here:]), n.sources[:here]
	standInAt := n.standInAt
	n.standInAt = 0
	switch {
	case n.around.OwnWayOut:
		n.takeHubs(n.order, n.m()+1)
	case n.rank == links && !n.mustStandIn(standInAt):
		n.border = false
	case !n.due(n.movedAt + timing.Meet):
		n.chosen = false
	default:
		n.takeShare(skip, links)
	}
	if n.contradicted() { // of M hubs one is honest
		n.takeHubs(n.order, n.m())
	}
	n.sources = append(n.sources, lower...)
}

// takeUpgraded takes lower neighbours until some number of them read all that this device does, and returns how many do.
// One of an earlier release still answers checks once the log has left it behind, and passes nothing on.
func (n *Node) takeUpgraded(wanted int) (found int) {
	for i := 0; i < len(n.lower) && found < wanted; i++ {
		p := n.peer(n.lower[i])
		linkable := p.linkable
		n.take(source, n.lower[i:i+1], 1)
		if !p.silent && !p.older {
			found++
			linkable = linkable || found <= 2
		}
		p.linkable = linkable
	}
	return found
}

// mustStandIn reports whether a device with enough lower neighbours has to be a border all the same. Tunnels enter and leave by
// a border that it can hear, and on a LAN with no broadcasts or with client isolation there may be none.
// was is standInAt at the last choice.
func (n *Node) mustStandIn(was time.Duration) bool {
	if n.gateway != nil || n.hearsOfBorder() || !n.expectsBorder() {
		return false
	}
	n.standInAt = cmp.Or(was, n.now+timing.IdleCheck)
	return n.standsIn || n.standInAt <= n.now
}

// hearsOfBorder reports whether a lower neighbour says that it is one, and has not fallen silent.
func (n *Node) hearsOfBorder() bool {
	return slices.ContainsFunc(n.around.Borders, func(key wire.Key) bool {
		p := n.byKey[key]
		silent := p != nil && p.silent
		return key.Compare(n.view.Self) < 0 && n.view.Known(key) && !silent
	})
}

// expectsBorder reports whether the site could have one. That takes a hub to link to, and a
// lost site is taken to have none, unless one has answered this device as it stood in.
func (n *Node) expectsBorder() bool {
	return len(n.around.Hubs) > 0 && (!n.lost || n.standsIn)
}

// joinLANs has a device that is on several LANs take sources on each. Those that it takes among
// all its neighbours may lie on one, and then nothing would carry an order to or from the others.
func (n *Node) joinLANs() {
	for _, lan := range n.around.LANs {
		members := lists.Filter(lan, n.view.Known)
		gateways := lists.Filter(members, n.view.IsVoucher)
		n.take(source, gateways, 1)
		n.take(source, lists.Without(members, gateways), n.m())
	}
}

// visitFormerHubs has a voucher link to each member that used to be a hub, until one link has stood long enough to bring
// it the log. One that was cut off when it lost its seat is still a hub by its own log, and has no cause to look for the new ones.
// Borders visit those that a reseat passed over, and so does any device that may be alone in knowing where one is.
func (n *Node) visitFormerHubs() {
	former := n.around.FormerHubs
	if !n.voucher && !n.border {
		former = n.around.Unrecorded
	}
	for _, key := range n.usable(former) {
		if _, passedOver := n.view.PassedOver[key]; !passedOver && !n.voucher {
			continue
		}
		if _, noted := n.toVisit[key]; !noted {
			n.toVisit[key] = n.now
		}
		if p := n.byKey[key]; p != nil && p.linked() && p.heard-max(p.linkedAt, n.toVisit[key]) > timing.Linger {
			n.toVisit[key] = pace.Never
		}
		if n.toVisit[key] != pace.Never {
			n.take(guest, []wire.Key{key}, 1)
		}
	}
}

// takeShare takes a border's part of its site's links. Each has a place of its own in the site's order, so that they
// lead to different hubs. One that has had to leave its place may have met another's, so it takes enough by itself.
func (n *Node) takeShare(skip, links int) {
	higher := keysOf(n.peers, func(p *peer) bool {
		return p.key.Compare(n.view.Self) > 0 && n.follows(p) && n.near(p.key) && !n.view.IsVoucher(p.key)
	})
	// Where the borders or the hubs are few, the shares overlap, so that without any one border the rest lack only one hub.
	count := max(1, links-n.rank-len(higher))
	if len(n.order) < links {
		count++
	}
	for turn := range min(count, len(n.order)) {
		i := (skip + n.rank + turn) % len(n.order)
		n.takeHubs(n.order[i:i+1], 1)
	}
	if n.lacking {
		n.lacking = false
		n.takeHubs(n.weighted(n.view.Self, n.order), max(count, min(links, n.m())))
		for _, p := range n.targets {
			p.best = p.best && p.role != source || n.lately(p)
		}
	}
}

// fallback lists whom to try with no hub in reach, since they may hold the entries that introduce new ones.
func (n *Node) fallback() (keys []wire.Key) {
	v := n.view
	strangers := lists.Filter(n.around.Nearby, func(key wire.Key) bool { return !v.Known(key) })
	groups := [][]wire.Key{slices.Collect(maps.Keys(v.Provisional)), strangers, n.cfg.Contacts, n.around.FormerHubs}
	if len(n.sources) == 0 {
		groups = append(groups, n.around.Nearby)
	}
	for _, group := range groups {
		keys = directory.AppendNew(keys, n.shuffled(v.Self, group)[:min(len(n.usable(group)), maxFallback)]...)
	}
	return lists.Filter(keys, func(key wire.Key) bool { return !n.isHub[key] })
}

// maxFallback bounds each group of those.
const maxFallback = 16

// first returns the source that a busy device checks, or nil.
func (n *Node) first() *peer {
	if len(n.sources) == 0 {
		return nil
	}
	return n.sources[0]
}

// settled reports whether every link that is wanted is up, so that an older one may go.
func (n *Node) settled() bool {
	return !n.lacking && lists.Every(n.sources, func(p *peer) bool { return !p.linkable || p.linked() })
}

// usable drops this device and barred keys.
func (n *Node) usable(keys []wire.Key) []wire.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool { return key == n.view.Self || n.view.IsBarred(key) })
}

// shuffled orders the usable keys by a score that seed gives each, so that adding or dropping
// one key leaves the order of the others, and every key is as likely to come first.
func (n *Node) shuffled(seed wire.Key, keys []wire.Key) []wire.Key {
	return n.ranked(seed, keys, func(_ wire.Key, draw float64) float64 { return draw })
}

// ranked is shuffled with a score that follows from each key's draw, which lies from 0 to 1.
func (n *Node) ranked(seed wire.Key, keys []wire.Key, score func(key wire.Key, draw float64) float64) []wire.Key {
	type scored struct {
		score float64
		index int
	}
	mask, all := wire.Digest("neighbours/1", seed), make([]scored, len(keys))
	for i, key := range keys {
		var mixer rand.PCG
		// The first bytes are left out because they order the LAN and the ring.
		mixer.Seed(binary.BigEndian.Uint64(mask[:]), binary.BigEndian.Uint64(key[len(key)/2:]))
		all[i] = scored{score(key, float64(mixer.Uint64()>>11)/(1<<53)), i}
	}
	slices.SortFunc(all, func(a, b scored) int {
		if a.score == b.score {
			return keys[a.index].Compare(keys[b.index])
		}
		return cmp.Compare(a.score, b.score)
	})
	order := make([]wire.Key, len(all))
	for i := range all {
		order[i] = keys[all[i].index]
	}
	return slices.Compact(n.usable(order))
}
