package replica

import (
	"time"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/lease"
)

// An entry is pushed down one way. This file is for when that way has failed, and no link has announced the entry.

const (
	// entryWithin is how long after its order a removal's entry has come to nearly every device.
	entryWithin = 2 * time.Second
	// A device that lacks over mostLed entries leaves them to a link.
	mostLed = 8
)

type overdue struct {
	// unlogged counts the bars that wait for their entries. If any still does at compareAt, the links to hubs compare.
	unlogged  int
	compareAt time.Duration
	// asked counts the pulls that have gone to leads since the log had some length. The next may go at askAt.
	asked  int
	length uint64
	askAt  time.Duration
}

// compareIfOverdue spares a device the wait for its next digest, if its gateway withholds an entry or its hub's push has been lost.
// The hub's reply is acknowledged, which ends the pauses that QUIC makes ever longer after each loss.
func (r *Replica) compareIfOverdue() {
	o, unlogged := &r.overdue, len(r.ledger.Unlogged())
	if unlogged == 0 {
		o.compareAt = 0
	} else if unlogged > o.unlogged && o.compareAt == 0 {
		o.compareAt = r.now.Boot + entryWithin
	}
	if o.unlogged = unlogged; o.compareAt == 0 || !r.due(o.compareAt) {
		return
	}
	o.compareAt = 0
	for _, l := range r.links {
		if r.callsHub(l.peer) && !r.spares(l) {
			r.tellDigest(l)
		}
	}
}

// followLeads pulls in datagrams from the hubs that are ahead and have no link, one at a time and ever more seldom.
func (r *Replica) followLeads() {
	long := len(r.ledger.Unlogged()) >= longList // that entry is slow everywhere, and may be too large for datagrams
	if r.v.around == nil || len(r.v.around.Leads) == 0 || long {
		return
	}
	o, mine := &r.overdue, r.length()
	leads := lists.Filter(r.v.around.Leads, func(l lease.Lead) bool { return mine < l.Length && l.Length <= mine+mostLed })
	if o.length != mine {
		o.asked, o.length = 0, mine
	}
	if len(leads) == 0 || !r.due(o.askAt) {
		return
	}
	r.sendDirect(leads[o.asked%len(leads)].Hub, r.pullMessage(nil, directBudget))
	o.askAt = r.now.Boot + min(turn<<min(o.asked/len(leads), 3), maxPatience)
	o.asked++
	r.due(o.askAt)
}
