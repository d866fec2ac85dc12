package signer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/removal"
)

// Text returns the lines that carry some words and signatures on the removal of a key to any device, however far behind or ahead.
func Text(l *chain.Ledger, key wire.Key, said chain.Bundle) (lines []string) {
	for _, w := range said.Withdrawals {
		lines = append(lines, ShortWithdrawal(w))
	}
	named := removal.Keeping(said.Orders, chain.Signature.Named)
	switch {
	case len(named) == 0:
		return legacyLines(l, key, said, lines)
	case l.Barred(key):
		return append(lines, approvalLines(l, key, said.Orders)...)
	}
	// A signature that names no authority counts towards whatever quorum its reader knows, so it travels only with its note.
	said.Orders = removal.Keeping(said.Orders, chain.Signature.Unnamed)
	if len(said.Orders) > 0 {
		lines = legacyLines(l, key, said, lines)
	}
	return append(lines, approvalLines(l, key, named)...)
}

// A Reading is what a text holds for one device.
type Reading struct {
	// Bundles is to be imported in order. A device obeys a quorum in one bundle whatever was
	// withdrawn, so a line with a withdrawn signature has its own, or shares one only with the rest of the sender's complete order.
	Bundles []chain.Bundle
	// Keys holds those that the orders name, in order.
	Keys []wire.Key
	// LeftOut says why some lines are in no bundle.
	LeftOut []error
}

// ReadText reads the lines of a text as a device with some ledger must. A line that the
// device cannot use holds up no other, but one that is damaged fails the text.
func ReadText(device *chain.Ledger, lines []string) (r Reading, err error) {
	t, err := sortLines(lines)
	if err != nil {
		return r, err
	}
	l := device.Clone()
	joined := chain.Bundle{Log: l.Scope().Log, Withdrawals: t.dates(l)}
	for _, w := range t.words {
		if w, err := signedWithdrawal(l, w); err != nil {
			r.LeftOut, t.unverified = append(r.LeftOut, err), append(t.unverified, w)
		} else {
			joined.Withdrawals = append(joined.Withdrawals, w)
		}
	}
	_, _ = l.Add(joined) // the dates say which retired admins count, and the device names any refusal
	old, err := t.readLegacy(l, &r)
	if err != nil {
		return Reading{}, err
	}
	joined.Orders = old.joined
	t.named.read(l, &r)
	for _, orders := range old.apart {
		if len(orders) > 0 {
			r.Bundles = append(r.Bundles, chain.Bundle{Log: joined.Log, Orders: orders})
		}
	}
	if len(joined.Orders)+len(r.Bundles) == 0 { // dates are no news without their signatures
		joined.Withdrawals = slices.DeleteFunc(joined.Withdrawals, chain.Withdrawal.IsDate)
	}
	r.Keys = slices.Compact(slices.SortedFunc(slices.Values(r.Keys), wire.Key.Compare))
	if !joined.Empty() {
		r.Bundles = slices.Insert(r.Bundles, 0, joined)
	}
	if len(r.Bundles)+len(r.LeftOut) == 0 && len(t.named.authorities) > 0 {
		return r, fmt.Errorf("%w: this line only names the admins; import it together with a signature's line", chain.ErrMissing)
	}
	if len(r.Bundles) == 0 {
		return r, cmp.Or(append(r.LeftOut, errNoOrder)...)
	}
	obeyed := t.obeyed(l, old.unqualified)
	for i, b := range r.Bundles {
		r.Bundles[i] = l.Qualify(b, obeyed...)
	}
	return r, nil
}

var errNoOrder = fmt.Errorf("%w: this holds no order; copy the whole message", wire.ErrTruncated)

func holdsWithdrawn(l *chain.Ledger, o chain.Order) bool {
	return slices.ContainsFunc(o.Sigs, func(s chain.Signature) bool {
		return slices.ContainsFunc(o.Keys, func(key wire.Key) bool { return l.Withdrew(s.Admin, key) })
	})
}

// A text is its lines, decoded and not verified.
type text struct {
	notes  []note
	words  []chain.Withdrawal
	orders []heardShort
	named  approvalText
	// unverified holds those of words that are by no admin whom the reader knows.
	unverified []chain.Withdrawal
}

func sortLines(lines []string) (t text, err error) {
	dates := 0
	for i, line := range lines {
		switch {
		case strings.HasPrefix(line, NotePrefix):
			var n note
			n, err = wire.ParseToken[note](NotePrefix, line)
			t.notes, dates = append(t.notes, n), dates+len(n.Dates)
		case strings.HasPrefix(line, ApprovalPrefix):
			err = t.named.addOne(line)
		case strings.HasPrefix(line, ApprovalsPrefix):
			err = t.named.addSeveral(line)
		case strings.HasPrefix(line, AdminsPrefix):
			err = t.named.addAdmins(line)
		case strings.HasPrefix(line, WithdrawalPrefix):
			var w chain.Withdrawal
			w, err = wire.ParseToken[chain.Withdrawal](WithdrawalPrefix, line)
			t.words = append(t.words, w)
		default:
			var s heardShort
			s, err = parseShort(line)
			t.orders = append(t.orders, s)
		}
		if err != nil {
			return t, fmt.Errorf("order %d of %d: %w", i+1, len(lines), err)
		}
	}
	if dates > maxDates {
		return t, fmt.Errorf("%w: more than %d dates; import fewer orders at a time", wire.ErrOversized, maxDates)
	}
	return t, nil
}
