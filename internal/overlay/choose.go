package overlay

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"qmesh/internal/timing"
	"qmesh/internal/wire"
)

// A choice is whom a device links to.
type choice struct {
	plan
	// sources are the peers that it counts on for news, the first of them before the others.
	sources []*peer
	// required are those of them that lead off site. short is set if there were too few candidates for that.
	required []*peer
	short    bool
	// border is set if its links leave the site, and watcher if it is one of the few that look after its uplink.
	border, watcher bool
	// planned and chosen are cleared when the plan or the choice must be made again.
	planned, chosen bool
	chosenAt        time.Duration
}

// A plan ranks the candidates. It depends on the view and the surroundings, and not on who answers.
type plan struct {
	voucher bool
	// gateways and remote are the vouchers on this LAN and elsewhere, and lower the other members here with lower keys.
	gateways, remote, lower []wire.Key
	// neighbours counts the members on this LAN that are no vouchers.
	neighbours int
	// reachable holds the keys of targets, and this device's if it is on the ring.
	reachable map[wire.Key]bool
	targets   []wire.Key
	// mixed is set once a voucher is known to be behind NAT. Until then there is no reason to prefer those heard of first.
	mixed bool
	// others are the devices to fall back on, worked out when first needed.
	others []wire.Key
}

func (n *Node) replan()   { n.planned = false; n.rechoose() }
func (n *Node) rechoose() { n.chosen = false; n.wake(n.chosenAt + timing.Rechoose) }

func (n *Node) member() bool {
	_, member := n.view.Member(n.view.Self)
	return member
}

// onRing reports whether this device is a reachable voucher.
func (n *Node) onRing() bool { return n.reachable[n.view.Self] }

func (n *Node) behindNAT(key wire.Key) bool { return n.mixed && !n.reachable[key] }

// width is how many border nodes a site has, beside its gateway.
func (n *Node) width() int { return max(n.view.Roster.Authority().M(), 3) }

func (n *Node) makePlan() {
	v := n.view
	n.plan = plan{voucher: v.IsVoucher(v.Self), reachable: map[wire.Key]bool{}}
	for _, key := range n.usable(v.Roster.Anchors(v.Self)) {
		if among(n.around.Nearby, key) {
			n.gateways = append(n.gateways, key)
		} else {
			n.remote = append(n.remote, key)
		}
	}
	for _, key := range n.usable(n.around.Nearby) {
		if _, member := v.Member(key); member && !v.IsVoucher(key) {
			if n.neighbours++; key.Compare(v.Self) < 0 {
				n.lower = append(n.lower, key)
			}
		}
	}
	n.lower = n.shuffled(v.Self, n.lower)
	isNoVoucher := func(key wire.Key) bool { return !v.IsVoucher(key) }
	reachable := slices.DeleteFunc(slices.Clone(n.around.Reachable), isNoVoucher)
	if len(reachable) == 0 { // as on one LAN
		reachable = slices.DeleteFunc(slices.Clone(v.Roster.Authority().Vouchers), isNoVoucher)
	}
	for _, key := range reachable {
		n.reachable[key] = true
	}
	n.mixed = slices.ContainsFunc(n.around.BehindNAT, v.IsVoucher)
	n.targets = n.usable(reachable)
}

// choose gives each peer its role.
func (n *Node) choose() {
	if n.chosen && n.now < n.chosenAt+timing.Forget {
		return
	}
	if n.now < n.chosenAt+timing.Rechoose {
		n.rechoose()
		return
	}
	if !n.planned {
		n.makePlan()
	}
	first := n.first()
	for _, p := range n.peers {
		if p.role <= passedOver {
			p.chosenAt = n.now
		}
		if p.best = false; p.role != lead {
			p.role = unwanted
		}
	}
	if n.chosenAt == longAgo && n.voucher { // those that hang from it still believe in their links
		for _, key := range n.remote {
			n.prompt(n.peer(key))
		}
	}
	n.planned, n.chosen, n.chosenAt = true, true, n.now
	n.sources, n.required, n.short, n.border, n.watcher = nil, nil, false, true, n.voucher
	switch v := n.view; {
	case !n.member():
		n.demand(source, n.shuffled(v.Self, slices.Concat(n.cfg.Contacts, n.gateways, n.remote)), 2)
		n.demand(guest, n.shuffled(v.Self, n.around.Borders), 1) // to spare the uplink the membership
	case n.voucher:
		n.chooseAsVoucher()
	default:
		n.chooseAsDevice()
	}
	// With no voucher in reach, whoever can be found may hold the entries that introduce new ones.
	if n.border && len(n.sources) == 0 {
		n.demand(guest, n.fallback(), 3)
	}
	for _, p := range n.peers {
		if n.now < p.visitUntil {
			n.demand(guest, n.usable([]wire.Key{p.key}), 1)
		}
	}
	if p := n.first(); p != nil && first != nil && p != first {
		n.prompt(p) // which tells it that it is no longer spare
	}
	n.takeHints()
}

