// Package survey moves a tunnel off a path that is slow or lossy.
//
// A path's kind says little of its delay or loss. So a tunnel that carries a flow now and then scouts: it sends one probe by each other
// path. If one is much faster, or data is being lost, it times them all side by side. It then moves to one that is clearly better,
// and ranks those that are clearly worse below all others. These probes change nothing else. See journal/choosing-routes.md.
package survey

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/column"
	"qmesh/internal/network/route/event"
	"qmesh/internal/network/route/liveness"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/route/probe"
	"qmesh/internal/network/route/rank"
	"qmesh/internal/network/route/search"
	"qmesh/internal/network/route/send"
	"qmesh/internal/network/route/ways"
	"qmesh/internal/network/timing"
)

const (
	// A tunnel first scouts after scoutAfter, or after scoutSoon if it has been clearly faster, as it was before a fault.
	scoutSoon, scoutAfter = 3 * time.Second, 30 * time.Second
	// Surveys, and a direct path's scouting, grow further apart up to slowestSurvey.
	slowestSurvey = 4 * time.Minute
	// Loss makes a direct path fail and come back. After flapping such returns it is surveyed.
	flapping = 4
	// All of a device's tunnels share these, so that a server with thousands spends little on measuring.
	scoutEvery, surveyEvery, surveyBurst = time.Second / 2, 5 * time.Second, 3
)

// Needs is what a Surveyor needs of the other parts.
type Needs struct {
	Timeouts *liveness.Timeouts
	Crowd    *liveness.Crowd
	Ranking  *rank.Ranking
	Lookups  *send.Lookups
	Prober   *probe.Prober
	Search   interface {
		Unreached(*peers.Peer) bool
		Doubt(p *peers.Peer, within time.Duration)
	}
	// Detours lists the ways to a peer by relays, the best first.
	Detours func(*peers.Peer) []ways.Way
	// Recovered is called when a peer's path is no longer beaten.
	Recovered func(*peers.Peer)
}

// A Surveyor holds each tunnel's surveys.
type Surveyor struct {
	ev    *event.Context
	peers *peers.Table
	ways  *ways.Map
	needs Needs

	tunnels         *column.Column[tunnel]
	scouts, surveys *rate.Limiter
}

type tunnel struct {
	race      *race
	scoutedAt time.Duration
	// best is the shortest round trip that the tunnel has had.
	best time.Duration
	// returns counts the moves from a relay to a direct path since it last scouted.
	returns int
	surveys timing.Backoff
	// byLoss is set if it took a thorough survey to beat its other paths.
	byLoss bool
	// turnAt is when it may next scout a crowded peer, or 0 if it has not asked to.
	turnAt time.Duration
	// retimed is set if its path was timed again, in place of scouting.
	retimed bool
}

// New returns a Surveyor that has timed nothing.
func New(ev *event.Context, table *peers.Table, m *ways.Map, needs Needs) *Surveyor {
	s := &Surveyor{
		ev: ev, peers: table, ways: m, needs: needs, tunnels: column.New(&table.Slots, tunnel{}),
		scouts: rate.NewLimiter(rate.Every(scoutEvery), surveyBurst), surveys: rate.NewLimiter(rate.Every(surveyEvery), surveyBurst),
	}
	table.OnAdopt(func(p *peers.Peer, next peers.Path) {
		if next.UDP() && p.Path.Relayed() {
			s.tunnels.Edit(p.Slot).returns++
		}
	})
	return s
}

// Moved starts afresh with a peer, as this device has moved.
func (s *Surveyor) Moved(p *peers.Peer) {
	s.tunnels.Reset(p.Slot)
	p.Since = s.ev.Now
}

// Busy reports whether a survey is under way.
func (s *Surveyor) Busy(p *peers.Peer) bool { return s.tunnels.Read(p.Slot).race != nil }

