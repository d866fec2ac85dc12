package chain

import (
	"iter"
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/roster"
)

// A Fate says whether a chain holds a change.
type Fate int

// The fates. Unknown means that the ledger lacks some of the history since the change was made.
const (
	Unknown Fate = iota
	Absent
	Landed
)

// Fate looks for a change, by its id and Base, in a held entry that extends the
// head and in that entry's ancestors. The entry may be the head itself.
func (l *Ledger) Fate(change wire.Hash, base uint64, entry wire.Hash) Fate {
	for n := l.byHash[entry]; n != nil; n = l.byHash[n.Header.Parent] {
		if slices.Contains(n.IDs, change) {
			return Landed
		}
	}
	switch {
	case l.indexed(change):
		return Landed
	case l.disk.err != nil || base+1 < l.state.Floor:
		return Unknown
	}
	return Absent
}

// Lately yields the accepted entries that a Snapshot holds in any case, newest first.
func (l *Ledger) Lately() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for position := range l.newest(lately) {
			r, held := l.Record(position)
			if !held || !yield(r.Entry) {
				return
			}
		}
	}
}

// LatelyMayNameALeaver reports whether removal.MayNameALeaver holds for any entry of Lately. It reads each from the disk only once.
func (l *Ledger) LatelyMayNameALeaver() (may bool) {
	known := make(map[uint64]bool, lately)
	for position := range l.newest(lately) {
		names, read := l.namesLeaver[position]
		if !read {
			r, held := l.Record(position)
			if !held {
				break
			}
			names = removal.MayNameALeaver(r.Entry.Body)
		}
		known[position], may = names, may || names
	}
	l.namesLeaver = known
	return may
}

// unsettled reports whether the accepted log is not known to hold a change, or
// to have removed its devices by another.
func (l *Ledger) unsettled(c roster.Change) bool {
	if c.OnlyRemoves() && !slices.ContainsFunc(c.Remove, func(key wire.Key) bool { return !l.logged(key) }) {
		return false
	}
	return !l.indexed(c.ID())
}

// Stranded returns the saved entries that the accepted log has passed by, and
// whose changes it is not known to hold. The next opener must carry them (A4).
func (l *Ledger) Stranded() (nodes []*Node) {
	for _, n := range l.nodes {
		if n.Saved && !n.live() && (slices.ContainsFunc(n.Changes, l.unsettled) || len(l.Revivals(n)) > 0) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// offers holds back an old saved entry until the ledger has fetched the history
// that shows whether it is needed. Otherwise every receiver would fetch it too.
func (l *Ledger) offers(n *Node) bool {
	return n.live() || !n.Saved || n.Header.Slot.Compare(l.head.Header.Slot) > 0 || !slices.ContainsFunc(n.Changes, l.untraceable)
}

// Untraced returns the saved entries that Pending holds back for want of history. This ledger may be their only holder.
func (l *Ledger) Untraced() (records []Record) {
	for _, n := range l.nodes {
		if !l.offers(n) {
			records = append(records, n.Record())
		}
	}
	return records
}

// untraceable reports whether a change is older than the history in hand, and not known to have landed.
func (l *Ledger) untraceable(c roster.Change) bool { return c.Base+1 < l.state.Floor && l.unsettled(c) }

// depth returns the lowest position whose entry is needed to tell the fate of what waits.
func (l *Ledger) depth() uint64 {
	top := l.head.Header.Position
	depth := top
	for _, n := range l.nodes {
		for i := range n.Changes {
			if from := n.Changes[i].Base + 1; n.Saved {
				depth = min(depth, from)
			} else {
				depth = min(depth, max(from, top-min(top, Recent)))
			}
		}
	}
	return depth
}