// demand gives a role to the first count candidates that are not failing, and returns how many it lacks.
func (n *Node) demand(r role, candidates []wire.Key, count int) (lacking int) {
	lacking = count
	for i := 0; i < len(candidates) && lacking > 0; i++ {
		p := n.peer(candidates[i])
		if p.best = p.best || i < count; p.failing() {
			p.role = max(p.role, passedOver)
			continue
		}
		if r == source && p.role != source {
			n.sources = append(n.sources, p)
		}
		p.role, lacking = max(p.role, r), lacking-1
	}
	return lacking
}

// require is a demand for routes to vouchers, without which the device is short.
func (n *Node) require(candidates []wire.Key, count int) {
	had := len(n.sources)
	n.short = n.demand(source, candidates, min(count, len(candidates))) > 0 || n.short
	n.required = append(n.required, n.sources[had:]...)
}

// chooseAsVoucher joins the reachable vouchers in a ring that no M-1 of them can cut, with a chord
// each to keep paths short. The others hang from it.
func (n *Node) chooseAsVoucher() {
	v := n.view
	order := n.shuffled(v.Self, n.remote)
	best := n.unhindered(order)
	switch {
	case !n.behindNAT(v.Self):
		vouchers := v.Roster.Authority().Vouchers
		i, _ := v.Roster.Authority().VoucherIndex(v.Self)
		n.require(best, 1)
		n.require(n.unhindered(n.usable(slices.Concat(vouchers[i:], vouchers[:i]))), (n.width()+1)/2)
	case n.linkedHere() >= n.width() && len(best) > n.width():
		// Its border nodes already join it to M vouchers, so one more that is not theirs will do.
		var theirs []wire.Key
		for rank := range n.width() {
			theirs = append(theirs, n.share(order, rank)[0])
		}
		spare := slices.DeleteFunc(slices.Clone(best), func(key wire.Key) bool { return slices.Contains(theirs, key) || !n.reachable[key] })
		if slices.ContainsFunc(spare, func(key wire.Key) bool { return n.byKey[key] == nil || !n.byKey[key].failing() }) {
			n.require(spare, 1)
			break
		}
		fallthrough
	default:
		n.require(best, n.width())
	}
	n.demand(guest, n.gateways, 1)
}

// chooseAsDevice gives a device routes to M vouchers that share no voucher. It links to its gateway,
// and to a few neighbours with lower keys. Those that find too few are the site's border nodes, and link
// off site. When one goes, the next lowest key finds itself short and takes over, so there is no election.
func (n *Node) chooseAsDevice() {
	noGateway := n.demand(source, n.gateways, 1) > 0
	here := len(n.sources)
	rank := n.demand(source, n.lower, n.width()) - 1
	lan := slices.Clone(n.sources[here:])
	n.sources = n.sources[:here]
	switch m := max(n.view.Roster.Authority().M(), 2); {
	case n.around.OwnWayOut:
		n.require(n.unhindered(n.remote), m)
	case rank < 0:
		n.border = false
	case n.now-n.started < timing.Meet: // or after a power cut every device would dial off site, for a moment
		n.require(n.remote, 1-here)
		n.chosen = false
		n.wake(n.started + timing.Meet)
	case noGateway || n.linkedHere() < n.width()-1:
		n.require(n.unhindered(n.remote), m-here)
	default:
		n.require(n.share(n.shuffled(n.gateways[0], n.remote), rank%max(len(n.remote), 1)), 1)
	}
	n.sources, n.watcher = append(n.sources, lan...), n.around.OwnWayOut || rank == n.width()-1 || noGateway && n.border
}

