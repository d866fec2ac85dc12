package overlay

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/timing"
)

// A partition may heal between any site and any one hub, and only the site can open its NAT. So each hub names the hubs
// that are silent to it, and every border tries those in turn. A device that lacks hubs tries them all. No event makes
// the turns come faster, which bounds both the time to find a heal and the load on each hub.

// looking is how a device stands towards the hubs that it has no link to.
type looking struct {
	// short is set while the device lacks hubs that answer, and offline while it has none.
	short, offline bool
	// stranded is the last answer of findStranded, which last became true at strandedAt.
	stranded   bool
	strandedAt time.Duration
	// warned is set on a border while another on its LAN lacks hubs. Its own may be lying that all is well.
	warned bool
	// lost is set while too few hubs are in reach to be sure that this is the main part of the mesh.
	lost bool
	// touchedAt is when it was last in touch with that part.
	touchedAt time.Duration
	// silentHubs is Message.Silent.
	// It has held some since namedAt.
	silentHubs []byte
	namedAt    time.Duration
	// forSite is the last answer of looksForSite.
	forSite bool
	// The neighbours have yet to hear of lost or silentHubs if unannounced is set.
	unannounced                                   bool
	lookedAt, doubtedAt, announcedAt, recoveredAt time.Duration
	// dialAt is the next turn by TCP of a device that is one of many.
	dialAt time.Duration
}

// Unheard returns for how long this device has had no word from the main part of the mesh, or 0 if it is in touch.
func (n *Node) Unheard(now time.Duration) time.Duration {
	if n.inTouch() {
		return 0
	}
	return now - n.touchedAt
}

func (n *Node) inTouch() bool { return !n.lost || slices.ContainsFunc(n.far, n.sound) }

// sound reports whether a hub has lately answered, and is not lost.
func (n *Node) sound(p *peer) bool { return n.lately(p) && !p.lost }

func (n *Node) lately(p *peer) bool { return p.answering() && n.now-p.heard < 2*timing.Pass }

// judge works out whether this device is short of hubs, and whether it is lost.
func (n *Node) judge() {
	if n.inTouch() {
		n.touchedAt = n.now
	}
	stranded := n.findStranded()
	unproven := slices.ContainsFunc(n.far, func(p *peer) bool { return !p.best && !n.lately(p) })
	if stranded && !n.border && !n.short { // its rank may have changed
		for _, key := range n.lower {
			n.prompt(n.peer(key))
		}
		if n.tier > 0 && n.gateway != nil {
			n.prompt(n.gateway)
		}
	}
	if stranded && !n.stranded {
		n.strandedAt = n.now
	}
	n.stranded = stranded
	n.short = stranded || unproven || n.lacking
	n.warned = n.border && slices.ContainsFunc(n.peers, func(p *peer) bool { return p.lacking && !p.silent && n.neighbour(p) })
	n.offline = n.short && (stranded || !slices.ContainsFunc(n.far, n.lately))

	lost, silentHubs := n.findLost(), n.findSilentHubs()
	grown := !bytes.Equal(union(n.silentHubs, silentHubs), n.silentHubs)
	shrunk := !n.hub() && !bytes.Equal(n.silentHubs, silentHubs)
	n.unannounced = n.unannounced || grown || shrunk || lost != n.lost
	if len(n.silentHubs) == 0 {
		n.namedAt = n.now
	}
	wasLost, wasForSite := n.lost, n.forSite
	n.lost, n.silentHubs = lost, silentHubs
	if n.forSite = n.looksForSite(); lost != wasLost || n.forSite != wasForSite {
		n.rechoose()
	}
	if n.unannounced && n.due(n.announcedAt+time.Second) {
		n.unannounced, n.announcedAt = false, n.now
		for _, p := range n.peers {
			if n.follows(p) {
				n.prompt(p)
			}
		}
	}
}

