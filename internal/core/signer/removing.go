package signer

import (
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer/safety"
)

// CutsOff returns the devices that an item would cut off and that are not barred yet.
// The keys that a switch of format bars are those of devices that were removed long ago.
func (i Item) CutsOff(l *chain.Ledger) []wire.Key {
	c := i.Change()
	return lists.Filter(c.Remove, func(key wire.Key) bool {
		_, member := l.Roster().Member(key)
		return !l.Barred(key) && (member || c.Format == 0)
	})
}

// Asking reports whether the other admins are asked to join the owner's signature against a key:
// a change that removes it waits, and no quorum has rejected that signature.
func (s *Session) Asking(key wire.Key) bool {
	removes := func(item Item) bool { return item.UndoneBy == "" && slices.Contains(item.Change().Remove, key) }
	return !s.rules.Overruled(key) && slices.ContainsFunc(s.Survey().Waiting, removes)
}

// Removing returns the devices whose removal some admin has signed, and that an item of a Survey would cut off.
func Removing(l *chain.Ledger) (keys []wire.Key) {
	for _, r := range l.Removals() {
		if len(r.Signers) > 0 && !l.Barred(r.Key) {
			keys = append(keys, r.Key)
		}
	}
	if keys == nil {
		return nil
	}
	items, _, _ := read(safety.Read(l), names{}).items(nil, nil)
	waits := map[wire.Key]bool{}
	for _, item := range items {
		for _, key := range item.CutsOff(l) {
			waits[key] = true
		}
	}
	return lists.Filter(keys, func(key wire.Key) bool { return waits[key] })
}
