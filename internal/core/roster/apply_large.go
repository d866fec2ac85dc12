package roster

import (
	"runtime"
	"slices"
	"sync"
	"weak"

	"qmesh/internal/base/wire"
)

// Removing tens of thousands takes seconds. A command asks for that outcome several times, and an agent or a desk does
// whenever it reads the log again, as it must to sign a theft. So an outcome is shared for as long as anything holds it.

// largeRemoval is the number of keys from which that is done.
const largeRemoval = 2000

// largeOutcomes holds a *largeOutcome under the digest of all that it follows from.
var largeOutcomes sync.Map

type largeOutcome struct {
	next     weak.Pointer[Roster]
	problems []error
}

func (r *Roster) continueOnce(judges *Authority, changes []Change) (next *Roster, problems []error) {
	large := slices.ContainsFunc(changes, func(c Change) bool { return len(c.Remove) >= largeRemoval })
	if rootTellsAll := r.Format() >= TreeFormat && !r.trial && r.recalled == nil; !large || !rootTellsAll {
		return r.newDraft().applyAll(judges, changes)
	}
	id := wire.Digest("outcome", [][]byte{r.root[:], wire.Encode(judges), wire.Encode(changes)})
	if held, ok := largeOutcomes.Load(id); ok {
		o := held.(*largeOutcome)
		if next = o.next.Value(); next != nil {
			return next, slices.Clone(o.problems)
		}
	}
	next, problems = r.newDraft().applyAll(judges, changes)
	o := &largeOutcome{weak.Make(next), slices.Clone(problems)}
	largeOutcomes.Store(id, o)
	runtime.AddCleanup(next, func(o *largeOutcome) { largeOutcomes.CompareAndDelete(id, o) }, o)
	return next, problems
}
