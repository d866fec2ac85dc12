package chain

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"qmesh/internal/base/trie"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A Want says what a device holds of the accepted log, so that another can send the rest.
type Want struct {
	// Head is zero if the device holds nothing.
	Head Ref `cbor:"1,keyasint,omitzero"`
	// Steps is the position from which it lacks authority entries.
	Steps uint64 `cbor:"2,keyasint,omitzero"`
	// Parts describes the roster that it holds, once it is fetching a checkpoint.
	Parts *roster.Manifest `cbor:"3,keyasint,omitzero"`
	// Hashes and Past are the old positions whose hashes, or entries, it asks for.
	Hashes Span `cbor:"4,keyasint,omitzero"`
	Past   Span `cbor:"5,keyasint,omitzero"`
	// From roster.TreeFormat on, Lacks takes the place of Parts. It names what is missing of the roster with that Root.
	Lacks []trie.Lack `cbor:"6,keyasint,omitempty"`
	Root  wire.Hash   `cbor:"7,keyasint,omitzero"`
}

// A Span is the positions from From up to, and not including, To.
type Span struct {
	_        struct{} `cbor:",toarray"`
	From, To uint64
}

// Want describes what the ledger lacks.
func (l *Ledger) Want() (w Want) {
	if !l.Empty() {
		w.Head, w.Steps = l.head.Ref(), l.head.Header.Position+1
		w.Hashes, w.Past = l.gaps()
	}
	if n := len(l.stage.steps); n > 0 {
		w.Steps = l.stage.steps[n-1].Header.Position + 1
	}
	if a := l.stage.assembly; a != nil {
		if w.Parts = a.Held(); w.Parts == nil {
			w.Lacks, w.Root = a.Lacks(), a.Root()
		}
	}
	return w
}

// gaps asks for hashes first. They are small, and may show that no old entry is needed.
func (l *Ledger) gaps() (hashes, past Span) {
	s := &l.state
	if s.HashesFrom > 0 {
		return Span{From: s.HashesBelow, To: s.HashesFrom}, Span{}
	}
	from := l.depth()
	if l.disk.keepsAll {
		from = 0
	}
	if from < s.Floor {
		past = Span{From: max(from, s.Whole), To: s.Floor}
	}
	return Span{}, past
}

// Wants reports whether the ledger has something to ask even of a device at the
// same head: the rest of a checkpoint, or old history.
func (l *Ledger) Wants() bool {
	if l.Empty() || l.stage.assembly != nil || len(l.stage.steps) > 0 {
		return true
	}
	hashes, past := l.gaps()
	return hashes != Span{} || past != Span{}
}

// Answer returns what this ledger can supply of a want, in about budget bytes,
// or one object if that is larger. It may be empty, or only a first piece.
func (l *Ledger) Answer(w Want, budget int) Bundle {
	b := l.bundle()
	if l.Empty() {
		return b
	}
	top, s := l.head.Header.Position, &l.state
	switch {
	case w.Head == Ref{} || w.Head.Position < top:
		if b.Records = l.since(w, budget); b.Records == nil {
			b.Checkpoint = l.checkpoint(w, budget)
		}
	case s.HashesFrom < w.Hashes.To && w.Hashes.From < w.Hashes.To && w.Hashes.To <= top+1:
		from := max(w.Hashes.From, w.Hashes.To-min(w.Hashes.To, trailChunk, uint64(max(1, budget/hashSize))))
		b.Trail = new(l.trail(from, w.Hashes.To))
	case w.Past.To <= top+1:
		b.Past = l.past(Span{From: max(w.Past.From, w.Past.To-min(w.Past.To, pastChunk)), To: w.Past.To}, budget)
	}
	return b
}

// since returns the entries after a nearby head, or nil if a checkpoint is needed.
func (l *Ledger) since(w Want, budget int) []Record {
	top := l.head.Header.Position
	if w.Head == (Ref{}) || top-w.Head.Position > near {
		return nil
	}
	var records []Record
	for position := w.Head.Position + 1; position <= top; position++ {
		r, ok := l.Record(position)
		if budget -= r.size(); !ok || budget < 0 && top > w.Head.Position+1 {
			return nil
		}
		records = append(records, r)
	}
	return records
}

// past returns as many as fit of the newest entries in a span, oldest first.
func (l *Ledger) past(span Span, budget int) (records []Record) {
	for position := span.To; position > span.From; position-- {
		r, ok := l.Record(position - 1)
		if budget -= r.size(); !ok || budget < 0 && len(records) > 0 {
			break
		}
		records = append(records, r)
	}
	slices.Reverse(records)
	return records
}

