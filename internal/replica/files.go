package replica

import (
	"errors"
	"fmt"

	"qmesh/internal/chain"
	"qmesh/internal/clock"
	"qmesh/internal/wire"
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
	// Signing is what an admin's tool needs.
	Signing What = "signing"
	// History is every entry from genesis, which only vouchers are sure to hold.
	History What = "history"
)

// An Outcome says what an import did. None of it is on disk until Synced.
type Outcome struct {
	// Taken counts the objects that were new, and Known the others.
	Taken int
	Known int
	// Barred names the devices that the import cut off.
	Barred []string
	// Saved and Position are those of the highest saved entry and the accepted head.
	Saved    uint64
	Position uint64
	Notes    []string
}

// Import takes an encoded chain.Bundle from a local command. If part of it is
// refused, the rest still applies, and both the outcome and the error say so.
func (r *Replica) Import(now clock.Time, data []byte) (Outcome, error) {
	r.begin(now)
	b, err := chain.DecodeBundle(data)
	if err != nil {
		return Outcome{}, err
	}
	length, stepAt := r.length(), r.stepAt
	news, err := r.add(r.self, b)
	if len(news.Urgent.Orders) > 0 {
		// The entry that came with an order would race it to every device.
		r.spreadWithheld()
		r.withheld = &news
	} else {
		r.spread(r.self, news, imported)
	}
	r.lodge(news.Fresh)

	out := Outcome{Taken: count(news.Fresh), Position: r.position(), Saved: r.position()}
	if news.Jumped || out.Taken == 0 && r.length() > length {
		out.Taken++
	}
	out.Known = max(count(b)-out.Taken, 0)
	for _, n := range r.ledger.Nodes() {
		if n.Saved && !n.Void {
			out.Saved = max(out.Saved, n.Header.Position)
		}
	}
	for _, key := range news.Barred {
		out.Barred = append(out.Barred, r.ledger.Roster().Label(key))
	}
	if len(b.Leases) > 0 && wire.Reason(err) != wire.ErrForeign && !r.ledger.Empty() {
		notes, leaseErr := r.v.importFile(now, b.Leases)
		if len(notes) > 0 && (errors.Is(err, wire.ErrReplayed) || errors.Is(err, wire.ErrOlder)) {
			// A cut-off site's log is bound to be old. The file came for its leases.
			notes, err = append(notes, fmt.Sprintf("took nothing of the file's log (%s)", wire.Reason(err))), nil
		}
		out.Notes, err, r.stepAt = notes, errors.Join(err, leaseErr), now.Boot
	}
	if len(news.Urgent.Orders) > 0 {
		r.hush(stepAt)
	} else {
		r.finish()
	}
	return out, err
}

func count(b chain.Bundle) int {
	n := len(b.Records) + len(b.Votes) + len(b.Seals) + len(b.Orders) + len(b.Proofs) + len(b.Past)
	if b.Checkpoint != nil {
		n++
	}
	return n
}

// Export returns an encoded chain.Bundle.
func (r *Replica) Export(now clock.Time, what What) ([]byte, error) {
	r.begin(now)
	defer r.finish()
	if r.ledger.Empty() {
		return nil, fmt.Errorf("%w: this device is waiting to be admitted", ErrNoLog)
	}
	var b chain.Bundle
	switch what {
	case Signing:
		b = r.ledger.Snapshot()
	case Everything:
		b = r.ledger.Export(false)
		b.Leases = r.v.exportFile(now)
	case History:
		if floor := r.ledger.Floor(); floor > 0 {
			return nil, fmt.Errorf("%w: this device holds the entries from position %d; export from a voucher that has finished fetching", ErrPartial, floor)
		}
		b = r.ledger.Export(true)
	default:
		return nil, fmt.Errorf("%w: cannot export %.40q", wire.ErrMalformed, what)
	}
	if err := r.ledger.Err(); err != nil {
		return nil, err
	}
	return b.Encode(), nil
}
