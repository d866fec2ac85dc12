package chain

import (
	"github.com/fxamacker/cbor/v2"

	"qmesh/internal/store"
	"qmesh/internal/wire"
)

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

// EncodeWithPast encodes b with every entry below the head as its Past, or reports that
// one is not held. Entries are stored in their encoding, so few need decoding.
func (a *Archive) EncodeWithPast(b Bundle) ([]byte, bool) {
	sealed := map[uint64]bool{}
	for _, step := range a.l.steps(0) {
		sealed[step.Header.Position] = true
	}
	b.Past = nil
	past, room := make([]cbor.RawMessage, a.l.head.Header.Position), b.room()
	for position := range uint64(len(past)) {
		data := a.l.disk.get(recordKey(position))
		if cbor.Wellformed(data) != nil {
			return nil, false
		}
		if sealed[position] {
			r, _ := a.l.Record(position)
			data = wire.Encode(r)
		}
		past[position], room = data, room+len(data)
	}
	return encodeBundle(room, &struct {
		Bundle
		Past []cbor.RawMessage `cbor:"9,keyasint,omitempty"`
	}{b, past}), a.Err() == nil
}

// Err returns the first failure to read the disk.
func (a *Archive) Err() error { return a.l.Err() }
