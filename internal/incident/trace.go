// Package incident is the record of one removal: what was reported, who signed, and what each device
// did. A record holds its own proof, so an auditor checks it with no daemon and no network. The package is pure.
package incident

import (
	"slices"

	"qmesh/internal/chain"
	"qmesh/internal/roster"
	"qmesh/internal/wire"
)

// Removal returns the change in an entry that removes a key, or nil.
func Removal(e chain.Entry, key wire.Key) *roster.Change {
	if e.Header.Removes == (wire.Hash{}) {
		return nil
	}
	body, _ := e.Open() // a ledger holds no entry that does not open
	for i := range body.Changes {
		if slices.Contains(body.Changes[i].Remove, key) {
			return &body.Changes[i]
		}
	}
	return nil
}

// Since returns the accepted entries from the one that removes a key up to head, or nil if they are not all held.
func Since(key wire.Key, head uint64, record func(position uint64) (chain.Record, bool)) (entries []chain.Record) {
	for position := head; position > 0; position-- {
		r, held := record(position)
		if !held {
			break
		}
		entries = append(entries, r)
		if Removal(r.Entry, key) != nil {
			slices.Reverse(entries)
			return entries
		}
	}
	return nil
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
	if _, logged := l.Roster().Removed(key); logged {
		t.Entries = Since(key, l.Head().Header.Position, l.Record)
	}
	for _, r := range t.Entries {
		body, _ := r.Entry.Open() // a ledger holds no entry that does not open
		for _, c := range body.Changes {
			for _, m := range c.Add {
				t.Joined[m.Key] = true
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
