package survey

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/network/route/peers"
	"qmesh/internal/network/timing"
)

const (
	// A survey times at most maxRivals paths, over surveyLasts. It takes surveyRounds to measure loss, and briefRounds for delay alone.
	maxRivals, surveyRounds, briefRounds, surveyLasts = 6, 32, 3, 2400 * time.Millisecond
	// A path is clearly slower if it takes half as long again, and slack more. It is clearly lossier if it loses twice as many, and spareLosses more.
	slack, spareLosses = 30 * time.Millisecond, 10
)

// A race is one survey of a peer's paths.
type race struct {
	began, next time.Duration
	// rounds is 0 while it scouts. A thorough one goes on whatever that finds, and measures loss.
	rounds   int
	thorough bool
	rivals   []*rival
}

func (s *race) length() int {
	if s.thorough {
		return surveyRounds
	}
	return briefRounds
}

// rival returns a path's record, which is not kept if there are too many.
func (s *race) rival(r peers.Path) *rival {
	if i := slices.IndexFunc(s.rivals, func(known *rival) bool { return known.Path == r }); i >= 0 {
		return s.rivals[i]
	}
	added := &rival{Path: r, askedAt: s.began, fastest: timing.AnswerWithin}
	if len(s.rivals) < maxRivals {
		s.rivals = append(s.rivals, added)
	}
	return added
}

// shortlist spares the hubs all but the two fastest relayed paths, besides the one in use.
func (s *race) shortlist(own peers.Path) {
	slices.SortStableFunc(s.rivals, func(a, b *rival) int { return cmp.Compare(a.fastest, b.fastest) })
	relayed := lists.Filter(s.rivals, func(r *rival) bool { return r.Relayed() && r.Path != own })
	s.rivals = lists.Without(s.rivals, relayed[min(len(relayed), 2):])
}

// A rival is one path's record in a race.
type rival struct {
	peers.Path
	fastest, askedAt time.Duration
	answers          int
}

// worse reports whether a is clearly worse than b. A path that is beaten already stays so by half the margins.
func (a *rival) worse(b *rival, beaten bool) bool {
	delay, losses := b.fastest/2+slack, surveyRounds-b.answers+spareLosses
	if beaten {
		delay, losses = delay/2, losses/2
	}
	if hidesLoss := b.Stream != 0; !hidesLoss && b.answers-a.answers >= losses {
		return true
	}
	return a.fastest-b.fastest > delay && a.answers-b.answers < spareLosses/2
}

// wait is how long an answer takes on average, if a loss costs a second.
func (a *rival) wait() time.Duration {
	return a.fastest + time.Duration(surveyRounds-a.answers)*time.Second/surveyRounds
}
