package chain

import (
	"slices"

	"qmesh/internal/base/wire"
)

// A large removal names over largeRemoval keys. Removals are looked for in the newest missedDepth entries.
const largeRemoval, missedDepth = 128, 8 * Recent

// A LoggedRemoval is the order that came with the votes on an accepted entry.
type LoggedRemoval struct {
	Position uint64
	Order    Order
}

// MissedRemovals finds a ledger's removals for a device that is behind, reading an entry only when it is first asked about.
// A checkpoint takes twenty times as many bytes to bar a large one's keys as its order does. The zero value has read nothing.
type MissedRemovals struct {
	large, small removalIndex
	// sizes holds the bytes of the newest entries, newest first, as they were at the head sized.
	sizes []int
	sized wire.Hash
}

// LateBytes returns the size of the newest entries from a position on. A device that lacks those is sent them whole, or at least the last.
func (m *MissedRemovals) LateBytes(l *Ledger, position uint64) (bytes int) {
	if l.Empty() || position > l.head.Header.Position {
		return 0
	}
	if m.sized != l.head.Hash {
		m.sized, m.sizes = l.head.Hash, nil
	}
	lacked := min(l.head.Header.Position-position+1, near)
	for have := uint64(len(m.sizes)); have < lacked; have++ {
		m.sizes = append(m.sizes, len(l.disk.get(recordKey(l.head.Header.Position-have))))
	}
	for _, size := range m.sizes[:lacked] {
		bytes += size
	}
	return bytes
}

// Large returns the newest large removals from a position on, oldest first.
func (m *MissedRemovals) Large(l *Ledger, position uint64) []LoggedRemoval {
	return m.large.from(l, position, removalSize{least: largeRemoval + 1, most: MaxOrderList, kept: 32})
}

// Small does so for the others, which takes longer.
func (m *MissedRemovals) Small(l *Ledger, position uint64) []LoggedRemoval {
	return m.small.from(l, position, removalSize{least: 1, most: largeRemoval, kept: missedDepth})
}

// A removalSize is a range of numbers of keys. So many such removals are kept, while their keys together would fit one order.
type removalSize struct{ least, most, kept int }

// A removalIndex holds the removals of one size.
type removalIndex struct {
	// read is the entries that have been, while the ledger's floor was no lower than floor.
	read  Span
	floor uint64
	found []LoggedRemoval // oldest first
}

func (r *removalIndex) from(l *Ledger, position uint64, size removalSize) []LoggedRemoval {
	if l.Empty() || position > l.head.Header.Position {
		return nil
	}
	r.readFrom(l, position, size)
	older := slices.IndexFunc(r.found, func(removal LoggedRemoval) bool { return removal.Position >= position })
	if older < 0 {
		return nil
	}
	return r.found[older:]
}

func (r *removalIndex) readFrom(l *Ledger, position uint64, size removalSize) {
	end := l.head.Header.Position + 1
	oldest := max(l.Floor(), end-min(end, missedDepth))
	if backfilled := l.Floor() < r.floor; backfilled || r.read.To <= oldest {
		*r = removalIndex{read: Span{From: end, To: end}}
	}
	from := min(max(position, oldest), r.read.From)
	if r.floor = l.Floor(); from == r.read.From && end == r.read.To {
		return
	}
	r.found = slices.Concat(size.in(l, from, r.read.From), r.found, size.in(l, r.read.To, end))
	r.read = Span{From: from, To: end}
	keys := 0
	for i, removal := range slices.Backward(r.found) {
		keys += len(removal.Order.Keys)
		if removal.Position < oldest || keys > MaxOrderList || len(r.found)-i > size.kept {
			r.found = slices.Clone(r.found[i+1:])
			return
		}
	}
}

func (s removalSize) in(l *Ledger, from, to uint64) (found []LoggedRemoval) {
	for position := from; position < to; position++ {
		if len(l.disk.get(recordKey(position))) < s.least*len(wire.Key{}) {
			continue
		}
		record, _ := l.Record(position)
		o := l.OrderIn(record)
		if fits := s.least <= len(o.Keys) && len(o.Keys) <= s.most; fits && len(o.Sigs) > 0 && o.Named() {
			found = append(found, LoggedRemoval{position, o})
		}
	}
	return found
}
