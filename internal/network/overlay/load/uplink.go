// Package load keeps a hub's work to what it can bear. An [Uplink] is the hub's own side of that, and
// [Reports] is what any device has been told by the hubs that it calls.
//
// A router gives an order no priority, so the only way to put one first is to keep the router's queue short. Once a hub's uplink
// is full, its callers' retries keep it so, and only the hub can tell that from a caller's own trouble. So the hub keeps
// one budget of bytes, which falls while its checks are both queued and lost, and it names that budget in every check.
//
// A hub that is only late, as when it is short of processor time, names the first level and limits none of its own bytes. Its callers then
// wait for it, and spare it their repeats and handshakes. If they gave it up instead, they would bury the thinner hubs that they rank next.
//
// Tunnels are outside the budget. If what a hub relays keeps its uplink full, it gives each member a ration of that.
package load

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/column"
	"qmesh/internal/network/directory"
	"qmesh/internal/network/overlay/datagram"
	"qmesh/internal/network/overlay/event"
	"qmesh/internal/network/overlay/hubs"
	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/overlay/place"
	"qmesh/internal/network/timing"
)

// An Uplink is a hub's budget. At any other device its level stays 0.
type Uplink struct {
	ev      *event.Context
	peers   *peers.Table
	hubs    *hubs.List
	review  *place.Review
	callers *Callers

	congestion congestion
	gauge      gauge
	distances  distances
	window     window
	ration     ration
	// full is set if the level is the uplink's doing. Otherwise the hub is only late.
	full bool
	// wroteAt is when a link was last let write under a budget.
	wroteAt time.Duration
	// orderAt is when the newest order came.
	orderAt time.Duration
}

// NewUplink returns one that has no limit yet.
func NewUplink(ev *event.Context, table *peers.Table, list *hubs.List, review *place.Review, callers *Callers) *Uplink {
	return &Uplink{
		ev: ev, peers: table, hubs: list, review: review, callers: callers, orderAt: event.LongAgo,
		gauge: gauge{leastRTT: peers.Unmeasured}, distances: distances{least: column.New(&table.Slots, peers.Unmeasured)},
	}
}

// Level is the hub's congestion.
func (u *Uplink) Level() datagram.Congestion { return u.congestion.level }

// Budget is the control bytes a second that the hub's own uplink has room for, or 0 for any number.
func (u *Uplink) Budget() int {
	if !u.full {
		return 0
	}
	return max(u.Level().Budget(), u.leastBudget())
}

// Ration is directory.Links.Ration.
func (u *Uplink) Ration() int { return u.ration.bytes }

// Relaying takes how many bytes a second the device is given to relay. A hub in calm makes
// hardly any checks, so one that relays much makes a few, or it would not see its queue grow.
func (u *Uplink) Relaying(given directory.Relayed) {
	if !u.hubs.HasSelf() {
		return
	}
	if u.ration.note(u.ev.Now, given); given.Heeding+given.Heedless >= leastRelayed && !u.gauge.polling {
		u.poll(soundings)
	}
}

// Asked counts a check, unless its loss would say nothing of the uplink.
func (u *Uplink) Asked(to *peers.Peer) {
	if !u.hubs.HasSelf() || u.ev.Near(to.Key) || u.hasGone(to) {
		return
	}
	if u.gauge.asked(u.ev.Now) {
		u.ev.Wake(u.gauge.endAt)
	}
	if couldBeJudgedFull := u.gauge.asks == leastLost/2; couldBeJudgedFull && !u.gauge.polling {
		u.awaitWitnesses()
	}
}

// hasGone reports whether a peer is barred, or has been given up on and has sent no check since.
func (u *Uplink) hasGone(p *peers.Peer) bool {
	return u.ev.View.IsBarred(p.Key) || p.Silent() && p.LastSign() < p.OwedSince()
}

// present lists the peers off site that should answer.
func (u *Uplink) present() []*peers.Peer {
	return lists.Filter(u.peers.All(), func(p *peers.Peer) bool { return u.peers.Calls(p) && !u.hasGone(p) })
}

func (u *Uplink) askWitnesses() {
	among := u.present()
	asked := u.distances.nearest(among)
	if u.peers.Swamped() { // a caller's check may then be held back, and a hub's never is
		asked = append(asked, u.distances.nearest(lists.Among(among, u.hubs.Others()))...)
	}
	for _, p := range asked {
		p.AskBy(u.ev.Now)
		u.ev.Wake(u.ev.Now)
	}
}

// awaitWitnesses asks them once in an interval, which then lasts until they could have answered past a short queue.
func (u *Uplink) awaitWitnesses() {
	if g := &u.gauge; g.witnessedAt == 0 {
		u.askWitnesses()
		g.witnessedAt = u.ev.Now + min(g.leastRTT.Value()+queueDelay, GaugeFor/2)
		g.endAt = max(g.endAt, g.witnessedAt)
	}
}

// provesLate reports whether the hub is, before the interval ends. The few answers so far may all be far callers', so a queue needs the witnesses' word.
func (u *Uplink) provesLate() bool {
	g := &u.gauge
	if !g.queued() {
		return g.late()
	}
	u.awaitWitnesses()
	return u.ev.Due(g.witnessedAt)
}

// Answered counts an answer.
func (u *Uplink) Answered(from *peers.Peer, took time.Duration) {
	if u.ev.Near(from.Key) {
		return
	}
	if u.gauge.answered(took); u.isIdle() {
		return
	}
	if excess, known := u.distances.answered(from, took); known {
		u.gauge.noteExcess(excess)
	}
}

