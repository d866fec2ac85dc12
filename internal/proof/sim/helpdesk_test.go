package sim

import (
	"flag"
	"io"
	"testing"
)

var helpdeskRuns = flag.Uint64("helpdesks", 100, "how `many` storms TestHelpdesks runs")

func TestHelpdesks(t *testing.T) { eachStorm(t, *helpdeskRuns, "requests logged", runHelpdesk) }

func runHelpdesk(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawScenario(w.rng)
	s.Delegates, s.Wild, s.Backups = true, false, false // a record that goes back unnoticed forgets its pledges
	r := w.run(s)
	for _, request := range w.plans.requests {
		if w.oracle.logged(request.Tally.Change) {
			r.Seen["requests logged"]++
		}
	}
	return r
}
