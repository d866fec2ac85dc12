package chain

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wire"
)

// An Archive reads the entries that a ledger had accepted, while that ledger goes on
// without waiting for it. Such entries never change, though a non-voucher drops old ones.
type Archive struct {
	l    Ledger
	from store.Lender
}

// Archive reads from a disk that holds all of l's Writes so far.
func (l *Ledger) Archive(from store.Lender) *Archive {
	return &Archive{Ledger{head: l.head, state: l.state, disk: disk{store: from, steps: l.disk.steps, err: l.disk.err, keepsAll: l.disk.keepsAll}}, from}
}

// Record is like Ledger.Record.
func (a *Archive) Record(position uint64) (Record, bool) { return a.l.Record(position) }

// NextHeld returns the first position, from one on, whose entry is held or is past the head. A jump by checkpoint leaves older entries below the floor.
func (a *Archive) NextHeld(from uint64) uint64 {
	s := &a.l.state
	for position := from; position < s.Floor && (position < s.Whole || a.l.disk.keepsAll); position++ {
		if a.l.disk.get(recordKey(position)) != nil {
			return position
		}
	}
	return max(from, s.Floor)
}

// MandateAt is like Ledger.MandateAt.
func (a *Archive) MandateAt(r Ref) (*Mandate, bool) { return a.l.MandateAt(r) }

// EncodeWithPast encodes b with every entry below the head as its Past, or reports that
// one is not held. It reads them once to measure them, and again as the file is read.
func (a *Archive) EncodeWithPast(b Bundle) (file io.Reader, size int, ok bool) {
	past := pastReader{from: a.from, end: a.l.head.Header.Position, sealed: map[uint64][]byte{}}
	for step := range a.l.steps(0) {
		if step.Seal != nil {
			r, ok := a.l.Record(step.Header.Position)
			if !ok {
				return nil, 0, false
			}
			past.sealed[step.Header.Position] = wire.Encode(r)
		}
	}
	for trial := past; trial.next < trial.end; {
		if trial.turn(func(record []byte) error { size += len(record); return cbor.Wellformed(record) }) != nil {
			return nil, 0, false
		}
	}
	start, end := b.encodeAroundPast(int(past.end), size)
	return io.MultiReader(bytes.NewReader(start), &past, bytes.NewReader(end)), len(start) + size + len(end), a.Err() == nil
}

// A pastReader yields entries as they are stored, which is in their encoding.
type pastReader struct {
	from      store.Lender
	next, end uint64
	sealed    map[uint64][]byte // those whose seals are stored apart
	page      bytes.Buffer
}

const pageBytes = 128 << 10

// turn lends each of the next page's records to take.
func (p *pastReader) turn(take func(record []byte) error) error {
	room := pageBytes
	return p.from.Lend(func(get store.Getter) (more bool, err error) {
		record, ok := p.sealed[p.next]
		if !ok {
			record, err = get(recordKey(p.next))
		}
		if record == nil {
			return false, cmp.Or(err, fmt.Errorf("entry %d is %w", p.next, errGone))
		}
		p.next, room = p.next+1, room-len(record)
		return room > 0 && p.next < p.end, take(record)
	})
}

func (p *pastReader) Read(into []byte) (int, error) {
	if p.page.Len() == 0 && p.next < p.end {
		if err := p.turn(func(record []byte) error { _, err := p.page.Write(record); return err }); err != nil {
			return 0, err
		}
	}
	return p.page.Read(into)
}

// Err returns the first failure to read the disk.
func (a *Archive) Err() error { return a.l.Err() }
