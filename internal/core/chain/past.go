package chain

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A History is a verified whole log, for questions about its past. It trusts what a device that catches up does: the
// handovers of authority, and the head's seal, which covers every earlier entry. Unlike an Audit it does not replay each entry.
type History struct {
	// Ledger is at the head, and holds the orders that were not logged yet.
	Ledger *Ledger
	// Entries begins with genesis. It ends with the head, unless OpenBeginning made it.
	Entries []PastEntry
	// Base is the membership after the entry at From, if OpenResumed made it. The earlier Entries are then empty.
	Base *roster.Roster
	From int
	// Mandates holds what each authority entry installed.
	Mandates map[Ref]*Mandate
	// Accepted is zero unless one of the head's vouchers has signed it.
	Accepted Acceptances
}

// A PastEntry is an accepted entry, whose votes have been verified.
type PastEntry struct {
	Record
	Changes []roster.Change
	// Judges is nil for genesis.
	Judges *Mandate
}

// OpenHistory verifies what a voucher's Export(true) returned, on all processors.
func OpenHistory(b Bundle, scheme wire.Scheme) (*History, error) {
	if b.Checkpoint == nil || b.Checkpoint.Head == nil || uint64(len(b.Past)) != b.Checkpoint.Head.Entry.Header.Position {
		return nil, fmt.Errorf("%w: this is not a whole history; write one with 'qmesh export --history' on a voucher", wire.ErrTruncated)
	}
	return openHistory(b, 0, append(slices.Clip(b.Past), *b.Checkpoint.Head), scheme)
}

// OpenBeginning is OpenHistory for a device's own entries before a gap. Nothing ties those to the head, so it suits no file.
func OpenBeginning(b Bundle, scheme wire.Scheme) (*History, error) {
	if b.Checkpoint == nil || b.Checkpoint.Head == nil || len(b.Past) == 0 {
		return nil, fmt.Errorf("%w: the log's first entry is missing", wire.ErrTruncated)
	}
	return openHistory(b, 0, b.Past, scheme)
}

// OpenResumed is OpenHistory for the entries after a gap. Base is a checkpoint of the first of them.
func OpenResumed(base *Checkpoint, b Bundle, scheme wire.Scheme) (*History, error) {
	if base == nil || base.Head == nil || b.Checkpoint == nil || b.Checkpoint.Head == nil {
		return nil, fmt.Errorf("%w: a checkpoint is missing", wire.ErrTruncated)
	}
	first, records := &base.Head.Entry.Header, append(slices.Clip(b.Past), *b.Checkpoint.Head)
	if records[0].Entry.Header.Hash() != first.Hash() {
		return nil, fmt.Errorf("%w: the entries do not begin with entry %d", wire.ErrTruncated, first.Position)
	}
	from := int(first.Position)
	h, err := openHistory(b, from, append(make([]Record, from), records...), scheme)
	if err == nil {
		h.From = from
		h.Base, err = base.Roster()
	}
	return h, err
}

// Whole reports whether Entries goes on to the head.
func (h *History) Whole() bool { return uint64(len(h.Entries)) > h.Ledger.Head().Header.Position }

func openHistory(b Bundle, from int, records []Record, scheme wire.Scheme) (*History, error) {
	id := b.Log
	if from == 0 {
		id = records[0].Entry.Header.Hash()
	}
	if b.Log != (wire.Hash{}) && b.Log != id {
		return nil, fmt.Errorf("%w: this starts log %s, not %s", wire.ErrForeign, id.Short(), b.Log.Short())
	}
	b.Log, b.Past = id, nil
	h := &History{Entries: make([]PastEntry, len(records)), Mandates: b.Checkpoint.Mandates()}
	clear(h.Entries) // or the workers fault its pages in twice, and interrupt each other
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	workers.Go(func() (err error) {
		if h.Ledger, err = Load(b, scheme); err == nil && h.Ledger.Head().Hash != b.Checkpoint.Head.Entry.Header.Hash() {
			err = fmt.Errorf("%w: the history does not end with its sealed head", wire.ErrUnderSigned)
		}
		if err = cmp.Or(err, b.CheckIntact(scheme)); err != nil {
			return err
		}
		a, err := b.acceptances(h.Ledger.Scope())
		if h.Ledger.Roster().Authority().IsVoucher(a.Device) {
			h.Accepted = a
		}
		return err
	})
	const share = 64
	for start := from; start < len(records); start += share {
		workers.Go(func() error {
			return h.read(records, start, min(start+share, len(records)), wire.Scope{Log: id, Scheme: scheme})
		})
	}
	return h, workers.Wait()
}

