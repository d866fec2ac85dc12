package chain

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/removal"
)

// ErrWithdrawn means that a signature is not counted, because its admin has taken it back.
const ErrWithdrawn wire.Refusal = "withdrawn"

// A Withdrawal is an admin's word that it does not back some removals and changes, or with Renews that
// it does again. For each key and each change only the admin's last word counts, in any order of arrival.
type Withdrawal struct {
	Admin wire.Key `cbor:"1,keyasint,omitzero"`
	// Serial rises with each withdrawal that the admin signs.
	Serial uint64 `cbor:"2,keyasint"`
	// Keys and Changes are in order, with no repeats.
	Keys    []wire.Key  `cbor:"3,keyasint,omitempty"`
	Changes []wire.Hash `cbor:"4,keyasint,omitempty"`
	Renews  bool        `cbor:"5,keyasint,omitzero"`
	// Through is the slot of the admin's last vote. A later vote was cast in spite of the withdrawal, and counts.
	Through Slot `cbor:"6,keyasint"`
	// Position is that of the accepted head. A word on a change is kept for Recent entries after it.
	Position uint64   `cbor:"7,keyasint"`
	Sig      wire.Sig `cbor:"8,keyasint,omitzero"`
	// Opposes holds the admins whose signatures against Keys this one has rejected, now or before, in order.
	Opposes []wire.Key `cbor:"9,keyasint,omitempty"`
}

// SignWithdrawal completes a withdrawal with the admin's key and signature.
func SignWithdrawal(scope wire.Scope, admin wire.Signer, w Withdrawal) (_ Withdrawal, err error) {
	w.Admin, w.Keys, w.Changes, w.Opposes = admin.Public(), sortedSet(w.Keys), sortedSet(w.Changes), sortedSet(w.Opposes)
	if w.Sig, err = admin.Sign(wire.Message(scope, "withdrawal/1", w.ID())); err != nil {
		return Withdrawal{}, fmt.Errorf("signing a withdrawal: %w", err)
	}
	return w, nil
}

// ID covers all but the signature.
func (w Withdrawal) ID() wire.Hash {
	w.Sig = wire.Sig{}
	return wire.Digest("withdrawn/1", w)
}

// Verify checks the signature, and not whether the signer is an admin.
func (w Withdrawal) Verify(scope wire.Scope) error {
	if !scope.Verify(wire.Claim{Key: w.Admin, Message: wire.Message(scope, "withdrawal/1", w.ID()), Sig: w.Sig}) {
		return fmt.Errorf("%w: the signature on a withdrawal is bad", wire.ErrForged)
	}
	return nil
}

func (w Withdrawal) size() int { return len(w.Keys) + len(w.Changes) }

func (w Withdrawal) checkShape() error {
	inOrder := ascending(w.Keys) && ascending(w.Changes) && ascending(w.Opposes)
	switch {
	case w.size() == 0 || !inOrder || max(w.Position, w.Serial) > maxPosition || len(w.Opposes) > removal.MaxSignatures:
		return fmt.Errorf("%w: a withdrawal holds keys or changes, in order", wire.ErrMalformed)
	case w.size() > MaxOrderList:
		return fmt.Errorf("%w: a withdrawal names at most %d keys and changes", wire.ErrOversized, MaxOrderList)
	}
	return nil
}

// A word is a withdrawal that a ledger holds.
type word struct {
	Withdrawal
	id wire.Hash
}

// after orders one admin's words. Two share a serial only if its record was restored,
// and then no beats yes, or if they are dates, and then the earliest stands.
func (w *word) after(o *word) bool {
	if w.Serial == o.Serial && w.Renews != o.Renews {
		return o.Renews
	}
	return cmp.Or(cmp.Compare(w.Serial, o.Serial), w.Through.Compare(o.Through), cmp.Compare(o.Position, w.Position), w.id.Compare(o.id)) > 0
}

// A matter is what one admin has a word on: a device's key or a change's id.
type matter struct {
	admin   wire.Key
	subject [32]byte
}

// wordBook holds every withdrawal that is the last word on some matter.
type wordBook struct {
	byID map[wire.Hash]*word
	last map[matter]*word
}

func newWordBook() wordBook {
	return wordBook{byID: map[wire.Hash]*word{}, last: map[matter]*word{}}
}

func (b wordBook) clone() wordBook { return wordBook{maps.Clone(b.byID), maps.Clone(b.last)} }

func (l *Ledger) bookFor(w *Withdrawal) wordBook {
	if w.IsDate() {
		return l.dates
	}
	return l.words
}

// matters returns those of a withdrawal's that are still open. A signature on a removal
// is good for ever, so the word against it stays until the key is logged.
func (l *Ledger) matters(w *Withdrawal) (open []matter) {
	if w.IsDate() && l.certifies() {
		return nil
	}
	recent := !w.IsDate() && w.Position+Recent > l.head.Header.Position
	for _, key := range w.Keys {
		if recent || !l.logged(key) {
			open = append(open, matter{w.Admin, key})
		}
	}
	for i := 0; recent && i < len(w.Changes); i++ {
		open = append(open, matter{w.Admin, w.Changes[i]})
	}
	return open
}

// Outstanding reports whether a withdrawal still bears on anything.
func (l *Ledger) Outstanding(w Withdrawal) bool { return len(l.matters(&w)) > 0 }