// Stalled says that a timer was late. A hub that is short of processor time may have
// a full uplink too, and only in a large mesh does a needless budget cost more than a missing one.
func (u *Uplink) Stalled(by time.Duration) {
	if by > timing.Stall || by > timing.Grain && u.ev.InLargeMesh() {
		u.gauge.stalled += by
	}
}

// OrderCame says that a new order is on its way to the callers.
func (u *Uplink) OrderCame() { u.orderAt, u.window.yieldsUntil = u.ev.Now, u.ev.Now+yieldFor }

// Tend ends the gauge's interval if it is time, and sets the level and the ration by it.
func (u *Uplink) Tend() {
	g, now := &u.gauge, u.ev.Now
	if u.Level() == 0 && u.peers.Swamped() && u.provesLate() { // at once, since callers give a hub up within a second
		u.setLevel(1)
	}
	if u.isIdle() || !u.ev.Due(g.endAt) {
		return
	}
	limited := u.isThin()
	if u.ration.tend(now, g) || g.full() && !u.full {
		u.review.Rechoose()
	}
	u.judge(g)
	if u.full = u.Level() > 0 && (u.full || g.full()); limited && !u.full {
		u.tellEased()
	}
	g.polling = u.Level() > 0 || u.Ration() > 0 || g.queued() && u.couldBeFull()
	u.distances.endInterval(now, g.empty())
	if calm := u.Level() == 0 && u.Ration() == 0 && !g.losesSome(); calm {
		g.leastRTT.Age(now, g.quickest)
	}
	g.asks, g.answers, g.excesses, g.witnessedAt, g.endAt = 0, 0, nil, 0, now+GaugeFor
	if g.polling {
		u.askWitnesses()
		u.poll(polls)
		u.ev.Wake(g.endAt)
	}
}

// isIdle reports whether no interval is being measured.
func (u *Uplink) isIdle() bool { return u.gauge.asks == 0 && u.Level() == 0 && u.Ration() == 0 }

// judge sets the level by an interval.
func (u *Uplink) judge(g *gauge) {
	switch now, level := u.ev.Now, u.Level(); {
	case g.full() && now-u.orderAt < timing.Recent: // an order may still be on its way
		u.setLevel(u.worstLevel())
	case g.full():
		u.setLevel(min(level+2, u.worstLevel()))
	case level == 0, g.nearlyFull():
	case !u.full && g.late():
		u.setLevel(level)
	case g.empty() && !g.losesSome():
		u.setLevel(level - min(level, 2))
	case now >= u.congestion.easeAt, g.empty():
		u.setLevel(level - 1)
	}
}

// couldBeFull reports whether the hub has enough callers, or relays enough, for a queue to be its own doing.
func (u *Uplink) couldBeFull() bool {
	return u.ration.relaysMuch(u.ev.Now) || peers.Count(u.peers.All(), u.peers.Calls) >= polls
}

func (u *Uplink) setLevel(level datagram.Congestion) {
	if u.congestion.set(u.ev.Now, level, EaseAfter) {
		u.review.Rechoose()
	}
}

// worstLevel is the last whose budget is at least leastBudget. The callers of a wide hub are many, so level 1 gives each a fair share of that too.
func (u *Uplink) worstLevel() datagram.Congestion {
	level := datagram.WorstCongestion
	for level > 1 && level.Budget() < u.leastBudget() {
		level--
	}
	return level
}

// leastBudget keeps the budget near what the uplink is known to carry, since a processor that is overloaded can look like a full uplink.
func (u *Uplink) leastBudget() int {
	const perCaller, perKbit = 64, 1000 / 8 / 4 // bytes a second
	return max(u.callers.count*perCaller, int(u.ev.Around.Uplinks[u.ev.View.Self])*perKbit)
}

// poll checks the callers that have waited longest, evenly over the next interval. That also tells them the level.
func (u *Uplink) poll(count int) {
	callers := u.present()
	slices.SortStableFunc(callers, func(a, b *peers.Peer) int { return cmp.Compare(a.AskedAt(), b.AskedAt()) })
	for i, p := range callers[:min(len(callers), count)] {
		at := u.ev.Now + GaugeFor*time.Duration(i)/time.Duration(count)
		p.AskBy(at)
		u.ev.Wake(at)
	}
}

// tellEased checks every caller within an interval, or an idle one would keep to the budget until its own next check.
func (u *Uplink) tellEased() {
	for _, p := range lists.Filter(u.peers.All(), u.peers.Calls) {
		p.AskBy(u.ev.Now + p.Share(GaugeFor))
	}
}

// isThin reports whether the hub has a budget that is too small for its links to share a window.
func (u *Uplink) isThin() bool { return u.full && u.Budget() <= datagram.Congestion(1).Budget() }

// Received follows a packet on the link from a peer, and reports whether it has made room.
func (u *Uplink) Received(now time.Duration, from wire.Key) bool { return u.window.release(now, from) }

// MayWrite reports whether some bytes may be written on the link to a peer now.
func (u *Uplink) MayWrite(now time.Duration, to wire.Key, bytes int) bool {
	switch {
	case !u.hubs.HasSelf(), u.ev.Near(to):
		return true
	case !u.isThin():
		return u.window.take(now, to, u.hubs.Has(to), bytes, windowFor(cmp.Or(u.ev.Around.Uplinks[u.ev.View.Self], directory.UsualUplink)))
	}
	if now < u.wroteAt+timing.Grain { // the last write may not have left yet
		return false
	}
	u.wroteAt = now
	return true
}
