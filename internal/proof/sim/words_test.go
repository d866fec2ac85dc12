package sim

import (
	"flag"
	"io"
	"testing"
)

var wordRuns = flag.Uint64("words", 20, "how `many` storms TestGuessedWords runs")

func TestGuessedWords(t *testing.T) {
	eachStorm(t, *wordRuns, "guesses that a change was never saved", runGuessedWords)
}

func runGuessedWords(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawScenario(w.rng)
	for s.Wild || s.Admins == 1 {
		s = drawScenario(w.rng)
	}
	s.Words, s.Rejections, s.Partitions, s.Agents = true, true, true, pick(w.rng, 0, 0, 0.5)
	return w.run(s)
}
