package chain

import "qmesh/internal/store"

// An Archive reads the entries that a ledger had accepted, while that ledger goes on
// without waiting for it. Such entries never change, though a non-voucher drops old ones.
type Archive struct{ l Ledger }

// Archive reads from a disk that holds all of l's Writes so far.
func (l *Ledger) Archive(from store.Reader) *Archive {
	return &Archive{Ledger{head: l.head, state: l.state, disk: disk{store: from, err: l.disk.err}}}
}

// Record is like Ledger.Record.
func (a *Archive) Record(position uint64) (Record, bool) { return a.l.Record(position) }

// MandateAt is like Ledger.MandateAt.
func (a *Archive) MandateAt(r Ref) (*Mandate, bool) { return a.l.MandateAt(r) }

// Past returns the entries below the head, and whether they reach back to genesis.
func (a *Archive) Past() ([]Record, bool) {
	past := a.l.past(Span{To: a.l.head.Header.Position}, unlimited)
	return past, uint64(len(past)) == a.l.head.Header.Position
}

// Err returns the first failure to read the disk.
func (a *Archive) Err() error { return a.l.Err() }
