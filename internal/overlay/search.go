package overlay

import (
	"bytes"
	"slices"
	"time"

	"qmesh/internal/pace"
	"qmesh/internal/timing"
)

// At most one part of a partition holds a quorum of the reachable vouchers. Every other part knows
// that it is lost, and asks them all in turn until it has found M that are not.

// A device is isolated after so many timeouts.
const busyTimeouts, idleTimeouts = 2, 4

// A search is how a device stands towards the rest of the mesh.
type search struct {
	// lost is what checks tell others. isolated means that no source answers at all, and looking that a sweep is on.
	lost, isolated, looking bool
	// touchedAt is when this device last heard from a peer that was not lost.
	touchedAt time.Duration
	// needyAt is when a source was last lost or missing, and recoveredAt when a silent voucher last answered.
	needyAt, recoveredAt time.Duration
	// owedSince is when a source was first asked since any was heard, or pace.Never.
	owedSince, owedTimeout time.Duration
	// silentSet is Message.Silent.
	silentSet []byte

	// turn counts the asks of this sweep, which goes on to censusTo even if nothing is amiss.
	turn, censusTo    int
	sweepAt, censusAt time.Duration
}

// Unheard returns for how long this device has had no word from the main part of the mesh, or 0 if it is in touch.
func (n *Node) Unheard(now time.Duration) time.Duration {
	if !n.lost {
		return 0
	}
	return now - n.touchedAt
}

// quorum is more than half of the reachable vouchers, even if the liars among them answer on both sides of a cut.
func (n *Node) quorum() int {
	all := len(n.reachable)
	return (all+min(n.view.Roster.Authority().M()-1, (all-1)/3))/2 + 1
}

// enough is how many peers must say that they are not lost, for one of them to be honest.
func (n *Node) enough() int { return min(n.view.Roster.Authority().M(), len(n.targets)) }

// informs reports whether a peer's word on being lost counts. Word flows from the ring to the vouchers that
// hang from it, and on to devices in key order, so it never comes back round.
func (n *Node) informs(p *peer) bool {
	if n.voucher {
		return n.reachable[p.key] && (p.role >= lead || p.linked())
	}
	return p.role >= lead
}

// judge works out whether this device is lost, and whether it should look.
func (n *Node) judge() {
	if !n.member() {
		n.lost, n.isolated, n.looking, n.touchedAt = false, false, false, n.now
		return
	}
	outvoted := n.countSilent()
	n.isolated = n.findIsolated()
	needy := n.short || n.isolated || outvoted || slices.ContainsFunc(n.required, n.unproven)
	for _, p := range n.peers {
		needy = needy || n.informs(p) && p.role != lead && !p.down() && n.unsound(p)
	}
	sound := n.chooseLeads(needy)
	wanting := needy && sound < n.enough()
	lost := wanting && !n.onRing() || outvoted
	if lost && n.now < n.started+timing.Startup { // a whole organisation may be starting, and slow to answer
		lost = false
		n.wake(n.started + timing.Startup)
	}
	if lost != n.lost {
		n.lost = lost
		n.announce(true)
	}
	n.looking = wanting || outvoted || n.isolated
}

// unproven reports whether a source is not yet, or not really, what the device needs.
func (n *Node) unproven(p *peer) bool {
	late := n.unanswered(p) >= p.Timeout() && n.now > n.started+timing.Startup
	return !n.alive(p) && (late || !p.best) || !p.best && n.behindNAT(p.key)
}

// findIsolated reports whether no source has answered for two timeouts, or four if this device is idle. After one, it asks them all.
func (n *Node) findIsolated() bool {
	counted := func(p *peer) bool { return p.role >= lead && !p.down() }
	if slices.ContainsFunc(n.peers, func(p *peer) bool { return counted(p) && p.Heard >= min(n.owedSince, n.now) }) {
		n.owedSince = pace.Never
	}
	if n.owedSince == pace.Never {
		return n.short && !slices.ContainsFunc(n.peers, counted)
	}
	timeouts := int((n.now - n.owedSince) / n.owedTimeout)
	for _, p := range n.peers {
		if timeouts > 0 && counted(p) && p.tries == 0 {
			n.prompt(p)
		}
	}
	if timeouts >= idleTimeouts || n.busy() && timeouts >= busyTimeouts {
		return true
	}
	n.wake(n.owedSince + time.Duration(timeouts+1)*n.owedTimeout)
	return false
}

// chooseLeads takes up to M vouchers that answer and are not lost, while they are needed and for a while after.
// It returns how many peers that inform this device are not lost.
func (n *Node) chooseLeads(needy bool) (sound int) {
	isSound := func(p *peer) bool {
		return n.alive(p) && !n.unsound(p) && p.answerTo != longAgo && !n.view.IsBarred(p.key)
	}
	m := n.enough()
	count := func(leads bool) {
		for _, p := range n.peers {
			counts := n.informs(p) && (!n.border || n.reachable[p.key])
			if (p.role == lead) == leads && counts && isSound(p) && !n.isolated {
				sound, n.touchedAt = sound+1, max(n.touchedAt, p.Heard)
			}
		}
	}
	if count(false); needy && sound < m {
		n.needyAt = n.now
	}
	for _, p := range n.peers {
		needed := n.needyAt == n.now || p.linked() && n.now-n.needyAt < timing.Linger
		if kept := needed && isSound(p); p.role == lead && !kept {
			p.role = unwanted
			n.rechoose()
		}
	}
	count(true)
	for _, p := range n.peers {
		fresh := n.now-p.Heard < timing.Meet && p.tries == 0
		if needy && sound < m && fresh && n.reachable[p.key] && !n.informs(p) && isSound(p) {
			p.role, p.best, p.chosenAt, sound = lead, false, n.now+timing.LeadDial, sound+1
			n.wake(n.now)
		}
	}
	return sound
}

