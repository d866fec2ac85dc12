package signer

import (
	"cmp"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// FalseAlarm returns the item to reject when the owner dismisses a report on a key, if anyone's signature counts
// against it. That takes back the owner's own, on this key alone, and shows the other admins that it is against.
func (s *Session) FalseAlarm(key wire.Key) (item Item, signed bool) {
	r, _ := s.Ledger.Removal(key)
	if len(r.Signers) == 0 || s.Ledger.Barred(key) {
		return Item{}, false
	}
	c := roster.Change{Base: s.Head.Header.Position, Remove: []wire.Key{key}}
	for _, waiting := range s.Survey().Waiting {
		if waiting.id == ID(&c) {
			return waiting, true
		}
	}
	return newItem(s.Head.Roster, false, name(&c, c.ID())), true
}

// Spare records that the owner dismisses a report on a key against which nobody has signed here.
// Somebody may have elsewhere, or may yet, and approving all that waits must not cover that.
func (s *Session) Spare(key wire.Key) {
	s.rules.Withhold(chain.RemovalID([]wire.Key{key}))
	s.look()
}

// Dismissed tells the session of devices on which the owner has dismissed a report, whether or not its record knows.
func (s *Session) Dismissed(keys []wire.Key) { s.dismissed = keys }

// spared reports whether the owner's last word on the removal of a key is no, whatever change that was about.
func (s *Session) spared(key wire.Key) bool {
	dismissed := s.Record.Rejects(chain.RemovalID([]wire.Key{key})) || slices.Contains(s.dismissed, key)
	return s.Ledger.Withdrew(s.rules.Self, key) || dismissed && !s.rules.Doomed(key)
}

// Clears returns the devices whose reports are false alarms if the item is rejected. A replacement may be wrong though the old device is stolen,
// and so may a list, though one device on it is.
func (i Item) Clears() []wire.Key {
	if c := i.Change(); c.OnlyRemoves() {
		return slices.DeleteFunc(slices.Clone(c.Remove), func(key wire.Key) bool { return lists.Has(i.elsewhere, key) })
	}
	return nil
}

func markShorterRemovals(waiting []Item) {
	shortest := map[wire.Key]int{}
	for _, item := range waiting {
		keys := item.Change().Remove
		for _, key := range keys {
			shortest[key] = min(cmp.Or(shortest[key], len(keys)), len(keys))
		}
	}
	for i := range waiting {
		keys := waiting[i].Change().Remove
		waiting[i].elsewhere = lists.SortedSet(lists.Filter(keys, func(key wire.Key) bool { return shortest[key] < len(keys) }))
	}
}