// Withdrawals returns the last words of the current admins, in order of id.
func (l *Ledger) Withdrawals() []Withdrawal { return l.current(l.words) }

func (l *Ledger) current(b wordBook) (all []Withdrawal) {
	for _, id := range sortedKeys(b.byID) {
		if w := b.byID[id]; l.head.mandate.isAdmin(w.Admin) {
			all = append(all, w.Withdrawal)
		}
	}
	return all
}

// WithdrawalsFor returns the current admins' last words on the removal of a key.
func (l *Ledger) WithdrawalsFor(key wire.Key) (all []Withdrawal) {
	for _, admin := range l.Roster().Authority().Admins {
		if w := l.words.last[matter{admin.Key, key}]; w != nil {
			all = append(all, w.Withdrawal)
		}
	}
	return all
}

// lastNo returns an admin's last word on a key or a change, if that is no.
func (l *Ledger) lastNo(admin wire.Key, subject [32]byte) *word {
	if w := l.words.last[matter{admin, subject}]; w != nil && !w.Renews {
		return w
	}
	return nil
}

// Withdrew reports whether an admin's last word on the removal of a key is no.
func (l *Ledger) Withdrew(admin, key wire.Key) bool { return l.lastNo(admin, key) != nil }

// InReadingOrder returns words in the order in which to give them to a ledger.
// A yes can complete a removal at once, so it comes after every no, and after any later yes.
func InReadingOrder(words []Withdrawal) []Withdrawal {
	rank := func(w Withdrawal) uint64 {
		if w.Renews {
			return w.Serial
		}
		return math.MaxUint64
	}
	return lists.SortedStable(slices.Values(words), func(a, b Withdrawal) int { return cmp.Compare(rank(b), rank(a)) })
}

// partWords parts a bundle's words into the present admins', and those that must wait for its entries.
func (l *Ledger) partWords(words []Withdrawal) (early, late []Withdrawal) {
	for _, w := range InReadingOrder(words) {
		if !l.Empty() && l.head.mandate.isAdmin(w.Admin) {
			early = append(early, w)
		} else {
			late = append(late, w)
		}
	}
	return early, late
}

func (l *Ledger) addWithdrawal(in Withdrawal) error {
	if err := in.checkShape(); err != nil {
		return err
	}
	if !l.head.mandate.isAdmin(in.Admin) {
		return fmt.Errorf("%w: a withdrawal by %s", ErrNotAdmin, in.Admin.Short())
	}
	w, book := &word{Withdrawal: in, id: in.ID()}, l.bookFor(&in)
	if !slices.ContainsFunc(l.matters(&in), func(m matter) bool { return book.yields(m, w) }) {
		return wire.ErrReplayed
	}
	if err := in.Verify(l.scope); err != nil {
		return err
	}
	if book.overQuota(w) {
		return fmt.Errorf("%w: an admin has over %d withdrawals, or %d keys in them", ErrQuota, MaxOrders, MaxOrderKeys)
	}
	l.disk.put(wordKey(w.id), wire.Encode(in))
	l.fileWord(w)
	l.news.Fresh.Withdrawals = append(l.news.Fresh.Withdrawals, in)
	if w.IsDate() {
		l.weighDate(w)
		return nil
	}
	l.news.Uncounted = true
	l.markWithdrawn(l.nodes...)
	if w.Renews {
		l.countVotes(l.nodes...)
	} else {
		l.shedSignatures(w.Keys)
		l.reviewTallies()
		l.noteTooLate(append(l.tooLate(w.Keys), l.lateAmong(w.Changes)...), w.Admin)
	}
	return nil
}

// yields reports whether w would be the last word on a matter.
func (b wordBook) yields(m matter, w *word) bool { return b.last[m] == nil || w.after(b.last[m]) }

func (b wordBook) overQuota(w *word) bool {
	words, size := 1, w.size()
	for _, held := range b.byID {
		if held.Admin == w.Admin {
			words, size = words+1, size+held.size()
		}
	}
	return words > MaxOrders || size > MaxOrderKeys
}

// fileWord enters w wherever it is the last word, and forgets the words that are then the last on nothing.
func (l *Ledger) fileWord(w *word) {
	b, doubtful := l.bookFor(&w.Withdrawal), map[*word]bool{w: true}
	b.byID[w.id], l.book.changed = w, true
	for _, m := range l.matters(&w.Withdrawal) {
		if b.yields(m, w) {
			doubtful[b.last[m]], b.last[m] = true, w
		}
	}
	for old := range doubtful {
		if old != nil && !slices.ContainsFunc(l.matters(&old.Withdrawal), func(m matter) bool { return b.last[m] == old }) {
			delete(b.byID, old.id)
			l.disk.delete(wordKey(old.id))
		}
	}
}

// reviewWords brings the book up to date with a new accepted head. It keeps a retired
// admin's words on members, in case that key is made an admin's again.
func (l *Ledger) reviewWords() {
	old := l.words.byID
	maps.Copy(old, l.dates.byID)
	if len(old) == 0 {
		return
	}
	member := func(key wire.Key) bool { _, ok := l.Roster().Member(key); return ok }
	l.words, l.dates = newWordBook(), newWordBook()
	for id, w := range old {
		if l.head.mandate.isAdmin(w.Admin) || !w.IsDate() && slices.ContainsFunc(w.Keys, member) {
			l.fileWord(w)
		} else {
			l.disk.delete(wordKey(id))
		}
	}
}
