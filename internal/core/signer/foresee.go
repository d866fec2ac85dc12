package signer

import (
	"cmp"
	"fmt"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
)

// A forecast is what the changes that wait would come to, in the order in which they wait.
type forecast struct {
	// of is the survey that it was made from.
	of *Situation
	// faults says, by id, why an item must not be approved.
	faults map[wire.Hash]error
	after  roster.Forecast
}

func (s *Session) makeForecast() forecast {
	waiting := s.Beside()
	f := forecast{of: s.surveyed, faults: map[wire.Hash]error{}, after: s.Tip.Roster.Forecast()}
	for i, item := range waiting {
		var err error
		f.after, err = f.after.Then(item.Change())
		f.faults[item.id] = err
		if err == nil || !item.Settled() {
			continue
		}
		if _, alone := s.Tip.Roster.Forecast().Then(item.Change()); alone != nil {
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
	c := item.Change()
	if item.Settled() || item.Reseat || s.Frozen {
		return nil
	}
	if err := cmp.Or(s.outlastsALeaver(c), s.losesARelease(c)); err != nil {
		return err
	}
	if len(c.Remove) > 0 || c.Seen == 0 {
		return nil
	}
	if s.surveyed == nil || s.forecast.of != s.surveyed {
		s.forecast = s.makeForecast()
	}
	err, waits := s.forecast.faults[item.id]
	if !waits {
		_, err = s.forecast.after.Then(c)
	}
	return err
}
