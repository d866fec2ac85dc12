package roster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// A Forecast is what some waiting changes would come to. One entry may have to carry them all, so they share its budget.
// It is for tools, before anyone signs: an entry is applied whatever comes of it.
type Forecast struct {
	After *Roster
	work  budget
}

// Forecast returns that of no change.
func (r *Roster) Forecast() Forecast { return Forecast{r, entryBudget} }

// Then adds a change, and refuses it if the log would misapply it there, for want of history or budget, or for its format.
func (f Forecast) Then(c Change) (Forecast, error) {
	next, problems := f.try(c, false)
	if c.Seen == 0 {
		return next, nil
	}
	if err := cmp.Or(guesswork(problems), f.After.lostTrackOf(&c)); err != nil || f.After.Format() >= MergeFormat {
		return next, err
	}
	meant, problems := f.try(c, true)
	same := SameAccess(next.After, meant.After) && slices.EqualFunc(next.After.Closed(), meant.After.Closed(), Vacancy.Same)
	if !same || slices.ContainsFunc(c.Edit, f.After.disowns) {
		return next, f.After.errMisapplied()
	}
	if len(c.Networks) > 0 {
		return next, guesswork(problems)
	}
	return next, nil
}

func (f Forecast) try(c Change, exactly bool) (Forecast, []error) {
	d := f.After.newDraft()
	d.work, d.trial = f.work, exactly
	after, problems := d.applyAll(f.After.Authority(), []Change{c})
	return Forecast{after, d.work}, problems
}

func (r *Roster) errMisapplied() error {
	return fmt.Errorf("%w: after the changes ahead of it, a log in format %d would not do as this says; propose it afresh once they are accepted", ErrOldFormat, r.Format())
}

// guesswork returns the first problem that comes from the limits of merging.
func guesswork(problems []error) error {
	for _, problem := range problems {
		if errors.Is(problem, errForgotten) || errors.Is(problem, errManyEdits) {
			return problem
		}
	}
	return nil
}

// lostTrackOf refuses to withdraw the rule of a device which may have left that rule to a successor that r has forgotten.
func (r *Roster) lostTrackOf(c *Change) error {
	for _, e := range r.Forward(c).Networks {
		n, _ := r.Network(e.Name)
		for _, rule := range missingFrom(n.Rules, e.Revoke) {
			for _, key := range []wire.Key{rule.From.Device, rule.To.Device} {
				if _, known := r.Place(key); !known && r.isRemoved(key) {
					return fmt.Errorf("%w: %s was removed too long ago to tell what has its rules now; propose this afresh once what waits is accepted", ErrOverruled, r.Label(key))
				}
			}
		}
	}
	return nil
}