// read fills in some entries. It checks that each is the parent of the next, and all their votes in one batch.
func (h *History) read(records []Record, start, end int, scope wire.Scope) error {
	var claims []wire.Claim
	gather := wire.Scope{Log: scope.Log, Scheme: func(more []wire.Claim) bool { claims = append(claims, more...); return true }}
	for i := start; i < end; i++ {
		r := records[i]
		header, hash := &r.Entry.Header, r.Entry.Header.Hash()
		if i+1 < len(records) && records[i+1].Entry.Header.Parent != hash {
			return fmt.Errorf("%w: entry %d does not follow the one before", wire.ErrForged, i+1)
		}
		body, err := r.Entry.Open()
		if err != nil {
			return err
		}
		if h.Entries[i] = (PastEntry{Record: r, Changes: body.Changes}); i == 0 {
			h.Entries[i].Votes = nil
			continue
		}
		if h.Entries[i].Judges = h.Mandates[header.Admins]; h.Entries[i].Judges == nil {
			return fmt.Errorf("%w: the admins of entry %d are missing", wire.ErrTruncated, i)
		}
		if err := checkVotes(gather, header, hash, h.Entries[i].Judges, r.Votes); err != nil {
			return err
		}
	}
	if len(claims) > 0 && !scope.Verify(claims...) {
		return fmt.Errorf("%w: a vote on one of the entries %d to %d has a bad signature", wire.ErrForged, start, end-1)
	}
	return nil
}

// Advance applies at most so many entries, bytes and removals at once. With more removals than a roster keeps the places of, it would number those otherwise.
const batchEntries, batchBytes, batchRemovals = 1000, 2 << 20, roster.MaxPlaces - 1

// batch returns the first of some entries that Advance applies as one.
func batch(entries []PastEntry) []PastEntry {
	var size, removals int
	for i := range entries {
		size += len(entries[i].Entry.Body)
		for j := range entries[i].Changes {
			removals += len(entries[i].Changes[j].Remove)
		}
		if i == batchEntries || size > batchBytes || removals > batchRemovals {
			return entries[:max(i, 1)]
		}
	}
	return entries
}

// Advance returns the membership after the entry at position to, given that before the entry at from.
// It applies many entries as one, which is several times quicker. That nearly always gives the same roster, and the header's root shows whether it has.
func (h *History) Advance(r *roster.Roster, from, to int) (_ *roster.Roster, err error) {
	for from <= to && err == nil {
		run := batch(h.Entries[from : to+1])
		r, err = applyRun(r, run)
		from += len(run)
	}
	return r, err
}

func applyRun(r *roster.Roster, run []PastEntry) (*roster.Roster, error) {
	changes := make([]roster.Change, 0, len(run))
	for i := range run {
		changes = append(changes, run[i].Changes...)
	}
	last := &run[len(run)-1].Entry.Header
	if next, ok := r.Replay(last.Members, changes...); ok {
		return next, nil
	} else if len(run) == 1 {
		if next, _ = r.Apply(changes...); next.Root() == last.Members {
			return next, nil
		}
		return nil, fmt.Errorf("%w: entry %d does not commit to what follows from its parent", ErrInvalid, last.Position)
	}
	var err error
	for part := range slices.Chunk(run, (len(run)+15)/16) {
		if r, err = applyRun(r, part); err != nil {
			break
		}
	}
	return r, err
}
