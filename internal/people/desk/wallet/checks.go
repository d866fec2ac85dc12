package wallet

import (
	"iter"
	"slices"
	"sync"

	"qmesh/internal/base/lists"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/signer"
)

// Lay returns a table with every card checked, for a key in a browser.
func Lay(l *chain.Ledger, admin wire.Key, record []byte, reports []Report, spared ...wire.Key) (*Table, error) {
	t, err := LayRemovals(l, Admin{Key: admin, Record: record}, reports, spared...)
	if err != nil {
		return nil, err
	}
	checks, err := t.Checks()
	if err != nil {
		return nil, err
	}
	for card := range checks {
		t.Take(card)
	}
	return t, nil
}

// The findings are what comes of checking an item against all the others.
type findings struct {
	conflicts []signer.Conflict
	// exception is empty unless "approve --all" would leave it out.
	exception signer.Exception
	// together says what it does only together with the others.
	together []string
}

// A review holds the conflicts and exceptions of some items.
type review struct {
	conflicts  map[wire.Hash][]signer.Conflict
	exceptions map[wire.Hash]signer.Exception
}

func (t *Table) review(items []signer.Item, exceptions []signer.Exception) review {
	r := review{signer.Conflicts(t.ledger, t.sit.Waiting, items), map[wire.Hash]signer.Exception{}}
	for _, e := range exceptions {
		r.exceptions[e.Hash()] = e
	}
	return r
}

func (t *Table) reviewUrgent() review {
	urgent := lists.Filter(t.sit.Waiting, func(item signer.Item) bool { return item.Urgent(t.ledger) })
	if len(urgent) == 0 {
		return review{}
	}
	_, exceptions := t.session.RoutineRemovals()
	return t.review(urgent, exceptions)
}

func (t *Table) reviewAll() review {
	_, exceptions := t.session.Routine()
	return t.review(t.sit.Waiting, exceptions)
}

func (r review) of(item signer.Item, together []string) *findings {
	return &findings{r.conflicts[item.Hash()], r.exceptions[item.Hash()], together}
}

// card lays out an item, which is Unchecked if there are no findings yet.
func (t *Table) card(item signer.Item, f *findings) Card {
	card := t.waiting(item, f)
	if t.inTheWay[item.ID] {
		card.Status = append(card.Status, "An approved change waits behind this one, until the admins approve or reject it.")
	}
	card.Unchecked = f == nil
	if asksConsent := card.Approve != nil && !card.Approve.Votes && !card.Removed; card.Unchecked && asksConsent {
		card.Approve, card.Routine, card.Vetted = nil, false, false
		card.Status = append(card.Status, "Your desk is checking what this does beside the other changes. You can approve it once that is done.")
	}
	return card
}

// Unchecked counts the cards that are.
func (t *Table) Unchecked() int {
	return len(lists.Filter(t.Cards, func(c Card) bool { return c.Unchecked }))
}

// Checks yields each Unchecked card as it is once checked: replacements first, and then those that want an answer.
// It works on its own copy of the ledger, so it can run while the table is in use.
func (t *Table) Checks() (iter.Seq[Card], error) {
	own, due := *t, map[string]bool{}
	for _, card := range t.Cards {
		due[card.ID] = due[card.ID] || card.Unchecked
	}
	own.ledger = t.ledger.Clone()
	var err error
	if own.session, err = t.whose.begin(own.ledger, shut(t.whose.Key)); err != nil {
		return nil, err
	}
	own.session.Dismissed(t.spared)
	return func(yield func(Card) bool) {
		urgent, all := sync.OnceValue(own.reviewUrgent), sync.OnceValue(own.reviewAll)
		for item, together := range signer.EachTogether(own.session.Saved(), own.sit.Waiting, own.rank) {
			review := all
			if item.Urgent(own.ledger) {
				review = urgent
			}
			if due[item.ID] && !yield(own.card(item, review().of(item, together))) {
				return
			}
		}
	}, nil
}

func (t *Table) rank(item signer.Item) int {
	return slices.Index([]bool{item.Urgent(t.ledger), !item.Approved && !item.Settled(), true}, true)
}

// Take puts a card from Checks in the place of its Unchecked self.
func (t *Table) Take(card Card) {
	i := slices.IndexFunc(t.Cards, func(c Card) bool { return c.Unchecked && c.ID == card.ID })
	if i >= 0 {
		card.Name = t.Cards[i].Name
		t.Cards[i] = card
	}
}
