package signer

import (
	"fmt"
	"maps"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// Every signature that counts towards a removal is shown. All of this reads [chain.Ledger.Removal], as the ledger counts.

// completes returns the keys that this admin's next round would cut off, if its owner also signed against some more.
func (s *Session) completes(more []wire.Key) []wire.Key {
	keys := lists.Without(s.Ledger.BarredKeys(), s.device.BarredKeys()) // by signatures that only the record holds
	if s.Ledger.Disqualified(s.rules.Self) {
		return keys
	}
	for _, r := range s.Ledger.RemovalsOf(lists.SortedSet(slices.Concat(more, s.rules.Joins()))) {
		if len(s.cosigners(r))+1 >= max(r.Needs, s.Record.Authority.K) && !s.Ledger.Barred(r.Key) {
			keys = append(keys, r.Key)
		}
	}
	return keys
}

// cosigners returns the admins beside whose signatures a new one of this admin's would count.
func (s *Session) cosigners(r chain.Removal) []wire.Key {
	return lists.Filter(r.Signers, func(admin wire.Key) bool { return admin != s.rules.Self && !s.Ledger.Disqualified(admin) })
}

// announce says that signing cuts some keys off, and with whose signatures.
func (s *Session) announce(keys []wire.Key) (lines []string) {
	for _, key := range keys[:min(len(keys), previewed)] {
		r, _ := s.Ledger.Removal(key)
		others := lists.Without(r.Signers, []wire.Key{s.rules.Self})
		line := fmt.Sprintf("cuts off %s (key %s) for good", DeviceName(s.Head.Roster, key), key.Short())
		if len(others) > 0 {
			line += ", with the signatures of " + list(adminNames(s.Head.Roster.Authority(), others))
		}
		if rejected := lists.Among(s.Ledger.Outvoted(key), others); len(rejected) > 0 {
			lines = append(lines, fmt.Sprintf("WARNING: signing %s. A quorum once rejected %d of those as a false alarm.", line, len(rejected)))
		} else {
			lines = append(lines, "Signing "+line+".")
		}
	}
	if more := len(keys) - previewed; more > 0 {
		lines = append(lines, fmt.Sprintf("Signing cuts off %d more devices for good.", more))
	}
	return lines
}

// StillCounts says that signatures on an item count although it does not wait, or is empty if none does.
// It leaves out a device whose removal waits as another item.
func (s *Session) StillCounts(item Item) string {
	return s.stillCounts(item, removedBy(s.Survey().Waiting))
}

func (b *board) stillCounts(item Item, shown map[wire.Key]bool) string {
	signed := lists.Filter(b.Ledger.RemovalsOf(item.CutsOff(b.Ledger)), func(r chain.Removal) bool { return len(r.Signers) > 0 && !shown[r.Key] })
	if len(signed) == 0 {
		return ""
	}
	r := slices.MaxFunc(signed, func(x, y chain.Removal) int { return len(x.Signers) - len(y.Signers) })
	return fmt.Sprintf("%d of %d signatures still count against %s, though its removal was rejected. To take them back, %s must each run '%s'.",
		len(r.Signers), r.Needs, DeviceName(b.Head.Roster, r.Key), list(adminNames(b.Head.Roster.Authority(), r.Signers)), rejecting(item.ID))
}

// leftovers is StillCounts for the removals that no waiting item shows.
func (b *board) leftovers(sit Situation) (notes []string) {
	shown := removedBy(sit.Waiting)
	for _, item := range sit.Abandoned {
		if note := b.stillCounts(item, shown); note != "" {
			notes = append(notes, note)
			maps.Copy(shown, lists.Set(item.Change().Remove))
		}
	}
	return notes
}

func removedBy(items []Item) map[wire.Key]bool {
	keys := map[wire.Key]bool{}
	for _, item := range items {
		maps.Copy(keys, lists.Set(item.Change().Remove))
	}
	return keys
}
