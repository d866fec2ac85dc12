package signer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
)

// This file writes and reads what a text needs for package format3.

// NotePrefix starts the line that tells a reader what the orders beside it cannot. Only format 3 has it.
const NotePrefix = "qmesh-order-note1"

// A note is trusted no more than the message of a peer, who can leave signatures out or send them together too.
type note struct {
	// Lines names the lines that it is about.
	Lines []lineID `cbor:"1,keyasint"`
	// A reader whose head is below Under knows too small a quorum, or an admin who has retired. It takes a line only beside
	// Needs signers against each of its keys. If any admin has retired, those must be among Serving.
	Under   uint64      `cbor:"2,keyasint,omitzero"`
	Needs   int         `cbor:"5,keyasint,omitzero"`
	Serving []adminHint `cbor:"6,keyasint,omitempty"`
	// Whole means that the lines are a complete order together.
	Whole bool        `cbor:"3,keyasint,omitzero"`
	Dates []shortDate `cbor:"4,keyasint,omitempty"`
	// Obeyed comes with Needs, and is the key that the sender has barred, if any. The lines are too few against the others.
	Obeyed wire.Key `cbor:"7,keyasint,omitzero"`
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

// legacyLines adds to some lines those of the orders that were said, and any note that they need.
func legacyLines(l *chain.Ledger, key wire.Key, said chain.Bundle, lines []string) []string {
	var n note
	for _, o := range said.Orders {
		lines, n.Lines = append(lines, Short(o)), append(n.Lines, idOfLine(shorten(o).Order))
	}
	// Several signatures may be a quorum of which this ledger has not heard (W4). One alone must fit in a text message.
	several := slices.ContainsFunc(said.Orders, func(o chain.Order) bool { return len(said.Orders) > 1 || len(o.Sigs) > 1 })
	if until, retired := l.LaxerUntil(); (until > 0 || several) && l.LeavesOpen(said.Orders) {
		a := l.Roster().Authority()
		if n.Under, n.Needs = until, a.K; l.Barred(key) {
			n.Obeyed = key
		}
		for i := 0; retired && i < len(a.Admins); i++ {
			n.Serving = append(n.Serving, adminHint(a.Admins[i].Key[:]))
		}
	}
	others := func(other wire.Key) bool { return other != key }
	if barred, _, _ := l.Format3().Bars(l.Scope(), said.Orders, others); len(barred) > 0 && l.Barred(key) {
		n.Whole = len(said.Orders) > 1
		for _, date := range l.DatesOf(key, said.Orders) {
			short := shortDate{Keys: date.Keys, Position: date.Position, Sig: hint(date.Admin, date.Sig)}
			if i := slices.IndexFunc(said.Orders, func(o chain.Order) bool { return slices.Equal(o.Keys, date.Keys) }); i >= 0 {
				short.Line, short.Keys = uint(i), nil
			}
			n.Dates = append(n.Dates, short)
		}
	}
	if n.Needs > 0 || n.Whole || len(n.Dates) > 0 {
		return slices.Insert(lines, 0, wire.Token(NotePrefix, n))
	}
	return lines
}

// LostBehind returns the admins whose signatures a complete order needs, and which a site that has missed a change of
// admins must leave out of its text, because they also name a device that has too few.
func LostBehind(l *chain.Ledger, orders []chain.Order) (names []string) {
	if until, _ := l.LaxerUntil(); until == 0 || slices.ContainsFunc(orders, chain.Order.Named) {
		return nil
	}
	a, taken := l.Roster().Authority(), 0
	for _, admin := range a.Admins {
		signed := lists.Filter(orders, func(o chain.Order) bool { return o.SignedBy(admin.Key) })
		if slices.ContainsFunc(signed, func(o chain.Order) bool { return lists.Every(o.Keys, l.Barred) }) {
			taken++
		} else if len(signed) > 0 {
			names = append(names, admin.Name)
		}
	}
	if taken >= a.K {
		return nil
	}
	return names
}

// legacyOrders holds the verified orders of a text.
type legacyOrders struct {
	// joined may share a bundle with the text's withdrawals, and each of apart needs its own.
	joined []chain.Order
	apart  [][]chain.Order
	// unqualified holds those of which no note says that they have too few signatures.
	unqualified []chain.Order
}

// readLegacy adds to a reading the keys of the text's orders, and why any is left out.
func (t *text) readLegacy(l *chain.Ledger, r *Reading) (old legacyOrders, _ error) {
	signers := t.signers(l)
	old.apart = make([][]chain.Order, len(t.notes))
	for _, line := range t.orders {
		id := idOfLine(line.Order)
		o, err := signedOrder(l, line)
		if err == nil && !t.leavesOpen(id) {
			old.unqualified = append(old.unqualified, o)
		}
		whole := slices.IndexFunc(t.notes, func(n note) bool { return n.Whole && slices.Contains(n.Lines, id) })
		switch err = cmp.Or(err, t.misleads(l, id, o.Keys, signers)); {
		case errors.Is(err, wire.ErrOversized):
			return old, err
		case err != nil:
			r.LeftOut = append(r.LeftOut, err)
		case whole >= 0:
			old.apart[whole] = append(old.apart[whole], o)
		case holdsWithdrawn(l, o):
			old.apart = append(old.apart, []chain.Order{o})
		default:
			old.joined = append(old.joined, o)
		}
		r.Keys = append(r.Keys, o.Keys...)
	}
	return old, nil
}

// leavesOpen reports whether a line's sender said that it names a key with too few signatures.
func (t *text) leavesOpen(line lineID) bool {
	return slices.ContainsFunc(t.notes, func(n note) bool { return n.Needs > 0 && slices.Contains(n.Lines, line) })
}

// obeyed returns the keys that the senders have barred (W4): by their notes, or by the orders of which those say nothing.
func (t *text) obeyed(l *chain.Ledger, unqualified []chain.Order) []wire.Key {
	keys, _, _ := l.Format3().Bars(l.Scope(), unqualified, l.Barred) // the device names any refusal
	for _, n := range t.notes {
		keys = append(keys, n.Obeyed)
	}
	return keys
}

// signers returns, for each key, the hints of the admins who have signed against it here or in a ledger, and not withdrawn. A reader that is behind cannot verify them all.
func (t *text) signers(l *chain.Ledger) map[wire.Key][]adminHint {
	found := map[wire.Key][]adminHint{}
	add := func(key wire.Key, admin adminHint) {
		if len(found[key]) < roster.MaxAdmins && !slices.Contains(found[key], admin) {
			found[key] = append(found[key], admin)
		}
	}
	for _, line := range t.orders {
		for _, key := range line.Order.Keys {
			for _, sig := range line.Order.Sigs[:min(len(line.Order.Sigs), roster.MaxAdmins)] {
				add(key, adminHint(sig[:]))
			}
		}
	}
	for key := range found {
		held, _ := l.Removal(key)
		for _, admin := range held.Signers {
			add(key, adminHint(admin[:]))
		}
		for _, w := range l.WithdrawalsFor(key) {
			found[key] = slices.DeleteFunc(found[key], func(signer adminHint) bool { return !w.Renews && signer == adminHint(w.Admin[:]) })
		}
		// A withdrawal that cannot be verified may be by any signer that cannot.
		if slices.ContainsFunc(t.unverified, func(w chain.Withdrawal) bool { return !w.Renews && slices.Contains(w.Keys, key) }) {
			found[key] = slices.DeleteFunc(found[key], func(signer adminHint) bool {
				return !slices.ContainsFunc(l.Roster().Authority().Admins, func(a roster.Admin) bool { return signer == adminHint(a.Key[:]) })
			})
		}
	}
	return found
}

// misleads says why a line could bar one of its keys, at a ledger that knows earlier admins, with too few signatures.
func (t *text) misleads(l *chain.Ledger, line lineID, keys []wire.Key, signers map[wire.Key][]adminHint) error {
	for _, n := range t.notes {
		if l.Head().Header.Position >= n.Under || !slices.Contains(n.Lines, line) {
			continue
		}
		if i := slices.IndexFunc(keys, func(key wire.Key) bool { return !l.Barred(key) && n.counts(signers[key]) < n.Needs }); i >= 0 {
			next := "import all the messages together"
			if slices.ContainsFunc(keys, func(key wire.Key) bool { return !l.Barred(key) && n.counts(signers[key]) >= n.Needs }) {
				next = "ask that list's signers each to run 'qmesh order --key' for the other device, and import all their lines together"
			}
			return fmt.Errorf("%w: this device has missed a change of the admins or their quorum, and %s has %d of the %d signatures that it now takes; %s, or carry a file",
				chain.ErrMissing, l.Roster().Label(keys[i]), n.counts(signers[keys[i]]), n.Needs, next)
		}
	}
	return nil
}

// counts returns how many of some signers were admins when the note was written.
func (n note) counts(signers []adminHint) int {
	if len(n.Serving) == 0 {
		return len(signers)
	}
	return len(lists.Among(signers, n.Serving))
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
