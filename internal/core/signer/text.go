package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
)

// NotePrefix starts the line that tells a reader what the orders beside it cannot. Earlier
// releases refuse a text with a line that they do not know, and the second hyphen hides this one from them.
const NotePrefix = "qmesh-order-note1"

// A note is trusted no more than the message of a peer, who can leave signatures out or send them together too.
type note struct {
	// Lines names the lines that it is about.
	Lines []lineID `cbor:"1,keyasint"`
	// Under is that of a chain.Bundle.
	Under uint64 `cbor:"2,keyasint,omitzero"`
	// Whole means that the lines are a complete order together.
	Whole bool        `cbor:"3,keyasint,omitzero"`
	Dates []shortDate `cbor:"4,keyasint,omitempty"`
}

type lineID [4]byte

func idOfLine(s short) lineID {
	sum := wire.Digest("line/1", s)
	return lineID(sum[:])
}

// A shortDate leaves out its keys if they are those of one of the note's lines.
type shortDate struct {
	_        struct{} `cbor:",toarray"`
	Line     uint
	Keys     []wire.Key
	Position uint64
	Sig      hinted
}

// maxDates bounds the signatures that a text has a reader verify beside its orders.
const maxDates = 1000

// Text returns the lines that carry some words and signatures on the removal of a key to any device, however far behind or ahead.
func Text(l *chain.Ledger, key wire.Key, said chain.Bundle) (lines []string) {
	var n note
	for _, w := range said.Withdrawals {
		lines = append(lines, ShortWithdrawal(w))
	}
	for _, o := range said.Orders {
		lines, n.Lines = append(lines, Short(o)), append(n.Lines, idOfLine(shorten(o).Order))
	}
	n.Under = l.UnderForText(said.Orders)
	others := func(other wire.Key) bool { return other != key }
	if barred, _, _ := l.Judge().Bars(l.Scope(), said.Orders, others); len(barred) > 0 {
		n.Whole = len(said.Orders) > 1
		for _, date := range l.DatesOf(key, said.Orders) {
			short := shortDate{Keys: date.Keys, Position: date.Position, Sig: hint(date.Admin, date.Sig)}
			if i := slices.IndexFunc(said.Orders, func(o chain.Order) bool { return slices.Equal(o.Keys, date.Keys) }); i >= 0 {
				short.Line, short.Keys = uint(i), nil
			}
			n.Dates = append(n.Dates, short)
		}
	}
	if n.Under > 0 || n.Whole || len(n.Dates) > 0 {
		return slices.Insert(lines, 0, wire.Token(NotePrefix, n))
	}
	return lines
}

// A Reading is what a text holds for one device.
type Reading struct {
	// Bundles is to be imported in order. A device obeys a quorum in one bundle whatever was
	// withdrawn, so a line with a withdrawn signature has its own, unless the sender holds it in a complete order.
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
			r.LeftOut = append(r.LeftOut, err)
		} else {
			joined.Withdrawals = append(joined.Withdrawals, w)
		}
	}
	_, _ = l.Add(joined) // the dates say which retired admins count, and the device names any refusal
	for _, line := range t.orders {
		about := t.about(idOfLine(line.Order))
		o, err := signedOrder(l, line)
		if at := l.Head().Header.Position; at < about.Under {
			err = fmt.Errorf("%w: the admins changed at position %d, and this device is at %d. These signatures are too few for the new admins; send the order once it is complete, or carry a file",
				chain.ErrMissing, about.Under, at)
		}
		switch {
		case errors.Is(err, wire.ErrOversized):
			return Reading{}, err
		case err != nil:
			r.LeftOut = append(r.LeftOut, err)
		case holdsWithdrawn(l, o) && !about.Whole:
			r.Bundles = append(r.Bundles, chain.Bundle{Log: joined.Log, Orders: []chain.Order{o}})
		default:
			joined.Orders = append(joined.Orders, o)
		}
		r.Keys = append(r.Keys, o.Keys...)
	}
	if len(joined.Orders)+len(r.Bundles) == 0 { // dates are no news without their signatures
		joined.Withdrawals = slices.DeleteFunc(joined.Withdrawals, chain.Withdrawal.IsDate)
	}
	r.Keys = slices.Compact(slices.SortedFunc(slices.Values(r.Keys), wire.Key.Compare))
	if !joined.Empty() {
		r.Bundles = slices.Insert(r.Bundles, 0, joined)
	}
	if len(r.Bundles) == 0 {
		return r, cmp.Or(append(r.LeftOut, errNoOrder)...)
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
}

func sortLines(lines []string) (t text, err error) {
	dates := 0
	for i, line := range lines {
		switch {
		case strings.HasPrefix(line, NotePrefix):
			var n note
			n, err = wire.ParseToken[note](NotePrefix, line)
			t.notes, dates = append(t.notes, n), dates+len(n.Dates)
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

// about sums up what the notes say of one line.
func (t *text) about(line lineID) (sum note) {
	for _, n := range t.notes {
		if slices.Contains(n.Lines, line) {
			sum.Under, sum.Whole = max(sum.Under, n.Under), sum.Whole || n.Whole
		}
	}
	return sum
}

// dates returns those in the notes that are by admins in office. The others decide nothing.
func (t *text) dates(l *chain.Ledger) (dates []chain.Withdrawal) {
	keysOf := map[lineID][]wire.Key{}
	for _, line := range t.orders {
		keysOf[idOfLine(line.Order)] = line.Order.Keys
	}
	for _, n := range t.notes {
		for _, short := range n.Dates {
			if len(short.Keys) == 0 && short.Line < uint(len(n.Lines)) {
				short.Keys = keysOf[n.Lines[short.Line]]
			}
			date := l.Date(short.Keys)
			date.Position, date.Sig = short.Position, short.Sig.sig()
			for _, admin := range l.Roster().Authority().Admins {
				if date.Admin = admin.Key; short.Sig.hints(admin.Key) && date.Verify(l.Scope()) == nil {
					dates = append(dates, date)
				}
			}
		}
	}
	return dates
}
