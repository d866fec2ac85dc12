package overlay

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/pace"
	"qmesh/internal/network/timing"
)

// A partition may heal between any site and any one hub, and only the site can open its NAT. So each hub names the hubs
// that are silent to it, and every border tries those in turn. A device that lacks hubs tries them all. No event makes
// the turns come faster, which bounds both the time to find a heal and the load on each hub.

// A search is how a device looks for the hubs that it has no link to. It follows from the footing and the alarm.
//
//	search        who                              which hubs           each hub once in      by TCP too
//	watch         a border that is served, calm    those named          Pass                  if it is lost, or they are in doubt
//	sweep         short, or a warned border        all                  Pass                  yes
//	hunt          offline or stranded              all                  FirstPass to Pass     yes
//	assist        any other that is served, calm   those its LAN names  Pass or more          at a small site, or else by a knock
//	rescue        enlisted, at a small site        those, or if lost    Pass                  yes
//	rescueByUDP   the same, at a larger one          all                Pass                  by a knock, and the site dials once in CrowdDial
//	rescueInTurns the same, past its NAT's room                         the site makes one    likewise
//	                                                                      try in CrowdLook
type search uint8

const (
	watch search = iota
	sweep
	hunt
	assist
	rescue
	rescueByUDP
	rescueInTurns
)

// looking is the state of a device's search.
type looking struct {
	search                           search
	lookedAt, doubtedAt, recoveredAt time.Duration
}

func (n *Node) findSearch() search {
	switch {
	case n.footing >= offline:
		return hunt
	case n.footing == short, n.alarm == warned:
		return sweep
	case n.border:
		return watch
	case n.alarm == calm:
		return assist
	case !n.inCrowd():
		return rescue
	case roomy(n.neighbours, len(n.targets)):
		return rescueByUDP
	}
	return rescueInTurns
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

// sought lists the hubs to look at.
func (n *Node) sought() []*peer {
	byNeighbours := n.search >= assist && !n.wellServed()
	return lists.Filter(n.targets, func(p *peer) bool {
		switch {
		case p.role >= guest, p.owing(): // it is being asked anyway
			return false
		case n.search == sweep, n.search == hunt, p.doubted:
			return true
		case byNeighbours:
			return n.lost || n.has(n.silentHubs, p)
		case n.hub():
			return p.named || p.silent || p.askedAt == longAgo
		}
		return p.named || n.stillNames(p)
	})
}

// wellServed reports whether this device has enough sound hubs of its own for one to be honest.
// It then goes by their word on the others, as a border does, and no longer by its neighbours'.
func (n *Node) wellServed() bool {
	return count(n.sources, func(p *peer) bool { return n.isHub[p.key] && n.sound(p) }) >= n.m()
}

// look asks the hub that has waited longest, if it is time.
func (n *Node) look() {
	sought := n.sought()
	if len(sought) == 0 {
		return
	}
	next := slices.MinFunc(sought, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(n.turn(a, len(sought)), n.turn(b, len(sought))), cmp.Compare(a.askedAt, b.askedAt), n.scatter(a, b))
	})
	if n.due(n.turn(next, len(sought))) {
		n.ask(next, n.wayToLook(next))
		if n.search >= rescueByUDP {
			n.dialInTurn(next)
		}
		if n.knocks() && next.dialAt == pace.Never {
			next.door.knockAt = n.now + n.timeout(next)
		}
		n.lookedAt = n.now
		n.wake(n.now)
	}
}

// scatter gives each device of a lost site its own order of hubs, so that one of them soon finds a way that is open to all.
func (n *Node) scatter(a, b *peer) int {
	if n.search < rescue {
		return 0
	}
	return cmp.Compare(a.salt, b.salt)
}

func (n *Node) wayToLook(hub *peer) Way {
	doubtful := n.lost || hub.silent || hub.named
	switch {
	case n.search == watch && (!doubtful || n.oneOfMany()), n.search >= assist && n.inCrowd():
		return Direct
	}
	return Wide
}

// dialInTurn follows a look by UDP. If the hub has long been silent and its turn has come, it is tried by TCP too unless it
// answers first. So a hub that stalls or returns is not buried in handshakes, however many were looking for it.
func (n *Node) dialInTurn(hub *peer) {
	every := looksPerDial(n.neighbours, len(n.targets))
	hub.looks++
	hasTurn := (hub.looks+int(hub.salt>>16))%every == 0 // at a phase of its own, since a whole site is lost at once
	if hasTurn && n.now-hub.owedSince >= timing.Idle {
		hub.dialAt = n.now + n.timeout(hub)
	}
}