// linkedHere counts the live links to members on this LAN that are no vouchers.
func (n *Node) linkedHere() (count int) {
	for _, p := range n.peers {
		if p.liveLink() && among(n.around.Nearby, p.key) && n.view.Known(p.key) && !n.view.IsVoucher(p.key) {
			count++
		}
	}
	return count
}

// share returns the vouchers that one border node chooses from. Each takes every width-th of an order
// that the log alone fixes, so no lie about who is reachable can lead two of them to one liar.
func (n *Node) share(order []wire.Key, rank int) (keys []wire.Key) {
	for i := rank; i < len(order); i += n.width() {
		keys = append(keys, order[i])
	}
	return n.unhindered(keys)
}

// unhindered puts the vouchers behind NAT last, and keeps only a few of them. A link to a reachable one
// needs no relay, and keeps this device's NAT open so that the voucher can relay for it.
func (n *Node) unhindered(keys []wire.Key) (ranked []wire.Key) {
	var last []wire.Key
	for _, key := range keys {
		if !n.behindNAT(key) {
			ranked = append(ranked, key)
		} else if len(last) < 2*n.width() {
			last = append(last, key)
		}
	}
	relayable := slices.ContainsFunc(n.peers, func(p *peer) bool { return n.alive(p) && n.view.IsVoucher(p.key) && !among(n.around.Nearby, p.key) })
	if !relayable && len(ranked) > 0 {
		return ranked
	}
	return append(ranked, last...)
}

// maxOthers bounds the devices that one with no voucher in reach keeps trying.
const maxOthers = 200

// fallback lists the devices that are no vouchers, the likeliest to answer first.
func (n *Node) fallback() []wire.Key {
	if n.others != nil {
		return n.others
	}
	v := n.view
	var fellows []wire.Key
	if self, ok := v.Member(v.Self); ok {
		for m := range v.Roster.Members() {
			if !m.Phone() && m.Shares(self) {
				fellows = append(fellows, m.Key)
			}
		}
	}
	n.others = []wire.Key{}
	for _, group := range [][]wire.Key{slices.Collect(maps.Keys(v.Guests)), n.around.Nearby, n.cfg.Contacts, fellows} {
		for _, key := range n.shuffled(v.Self, group) {
			if len(n.others) < maxOthers && !v.IsVoucher(key) && !slices.Contains(n.others, key) {
				n.others = append(n.others, key)
			}
		}
	}
	return n.others
}

// first returns the source that a busy device checks, or nil.
func (n *Node) first() *peer {
	if len(n.sources) == 0 {
		return nil
	}
	return n.sources[0]
}

// settled reports whether every source is linked, so that an older link may go.
func (n *Node) settled() bool {
	return !slices.ContainsFunc(n.sources, func(p *peer) bool { return !p.linked() })
}

// usable drops this device and barred keys.
func (n *Node) usable(keys []wire.Key) []wire.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key wire.Key) bool { return key == n.view.Self || n.view.IsBarred(key) })
}

// shuffled orders the usable keys by a score that seed gives each, so that adding or dropping
// one key leaves the order of the others, and every key is as likely to come first.
func (n *Node) shuffled(seed wire.Key, keys []wire.Key) []wire.Key {
	mask := wire.Digest("neighbours/1", seed)
	score := func(key wire.Key) uint64 {
		var mixer rand.PCG
		// The first bytes are left out because they order the LAN and the ring.
		mixer.Seed(binary.BigEndian.Uint64(mask[:]), binary.BigEndian.Uint64(key[len(key)/2:]))
		return mixer.Uint64()
	}
	keys = n.usable(keys)
	slices.SortFunc(keys, func(a, b wire.Key) int { return cmp.Or(cmp.Compare(score(a), score(b)), a.Compare(b)) })
	return slices.Compact(keys)
}
