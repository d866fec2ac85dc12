package signer

import (
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
	"qmesh/internal/core/signer/safety"
)

// CutsOff returns the devices that an item would cut off and that are not barred yet.
func (i Item) CutsOff(l *chain.Ledger) []wire.Key {
	return lists.Filter(i.Change().Remove, i.WouldCutOff(l))
}

// WouldCutOff is the test by which CutsOff picks from the keys that an item removes. With it, a caller need not judge all of a long order.
// The keys that a switch of format bars are those of devices that were removed long ago.
func (i Item) WouldCutOff(l *chain.Ledger) func(wire.Key) bool {
	switches := i.Change().Format != 0
	return func(key wire.Key) bool { return !l.Barred(key) && (!switches || l.Roster().Has(key)) }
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
	b := Backlog{Items: len(items)}
	for _, item := range items {
		for _, r := range l.RemovalsOf(item.CutsOff(l)) {
			if len(r.Signers) > 0 {
				b.Removing = append(b.Removing, r.Key)
			}
		}
	}
	return b
}

// FormerPower warns that a former quorum can still remove devices, and says how to end that. It is empty if none can,
// and before format 4, where only the switch ends that.
func FormerPower(l *chain.Ledger) string {
	if l.Empty() || len(l.Judges().Open) == 1 || l.Roster().Format() < chain.CertificateFormat {
		return ""
	}
	weakest := slices.MinFunc(l.Judges().Open[1:], func(a, b *removal.Authority) int { return a.K - b.K })
	return fmt.Sprintf("a former quorum, %d of %d admins, can still remove devices; once every site is connected, end that with 'qmesh admin close'", weakest.K, len(weakest.Admins))
}

// offerClosing is FormerPower as a note, unless a closing waits among some items.
func (b *board) offerClosing(waiting []Item) []string {
	warning := FormerPower(b.Ledger)
	if warning == "" || slices.ContainsFunc(waiting, func(item Item) bool { return item.Change().Close }) {
		return nil
	}
	return []string{"The admins have changed, and " + warning + "."}
}

// OutdatedWarning says what to do about a device whose removal is in force only at some sites.
func OutdatedWarning(device string) string {
	return fmt.Sprintf("%s is cut off here but perhaps NOT everywhere, because the admins who signed its order have changed, or this device has lost the order; "+
		"have today's admins each run 'qmesh remove %[1]s'", device)
}