// ScoutIfDue is called while a peer is sent a flow. The longer a path has served, the less often it is questioned.
func (s *Surveyor) ScoutIfDue(p *peers.Peer) {
	t, age := s.tunnels.Edit(p.Slot), s.ev.Now-p.Since
	gap := min(max(age/2, scoutAfter), slowestSurvey)
	t.best = min(cmp.Or(t.best, p.Took), p.Took)
	slowed := p.Took > 2*(t.best+slack)
	if slowed {
		gap = min(max(age/4, scoutSoon), timing.Upgrade)
	}
	gap += gap * time.Duration(s.ev.Key[0]^p.Key[1]) / 512 // or tunnels that began together would scout together
	// A crowded peer that has slowed is more likely late by every path, and a connection may only have lost a packet. So the path is timed again first.
	mayBeLate := s.needs.Crowd.Besets(p) || s.peers.IsStreamed(p)
	switch late := slowed && mayBeLate && !t.retimed; {
	case t.returns >= flapping && !late:
		s.Scout(p, true)
	case s.ev.Within(gap, max(p.Since, t.scoutedAt)):
	case p.Took > 2*slack && !late:
		s.Scout(p, false)
		t.retimed = t.retimed && !s.Busy(p)
	default: // no path could be clearly faster, unless this one has slowed since it was last timed
		t.scoutedAt, t.retimed = s.ev.Now, late
		s.needs.Prober.PingPath(p)
	}
}

// Scout starts a survey, unless there have been too many. A thorough one measures loss. It includes some paths besides those that the peer's record gives.
func (s *Surveyor) Scout(p *peers.Peer, thorough bool, also ...peers.Path) {
	switch now := s.ev.Now; {
	case s.Busy(p), s.peers.IsLocal(p), !s.peers.Reached(p):
		return
	case now < s.tunnels.Read(p.Slot).surveys.At, len(also) == 0 && s.awaitsTurn(p), !s.ev.Take(s.scouts):
		return
	}
	t, now := s.tunnels.Edit(p.Slot), s.ev.Now
	t.race, t.scoutedAt, t.returns = &race{began: now, next: now + p.Took + timing.MinTimeout, thorough: thorough || t.byLoss}, now, 0
	s.peers.SetBusy(p, t.race.next)
	for _, r := range slices.Concat([]peers.Path{p.Path}, also, s.needs.Ranking.Beaten(p), p.ProvenByUDP()) {
		t.race.rival(r)
	}
	s.timeRivals(p, t.race)
	for _, r := range s.ways.Candidates(p.Key, false) {
		if !slices.Contains(p.Proven(), r.Hop) {
			s.needs.Prober.Send(p, r, probe.Message{Probe: s.probe(p, r.Hop)})
		}
	}
	if s.mayRelay(p) {
		s.scoutRelays(p)
	}
}

// awaitsTurn puts off the survey of a crowded peer, until a random time at which there is still a reason for it.
// A server that is late makes all its clients' paths seem slow and lossy at once, and their surveys would keep it late.
func (s *Surveyor) awaitsTurn(p *peers.Peer) bool {
	turn := s.needs.Crowd.SurveyTurn(p)
	if turn == 0 {
		return false
	}
	t, now := s.tunnels.Edit(p.Slot), s.ev.Now
	if now-t.turnAt > timing.Upgrade {
		t.turnAt, t.returns = now+scoutSoon+time.Duration(s.ev.Rand.Int64N(int64(turn))), 0
	}
	if now < t.turnAt {
		return true
	}
	t.turnAt = 0
	return false
}

func (s *Surveyor) timeRivals(p *peers.Peer, race *race) {
	for _, r := range race.rivals {
		s.needs.Prober.Send(p, r.Path, probe.Message{Probe: s.probe(p, r.Hop)})
	}
}

func (s *Surveyor) probe(p *peers.Peer, hop event.Hop) probe.Probe {
	return probe.Probe{Ask: s.needs.Prober.Fresh(p, hop).ForSurvey()}
}

func (s *Surveyor) scoutRelays(p *peers.Peer) {
	detours := s.needs.Detours(p)
	if len(detours) < 2 { // its record may be missing, or from during a fault
		s.needs.Lookups.LookUp(p)
	}
	for _, way := range detours[:min(len(detours), search.MaxSwept)] {
		s.needs.Prober.SendVia(p, s.probe(p, event.Hop{}), way)
	}
}

// mayRelay reports whether a survey may choose relays for a peer. Orders, and other tunnels, need the direct paths of hubs and of links.
func (s *Surveyor) mayRelay(p *peers.Peer) bool {
	switch links := &s.ev.Links; {
	case s.ev.IsHub(), s.ways.IsHub(p.Key), slices.Contains(links.Sources, p.Key), slices.Contains(links.Followers, p.Key):
		return p.Path.Relayed()
	}
	return true
}

// Answered takes the answer to a survey's probe. Hearing it again changes nothing.
func (s *Surveyor) Answered(p *peers.Peer, by peers.Path, pr *probe.Probe) {
	race, at := s.tunnels.Read(p.Slot).race, pr.Answer.At
	if race == nil || at < race.began || !s.peers.Proves(p, by, at, pr.Seen) {
		return
	}
	r := race.rival(by)
	if r.fastest = min(r.fastest, s.ev.Now-at); at > r.askedAt {
		r.answers, r.askedAt = r.answers+1, at
	}
}

