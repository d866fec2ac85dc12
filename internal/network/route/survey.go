package route

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/network/packet"
	"qmesh/internal/network/timing"
)

// A path's kind says little of its delay or loss. So a tunnel that carries a flow now and then scouts: it sends one probe by each other
// path. If one is much faster, or data is being lost, it times them all side by side. It then moves to one that is clearly better,
// and ranks those that are clearly worse below all others. These probes change nothing else. See journal/choosing-routes.md.

const (
	// A survey times at most maxRivals paths, over surveyLasts. It takes surveyRounds to measure loss, and briefRounds for delay alone.
	maxRivals, surveyRounds, briefRounds, surveyLasts = 6, 32, 3, 2400 * time.Millisecond
	// A path is clearly slower if it takes half as long again, and slack more. It is clearly lossier if it loses twice as many, and spareLosses more.
	slack, spareLosses = 30 * time.Millisecond, 10
	// A tunnel first scouts after scoutAfter, or after scoutSoon if it has been clearly faster, as it was before a fault.
	scoutSoon, scoutAfter = 3 * time.Second, 30 * time.Second
	// Surveys, and a direct path's scouting, grow further apart up to slowestSurvey.
	slowestSurvey = 4 * time.Minute
	// Loss makes a direct path fail and come back. After flapping such returns it is surveyed.
	flapping = 4
	// surveyTag marks the challenges that are only for timing.
	surveyTag = 1
)

// surveying is a tunnel's part in that.
type surveying struct {
	survey *survey
	// since is when the path was last changed by anything but a survey.
	since, scoutedAt time.Duration
	// best is the shortest round trip that the tunnel has had.
	best time.Duration
	// returns counts the moves from a relay to a direct path since it last scouted.
	returns int
	surveys timing.Backoff
	// beaten lists the paths that were found clearly worse. byLoss is set if it took a thorough survey.
	beaten []path
	byLoss bool
}

type survey struct {
	began, next time.Duration
	// rounds is 0 while it scouts. A thorough one goes on whatever that finds, and measures loss.
	rounds   int
	thorough bool
	rivals   []*rival
}

func (s *survey) length() int {
	if s.thorough {
		return surveyRounds
	}
	return briefRounds
}

// A rival is one path's record in a survey.
type rival struct {
	path
	fastest, askedAt time.Duration
	answers          int
}

// worse reports whether a is clearly worse than b. A path that is beaten already stays so by half the margins.
func (a *rival) worse(b *rival, beaten bool) bool {
	delay, losses := b.fastest/2+slack, surveyRounds-b.answers+spareLosses
	if beaten {
		delay, losses = delay/2, losses/2
	}
	lossier, slower := b.answers-a.answers >= losses, a.fastest-b.fastest > delay
	hidesLoss := b.Stream != 0
	return lossier && !hidesLoss || slower && a.answers-b.answers < spareLosses/2
}

// scoutIfDue is called while p is sent a flow. The longer a path has served, the less often it is questioned.
func (n *Node) scoutIfDue(p *peer) {
	age := n.now - p.since
	gap := min(max(age/2, scoutAfter), slowestSurvey)
	if p.best = min(cmp.Or(p.best, p.took), p.took); p.took > 2*(p.best+slack) {
		gap = min(max(age/4, scoutSoon), timing.Upgrade)
	}
	gap += gap * time.Duration(n.cfg.Key[0]^p.key[1]) / 512 // or tunnels that began together would scout together
	switch {
	case p.returns >= flapping:
		n.scout(p, true)
	case n.now-max(p.since, p.scoutedAt) < gap:
	case p.took > 2*slack:
		n.scout(p, false)
	default: // no path could be clearly faster, unless this one has slowed since it was last timed
		p.scoutedAt = n.now
		n.ping(p, p.path, probe{})
	}
}

// LosesData says that a tunnel has lately lost a good part of what its peer sent.
func (n *Node) LosesData(now time.Duration, key wire.Key) {
	n.begin(now)
	if p := n.find(key); p != nil {
		n.scout(p, true)
	}
}

// scout starts a survey, unless there have been too many. It includes some paths besides those that p's record gives.
func (n *Node) scout(p *peer, thorough bool, also ...path) {
	if p.survey != nil || n.blameless(p) || n.kind(p) == None {
		return
	}
	if n.now < p.surveys.At || !n.limits.scouts.AllowN(n.clock(), 1) {
		return
	}
	p.survey, p.scoutedAt = &survey{began: n.now, next: n.now + p.took + timing.MinTimeout, thorough: thorough || p.byLoss}, n.now
	p.returns = 0
	n.setBusy(p, p.survey.next)
	for _, r := range slices.Concat([]path{p.path}, also, p.beaten, p.provenByUDP()) {
		p.survey.rival(r)
	}
	for _, r := range p.survey.rivals {
		n.sendProbe(p, r.path, n.surveyProbe(p, r.Hop))
	}
	for _, r := range n.candidates(p, false) {
		if !slices.Contains(p.proven, r.Hop) {
			n.sendProbe(p, r, n.surveyProbe(p, r.Hop))
		}
	}
	if n.mayRelay(p) {
		n.scoutRelays(p)
	}
}

func (n *Node) scoutRelays(p *peer) {
	detours := n.detours(p)
	if len(detours) < 2 { // its record may be missing, or from during a fault
		n.lookUp(p)
	}
	for _, way := range detours[:min(len(detours), maxSwept)] {
		n.stats.Probes++
		n.sendVia(p, way, n.message(p, packet.Probes, wire.Encode(n.surveyProbe(p, Hop{}))))
	}
}

