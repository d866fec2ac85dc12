package replica

import (
	"slices"
	"time"
)

// A site has six links to the hubs. While those are congested every answer is late, so each link would bring its own copy of
// each entry, and make the others later still. So a gateway waits for the one hub that it has asked,
// and the rest of its site waits for the gateway.

// congestedPatience is how long they wait. Orders never do, and nor do their lists.
const congestedPatience = 12 * time.Second

// spares reports whether a link is to carry as little as it can.
func (r *Replica) spares(l *link) bool {
	around := r.v.around
	return around != nil && around.Congested && r.offSite(l) && len(r.lists) == 0 && !r.bringsList(l)
}

// awaitsSpared reports whether a congested hub has been asked, and still has time to answer.
func (r *Replica) awaitsSpared() bool {
	return slices.ContainsFunc(r.stirring, func(l *link) bool { return l.asked && !l.late && r.spares(l) })
}

// relent ends the long wait for a hub that has fallen silent.
func (r *Replica) relent(l *link) {
	if l.sentAt+l.patience == r.sparing.until && r.spares(l) && !slices.Contains(r.v.around.Hubs, l.peer) {
		l.patience = turn
	}
}

// A sparing is the one wait that all the hubs share, so that liars who claim congestion cannot each have their own.
// It is renewed when the log grows, or when nobody is ahead.
type sparing struct {
	length uint64
	until  time.Duration
}

// extendPatience gives a pull what is left of that wait.
func (r *Replica) extendPatience(l *link) {
	s := &r.sparing
	if s.until == 0 || s.length != r.length() {
		*s = sparing{r.length(), r.now.Boot + congestedPatience}
	}
	if waitedForGateway := r.soleFeed && l.peer != r.feed; !waitedForGateway {
		l.patience = max(l.patience, s.until-r.now.Boot)
	}
}

func (r *Replica) renewSparing() {
	if r.sparing.until != 0 && !slices.ContainsFunc(r.stirring, r.ahead) {
		r.sparing = sparing{}
	}
}
