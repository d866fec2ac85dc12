package roster

import (
	"errors"
	"fmt"
	"slices"

	"qmesh/internal/base/wire"
)

// Foresee returns the roster after a change, and refuses the change if the log would misapply it there, for want of
// history or for its format. It is for tools, before anyone signs: an entry is applied whatever comes of it.
func (r *Roster) Foresee(c Change) (after *Roster, err error) {
	after, problems := r.Apply(c)
	if c.Seen == 0 {
		return after, nil
	}
	if err := guesswork(problems); err != nil {
		return after, err
	}
	if key, lost := r.lostTrackOf(&c); lost {
		return after, fmt.Errorf("%w: %s was removed too long ago to tell what has its rules now; propose this afresh once what waits is accepted", ErrOverruled, r.Label(key))
	}
	if r.Format() >= MergeFormat {
		return after, nil
	}
	d := r.newDraft()
	d.trial = true
	meant, problems := d.applyAll(r.Authority(), []Change{c})
	if !SameAccess(after, meant) || !slices.EqualFunc(after.Closed(), meant.Closed(), Vacancy.Same) {
		return after, fmt.Errorf("%w: after the changes ahead of it, a log in format %d would not do as this says; propose it afresh once they are accepted", ErrOldFormat, r.Format())
	}
	if len(c.Networks) > 0 {
		return after, guesswork(problems)
	}
	return after, nil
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

// lostTrackOf finds a device whose rule a change withdraws, and which may have left that rule to a successor that r has forgotten.
func (r *Roster) lostTrackOf(c *Change) (wire.Key, bool) {
	for _, e := range r.Forward(c).Networks {
		n, _ := r.Network(e.Name)
		for _, rule := range missingFrom(n.Rules, e.Revoke) {
			for _, key := range []wire.Key{rule.From.Device, rule.To.Device} {
				if _, known := r.Place(key); !known && r.isRemoved(key) {
					return key, true
				}
			}
		}
	}
	return wire.Key{}, false
}
