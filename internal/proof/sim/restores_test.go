package sim

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"qmesh/internal/core/roster"
)

var (
	restoreRuns = flag.Uint64("restores", 100, "how `many` storms TestRestores runs")
	worseRuns   = flag.Uint64("worse", 12, "how `many` storms TestRestoresWithWorse runs")
	firstStorm  = flag.Uint64("from", 0, "the first `seed` of TestRestores and TestHelpdesks")
)

func TestRestores(t *testing.T) { eachStorm(t, *restoreRuns, "attendances", runRestores) }

// eachStorm runs storms, in some of which an event must be seen. With -seed, it prints one storm's trace.
func eachStorm(t *testing.T, runs uint64, event string, run func(uint64, io.Writer) Result) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	from, to := *firstStorm, *firstStorm+runs
	var trace io.Writer
	if *replay >= 0 {
		from, to, trace = uint64(*replay), uint64(*replay)+1, os.Stdout
	}
	var failed atomic.Int64
	var mu sync.Mutex
	seen := map[string]int{}
	t.Cleanup(func() {
		for _, what := range slices.Sorted(maps.Keys(seen)) {
			t.Logf("%9d %s", seen[what], what)
		}
		if seen[event] == 0 {
			t.Error("there were no", event)
		}
	})
	for seed := from; seed < to; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if failed.Load() >= int64(*failures) {
				t.Skip("enough have failed")
			}
			r := run(seed, trace)
			mu.Lock()
			defer mu.Unlock()
			for what, n := range r.Seen {
				seen[what] += n
			}
			if r.Failure != nil {
				failed.Add(1)
				t.Errorf("seed %d: %v", seed, r.Failure)
			}
		})
	}
}

func TestSeedsWithRestoresThatOnceFailed(t *testing.T) {
	for seed, cause := range map[uint64]string{
		130001863: "a power cut left an accepted entry only with an admin",
		130002993: "a restore and a power cut left one only with the admins",
		130008256: "a snapshot left out an entry that was not on the disk yet, but not its approvals",
		130010860: "the admins had recovered at a removed device, which alone held the newest entries",
		130006146: "a restored record voted after a rejection that it had read at the device",
		130017046: "a removal's voter signed an opener that left it out, from the other voter, who had taken it back",
		140003553: "a removal that was older than the history left stopped every opener",
		130016808: "the last entry made a voucher of a restored device",
	} {
		if r := runRestores(seed, nil); r.Failure != nil {
			t.Errorf("seed %d, in which %s: %v", seed, cause, r.Failure)
		}
	}
}

// In each, no member has an accepted entry that shows whether a change has landed.
func TestLostHistoryHidesNoChangeAndDoesNotStopTheLog(t *testing.T) {
	for _, seed := range []uint64{130013824, 140000502, 130013405} {
		if r := runRestores(seed, nil); r.Failure != nil {
			t.Errorf("seed %d: %v", seed, r.Failure)
		}
	}
}

func TestKnownIssueASavedChangeOfUnknownFateIsNotLoggedUnlessProposedAfresh(t *testing.T) {
	if r := runRestores(130013824, nil); r.Seen[leftToAPerson] == 0 {
		t.Errorf("the change is logged (%v): take it out of the known issues", r.Failure)
	}
}

func runRestores(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawScenario(w.rng)
	s.Vouchers, s.Restores, s.OldRecords = pick(w.rng, 1, 1, 2, 3, 4, 4, 4, 7), true, w.chance(0.5)
	s.Liars = pick(w.rng, 0, s.tolerated(), s.tolerated())
	s.Cheats, s.Wild, s.OldDisks, s.Backups, s.Reseats, s.LostAdmins = 0, false, false, false, false, false
	return w.run(s)
}

func TestRestoresWithWorse(t *testing.T) {
	eachStorm(t, *worseRuns, "attendances", runRestoresWithWorse)
}

// runRestoresWithWorse adds to the restores a reseat, disks that go back unnoticed, a dishonest admin, or several of those.
func runRestoresWithWorse(seed uint64, trace io.Writer) Result {
	w := newWorld(seed, trace)
	s := drawScenario(w.rng)
	s.Admins, s.Vouchers, s.Restores, s.OldRecords = pick(w.rng, 3, 5, 5, 9), pick(w.rng, 1, 2, 3, 4, 4, 7), true, w.chance(0.3)
	s.Cheats, s.Liars, s.Wild, s.Backups, s.LostAdmins, s.Lease = 0, 0, false, false, false, roster.DefaultLease
	worse := 1 + w.rng.IntN(7)
	s.Reseats, s.OldDisks = worse&1 != 0, worse&2 != 0
	if worse&4 != 0 {
		s.Cheats, s.Admins = 1, max(s.Admins, 5) // a reseat tolerates no bad admin among fewer
	}
	return w.run(s)
}

func TestTheAdminsWakeOneOfTwoVouchersInTheCalm(t *testing.T) {
	w := newWorld(1, nil)
	r := w.play(func() {
		w.populate(scenario{shape: shape{Admins: 1, Vouchers: 2, Lease: time.Hour}, Latency: time.Millisecond, Pace: time.Second})
		w.rest()
		w.loseDisk(w.nodes[0])
		w.calm()
	})
	if r.Failure != nil || r.Seen["attendances"] == 0 {
		t.Errorf("%d attendances: %v", r.Seen["attendances"], r.Failure)
	}
}
