package overlay

import (
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/timing"
)

// A footing is how well a device's own sources serve it.
//
//	served --too few hubs answer--> short --none does--> offline
//	  | ^                            | ^                   |
//	  | +---------enough do----------+ +-----one does------+
//	  |
//	  +--every source owes an answer, from any footing--> stranded --one is heard--> one of the above
type footing uint8

const (
	served footing = iota
	short
	offline
	stranded
)

// standing is how a device stands towards its sources and the rest of the mesh.
type standing struct {
	footing    footing
	strandedAt time.Duration
	// lost is set while too few hubs are in reach to be sure that this is the main part of the mesh.
	lost bool
	// touchedAt is when it was last sure to be in touch with that part. Since an outage, it is in doubt until sureAt.
	touchedAt, sureAt time.Duration
}

// Unheard returns for how long this device has had no word from the main part of the mesh, or 0 if it is in touch.
func (n *Node) Unheard(now time.Duration) time.Duration {
	if n.inTouch() {
		return 0
	}
	return now - n.touchedAt
}

func (n *Node) inTouch() bool { return !n.lost || slices.ContainsFunc(n.far, n.sound) }

// noteTouch ends an outage on a hub's word, or once it has seemed over for a Pass. A device that chooses
// its sources afresh, as after a move, lacks none for a moment, and tells its neighbours that it is not lost.
func (n *Node) noteTouch() {
	switch {
	case !n.inTouch():
		n.sureAt = n.now + timing.Pass
	case n.now >= n.sureAt, slices.ContainsFunc(n.far, n.sound):
		n.touchedAt = n.now
	}
}

// findingOut reports whether this device is no voucher, has only just started or moved, and has yet to hear from those that it goes by.
func (n *Node) findingOut() bool {
	if n.now-n.movedAt > 2*timing.Pass || n.view.IsVoucher(n.view.Self) {
		return false
	}
	if n.border {
		return !slices.ContainsFunc(n.far, n.lately)
	}
	return !slices.ContainsFunc(n.lowerSources(), n.lately)
}

// sound reports whether a hub has lately answered, and is not lost.
func (n *Node) sound(p *peer) bool { return n.lately(p) && !p.lost }

func (n *Node) lately(p *peer) bool { return p.answering() && n.now-p.heard < 2*timing.Pass }

// judge works out the device's footing, whether it is lost, and from those its search.
func (n *Node) judge() {
	n.noteTouch()
	n.setFooting(n.findFooting())
	n.setLost(n.findLost())
	n.setSilentHubs(n.findSilentHubs())
	n.setAlarm(n.findAlarm())
	n.search = n.findSearch()
	n.announce()
}

func (n *Node) findFooting() footing {
	unproven := slices.ContainsFunc(n.far, func(p *peer) bool { return !p.best && !n.lately(p) })
	switch {
	case n.findStranded():
		return stranded
	case !unproven && !n.lacking:
		return served
	case slices.ContainsFunc(n.far, n.lately):
		return short
	}
	return offline
}

func (n *Node) setFooting(f footing) {
	if f == stranded && n.footing != stranded {
		n.strandedAt = n.now
	}
	if f == stranded && n.footing == served && !n.border { // its rank may have changed
		for _, key := range n.lower {
			n.prompt(n.peer(key))
		}
		if n.tier > 0 && n.gateway != nil {
			n.prompt(n.gateway)
		}
	}
	n.footing = f
}

func (n *Node) setLost(lost bool) {
	if lost != n.lost {
		n.lost, n.unannounced = lost, true
		n.rechoose()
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
	return n.footing == stranded && len(counted) > 0 && !slices.ContainsFunc(counted, n.proven)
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
	all, missing := len(n.isHub), count(n.targets, n.outOfReach)
	return 2*(all-missing) <= all+min(n.view.Roster.Authority().M()-1, (all-1)/3)
}

// outOfReach reports whether a hub is. Only a hub asks them all, so any other device goes by its sources' word on those beyond its LAN.
func (n *Node) outOfReach(p *peer) bool {
	switch {
	case n.hub():
		return p.silent
	case p.silent && n.near(p.key):
		return true
	}
	return p.named && !n.lately(p)
}

// lowerSources lists the neighbours that a device which is no border goes by.
func (n *Node) lowerSources() []*peer {
	return lists.Filter(n.sources, func(p *peer) bool { return n.near(p.key) && !n.view.IsVoucher(p.key) })
}
