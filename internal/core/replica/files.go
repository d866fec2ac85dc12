package replica

import (
	"fmt"
	"maps"

	"qmesh/internal/base/clock"
	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

const (
	// ErrNoLog means that the device has not been given the log yet.
	ErrNoLog wire.Refusal = "no-log"
	// ErrPartial means that the device does not hold the log's older entries.
	ErrPartial wire.Refusal = "partial-history"
)

// What chooses the contents of an export.
type What string

const (
	// Everything is a checkpoint, all that waits above it, and lease requests or grants.
	Everything What = "everything"
	// Signing is what an admin's tool needs. It shows nothing as saved that is not on the disk, and no damage keeps it back.
	Signing What = "signing"
	// Accepted is a checkpoint that a device can take however far behind it is, and the latest entries.
	Accepted What = "accepted"
	// History is every entry from genesis, which only vouchers are sure to hold.
	History What = "history"
)

// Export returns an encoded chain.Bundle.
func (r *Replica) Export(now clock.Time, what What) ([]byte, error) {
	r.begin(now)
	defer r.finish()
	if r.attend(); r.ledger.Empty() {
		return nil, fmt.Errorf("%w: this device is waiting to be admitted", ErrNoLog)
	}
	var b chain.Bundle
	switch what {
	case Signing:
		return r.ledger.ForAnyTool(r.snapshot()).Encode(), nil
	case Everything:
		b = r.ledger.ForAnyDevice(r.ledger.Export(false))
		b.Leases = r.v.exportFile(now)
	case Accepted:
		b = r.ledger.Export(false).Accepted()
	case History:
		if floor := r.ledger.Floor(); floor > 0 {
			return nil, fmt.Errorf("%w: this device holds the entries from position %d; export from a voucher that has finished fetching", ErrPartial, floor)
		}
		b = r.ledger.ForAnyDevice(r.ledger.Export(true))
	default:
		return nil, fmt.Errorf("%w: cannot export %.40q", wire.ErrMalformed, what)
	}
	if err := r.ledger.Err(); err != nil {
		return nil, err
	}
	return b.Encode(), nil
}

func (r *Replica) snapshot() chain.Bundle {
	b := r.ledger.Snapshot()
	if err := r.ledger.Err(); err != nil {
		r.problem(err)
		b = r.ledger.Salvage()
	}
	if r.Saving() {
		b.Records = r.unsynced.withhold(b.Records)
		b.Tallies = r.talliesOf(b.Records, b.Tallies)
	}
	return b
}

// talliesOf returns the approvals of the changes in some records. A reader would take any others for damage.
func (r *Replica) talliesOf(records []chain.Record, all []chain.Tally) []chain.Tally {
	shown := map[wire.Hash]bool{}
	for _, record := range records {
		if n := r.ledger.Node(record.Entry.Header.Hash()); n != nil {
			maps.Copy(shown, lists.Set(n.IDs))
		}
	}
	return lists.Filter(all, func(t chain.Tally) bool { return shown[t.Change] })
}