// findStranded reports whether all the sources that count owe answers, or none has been heard since they did.
func (n *Node) findStranded() bool {
	counted := n.far
	if !n.border {
		counted = n.sources
	}
	if !n.border && n.standbyAnswers() {
		return false
	}
	late := slices.ContainsFunc(n.sources, func(p *peer) bool { return n.owes(p, n.patience()) })
	if late && len(counted) > 0 && lists.Every(counted, func(p *peer) bool { return n.owes(p, 1) }) {
		return true
	}
	return n.stranded && len(counted) > 0 && !slices.ContainsFunc(counted, n.proven)
}

// proven reports whether a peer has been heard since this device was last stranded.
func (n *Node) proven(p *peer) bool { return p.heard > n.strandedAt && n.lately(p) }

// patience is how many timeouts a device gives its sources before it looks for others.
func (n *Node) patience() int {
	if n.busy() || n.border {
		return lateAfter
	}
	return silentAfter - 1
}

// findLost reports whether the hubs in reach are no quorum: more than half, even if the liars among them answer on both
// sides of a cut. So at most one part of a partition is not lost. A device that is no border goes by its neighbours.
func (n *Node) findLost() bool {
	switch {
	case !n.member() || len(n.targets) == 0:
		return false
	case !n.border:
		lower := n.lowerSources()
		return len(lower) > 0 && lists.Every(lower, func(p *peer) bool { return p.lost })
	case n.lacking && len(n.far) == 0:
		return true
	}
	all, missing := len(n.isHub), 0
	for _, p := range n.targets {
		if n.hub() && p.silent || !n.hub() && p.named && !n.lately(p) || n.near(p.key) && p.silent {
			missing++
		}
	}
	return 2*(all-missing) <= all+min(n.view.Roster.Authority().M()-1, (all-1)/3)
}

// lowerSources lists the neighbours that a device which is no border goes by.
func (n *Node) lowerSources() []*peer {
	return lists.Filter(n.sources, func(p *peer) bool { return n.near(p.key) && !n.view.IsVoucher(p.key) })
}

// findSilentHubs returns the hubs that this device's followers should look for.
func (n *Node) findSilentHubs() (set []byte) {
	var names func(p *peer) bool
	switch lower := n.lowerSources(); {
	case n.hub(), n.scant():
		names = func(p *peer) bool { return p.silent }
	case n.border && !n.voucher:
		names = func(p *peer) bool { return p.silent && p.named }
	case !n.border && len(lower) > 0:
		// One stolen neighbour can neither set the site looking nor keep it from doing so.
		names = func(p *peer) bool {
			return 2*len(keysOf(lower, func(l *peer) bool { return n.has(l.names, p) })) > len(lower)
		}
	default:
		return nil
	}
	for _, p := range lists.Filter(n.targets, names) {
		if i, ok := n.view.Roster.Authority().VoucherIndex(p.key); ok {
			set = append(set, make([]byte, max(0, i/8+1-len(set)))...)
			set[i/8] |= 1 << (i % 8)
		}
	}
	return set
}

// scant reports whether this is a border that has tried every hub, and has found so few that all of them may be lying.
// What they say of the others is then worth nothing, so it names those itself, and its whole LAN looks for them.
func (n *Node) scant() bool {
	if triesAll := n.lacking || n.warned; !triesAll || !n.border || n.voucher {
		return false
	}
	return len(keysOf(n.targets, func(p *peer) bool { return !p.silent })) < n.view.Roster.Authority().M()
}

// contradicted reports whether this is a border whose own few hubs may all be lying: they answer, and leave out a silent
// hub that another border names. Its site looks for that hub only if most of the borders name it.
func (n *Node) contradicted() bool {
	if len(n.far) == 0 || len(n.far) >= n.m() || !lists.Every(n.far, n.lately) {
		return false
	}
	// One that lacks hubs names them on its own word, and has warned this device.
	borders := lists.Filter(n.peers, func(p *peer) bool { return n.near(p.key) && !n.isHub[p.key] && !p.lacking })
	ours, theirs, omitted := n.namedBy(n.far), n.namedBy(borders), false
	for _, p := range n.targets {
		if n.has(ours, p) {
			p.staleUntil = n.now + timing.Idle
		}
		omitted = omitted || n.has(theirs, p) && n.now > p.staleUntil
	}
	return omitted
}

