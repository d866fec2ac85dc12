package search

import (
	"time"

	"qmesh/internal/network/timing"
)

// freeRounds cost nothing. Those after them share a budget, and by lostRounds the peer counts as lost.
const freeRounds, lostRounds = 3, 6

// A new tunnel needs one round for its peer's record, and one for the first way in that.
const stuckRounds = 2

// The rounds of a search that hurries slow down to one in hurriedRound, and no further.
const hurriedRound = 750 * time.Millisecond

// A situation is all that one round of a search depends on.
type situation struct {
	// rounds counts those so far, which have taken age.
	rounds int
	age    time.Duration
	// The peer may take timeout to answer, or patience before a flow tries other ways. turn and farTurn are its crowd's, or 0.
	timeout, patience, turn, farTurn time.Duration
	// likely is set if it has a path that works, and has lately been heard.
	flows, hurries, near, likely, hasPath, located bool
	// suspect is set if that path has failed a check already, and calling if the peer has just come straight here, perhaps in a crowd.
	suspect, calling bool
	// gentle is set if the peer may only be late. Every way then leads to the same queue.
	gentle bool
}

// A plan says what a round does, besides probing the path in use.
type plan struct {
	// wait is the time until the next round. A budgeted round is left out if too many searches keep failing.
	wait     time.Duration
	budgeted bool
	// losesPeer is set when the peer comes to count as lost. forgetsNeighbour then takes it off the LAN.
	losesPeer, forgetsNeighbour bool
	reach                       reach
	// lookUp asks for the peer's record, and awaitRecord puts off the next round until that may have come. call asks the LAN for the peer.
	lookUp, awaitRecord, call bool
}

// reach says which other paths a round probes.
type reach uint8

const (
	noOthers reach = iota
	itsLANAddress
	itsWayBack
	oneRelay
	everyWay
)

// planRound decides. The longer a search has failed, the longer it waits and the more it tries.
func planRound(s situation) plan {
	first := s.rounds == 0
	p := plan{wait: min(max(s.timeout<<min(s.rounds/2, 2), s.age/16), timing.Persist), losesPeer: s.rounds+1 == lostRounds}
	if s.hurries {
		p.wait = min(p.wait, max(s.timeout, hurriedRound))
	}
	switch {
	case first && s.flows:
		p.wait = s.patience
	case s.rounds >= freeRounds:
		p.wait, p.budgeted = max(p.wait, s.turn), true
	}
	p.forgetsNeighbour = p.losesPeer && s.turn == 0 // a whole site that forgot its gateway would all call for it
	called := s.calling && !s.hasPath && s.rounds < freeRounds
	if s.gentle || called {
		p.wait = max(p.wait, min(s.timeout<<min(s.rounds, freeRounds), max(s.timeout, timing.FarTurn)))
	}
	if s.gentle && !first {
		p.wait = max(p.wait, s.farTurn/2)
	}
	switch slow := s.timeout >= time.Second; {
	case first && s.likely && !s.suspect, first && s.gentle && !slow:
	case s.gentle && s.rounds < freeRounds:
		p.reach, p.lookUp = oneRelay, !s.located || s.rounds > 1
	case called && first: // its message has drawn a challenge already
	case called:
		p.reach = itsWayBack
	case first && s.near:
		p.reach = itsLANAddress
	default:
		staysNear := s.near && !p.forgetsNeighbour
		p.reach, p.lookUp, p.call = everyWay, !first || !s.located, !first
		p.awaitRecord = !staysNear && !s.located && !s.hasPath
	}
	return p
}
