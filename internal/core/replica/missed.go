package replica

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
)

// A device that has missed a large removal gets it as if it were new, however old it is: the order
// comes first, its list is packed, and the devices of a site take turns to fetch it.

// bulkyKeys is the most removed keys that all of a site's borders may fetch at once. Four whole copies take 4 s at 256 kbit/s.
const bulkyKeys = 1024

// A small removal's order takes as many bytes as keysPerOrder removed keys do in a checkpoint. The newest alwaysSent go ahead of it in any case.
const keysPerOrder, alwaysSent = 4, 256

func keysIn(removals []chain.LoggedRemoval) (keys int) {
	for _, removal := range removals {
		keys += len(removal.Order.Keys)
	}
	return keys
}

func isBulky(removals []chain.LoggedRemoval) bool { return keysIn(removals) > bulkyKeys }

// missedBy returns the large removals that a log of some length lacks. A device with no log needs no order.
func (r *Replica) missedBy(length uint64) []chain.LoggedRemoval {
	if length == 0 {
		return nil
	}
	return r.missed.Large(r.ledger, length)
}

// noteMissed follows a peer's word on the length of its log, and makes ready to pack what it lacks. l may be nil.
func (r *Replica) noteMissed(l *link, length uint64) {
	if l == nil || !l.member {
		return
	}
	missed := r.missedBy(length)
	l.lacksBulk = isBulky(missed)
	for _, large := range missed {
		r.keepGone(large.Position, large.Order.Keys)
	}
}

// mayLackList reports whether a pull could bring a link's peer a long list. Until a hub's caller has spoken, it may lack any.
func (r *Replica) mayLackList(l *link) bool {
	if len(r.lists) > 0 || l.lacksBulk {
		return true
	}
	if l.summarised || !r.offSite(l) || !slices.Contains(r.v.around.Hubs, r.self) {
		return false
	}
	return r.ledger.Roster().Removals().Count > bulkyKeys && isBulky(r.missedBy(1))
}

// ordersMissedBy returns those of the newest entries that a log of some length lacks, and of any older large removals.
// A checkpoint that brings a bulky removal is slow to bring the others too, so their orders go as well. They come over
// every one of a site's links, and so are few, unless it is the peer's turn to fetch.
func (r *Replica) ordersMissedBy(length uint64, itsTurn bool) []chain.Order {
	if length == 0 || length >= r.length() {
		return nil
	}
	older := r.missedBy(length)
	if isBulky(older) {
		small := r.missed.Small(r.ledger, length)
		switch checkpointIsShorter := len(small)*keysPerOrder > keysIn(older)+keysIn(small); {
		case !itsTurn:
			small = small[max(0, len(small)-maxOutcomes):]
		case checkpointIsShorter:
			small = small[max(0, len(small)-alwaysSent):]
		}
		older = slices.Concat(older, small)
	}
	orders := r.ledger.LoggedOrders(length)
	older = lists.Filter(older, func(old chain.LoggedRemoval) bool {
		return !slices.ContainsFunc(orders, func(o chain.Order) bool { return slices.Equal(o.Keys, old.Order.Keys) })
	})
	return append(orders, lists.Map(older, func(old chain.LoggedRemoval) chain.Order { return old.Order })...)
}
