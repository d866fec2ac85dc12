package signer_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"qmesh/internal/core/signer"
)

// BenchmarkEffort counts the approval commands that it takes for three changes
// to land. Three admins each propose one without looking at the others, and then
// those who still have keys come in turn. A choosy admin approves one id at a time.
func BenchmarkEffort(b *testing.B) {
	for _, admins := range []int{9, 5} {
		for _, choosy := range []bool{false, true} {
			b.Run(fmt.Sprintf("present=%d/choosy=%v", admins, choosy), func(b *testing.B) {
				var seed uint64
				commands, worst := 0, 0
				for b.Loop() {
					n := effort(b, rand.New(rand.NewPCG(seed, 2)), admins, choosy)
					seed, commands, worst = seed+1, commands+n, max(worst, n)
				}
				b.ReportMetric(float64(commands)/float64(seed), "commands/op")
				b.ReportMetric(float64(worst), "worst")
			})
		}
	}
}

func effort(b *testing.B, r *rand.Rand, admins int, choosy bool) (commands int) {
	const giveUp = 100
	w := newWorld(b, 9, 0)
	for i := range 3 {
		w.propose(1+r.IntN(admins), w.mesh, w.add(fmt.Sprint("d", i)))
	}
	landed := func() bool { return w.has("d0") && w.has("d1") && w.has("d2") }
	turns := r.Perm(admins)
	for turn := 0; turn < giveUp && !landed(); turn++ {
		s := w.begin(1+turns[turn%admins], w.mesh)
		due, approved := s.Unsent(), false
		for _, item := range s.Survey().Waiting {
			if !item.Approved && (!choosy || !approved) {
				w.must(s.Approve(item))
				approved = true
			}
			due = due || approved || s.Owes(item)
		}
		if _ = w.finish(s, w.mesh, signer.Options{}); due {
			commands++
		}
	}
	if !landed() {
		return giveUp
	}
	return commands
}
