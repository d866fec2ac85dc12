package replica

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/core/chain"
)

// A device that has missed a large removal gets it as if it were new, however old it is: the order
// comes first, its list is packed, and the devices of a site take turns to fetch it.
// So does a device whose removals would otherwise wait behind large entries of any kind.

// bulkyKeys is the most removed keys that all of a site's borders may fetch at once. Four whole copies take 4 s at 256 kbit/s.
const bulkyKeys = 1024

// heavyBytes is the same limit for entries.
const heavyBytes = 64 << 10

// A small removal's order takes about orderBytes, and a removed key in a checkpoint removedKeyBytes. The newest alwaysSent orders go ahead of it in any case.
const orderBytes, removedKeyBytes, alwaysSent = 740, 185, 256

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

// isFarBehind reports whether a log of some length lacks so much that a thin uplink would be slow to bring it.
func (r *Replica) isFarBehind(length uint64) bool {
	return length > 0 && (r.missed.LateBytes(r.ledger, length) > heavyBytes || isBulky(r.missedBy(length)))
}

// lacksBulk reports whether it is, and lacks a removal too.
func (r *Replica) lacksBulk(length uint64) bool {
	if !r.isFarBehind(length) {
		return false
	}
	return len(r.missedBy(length))+len(r.ledger.Unlogged()) > 0 || len(r.missed.Small(r.ledger, length)) > 0
}

// adminsMissedBy returns the messages that let a log of some length obey today's admins before it has caught up.
// They come over every one of a site's links, and so must be short, unless it is the peer's turn to fetch.
func (r *Replica) adminsMissedBy(length uint64, itsTurn bool) []*outgoing {
	if !r.isFarBehind(length) {
		return nil
	}
	steps := r.ledger.StepsToAdmins(length)
	if steps == nil {
		return nil
	}
	if m := r.pushMessage(chain.Bundle{Checkpoint: steps}); itsTurn || len(m.whole) <= maxPush {
		return []*outgoing{m}
	}
	return nil
}

// noteMissed follows a peer's word on the length of its log, and makes ready to pack what it lacks. l may be nil.
func (r *Replica) noteMissed(l *link, length uint64) {
	if l == nil || !l.member {
		return
	}
	l.lacksBulk = r.lacksBulk(length)
	for _, large := range r.missedBy(length) {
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
	removed := r.ledger.Roster().Removals().Count
	return removed > bulkyKeys && isBulky(r.missedBy(1)) || removed > 0 && r.missed.LateBytes(r.ledger, 1) > heavyBytes
}

// ordersMissedBy returns those of the newest entries that a log of some length lacks, and of any older large removals.
// A checkpoint that is slow to come is slow to bring the others too, so their orders go as well. They come over
// every one of a site's links, and so are few, unless it is the peer's turn to fetch.
func (r *Replica) ordersMissedBy(length uint64, itsTurn bool) []chain.Order {
	if length == 0 || length >= r.length() {
		return nil
	}
	older := r.missedBy(length)
	if r.isFarBehind(length) {
		small := r.missed.Small(r.ledger, length)
		switch checkpointIsShorter := len(small)*orderBytes > (keysIn(older)+keysIn(small))*removedKeyBytes+r.missed.LateBytes(r.ledger, r.position()); {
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
