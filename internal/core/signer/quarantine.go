package signer

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/account"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// Suspensions says who would be cut off for good, and whom the quarantine would shut out or let back in, if this admin
// signed some items now, and then once those that are no removals were accepted.
func (s *Session) Suspensions(items []Item) (lines []string) {
	var signed []chain.Order
	var keys []wire.Key
	var others []roster.Change
	for _, item := range items {
		c := item.Change()
		sig := chain.Signature{Admin: s.rules.Self, Time: math.MaxUint32, Reason: &chain.Reason{Text: c.Reason}}
		signed = append(signed, chain.Order{Keys: lists.SortedSet(c.Remove), Sigs: []chain.Signature{sig}})
		if keys = append(keys, c.Remove...); len(c.Remove) == 0 && !c.OnlyEditsNetworks() {
			others = append(others, c)
		}
	}
	r := s.Head.Roster
	doomed := s.completes(keys)
	lines = s.announce(doomed)
	say := func(when string, was, is []wire.Key) {
		for _, key := range lists.Without(is, slices.Concat(was, doomed)) {
			lines = append(lines, fmt.Sprintf("%s suspends %s (key %s), until its signers withdraw or a quorum decides.", when, DeviceName(r, key), key.Short()))
		}
		for _, key := range lists.Without(was, slices.Concat(is, doomed)) {
			lines = append(lines, fmt.Sprintf("WARNING: %s lifts the suspension of %s (key %s), whose removal still waits.", when, DeviceName(r, key), key.Short()))
		}
	}
	now := s.Ledger.SuspendedUnder(r, signed...)
	say("Signing", s.Ledger.Suspended(), now)
	q := r.Quarantine()
	var spared []string
	for _, key := range lists.Without(keys, slices.Concat(now, doomed)) {
		if q.Signatures == 1 && r.MaySuspend(key) && !s.Ledger.Barred(key) {
			spared = append(spared, DeviceName(r, key))
		}
	}
	if len(spared) > 0 {
		slices.Sort(spared)
		lines = append(lines, fmt.Sprintf("WARNING: signing does not suspend %s. Each admin suspends at most %d at once, and cannot suspend a device again after a quorum has overruled that admin.",
			strings.Join(spared, ", "), q.Most))
	}
	if after, _ := s.Tip.Roster.Apply(others...); len(others) > 0 {
		say("Once accepted, this", now, s.Ledger.SuspendedUnder(after, signed...))
	}
	return lines
}

// explainQuarantine says which of the devices in a removal are suspended.
func (b *board) explainQuarantine(item *Item) {
	for _, key := range lists.Among(b.Ledger.Suspended(), item.Change().Remove) {
		item.Suspended = append(item.Suspended, DeviceName(b.Head.Roster, key))
		item.SuspendedBy = append(item.SuspendedBy, lists.Without(account.Now(b.Ledger, key).SuspendedBy, item.SuspendedBy)...)
	}
	if len(item.Suspended) > 0 {
		item.say("In quarantine meanwhile: %s, by the signature of %s. That ends if its signers run 'qmesh reject %s', or if %d admins do.",
			list(item.Suspended), list(item.SuspendedBy), item.ID, b.Head.Roster.Authority().K)
	}
}
