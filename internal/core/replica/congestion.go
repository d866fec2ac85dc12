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
	return slices.ContainsFunc(r.links, func(l *link) bool { return l.asked && !l.late && r.spares(l) })
}

// relent ends the long wait for a hub that has fallen silent.
func (r *Replica) relent(l *link) {
	if l.patience == congestedPatience && r.spares(l) && !slices.Contains(r.v.around.Hubs, l.peer) {
		l.patience = turn
	}
}
