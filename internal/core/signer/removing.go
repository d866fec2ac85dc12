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
	removes := func(item Item) bool { return slices.Contains(item.Change().Remove, key) }
	return !s.rules.Overruled(key) && slices.ContainsFunc(s.Survey().Waiting, removes)
}

// A Backlog is a Survey in brief.
type Backlog struct {
	Items int
	// Removing holds the devices whose removal some admin has signed, and that an item would cut off: once for each such item.
	Removing []wire.Key
}

// Count sums up a Survey in a fraction of its time. A daemon stands still meanwhile, and one order may name MaxOrderList keys.
func Count(l *chain.Ledger) Backlog {
	items, _, _ := read(safety.Read(l), names{}).items(nil, nil)
	signed := func(key wire.Key) bool {
		r, _ := l.Removal(key)
		return len(r.Signers) > 0
	}
	b := Backlog{Items: len(items)}
	for _, item := range items {
		b.Removing = append(b.Removing, lists.Filter(item.CutsOff(l), signed)...)
	}
	return b
}
