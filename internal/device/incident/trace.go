// Package incident is the record of one removal: what was reported, who signed, and what each device
// did. A record holds its own proof, so an auditor checks it with no daemon and no network. The package is pure.
package incident

import (
	"slices"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Removal returns the change in an entry that removes a key, or nil.
func Removal(e chain.Entry, key wire.Key) *roster.Change {
	if e.Header.Removes == (wire.Hash{}) {
		return nil
	}
	for _, c := range changes(e) {
		if slices.Contains(c.Remove, key) {
			return &c
		}
	}
	return nil
}

// Since returns the accepted entries from the first that removes a key up to head, or nil if they are not
// all held. Changes that waited together may remove or add the same key, and only the first does anything.
// So before holds the earlier entries back to where such a change was proposed, as far as they are held.
func Since(key wire.Key, head uint64, record func(position uint64) (chain.Record, bool)) (before, entries []chain.Record) {
	var all []chain.Record
	since, proposed := 0, head
	for position := head; position > 0 && (since == 0 || position > proposed); position-- {
		r, held := record(position)
		if !held {
			break
		}
		all = append(all, r)
		removes := Removal(r.Entry, key) != nil
		if since == 0 || removes {
			proposed = min(proposed, earliestBase(r.Entry))
		}
		if removes {
			since = len(all)
		}
	}
	if since == 0 {
		return nil, nil
	}
	slices.Reverse(all)
	return all[:len(all)-since], all[len(all)-since:]
}

func changes(e chain.Entry) []roster.Change {
	body, _ := e.Open() // a ledger holds no entry that does not open
	return body.Changes
}

// earliestBase returns the position at which the oldest of an entry's changes was proposed.
func earliestBase(e chain.Entry) uint64 {
	base := e.Header.Position
	for _, c := range changes(e) {
		base = min(base, c.Base)
	}
	return base
}

// A Trace is what the log says from a removal on.
type Trace struct {
	// Entries is nil if the removal is not logged yet, or lies further back than the ledger reaches.
	Entries []chain.Record
	// Joined holds the devices added by those entries. None can have a tunnel without holding the
	// removal, so none owes a receipt. Left holds the other devices that the entries remove.
	Joined, Left map[wire.Key]bool
}

// Follow traces a key's removal in a ledger.
func Follow(l *chain.Ledger, key wire.Key) Trace {
	t := Trace{Joined: map[wire.Key]bool{}, Left: map[wire.Key]bool{}}
	var before []chain.Record
	if _, logged := l.Roster().Removed(key); logged {
		before, t.Entries = Since(key, l.Head().Header.Position, l.Record)
	}
	older := map[wire.Key]bool{}
	for _, r := range before {
		for _, c := range changes(r.Entry) {
			for _, m := range c.Add {
				older[m.Key] = true
			}
		}
	}
	for _, r := range t.Entries {
		for _, c := range changes(r.Entry) {
			for _, m := range c.Add {
				if !older[m.Key] {
					t.Joined[m.Key] = true
				}
			}
			for _, other := range c.Remove {
				if other != key && !t.Joined[other] {
					t.Left[other] = true
				}
			}
		}
	}
	return t
}

// addWitnesses adds to Left each removed device that has signed a receipt or a journal. It outlasted
// the removal, whichever of the two the log has first, since a removal takes effect before it is logged.
func (t Trace) addWitnesses(l *chain.Ledger, e Evidence) {
	add := func(key wire.Key) {
		if l.Barred(key) && key != e.Device && !t.Joined[key] {
			t.Left[key] = true
		}
	}
	for _, s := range e.Receipts {
		add(s.Key)
	}
	for _, s := range e.Visits {
		add(s.Device)
	}
}