// looksForSite reports whether this device is no border, and its site needs any way out that it may have.
func (n *Node) looksForSite() bool {
	if n.border || n.lost || len(n.silentHubs) == 0 {
		return !n.border && n.lost
	}
	return len(keysOf(n.targets, func(p *peer) bool { return !n.has(n.silentHubs, p) })) < n.view.Roster.Authority().M()
}

// looksForHubs reports whether this device looks only for the sake of hubs that may be cut off from everyone else.
func (n *Node) looksForHubs() bool { return !n.border && !n.short && !n.forSite }

// has reports whether a set like Message.Silent holds a hub.
func (n *Node) has(set []byte, hub *peer) bool {
	if len(set) == 0 {
		return false
	}
	i, ok := n.view.Roster.Authority().VoucherIndex(hub.key)
	return ok && i/8 < len(set) && set[i/8]&(1<<(i%8)) != 0
}

func union(a, b []byte) []byte {
	all := append(slices.Clone(a), make([]byte, max(0, len(b)-len(a)))...)
	for i := range b {
		all[i] |= b[i]
	}
	return all
}

// takeNames notes which hubs a hub or a neighbour says are silent.
func (n *Node) takeNames(p *peer, names []byte) {
	if heeded := n.isHub[p.key] || n.near(p.key); heeded && !bytes.Equal(p.names, names) {
		p.names = bytes.Clone(names)
		n.rechoose()
	}
}

// takeLack notes whether a neighbour on the LAN lacks hubs.
func (n *Node) takeLack(p *peer, flags Flags) {
	if lacking := flags&Lacking != 0 && n.near(p.key); lacking != p.lacking {
		p.lacking = lacking
		n.wake(n.now)
	}
}

// markNamed marks the hubs that any neighbour names.
func (n *Node) markNamed() {
	names := n.namedBy(n.targets)
	for _, p := range n.targets {
		p.named = n.has(names, p)
	}
}

// namedBy returns the hubs that any neighbour among some peers names.
func (n *Node) namedBy(peers []*peer) (names []byte) {
	for _, p := range peers {
		if len(p.names) > 0 && !p.silent && n.neighbour(p) {
			names = union(names, p.names)
		}
	}
	return names
}

// doubtAll has a hub ask every other once, since one that it counted on has gone.
func (n *Node) doubtAll() {
	if n.now-n.doubtedAt < timing.CheckAll {
		return
	}
	n.doubtedAt = n.now
	for _, p := range n.targets {
		p.doubted = !p.silent
	}
}

// recover follows a sign that the uplink is back: the first choices are asked again.
func (n *Node) recover() {
	if n.now-n.recoveredAt < timing.CheckAll && n.recoveredAt != 0 {
		return
	}
	n.recoveredAt = n.now
	for _, p := range n.peers {
		if p.best && p.silent {
			n.prompt(p)
		}
	}
}

// sought reports whether a hub is one to look at.
func (n *Node) sought(p *peer) bool {
	switch {
	case p.role >= guest, p.tries > 0 && !p.silent: // it is being asked anyway
		return false
	case n.short, n.warned, p.doubted:
		return true
	case !n.border && !n.wellServed():
		return n.lost || n.has(n.silentHubs, p)
	}
	return p.named || n.hub() && (p.silent || p.askedAt == longAgo)
}

// wellServed reports whether this device has enough sound hubs of its own for one to be honest.
// It then goes by their word on the others, as a border does, and no longer by its neighbours'.
func (n *Node) wellServed() bool {
	return len(keysOf(n.sources, func(p *peer) bool { return n.isHub[p.key] && n.sound(p) })) >= n.m()
}

// look asks the hub that has waited longest, if it is time.
func (n *Node) look() {
	sought := lists.Filter(n.targets, n.sought)
	if len(sought) == 0 {
		return
	}
	if n.crowded() && n.forSite {
		n.dialInTurn(sought)
	}
	next := slices.MinFunc(sought, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(n.turn(a, len(sought)), n.turn(b, len(sought))), cmp.Compare(a.askedAt, b.askedAt))
	})
	if !n.due(n.turn(next, len(sought))) {
		return
	}
	way := Wide
	content, suspect := !n.short && !n.warned && !n.lost, next.silent || next.named
	if routine := n.border && content && !suspect; routine || n.crowded() {
		way = Direct
	}
	n.ask(next, way)
	n.lookedAt = n.now
	n.wake(n.now)
}

