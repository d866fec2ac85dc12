package chain

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
)

// A release that reads only format 3 refuses a whole message or file for one field that it lacks, and would then miss the
// switch and the removal orders beside it. So tallies travel inside locks of no voucher set, which every release passes over.
// Such a lock's target is the position of the accepted entry that its tallies are stored with, or 0 if they wait.

var tallySet = wire.Digest("tallies/1", 0)

func holdsTallies(c Certificate) bool { return c.Ballot.Set == tallySet }

func (b *Bundle) wrapTallies(position uint64, tallies []Tally) {
	const perLock = 256
	for some := range slices.Chunk(tallies, perLock) {
		b.Locks = append(b.Locks, Certificate{Ballot: Ballot{Set: tallySet, Target: Ref{Position: position}}, Signers: wire.Encode(some)})
	}
}

// Wrapped returns the bundle as it is encoded. A whole history keeps its entries' tallies in place, so that it can be read an entry at a time.
func (b Bundle) Wrapped() Bundle {
	b.Locks = slices.Clip(b.Locks)
	b.wrapTallies(0, b.Tallies)
	if b.Tallies = nil; !b.history() {
		for _, r := range b.ownRecords() {
			b.wrapTallies(r.Entry.Header.Position, r.Tallies)
			r.Tallies = nil
		}
	}
	return b
}

func (b *Bundle) history() bool { return len(b.Past) > 0 && b.Past[0].Entry.Header.Position == 0 }

// Unwrapped is the inverse of Wrapped.
func (b Bundle) Unwrapped() (Bundle, error) {
	if !slices.ContainsFunc(b.Locks, holdsTallies) {
		return b, nil
	}
	at := map[uint64][]Tally{}
	for _, c := range lists.Filter(b.Locks, holdsTallies) {
		tallies, err := wire.Decode[[]Tally](c.Signers)
		if err != nil {
			return Bundle{}, err
		}
		at[c.Ballot.Target.Position] = append(at[c.Ballot.Target.Position], tallies...)
	}
	b.Locks, b.Tallies = lists.Filter(b.Locks, func(c Certificate) bool { return !holdsTallies(c) }), slices.Concat(b.Tallies, at[0])
	delete(at, 0)
	for _, r := range b.ownRecords() {
		if tallies, found := at[r.Entry.Header.Position]; found {
			r.Tallies = tallies
			delete(at, r.Entry.Header.Position)
		}
	}
	return b, nil
}

// ownRecords gives the bundle copies of its records, and returns them. An accepted entry comes before any rival of it.
func (b *Bundle) ownRecords() (all []*Record) {
	if c := b.Checkpoint; c != nil && c.Head != nil {
		b.Checkpoint = new(*c)
		b.Checkpoint.Head = new(*c.Head)
		all = append(all, b.Checkpoint.Head)
	}
	b.Past, b.Records = slices.Clone(b.Past), slices.Clone(b.Records)
	for _, records := range [][]Record{b.Past, b.Records} {
		for i := range records {
			all = append(all, &records[i])
		}
	}
	return all
}
