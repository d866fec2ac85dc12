package sim

import (
	"flag"
	"io"
	"testing"

	"qmesh/internal/core/roster"
)

var agentRuns = flag.Uint64("agents", 100, "how `many` runs TestAgentsInStorms and TestAgentsLanding each make")

func TestAgentsInStorms(t *testing.T) { eachStorm(t, *agentRuns, "agents' votes", runAgentsInAStorm) }

func TestAgentsLanding(t *testing.T) {
	eachStorm(t, *agentRuns, "landings by agents alone", runAgentsLanding)
}

func runAgentsInAStorm(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawScenario(w.rng)
	for s.Wild || s.Admins == 1 {
		s = drawScenario(w.rng)
	}
	s.Agents = pick(w.rng, 0.3, 0.7, 1, 1)
	return w.run(s)
}

func runAgentsLanding(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawLanding(w.rng)
	s.Format, s.Agents = roster.LatestFormat, pick(w.rng, 0.3, 0.7, 1, 1)
	return w.run(s)
}

// In the first three, a rejecter's opener was taken for a voter's word, and nobody asked again for the denials that the voter needed.
// The last took five commands from each admin, while proposers with agents still voted.
func TestAgentsThatOnceStalled(t *testing.T) {
	for _, seed := range []uint64{102273, 102684, 111899, 106725} {
		if r := runAgentsLanding(seed, nil); r.Failure != nil {
			t.Errorf("seed %d: %v", seed, r.Failure)
		}
	}
}