// dialInTurn tries one hub by TCP too. The first turn falls at random, since a whole site is lost at once.
func (n *Node) dialInTurn(sought []*peer) {
	gap := time.Duration(n.neighbours) * timing.CrowdDial
	if n.dialAt == 0 || n.dialAt < n.now-gap {
		n.dialAt = n.now + time.Duration(n.cfg.Rand.Int64N(int64(gap)))
	}
	if n.due(n.dialAt) {
		next := slices.MinFunc(sought, func(a, b *peer) int { return cmp.Compare(a.dialledAt, b.dialledAt) })
		n.dialAt, next.dialledAt = n.now+gap, n.now
		n.ask(next, Wide)
	}
}

// turn is when a hub may be looked at. The looks are spread evenly, so that each of those sought has one in a pass.
// A hub that has waited a whole pass, as when their number changes, or has not been tried from this address, comes after a shorter gap.
func (n *Node) turn(p *peer, sought int) time.Duration {
	gap, quick := timing.Pass/time.Duration(sought), min(timing.FirstPass/time.Duration(len(n.targets)), timing.LookGap)
	switch {
	case n.looksForHubs():
		all := time.Duration(n.view.Roster.Len()) * timing.MemberLook
		return max(p.askedAt+max(all, timing.Pass), n.namedAt+all*time.Duration(p.salt%1024)/1024, n.lookedAt+n.leastGap(sought))
	case n.crowded() && roomy(n.neighbours, len(n.targets)):
		return max(p.askedAt+timing.Pass, n.lookedAt+timing.CrowdPass/time.Duration(len(n.targets)))
	case n.crowded():
		return max(p.askedAt+timing.FirstPass, n.lookedAt+crowdGap(n.neighbours))
	case p.doubted:
		return n.lookedAt + quick
	case p.askedAt < n.movedAt || !p.silent && n.short:
		gap = quick
	case n.offline && n.voucher:
		gap = min(gap, timing.GatewayLook)
	case n.offline:
		gap = min(gap, timing.OfflineLook)
	}
	return max(p.askedAt+timing.FirstPass, n.lookedAt+quick, min(n.lookedAt+gap, p.askedAt+timing.Pass))
}

// leastGap keeps a site that is not lost to the pace of turns, if it has more than sparePairs.
func (n *Node) leastGap(sought int) time.Duration {
	const sparePairs = 150
	if n.neighbours*sought <= sparePairs {
		return timing.LookGap
	}
	return crowdGap(n.neighbours)
}

// While a site is lost, the devices that are no borders look too, in case one has a way out that the borders lack. Each
// pair of such a device and a hub takes entries in the site's NAT, and by TCP a handshake at the hub. Up to fewPairs look both
// ways. More take turns by TCP, and more than mostPairs, which is what a NAT has room for, by UDP too.
// Hubs past countedHubs are left out, so that a small site would rather pass its budget than miss the Promise.
const fewPairs, mostPairs, countedHubs = 60, 1600, 10

func roomy(neighbours, hubs int) bool { return neighbours*hubs <= mostPairs }

// crowded takes three of the devices for borders.
func crowded(neighbours, hubs int) bool { return (neighbours+1-3)*min(hubs, countedHubs) > fewPairs }

// crowdGap is the time between one device's turns.
func crowdGap(neighbours int) time.Duration {
	return min(time.Duration(neighbours)*timing.CrowdLook, timing.LongestLook)
}

// crowded reports whether this device looks only as one of its site's many.
func (n *Node) crowded() bool {
	return !n.border && !n.short && !n.around.OwnWayOut && crowded(n.neighbours, len(n.targets))
}

func keysOf(peers []*peer, match func(*peer) bool) (keys []wire.Key) {
	for _, p := range peers {
		if match(p) {
			keys = append(keys, p.key)
		}
	}
	return keys
}
