// Package search finds a tunnel's path when it has none, or when that is in doubt. planRound decides each step, and the [Searcher] obeys.
// Only a tunnel searches, so the searching that a device does follows what its users do.
package search

import (
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/network/column"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

const (
	// DoubtAfter unanswered packets, a path is checked.
	DoubtAfter = 3
	// roundsPerSecond is shared by the searches that keep failing, so that a thousand dead peers cannot fill an uplink.
	roundsPerSecond = 5
)

// Needs is what a Searcher needs of the other parts.
type Needs struct {
	Timeouts *liveness.Timeouts
	Crowd    *liveness.Crowd
	Ranking  *rank.Ranking
	Sender   *send.Sender
	Held     *send.Held
	Lookups  *send.Lookups
	Prober   *probe.Prober
	Explorer *Explorer
	Spares   *Spares
}

// A Searcher holds the searches under way.
type Searcher struct {
	ev    *event.Context
	peers *peers.Table
	ways  *ways.Map
	needs Needs

	tunnels *column.Column[tunnel]
	rounds  *rate.Limiter
}

// A tunnel is how one peer's path stands.
type tunnel struct {
	search *search
	// unanswered counts the packets sent since the peer was heard.
	unanswered int
	// oneWay is set when a check finds that the path works though nothing came back on it.
	oneWay bool
	acks   acks
	// probedAt is when a round last probed its path, and askedAt when the peer last asked for a probe there.
	probedAt, askedAt time.Duration
}

// A search looks for a path to one peer, in rounds. The first waits for a timeout if there is a path to doubt.
type search struct {
	began, next time.Duration
	// swept counts the ways that its sweeps have tried, and copied the bytes sent by spares.
	rounds, swept, copied int
	cause                 cause
}

// A cause is what more is known of a search than that packets have gone unanswered.
type cause uint8

const (
	// missedAck tells as much as a first round would.
	missedAck cause = iota + 1
	// silentRelay shows that the path is at fault, and not the peer.
	silentRelay
)

// New returns a Searcher with none under way.
func New(ev *event.Context, table *peers.Table, m *ways.Map, needs Needs) *Searcher {
	return &Searcher{ev: ev, peers: table, ways: m, needs: needs, tunnels: column.New(&table.Slots, tunnel{}), rounds: rate.NewLimiter(roundsPerSecond, 10*roundsPerSecond)}
}

func (r *Searcher) search(p *peers.Peer) *search { return r.tunnels.Read(p.Slot).search }

func (r *Searcher) roundsMade(p *peers.Peer) int {
	if s := r.search(p); s != nil {
		return s.rounds
	}
	return 0
}

// Busy reports whether a search for a peer is under way, or is waiting to begin.
func (r *Searcher) Busy(p *peers.Peer) bool { return r.search(p) != nil }

// Searching reports whether it has begun.
func (r *Searcher) Searching(p *peers.Peer) bool { return r.roundsMade(p) > 0 }

// Unreached reports whether the peer's path has left a round of probes unanswered.
func (r *Searcher) Unreached(p *peers.Peer) bool { return r.roundsMade(p) > 1 }

// seek starts a search for a peer, unless it is heard from in time.
func (r *Searcher) seek(p *peers.Peer, within time.Duration) {
	if !r.Busy(p) {
		r.restart(p, within)
	}
}

func (r *Searcher) restart(p *peers.Peer, within time.Duration) *search {
	s := &search{began: r.ev.Now, next: r.ev.Now + within}
	r.tunnels.Edit(p.Slot).search = s
	r.peers.SetBusy(p, s.next)
	return s
}

// Recheck checks a tunnel's path at once, and goes on for a while even if the tunnel has fallen idle.
func (r *Searcher) Recheck(p *peers.Peer) {
	p.UsedAt = max(p.UsedAt, r.ev.Now-timing.Persist/2)
	r.restart(p, 0)
}

// Doubt starts a search that only an answer by the peer's path can end in time, whatever else is heard.
func (r *Searcher) Doubt(p *peers.Peer, within time.Duration) {
	if !r.Searching(p) {
		r.restart(p, within).rounds = 1
		r.needs.Prober.PingPath(p)
	}
}

func (r *Searcher) end(p *peers.Peer) {
	if t := r.tunnels.Find(p.Slot); t != nil {
		t.search = nil
	}
}

// Tend takes a search's next step, if that is due.
func (r *Searcher) Tend(p *peers.Peer) {
	if r.AwaitsAck(p) && r.ev.Due(r.tunnels.Read(p.Slot).acks.dueAt) {
		r.missAck(p, r.tunnels.Edit(p.Slot))
	}
	switch s := r.search(p); {
	case s == nil:
	case r.ev.View.IsBarred(p.Key), r.ev.Now-p.UsedAt > timing.Persist+r.needs.Crowd.Turn(p) && s.rounds > 0: // a crowded neighbour is sent a handshake only in its turn
		r.end(p)
		r.needs.Held.Drop(p)
		r.peers.Touch(p)
	case !r.ev.Due(s.next), r.leavesItToPeer(p, s):
	default:
		r.obey(p, s, planRound(r.situation(p, s)))
	}
}

// Asked follows a peer's question of who this device is, and reports whether to answer. It may have crossed a probe.
func (r *Searcher) Asked(p *peers.Peer, by peers.Path) (answer bool) {
	if by != p.Path || !r.needs.Crowd.Besets(p) {
		return true
	}
	t := r.tunnels.Edit(p.Slot)
	t.askedAt = r.ev.Now
	return !r.ev.Within(min(p.Took, timing.MinTimeout), t.probedAt)
}

// leavesItToPeer puts off a round after a crowded peer has asked. That repeats its question if it must, and then invites a handshake,
// and it knows how long its queues are. Anyone can forge the question, so it holds up only a young search.
func (r *Searcher) leavesItToPeer(p *peers.Peer, s *search) bool {
	until := min(r.tunnels.Read(p.Slot).askedAt+timing.Early, s.began+2*timing.FarTurn)
	return !r.ev.Due(until)
}

func (r *Searcher) situation(p *peers.Peer, s *search) situation {
	return situation{
		rounds: s.rounds, age: r.ev.Now - s.began,
		timeout: r.needs.Timeouts.Of(p), patience: r.needs.Timeouts.Patience(p), turn: r.needs.Crowd.Turn(p),
		flows: r.peers.Flows(p), hurries: r.hurries(p), near: r.ev.Site.Near(p.Key), likely: p.Works() && r.ev.Within(timing.Idle, p.Heard),
		hasPath: !p.Path.None(), located: r.ev.Dir.Located(p.Key),
		suspect: s.cause != 0, gentle: r.isGentle(p), farTurn: r.needs.Crowd.FarTurn(p),
		calling: r.needs.Crowd.MayGather() && p.CameStraight(r.ev.Now) && r.ev.Within(timing.Early, p.BackAt),
	}
}

// hurries reports whether a search keeps up its pace, and tries several ways at once. A flow's does, and so does that of a new
// tunnel whose first way has failed, unless the hubs are late. It ends after lastSweep rounds that brought no news.
func (r *Searcher) hurries(p *peers.Peer) bool {
	rounds := r.roundsMade(p)
	opening := p.Path.None() && r.ev.Dir.Located(p.Key) && r.ways.OffSite(p.Key)
	stuck := opening && rounds >= stuckRounds && !r.needs.Lookups.HoldersLag()
	return rounds <= lastSweep && (r.peers.Flows(p) || stuck)
}

// isGentle reports whether a peer is more likely late than out of reach. Nothing tells against its path, and
// it has said that it is crowded, or the connection to its relay may still be repeating a lost packet.
func (r *Searcher) isGentle(p *peers.Peer) bool {
	s := r.search(p)
	blamed := s != nil && s.cause == silentRelay || r.needs.Ranking.Shuns(p)
	repeating := p.Path.Relayed() && r.peers.IsStreamed(p) && !r.Unreached(p)
	return (r.needs.Crowd.Besets(p) || repeating) && !p.Path.None() && !blamed
}

func (r *Searcher) obey(p *peers.Peer, s *search, plan plan) {
	ev, prober, crowd := r.ev, r.needs.Prober, r.needs.Crowd.At(p)
	s.next = ev.Now + plan.wait
	if ev.Wake(s.next); plan.budgeted && !ev.Take(r.rounds) {
		return
	}
	s.rounds, p.Lost = s.rounds+1, p.Lost || plan.losesPeer
	if plan.forgetsNeighbour {
		ev.Site.Lose(p.Key)
	}
	r.peers.Touch(p)
	r.tunnels.Edit(p.Slot).probedAt = ev.Now
	prober.Ping(p, p.Path, probe.Probe{Opening: true})
	switch plan.reach {
	case itsLANAddress:
		prober.PingOthers(p, r.ways.Candidates(p.Key, false)[:1])
	case itsWayBack:
		prober.PingOthers(p, []peers.Path{p.Back})
	case oneRelay:
		r.needs.Explorer.tryNextWay(p, false)
	case everyWay:
		// No record gives the address that a punch found, and with no relay left there is no other punch.
		noRelay := p.Path.Relayed() && s.rounds > freeRounds
		if r.Explore(p); noRelay || r.needs.Ranking.Shuns(p) || len(r.needs.Ranking.Beaten(p)) > 0 {
			prober.PingOthers(p, p.ProvenByUDP())
		}
	}
	if plan.lookUp {
		r.needs.Lookups.LookUp(p)
	}
	if plan.awaitRecord {
		s.next = max(s.next, r.needs.Lookups.Last(p)+r.needs.Lookups.Patience(p))
	}
	if plan.call && (crowd == 0 || ev.Rand.IntN(crowd) == 0) { // one call serves a whole crowd
		ev.Broadcast(ev.Site.Call(ev.Now, p.Key))
	}
}

// Explore probes a peer at its addresses, and by the next of its ways. A search that hurries takes several ways at once.
func (r *Searcher) Explore(p *peers.Peer) {
	r.needs.Prober.PingAddresses(p, false)
	if p.Path.None() && r.roundsMade(p) < freeRounds {
		r.needs.Held.TryHandshake(p, r.ways.Candidates(p.Key, false))
	}
	if !r.Searching(p) || !r.hurries(p) || r.isGentle(p) || !r.needs.Explorer.sweep(p, r.search(p)) {
		r.needs.Explorer.tryNextWay(p, true)
	}
}

// Learned follows news of where a peer is, and ends any wait for its record.
func (r *Searcher) Learned(p *peers.Peer) {
	if r.needs.Spares.outdate(p); !r.Searching(p) {
		return
	}
	s, asked := r.search(p), r.needs.Lookups.Learned(p)
	if asked {
		s.rounds = min(s.rounds, freeRounds)
	}
	if asked || r.needs.Lookups.Patience(p) > 0 {
		s.next = min(s.next, r.ev.Now+r.needs.Timeouts.Of(p))
		r.ev.Wake(s.next)
	}
	r.needs.Prober.Ping(p, p.Path, probe.Probe{Opening: true})
	r.Explore(p)
}

// Found ends any search for a peer, now that its path has answered. same is set if that is the path that it had.
func (r *Searcher) Found(p *peers.Peer, same bool) {
	wasLate := same && r.isGentle(p)
	// A sparse flow's packet that drew no acknowledgement was most likely lost, and the next is far off.
	retried := r.Unreached(p) && !wasLate || r.Busy(p) && r.search(p).cause == missedAck
	if t := r.tunnels.Find(p.Slot); t != nil {
		checked := same && r.roundsMade(p) == 1
		*t = tunnel{oneWay: t.oneWay || checked, acks: r.acksAfterSearch(p, t), askedAt: t.askedAt}
	}
	p.Lost = false
	r.needs.Lookups.Restart(p)
	r.needs.Held.Release(p, retried)
	r.needs.Spares.ResendLeft(p)
}

// LeaveBarred takes a peer off a path that has a removed relay. What was on its way there is sent again.
func (r *Searcher) LeaveBarred(p *peers.Peer) {
	if !r.peers.CrossesBarred(p.Path) {
		return
	}
	r.needs.Spares.choose(p)
	r.peers.Adopt(p, peers.Path{})
	if r.end(p); r.ev.Within(timing.Queued, p.DataAt) {
		r.seek(p, 0)
		r.needs.Spares.ResendLeft(p)
	}
}