// Tend takes a survey's next step, if that is due.
func (s *Surveyor) Tend(p *peers.Peer) {
	if !s.Busy(p) {
		return
	}
	switch t := s.tunnels.Edit(p.Slot); {
	case !s.ev.Due(t.race.next):
	case t.race.rounds == t.race.length():
		s.conclude(p, t)
	case t.race.rounds == 0 && !s.goesOn(p, t):
		t.race = nil
	default:
		race := t.race
		if race.rounds, race.next = race.rounds+1, s.ev.Now+surveyLasts/time.Duration(race.length()); race.rounds == race.length() {
			race.next = s.ev.Now + p.Took + timing.MinTimeout
		}
		s.timeRivals(p, race)
		s.ev.Wake(race.next)
	}
}

// goesOn reports whether the scouts have found enough for a survey.
func (s *Surveyor) goesOn(p *peers.Peer, t *tunnel) bool {
	own := &rival{fastest: min(t.race.rival(p.Path).fastest, p.Took)}
	promising := t.race.thorough || slices.ContainsFunc(t.race.rivals, func(r *rival) bool {
		recovered := s.needs.Ranking.IsBeaten(p, r.Path) && !r.worse(own, true)
		return recovered || s.beats(p, r, own)
	})
	t.race.shortlist(p.Path)
	return promising && s.ev.Take(s.surveys) && t.surveys.Take(s.ev.Now, scoutAfter/2, slowestSurvey)
}

// beats reports whether a rival is clearly better than a peer's own path, and may replace it.
func (s *Surveyor) beats(p *peers.Peer, r, own *rival) bool {
	switch {
	case r.fastest >= timing.AnswerWithin, s.needs.Ranking.Cost(p, r.Path) >= rank.Avoided, !own.worse(r, false):
		return false
	case r.Direct():
		return s.peers.Owner(r.Hop) == p
	}
	return r.Relayed() && s.mayRelay(p) && !s.peers.CrossesBarred(r.Path)
}

func (s *Surveyor) conclude(p *peers.Peer, t *tunnel) {
	race, ranking := t.race, s.needs.Ranking
	own := race.rival(p.Path)
	if t.race = nil; own.answers == 0 { // it is new, or it is dead and a search will replace it
		return
	}
	if better := lists.Filter(race.rivals, func(r *rival) bool { return 2*r.answers > race.rounds && s.beats(p, r, own) }); len(better) > 0 {
		own = slices.MinFunc(better, func(a, b *rival) int { return cmp.Compare(a.wait(), b.wait()) })
		s.moveTo(p, own, race.thorough)
	}
	var beaten []peers.Path
	for _, r := range race.rivals {
		if was := ranking.IsBeaten(p, r.Path); (was || r.answers > 0) && r.worse(own, was) {
			beaten = append(beaten, r.Path)
		}
	}
	if len(beaten) < len(ranking.Beaten(p)) {
		s.needs.Recovered(p)
	}
	ranking.SetBeaten(p, beaten)
	t.byLoss = race.thorough && len(beaten) > 0
}

// moveTo takes a survey's winner, and has the other end look at it too. The time for which the path has served runs on.
func (s *Surveyor) moveTo(p *peers.Peer, r *rival, thorough bool) {
	since := p.Since
	s.peers.Adopt(p, r.Path)
	p.Since, p.Confirmed, p.Took, p.RTT = since, s.ev.Now, r.fastest, timing.RTT(r.fastest)
	s.needs.Ranking.Settle(p)
	s.needs.Prober.Send(p, r.Path, probe.Message{Move: &probe.Move{ByLoss: thorough}})
}

// PassesOver reports whether an answer by r is to be ignored, as r is beaten and the peer has a path that works. That is a moment to time r again.
func (s *Surveyor) PassesOver(p *peers.Peer, r peers.Path) bool {
	switch ranking := s.needs.Ranking; {
	case r == p.Path, !ranking.IsBeaten(p, r), ranking.Cost(p, p.Path) >= rank.Beaten, s.needs.Search.Unreached(p):
		return false
	}
	if timeout := s.needs.Timeouts.Of(p); s.ev.Now-p.Confirmed > 2*timeout {
		s.needs.Search.Doubt(p, timeout)
	}
	s.Scout(p, false)
	return true
}