// checkpoint returns the next piece of a checkpoint at the head, or nil if the
// ledger cannot show that it extends the asker's.
func (l *Ledger) checkpoint(w Want, budget int) *Checkpoint {
	top, fresh, inPieces := l.head.Header.Position, w.Head == Ref{}, budget != unlimited
	if !fresh && w.Head.Position < l.state.HashesFrom {
		return nil
	}
	c, more := new(Checkpoint), false
	if !inPieces {
		c.Steps = slices.Collect(l.steps(w.Steps))
	} else if c.Steps, budget, more = l.someSteps(w.Steps, budget); more {
		return c
	}
	head, _ := l.Record(top)
	if budget -= head.size() + (roster.Parts+128+lately)*(hashSize+2); budget < 0 && len(c.Steps) > 0 {
		return c
	}
	if size := head.size(); size > largeHead {
		budget = max(budget, min(2*size, MaxBody-size))
	} else if l.Roster().Manifest() == nil { // whose parts may be far smaller than the head
		budget = max(budget, size)
	}
	c.Head, c.Manifest = &head, l.Roster().Manifest()
	// With the newest hashes the asker can at once serve those who are a little behind,
	// even if every older holder of them is destroyed before it fetches the rest.
	c.Trail = l.trail(top-min(top, lately), top)
	if !fresh {
		proof, err := tlog.ProveRecord(int64(top), int64(w.Head.Position), tlog.HashReaderFunc(l.readHashes))
		l.disk.fail(err)
		c.Since, c.Proof = w.Head, proof
	}
	c.Parts = l.parts(w, budget)
	return c
}

// someSteps returns the steps for one piece, and what is left of its budget. A piece ends at a switch of format, so
// that a release which cannot read what follows learns that it needs an upgrade.
func (l *Ledger) someSteps(from uint64, budget int) (steps []Step, left int, more bool) {
	var format uint64
	if all := l.disk.steps.all; len(all) > 0 {
		format = all[max(0, len(all)-len(l.disk.steps.from(from))-1)].format
	}
	for step := range l.steps(from) {
		if step.Header.Format > format && step.sealed() {
			return append(steps, step), 0, true
		}
		if budget -= len(wire.Encode(&step)); budget < 0 && len(steps) > 0 && steps[len(steps)-1].sealed() {
			return steps, 0, true
		}
		steps = append(steps, step)
	}
	return steps, budget, false
}

const (
	unlimited = 1<<31 - 1
	// Each piece repeats the head. Past largeHead it brings twice as much that is new, if a message has room.
	largeHead = 64 << 10
	// snapshotSpare bounds the bytes of old entries that a snapshot holds just in case.
	snapshotSpare = 256 << 10
)

// Snapshot returns what [Load] needs to judge and sign what waits: a checkpoint,
// everything pending, the highest lock, and the entries that tell whether those
// changes, or any made lately, have landed. It suits only a receiver that starts empty.
func (l *Ledger) Snapshot() Bundle {
	if l.Empty() {
		return l.bundle()
	}
	b := l.pendingForFile()
	b.Records = append(b.Records, l.Untraced()...)
	b.Checkpoint = l.checkpoint(Want{}, unlimited)
	top, depth := l.head.Header.Position, max(l.depth(), l.state.Floor)
	spare := l.past(Span{From: max(1, l.state.Floor, top-min(top, lately)), To: depth}, snapshotSpare)
	b.Past = append(spare, l.past(Span{From: depth, To: top}, unlimited)...)
	// Entries that were passed by can be placed only among hashes that are held.
	oldest := top - min(top, lately) // for the votes that only an admin's record holds
	for _, r := range b.Records {
		oldest = min(oldest, r.Entry.Header.Position)
	}
	b.Checkpoint.Trail = l.trail(oldest, top)
	if l.lock != nil {
		b.Locks = append(b.Locks, *l.lock)
	}
	return b
}

// Salvage is a Snapshot that lacks old entries, and reads nothing from the disk. It is
// enough to sign a removal, or to take one as text, on a device whose database is damaged.
func (l *Ledger) Salvage() Bundle {
	head, b := l.head.Record(), l.bundle()
	head.Seal = l.state.Seal
	b.Checkpoint = &Checkpoint{
		Steps: slices.Collect(l.steps(0)), Head: &head, Manifest: l.Roster().Manifest(), Parts: l.Roster().AllParts(),
		Trail: Trail{From: head.Entry.Header.Position, Frontier: l.head.earlier},
	}
	rest := l.pendingForFile()
	b.Removals = rest.Removals
	b.Orders, b.Locks, b.Proofs, b.Withdrawals = rest.Orders, rest.Locks, rest.Proofs, rest.Withdrawals
	for _, n := range l.nodes {
		if n.live() {
			b.Records = append(b.Records, n.Record())
		}
	}
	if l.lock != nil {
		b.Locks = append(b.Locks, *l.lock)
	}
	return b
}

// Export returns a Snapshot that also suits a device at any earlier head. With
// history it holds every entry that this ledger does, and otherwise recent ones.
func (l *Ledger) Export(history bool) Bundle {
	if l.Empty() {
		return l.bundle()
	}
	b := l.Snapshot()
	if l.certifies() { // certificates come last, and a file may be cut short
		b.Orders = l.Orders()
	}
	if l.orderDepth(1) > near { // its reader may be unable to read the checkpoint
		b.Orders = append(slices.Clip(b.Orders), l.LoggedOrders(1)...)
	}
	if history {
		b.Past = l.past(Span{To: l.head.Header.Position}, unlimited)
	}
	b.Checkpoint.Trail = l.trail(0, l.head.Header.Position)
	// A device at an earlier head may hold other parts than an empty one does.
	b.Checkpoint.Parts = l.Roster().AllParts()
	return b
}