// looksPerDial is how many looks at a hub go to one by TCP, so that the whole site makes one of those in CrowdDial.
func looksPerDial(neighbours, hubs int) int {
	return int(time.Duration(neighbours*hubs)*timing.CrowdDial/crowdRound(neighbours, hubs)) + 1
}

// crowdRound is the time between two looks at one hub, by a device that is one of many.
func crowdRound(neighbours, hubs int) time.Duration {
	if roomy(neighbours, hubs) {
		return timing.Pass
	}
	return time.Duration(hubs) * crowdGap(neighbours)
}

// turn is when a hub may be looked at. The looks are spread evenly, so that each of those sought has one in a pass.
// A hub that has waited a whole pass, as when their number changes, or has not been tried from this address, comes after a shorter gap.
func (n *Node) turn(p *peer, sought int) time.Duration {
	gap, quick := timing.Pass/time.Duration(sought), min(timing.FirstPass/time.Duration(len(n.targets)), timing.LookGap)
	switch {
	case n.search == watch && n.oneOfMany():
		round := n.meshRound()
		return max(p.askedAt+round, p.namedAt+round*time.Duration(p.salt%1024)/1024)
	case n.search == assist:
		members := n.view.Roster.Len()
		round := max(n.meshRound(), timing.Pass)
		first := min(time.Duration(members)*timing.FirstLook, round/2) * time.Duration(p.salt%1024) / 1024
		return max(p.askedAt+round, n.namedAt+first, n.lookedAt+n.leastGap(sought))
	case n.search == rescueByUDP:
		return max(p.askedAt+timing.Pass, n.lookedAt+timing.CrowdPass/time.Duration(len(n.targets)))
	case n.search == rescueInTurns:
		return max(p.askedAt+timing.FirstPass, n.lookedAt+crowdGap(n.neighbours))
	case p.doubted:
		return n.lookedAt + quick
	case p.askedAt < n.movedAt, !p.silent && n.footing != served:
		gap = quick
	case n.search == hunt && n.voucher:
		gap = min(gap, timing.GatewayLook)
	case n.search == hunt:
		gap = min(gap, timing.OfflineLook)
	}
	return max(p.askedAt+timing.FirstPass, n.lookedAt+quick, min(n.lookedAt+gap, p.askedAt+timing.Pass))
}

// oneOfMany reports whether this is a lone device, in a mesh so large that all those could keep a hub silent by looking for it.
func (n *Node) oneOfMany() bool {
	lone := !n.voucher && len(n.around.Nearby) == 0
	return lone && !n.lost && n.inLargeMesh()
}

func (n *Node) inLargeMesh() bool { return n.view.Roster.Len() > timing.LargeMesh }

// leastGap keeps a site that is not lost to the pace of turns, if its NAT has no room for more. Over sparePairs are spread out, or they would fill its uplink.
func (n *Node) leastGap(sought int) time.Duration {
	const sparePairs = 150
	switch {
	case n.neighbours*sought <= sparePairs:
		return timing.LookGap
	case roomy(n.neighbours, sought):
		return timing.CrowdPass / time.Duration(max(sought, len(n.targets)))
	}
	return crowdGap(n.neighbours)
}

// While a site is lost, the devices that are no borders look too, in case one has a way out that the borders lack. Each
// pair of such a device and a hub takes entries in the site's NAT, and by TCP a handshake at the hub. Up to fewPairs look both
// ways. More only knock, and more than mostPairs, which is what a NAT has room for, take turns.
// Hubs past countedHubs are left out, so that a small site would rather pass its budget than miss the Promise.
const fewPairs, mostPairs, countedHubs = 60, 1600, 10

func roomy(neighbours, hubs int) bool { return neighbours*hubs <= mostPairs }

// crowded takes three of the devices for borders.
func crowded(neighbours, hubs int) bool { return (neighbours+1-3)*min(hubs, countedHubs) > fewPairs }

// crowdGap is the time between one device's turns.
func crowdGap(neighbours int) time.Duration {
	return min(time.Duration(neighbours)*timing.CrowdLook, timing.LongestLook)
}
