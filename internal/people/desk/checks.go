package desk

import (
	"context"
	"slices"
	"time"

	"qmesh/internal/people/desk/wallet"
)

const (
	// With no theft to show, a page gives the checks checkPatience, or fewPatience for up to fewCards. It gets the rest as it asks again.
	fewCards                   = 8
	checkPatience, fewPatience = 200 * time.Millisecond, 2 * time.Second
)

// startChecks has the cards of a new table checked beside the page's requests, until the table is replaced. Even one card
// can take minutes in a large mesh. It returns a channel that is closed at their end. It needs mu.
func (m *memo) startChecks(t *wallet.Table) (done <-chan struct{}, _ error) {
	checks, err := t.Checks()
	if err != nil {
		return nil, err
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
	if m.table.Unchecked() == 0 || slices.ContainsFunc(m.table.Cards, func(c wallet.Card) bool { return c.Urgent && c.Approve != nil }) {
		return
	}
	patience := checkPatience
	if m.table.Unchecked() <= fewCards {
		patience = fewPatience
	}
	m.mu.Unlock()
	defer m.mu.Lock()
	select {
	case <-checked:
	case <-time.After(patience):
	case <-ctx.Done():
	}
}