// mayRelay reports whether a survey may choose relays for p. Orders, and other tunnels, need the direct paths of hubs and of links.
func (n *Node) mayRelay(p *peer) bool {
	hub := n.isHub() || n.view.IsVoucher(p.key) && n.dir.Open(p.key)
	linked := slices.Contains(n.links.Sources, p.key) || slices.Contains(n.links.Followers, p.key)
	return p.path.relayed() || !hub && !linked
}

func (n *Node) surveyProbe(p *peer, hop Hop) probe {
	return probe{Ask: n.newChallenge(p, hop, n.now).forSurvey(), Open: n.self.open}
}

func (c challenge) forSurvey() challenge { return challenge{At: c.At, Tag: c.Tag ^ surveyTag} }

// rival returns a path's record, which is not kept if there are too many.
func (s *survey) rival(r path) *rival {
	if i := slices.IndexFunc(s.rivals, func(known *rival) bool { return known.path == r }); i >= 0 {
		return s.rivals[i]
	}
	added := &rival{path: r, askedAt: s.began, fastest: timing.AnswerWithin}
	if len(s.rivals) < maxRivals {
		s.rivals = append(s.rivals, added)
	}
	return added
}

// timed takes the answer to a survey's probe. Hearing it again changes nothing.
func (n *Node) timed(p *peer, by path, pr probe) {
	at := pr.Answer.At
	if p.survey == nil || at < p.survey.began || !n.proves(p, by, pr) {
		return
	}
	r := p.survey.rival(by)
	if r.fastest = min(r.fastest, n.now-at); at > r.askedAt {
		r.answers, r.askedAt = r.answers+1, at
	}
}

func (n *Node) tendSurvey(p *peer) {
	s := p.survey
	switch {
	case s == nil || !n.due(s.next):
	case s.rounds == s.length():
		p.survey = nil
		n.conclude(p, s)
	case s.rounds == 0 && !n.goesOn(p):
		p.survey = nil
	default:
		if s.rounds, s.next = s.rounds+1, n.now+surveyLasts/time.Duration(s.length()); s.rounds == s.length() {
			s.next = n.now + p.took + timing.MinTimeout
		}
		for _, r := range s.rivals {
			n.sendProbe(p, r.path, n.surveyProbe(p, r.Hop))
		}
		n.wake(s.next)
	}
}

// goesOn reports whether the scouts have found enough for a survey.
func (n *Node) goesOn(p *peer) bool {
	own := &rival{fastest: min(p.survey.rival(p.path).fastest, p.took)}
	promising := slices.ContainsFunc(p.survey.rivals, func(r *rival) bool {
		recovered := slices.Contains(p.beaten, r.path) && !r.worse(own, true)
		return recovered || n.eligible(p, r) && own.worse(r, false)
	})
	p.survey.shortlist(p.path)
	return (promising || p.survey.thorough) && n.limits.surveys.AllowN(n.clock(), 1) && p.surveys.Take(n.now, scoutAfter/2, slowestSurvey)
}

// shortlist spares the hubs all but the two fastest relayed paths, besides the one in use.
func (s *survey) shortlist(own path) {
	slices.SortStableFunc(s.rivals, func(a, b *rival) int { return cmp.Compare(a.fastest, b.fastest) })
	relayed := lists.Filter(s.rivals, func(r *rival) bool { return r.relayed() && r.path != own })
	s.rivals = lists.Without(s.rivals, relayed[min(len(relayed), 2):])
}

func (n *Node) eligible(p *peer, r *rival) bool {
	allowed := r.direct() && n.owners[r.Hop] == p || r.relayed() && n.mayRelay(p)
	return allowed && r.fastest < timing.AnswerWithin && n.cost(p, r.path) < costAvoided && !n.crossesBarred(r.path)
}

func (n *Node) conclude(p *peer, s *survey) {
	own := s.rival(p.path)
	if own.answers == 0 { // it is new, or it is dead and a search will replace it
		return
	}
	better := lists.Filter(s.rivals, func(r *rival) bool { return n.eligible(p, r) && 2*r.answers > s.rounds && own.worse(r, false) })
	if len(better) > 0 {
		own = slices.MinFunc(better, func(a, b *rival) int { return cmp.Compare(a.wait(), b.wait()) })
		n.moveTo(p, own, s.thorough)
	}
	was := p.beaten
	p.beaten = nil
	for _, r := range s.rivals {
		if beaten := slices.Contains(was, r.path); (beaten || r.answers > 0) && r.worse(own, beaten) {
			p.beaten = append(p.beaten, r.path)
		}
	}
	if p.byLoss = s.thorough && len(p.beaten) > 0; len(p.beaten) < len(was) {
		p.upgrade = timing.Backoff{}
	}
}

// wait is how long an answer takes on average, if a loss costs a second.
func (a *rival) wait() time.Duration {
	return a.fastest + time.Duration(surveyRounds-a.answers)*time.Second/surveyRounds
}

// moveTo takes a survey's winner, and has the other end look at it too.
func (n *Node) moveTo(p *peer, r *rival, thorough bool) {
	since := p.since
	n.adopt(p, r.path)
	p.since, p.prior, p.confirmed, p.took, p.rtt = since, path{}, n.now, r.fastest, timing.RTT(r.fastest)
	notice := probe{Opening: true}
	if thorough {
		notice.Avoid = []packet.ID{straight}
	}
	n.sendProbe(p, r.path, notice)
}

// passesOver reports whether an answer by r is to be ignored, as r is beaten and p has a path that works. That is a moment to time r again.
func (n *Node) passesOver(p *peer, r path) bool {
	if r == p.path || !slices.Contains(p.beaten, r) || n.cost(p, p.path) >= costBeaten || p.unreached() {
		return false
	}
	if n.now-p.confirmed > 2*n.timeout(p) {
		n.doubtPath(p, n.timeout(p))
	}
	n.scout(p, false)
	return true
}
