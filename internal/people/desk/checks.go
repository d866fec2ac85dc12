package desk

import (
	"context"
	"slices"
	"time"

	"qmesh/internal/people/desk/wallet"
)

const (
	// A page waits for the checks of up to fewCards, and for those of more only checkPatience. It gets the rest as it asks again.
	fewCards      = 8
	checkPatience = 200 * time.Millisecond
)

// startChecks has the cards of a new table checked. Those of a long queue are checked beside the page's requests, until the table is replaced.
// It then returns a channel that is closed at their end. It needs mu.
func (m *memo) startChecks(t *wallet.Table) (done <-chan struct{}, _ error) {
	checks, err := t.Checks()
	if err != nil {
		return nil, err
	}
	if t.Unchecked() <= fewCards {
		for card := range checks {
			t.Take(card)
		}
		return nil, nil
	}
	current := func(do func()) bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		do()
		return m.table == t
	}
	checked := make(chan struct{})
	go func() {
		defer close(checked)
		m.checking.Lock() // so that the checks of tables that were soon replaced do not pile up
		defer m.checking.Unlock()
		if !current(func() {}) {
			return
		}
		for card := range checks {
			if !current(func() { t.Take(card) }) {
				return
			}
		}
	}()
	return checked, nil
}

// awaitChecks lets go of mu for a moment, so that a page with a dozen cards does not show them unchecked first. No theft waits for that.
func (m *memo) awaitChecks(ctx context.Context, checked <-chan struct{}) {
	if checked == nil || slices.ContainsFunc(m.table.Cards, func(c wallet.Card) bool { return c.Urgent && c.Approve != nil }) {
		return
	}
	m.mu.Unlock()
	defer m.mu.Lock()
	select {
	case <-checked:
	case <-time.After(checkPatience):
	case <-ctx.Done():
	}
}
