package chain

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"qmesh/internal/base/wire"
)

// A Budget bounds the processor time that a bundle may spend on objects which are refused
// or held already. What is taken needs no bound here, since admins signed it within their quotas.
type Budget struct {
	// Spent reads the processor time used so far. If it is nil, there is no bound.
	Spent func() time.Duration
	Waste time.Duration
}

// A verdict gathers the outcomes for the objects of one bundle.
type verdict struct {
	// dates counts those of the objects taken that only date a signature.
	taken, dates int
	replayed     bool
	// withdrawn is as routine as a repeat, and so is reported only if nothing but dates was taken.
	withdrawn   error
	grave, mild []error

	budget       Budget
	mark, wasted time.Duration
}

const maxRefusals = 8

func newVerdict(budget Budget) *verdict {
	v := &verdict{budget: budget}
	v.lap()
	return v
}

// lap returns the processor time since it was last called.
func (v *verdict) lap() time.Duration {
	if v.budget.Spent == nil {
		return 0
	}
	before := v.mark
	v.mark = v.budget.Spent()
	return v.mark - before
}

func (v *verdict) note(err error) {
	if spent := v.lap(); err != nil {
		v.wasted += spent
	}
	switch reason := wire.Reason(err); {
	case reason == "":
		v.taken++
	case reason == wire.ErrReplayed:
		v.replayed = true
	case reason == ErrWithdrawn:
		v.withdrawn = err
	case Grave(err):
		v.grave = append(v.grave, err)
	case reason != ErrMissing && reason != wire.ErrNeedsUpgrade:
		v.mild = append(v.mild[:min(len(v.mild), maxRefusals-1)], err)
	case !slices.ContainsFunc(v.mild, func(e error) bool { return errors.Is(e, reason) }):
		v.mild = slices.Insert(v.mild, 0, err)
	}
}

// Grave reports whether a refusal is of something that no honest party sends. The others come of delay.
func Grave(refusal error) bool {
	switch wire.Reason(refusal) {
	case "", wire.ErrReplayed, wire.ErrOlder, ErrRetired, ErrNotAdmin, ErrQuota, ErrWithdrawn, ErrMissing, wire.ErrNeedsUpgrade:
		return false
	}
	return true
}

// hopeless bounds the work that one bundle of forgeries or repeats can cause.
func (v *verdict) hopeless() bool { return len(v.grave) >= maxRefusals || v.wasted > v.budget.Waste }

func (v *verdict) err() error {
	switch {
	case v.wasted > v.budget.Waste:
		return errors.Join(append(v.grave, errWasteful)...)
	case len(v.grave)+len(v.mild) == 0 && v.withdrawn != nil && v.taken == v.dates:
		return v.withdrawn
	case len(v.grave)+len(v.mild) == 0 && v.replayed && v.taken == 0:
		return errReplayed
	}
	return errors.Join(append(v.grave, v.mild...)...)
}

var (
	errReplayed = fmt.Errorf("%w: all of this is held already", wire.ErrReplayed)
	errWasteful = fmt.Errorf("%w: too much of this is old or refused, so the rest was not read", wire.ErrOversized)
)
