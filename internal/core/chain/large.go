package chain

import (
	"slices"

	"qmesh/internal/base/wire"
)

const (
	// A large removal names over largeRemoval keys. One is looked for in the newest largeDepth entries.
	largeRemoval, largeDepth = 128, 8 * Recent
	// mostLarge of them are kept, the newest first, while their keys together would fit one order.
	mostLarge = 32
)

// A LargeRemoval is the order that came with the votes on an accepted entry.
type LargeRemoval struct {
	Position uint64
	Order    Order
}

// LargeRemovals finds a ledger's large removals, reading each entry once and only when it is asked about.
// A checkpoint takes twenty times as many bytes to bar their keys as their orders do. The zero value has read nothing.
type LargeRemovals struct {
	// read is the entries that have been, while the ledger's floor was no lower than floor.
	read  Span
	floor uint64
	found []LargeRemoval // oldest first
}

// From returns those from a position on, oldest first.
func (r *LargeRemovals) From(l *Ledger, position uint64) []LargeRemoval {
	if l.Empty() || position > l.head.Header.Position {
		return nil
	}
	r.readFrom(l, position)
	older := slices.IndexFunc(r.found, func(large LargeRemoval) bool { return large.Position >= position })
	if older < 0 {
		return nil
	}
	return r.found[older:]
}

func (r *LargeRemovals) readFrom(l *Ledger, position uint64) {
	end := l.head.Header.Position + 1
	oldest := max(l.Floor(), end-min(end, largeDepth))
	if backfilled := l.Floor() < r.floor; backfilled || r.read.To <= oldest {
		*r = LargeRemovals{read: Span{From: end, To: end}}
	}
	from := min(max(position, oldest), r.read.From)
	if r.floor = l.Floor(); from == r.read.From && end == r.read.To {
		return
	}
	r.found = slices.Concat(largeIn(l, from, r.read.From), r.found, largeIn(l, r.read.To, end))
	r.read = Span{From: from, To: end}
	keys := 0
	for i, large := range slices.Backward(r.found) {
		keys += len(large.Order.Keys)
		if large.Position < oldest || keys > MaxOrderList || len(r.found)-i > mostLarge {
			r.found = slices.Clone(r.found[i+1:])
			return
		}
	}
}

func largeIn(l *Ledger, from, to uint64) (found []LargeRemoval) {
	for position := from; position < to; position++ {
		if len(l.disk.get(recordKey(position))) <= largeRemoval*len(wire.Key{}) {
			continue
		}
		record, _ := l.Record(position)
		if o := l.OrderIn(record); len(o.Keys) > largeRemoval && len(o.Sigs) > 0 && o.Named() {
			found = append(found, LargeRemoval{position, o})
		}
	}
	return found
}
