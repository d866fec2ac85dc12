package orders

import (
	"math"
	"time"

	"qmesh/internal/network/overlay/peers"
	"qmesh/internal/network/timing"
)

// When a hub of a large mesh is late with an order, all its callers see that at once, and one copy is enough. So each caller waits
// for a turn of its own. Few turns are early and most are late, so that the first copy silences nearly all the rest.
// Only a hub that is not lost is kept waiting, and that has other hubs to hear from.

const (
	// Once a hub has lacked an order for lastOffer, every caller sends it. After lastVisit, every caller links to it.
	lastOffer, lastVisit = time.Second, timing.Pass / 2
	// About fewCallers of a hub's share of the devices do not wait.
	fewCallers = 8
)

// turn is how long this device leaves it to others to bring a peer up to date, if the last of them waits for so long.
// It reports false if there is no crowd to leave it to.
func (r *Repairer) turn(p *peers.Peer, last time.Duration) (_ time.Duration, crowded bool) {
	if calls := r.hubs.HasOffSite(p.Key) && !r.hubs.HasSelf(); !calls || p.Said.Lost || !r.ev.InLargeMesh() {
		return 0, false
	}
	groups := max(float64(r.ev.View.Roster.Len())/float64(fewCallers*r.hubs.Len()), 2)
	place := groups * float64(p.Salt) / math.MaxUint32
	return time.Duration(float64(last) * math.Log(max(place, 1)) / math.Log(groups)), true
}

// mayOffer reports whether to send an order to a peer that seems to lack it. If not, the peer is checked again.
func (r *Repairer) mayOffer(p *peers.Peer, o *order) bool {
	if r.held.leavesToLinks(o, p, r.peers, r.hubs) {
		r.peers.Recheck(p, o.at+listTime)
		return false
	}
	turn, crowded := r.turn(p, lastOffer)
	// A check may have waited in the hub's uplink. It is only known to be no older than the last ask that was answered.
	lackedAt := max(p.AnswerTo(), r.ev.Now-timing.Early)
	if !crowded || o.rising || lackedAt >= o.at+turn {
		return true
	}
	r.peers.Recheck(p, r.ev.Now+lastOffer)
	return false
}

// leavesVisit reports whether a peer is behind, and it is not yet for this device to link to it.
func (r *Repairer) leavesVisit(p *peers.Peer) bool {
	turn, _ := r.turn(p, lastVisit)
	return r.lead(p) > 0 && r.ev.Now < r.repairs.Read(p.Slot).differsAt+turn
}

// hasFallen reports whether many of a large mesh's callers have already shown this hub the digest that a new order has just given it.
// Other hubs have then passed the order on, and each late hub need not tell all the rest again.
func (s *Pusher) hasFallen(o Order) bool {
	if showsInDigest := len(o.Bars) > 0; !showsInDigest || !s.ev.InLargeMesh() {
		return false
	}
	digest := s.held.Digest()
	return peers.Count(s.peers.All(), func(p *peers.Peer) bool { return p.Said.Digest == digest && !s.ev.Near(p.Key) }) > fewCallers
}
