package signer

import (
	"cmp"
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain"
	"qmesh/internal/core/roster"
	"qmesh/internal/core/signer/safety"
)

// A forecast is what the changes that wait would come to, in the order in which they wait.
type forecast struct {
	// faults says, by id, why an item must not be approved.
	faults map[wire.Hash]error
	after  roster.Forecast
}

func (b *board) makeForecast(waiting []Item) forecast {
	f := forecast{faults: map[wire.Hash]error{}, after: b.Tip.Roster.Forecast()}
	for i, item := range waiting {
		var err error
		f.after, err = f.after.Then(item.Change())
		f.faults[item.id] = err
		if err == nil || !item.Settled() {
			continue
		}
		if _, alone := b.Tip.Roster.Forecast().Then(item.Change()); alone != nil {
			continue
		}
		for _, ahead := range waiting[:i] { // nobody can stop it, so it has to pass them
			f.faults[ahead.id] = fmt.Errorf("%w: %s is approved, and would not be done as written behind this; reject this, and propose it afresh once that is accepted", roster.ErrOverrules, item.ID)
		}
	}
	return f
}

// Misapplied refuses an undecided item that the log would not apply as it is shown, after those that wait ahead of it,
// or that would keep a leaver in or suspend a device again. It holds up no other removal, and no change of who may sign or seal that the others have to wait for.
func (s *Session) Misapplied(item Item) error {
	return s.misapplied(item, s.currentQueue())
}

func (b *board) misapplied(item Item, q *queue) error {
	c := item.Change()
	if item.Settled() || item.Reseat || b.Frozen {
		return nil
	}
	beside := func() []Item { return q.items }
	if err := cmp.Or(b.awaitsTheSwitch(&c, q), b.outlastsALeaver(c, q), b.losesARelease(c), b.missesItsHome(item, q),
		b.endsAPairTooSoon(item, q), missesASeat(b.Tip.Roster, &c), b.endsARenewal(item, beside)); err != nil {
		return err
	}
	if len(c.Remove) > 0 || c.Seen == 0 {
		return nil
	}
	f := q.forecast()
	err, waits := f.faults[item.id]
	if !waits {
		_, err = f.after.Then(c)
	}
	return err
}

// AdviseAgainst says of each Misapplied one among some waiting items why it is refused, and makes rejecting it the next step.
func AdviseAgainst(l *chain.Ledger, waiting, items []Item) {
	b := read(safety.Read(l), names{})
	q := b.newQueue(waiting)
	for i := range items {
		if err := b.misapplied(items[i], q); err != nil {
			items[i].say("It cannot be approved: %v.", err)
			items[i].Next = rejecting(items[i].ID)
		}
	}
}