// countSilent brings silentSet up to date, and reports whether this device is on the ring and lacks a quorum.
func (n *Node) countSilent() (outvoted bool) {
	var set []byte
	answering := len(n.reachable)
	for _, p := range n.peers {
		if !n.onRing() || !n.reachable[p.key] {
			continue
		}
		if p.down() {
			answering--
		}
		if p.down() || n.stuck(p) {
			i, _ := n.view.Roster.Authority().VoucherIndex(p.key)
			set = append(set, make([]byte, max(0, i/8+1-len(set)))...)
			set[i/8] |= 1 << (i % 8)
		}
	}
	if !bytes.Equal(set, n.silentSet) {
		n.silentSet = set
		n.announce(false)
	}
	return n.onRing() && answering < n.quorum()
}

// takeHints marks the vouchers that a linked one cannot reach. Those cannot open this site's NAT, so it must ask them.
func (n *Node) takeHints() {
	var hints [][]byte
	for _, p := range n.peers {
		if p.hinted = false; p.linked() && len(p.hints) > 0 && (n.watcher || p.role == lead) && n.reachable[p.key] {
			hints = append(hints, p.hints)
		}
	}
	for i, key := range n.view.Roster.Authority().Vouchers {
		named := slices.ContainsFunc(hints, func(set []byte) bool { return i/8 < len(set) && set[i/8]&(1<<(i%8)) != 0 })
		if named && n.reachable[key] && key != n.view.Self {
			n.peer(key).hinted = true
		}
	}
}

// watches reports whether a voucher keeps asking another that is silent, to itself or to a linked one.
func (n *Node) watches(p *peer) bool {
	return p.hinted || p.tries > 0 && n.onRing() && n.reachable[p.key]
}

// watchGap spaces the asks to a watched voucher. A cut is mostly short, and a dead gateway's uplink hears from every site.
func watchGap(downFor time.Duration) time.Duration {
	return min(max(downFor/timing.WatchSlowing, timing.Watch), timing.WatchLongest)
}

// announce has the neighbours ask for this device's new answer.
func (n *Node) announce(onLAN bool) {
	n.changedAt = n.now
	for _, p := range n.peers {
		if p.liveLink() && (onLAN || p.RTT > timing.Far || !among(n.around.Nearby, p.key)) {
			n.prompt(p)
		}
	}
}

// census has every reachable voucher asked once.
func (n *Node) census() {
	if n.turn >= n.censusTo && !n.looking {
		n.turn, n.censusTo, n.sweepAt = 0, len(n.targets), max(n.now, n.censusAt)
		n.censusAt = n.sweepAt + timing.Pass
		n.wake(n.sweepAt)
	}
}

// sweep asks the reachable vouchers in turn.
func (n *Node) sweep() {
	if !n.looking && n.turn >= n.censusTo || len(n.targets) == 0 {
		n.turn, n.censusTo, n.sweepAt = 0, 0, 0
		return
	}
	n.sweepAt = max(n.sweepAt, n.now-timing.Rechoose)
	if n.isolated {
		n.sweepAt = min(n.sweepAt, n.now+n.sweepGap())
	}
	for ; n.sweepAt <= n.now; n.turn++ {
		p := n.peer(n.targets[n.turn%len(n.targets)])
		if !p.neighbour() || p.down() || n.isolated || n.stuck(p) {
			n.ask(p, n.sweepWay(p))
		}
		n.sweepAt += n.sweepGap()
	}
	n.wake(n.sweepAt)
}

func (n *Node) sweepWay(p *peer) Way {
	pass := n.turn / len(n.targets)
	inTurn := (n.turn%len(n.targets)+pass)%privateRace(n.neighbours+1) == 0
	if !n.border && !n.isolated && !n.stuck(p) && !inTurn {
		return Direct
	}
	return max(n.wayTo(p), Direct)
}

// privateRace is in how many passes such a device tries TCP once. A large site's dials would all succeed together when its uplink returned.
func privateRace(site int) int { return 1 + site/16 }

func (n *Node) sweepGap() time.Duration {
	all := time.Duration(len(n.targets))
	switch {
	case !n.border && !n.isolated:
		return privateGap(len(n.targets), n.neighbours+1)
	case n.turn < len(n.targets):
		return min(timing.FirstPass/all, timing.Prompt)
	case n.isolated: // so nothing crosses the uplink
		return min(timing.Pass/all, timing.OfflineGap)
	case n.voucher || n.neighbours == 0:
		return timing.Pass / all
	}
	return timing.SharedPass / all
}

// privateGap paces a device that looks only in case it has a way out that its site's border nodes lack.
func privateGap(reachable, site int) time.Duration {
	return max(timing.SharedPass/time.Duration(reachable), timing.SiteGap*time.Duration(site))
}
