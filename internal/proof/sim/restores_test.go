package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
)

var restoreRuns = flag.Uint64("restores", 100, "how `many` storms TestRestores runs")

// With -seed, this prints one storm's trace.
func TestRestores(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	from, to := uint64(0), *restoreRuns
	var trace io.Writer
	if *replay >= 0 {
		from, to, trace = uint64(*replay), uint64(*replay)+1, os.Stdout
	}
	var attendances atomic.Int64
	t.Cleanup(func() {
		if attendances.Load() == 0 {
			t.Error("no restored voucher waited for the admins")
		}
	})
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := runRestores(seed, trace)
			if attendances.Add(int64(r.Seen["attendances"])); r.Failure != nil {
				t.Errorf("seed %d: %v", seed, r.Failure)
			}
		})
	}
}

func runRestores(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawScenario(w.rng)
	s.Vouchers, s.Restores = pick(w.rng, 1, 1, 2, 3, 4), true
	s.Liars, s.Cheats, s.Wild, s.OldDisks, s.Backups, s.Reseats, s.LostAdmins = 0, 0, false, false, false, false, false
	return w.run(s)
}
