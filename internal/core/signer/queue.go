package signer

import (
	"maps"
	"slices"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A queue holds the items that may yet land, and what every one of them is checked against.
// Each part is worked out once and only if it is needed, so that a long queue costs neither its square nor a theft's time.
type queue struct {
	items []Item
	// reseating means that a reseat waits beside them.
	reseating bool
	// of is the survey that it was made from.
	of       *Situation
	forecast func() forecast
	// leavers holds the items that may remove a person's devices, and owners says who would own each device that an item adds.
	leavers func() []savedChange
	owners  func() map[wire.Key]string
	editors func() map[wire.Key][]int
	saved   map[uint64][]savedChange

	board *board
}

func (b *board) newQueue(waiting []Item) *queue {
	items := lists.Filter(waiting, Item.competes)
	q := &queue{items: items, board: b, saved: map[uint64][]savedChange{}}
	q.reseating = slices.ContainsFunc(waiting, func(item Item) bool { return item.Reseat })
	q.forecast = sync.OnceValue(func() forecast { return b.makeForecast(items) })
	q.owners = sync.OnceValue(func() map[wire.Key]string { return FutureOwners(b.Tip.Roster, lists.Map(items, Item.Change)) })
	q.leavers = sync.OnceValue(func() []savedChange {
		return lists.Filter(lists.Map(items, func(i Item) savedChange { return savedChange{i.Change(), i.id} }), savedChange.givesAReason)
	})
	q.editors = sync.OnceValue(func() map[wire.Key][]int {
		editors := map[wire.Key][]int{}
		for i, item := range items {
			for key := range edited(b.Tip.Roster, item.Change()) {
				editors[key] = append(editors[key], i)
			}
		}
		return editors
	})
	return q
}

// currentQueue returns the queue of the session's survey.
func (s *Session) currentQueue() *queue {
	if s.queue == nil || s.surveyed == nil || s.queue.of != s.surveyed {
		s.queue = s.newQueue(s.Survey().Waiting)
		s.queue.of = s.surveyed
	}
	return s.queue
}

// savedSince returns the changes that have been saved after a position.
func (q *queue) savedSince(position uint64) []savedChange {
	if _, known := q.saved[position]; !known {
		q.saved[position] = slices.Clip(savedSince(q.board.Ledger, q.board.Tip, position))
	}
	return q.saved[position]
}

// alongside returns the other items that edit a device which an item edits, or its partner in a pair.
func (q *queue) alongside(item Item) []Item {
	places := map[int]bool{}
	for key := range edited(q.board.Tip.Roster, item.Change()) {
		maps.Copy(places, lists.Set(q.editors()[key]))
	}
	others := lists.Map(slices.Sorted(maps.Keys(places)), func(i int) Item { return q.items[i] })
	return lists.Filter(others, func(other Item) bool { return other.id != item.id })
}

// edited returns the devices that a change edits, as they are now, with their partners.
func edited(r *roster.Roster, c roster.Change) map[wire.Key]bool {
	keys := map[wire.Key]bool{}
	for _, e := range r.Forward(&c).Edit {
		keys[r.Holder(e.Key)] = true
		if partner, paired := r.Partner(e.Key); paired {
			keys[partner.Key] = true
		}
		if e.Standby != nil {
			keys[e.Standby.Gateway] = true
		}
	}
	return keys
}
