package sim

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

var (
	seedRange = flag.String("seeds", "0:2000", "the seeds `FROM:TO` that TestSeeds runs")
	replay    = flag.Int64("seed", -1, "the `seed` whose trace TestReplay prints")
	failures  = flag.Int("failures", 10, "stop TestSeeds after this `many` failures")
	only      = flag.String("only", "", "have TestSeeds skip the seeds whose trace's first line does not match this `regexp`")
	format    = flag.Uint64("format", 0, "have TestSeeds and TestCounterexamples begin each log in this `format`, unless its seed gives one")
	broken    = flag.String("broken", "", "have TestSeeds fail only on these `promises`, separated by commas")
)

func TestSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	var from, to uint64
	if _, err := fmt.Sscanf(*seedRange, "%d:%d", &from, &to); err != nil {
		t.Fatalf("-seeds wants FROM:TO: %v", err)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(1000))
	var (
		next, failed atomic.Uint64
		workers      sync.WaitGroup
		mu           sync.Mutex
		seen         = map[string]int{}
	)
	next.Store(from)
	wanted := regexp.MustCompile(*only)
	run := func(seed uint64) {
		if *only != "" && !wanted.MatchString(fmt.Sprintf("%+v", scenarioFor(seed, newWorld(seed, nil).rng))) {
			return
		}
		r := runIn(*format, seed)
		if r.Failure != nil && (*broken == "" || slices.Contains(strings.Split(*broken, ","), string(r.Failure.Promise))) {
			failed.Add(1)
			t.Errorf("seed %d: %v", seed, r.Failure)
		}
		mu.Lock()
		seen["runs"]++
		for what, n := range r.Seen {
			seen[what] += n
		}
		mu.Unlock()
	}
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for seed := next.Add(1) - 1; seed < to && failed.Load() < uint64(*failures); seed = next.Add(1) - 1 {
				if run(seed); seed%4 == 0 && seed%Switching < Bounded {
					run(Bounded + seed)
				}
				if seed%20 == 0 && seed%Switching < Bounded {
					run(Accusing + seed)
					run(Rising + seed)
				}
				if seed%4 == 1 && seed < Bounded && *format == 0 {
					run(Landing + seed)
				}
				if seed%8 == 3 && seed < Bounded && *format == 0 {
					run(Lightly + seed)
				}
				if seed%20 == 10 && seed < Bounded && *format == 0 {
					run(Switching + seed)
					run(Upgrading + seed)
					run(Unswitched + seed)
					run(Unswitched + Rising + seed)
				}
			}
		})
	}
	if workers.Wait(); seen["runs"] == 0 {
		t.Fatalf("no scenario of seeds %s matches %q", *seedRange, *only)
	}
	for _, what := range slices.Sorted(maps.Keys(seen)) {
		t.Logf("%9d %s", seen[what], what)
	}
	if t.Failed() {
		t.Log("for a trace: go test ./internal/proof/sim -run TestReplay -v -seed SEED")
	}
	if t.Failed() || to-from < 2000 || *only != "" || from%Switching >= Landing {
		return
	}
	// A batch in which these never happen has checked little.
	for _, what := range []string{
		"accepted openers", "accepted drops", "accepted thaws", "accepted reseats", "accepted removals", "accepted admin changes",
		"accepted voucher changes", "accepted changes of other vouchers", "retried commits", "lapsed", "catching-up", "secrets spread", "old disks", "restored admins", "overruled grants",
		"withdrawals", "too-late", "quarantined", "released", "releases by a quorum", "agreed quarantines",
		"signatures that name withdrawals", "orders offered again", "replayed files", "orders that outlast a retirement", "rises past a removal",
	} {
		if seen[what] == 0 {
			t.Errorf("no %s in %d runs", what, seen["runs"])
		}
	}
	if noticed, all := seen["noticed restores"], seen["old disks"]; noticed < all/4 || noticed > all*3/4 {
		t.Errorf("%d of %d old disks were noticed, and not about half", noticed, all)
	}
	if seen["recoveries"] < seen["runs"]*3/4 {
		t.Errorf("only %d of %d runs got as far as landing a new change", seen["recoveries"], seen["runs"])
	}
}

func TestLandingInTheNewestFormat(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for seed := uint64(7); seed < 2000; seed += 8 {
		if r := Run(NewLanding+seed, nil); r.Failure != nil {
			t.Errorf("seed %d: %v", NewLanding+seed, r.Failure)
		}
	}
}

func TestReplay(t *testing.T) {
	if *replay >= 0 {
		if r := Run(uint64(*replay), os.Stdout); r.Failure != nil {
			t.Fail()
		}
		return
	}
	for seed := range uint64(64) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var first, second strings.Builder
			if silent, traced := Run(seed, nil), Run(seed, &first); silent.Fingerprint != traced.Fingerprint {
				t.Error("two runs of one seed sent different messages")
			}
			if Run(seed, &second); first.String() != second.String() {
				t.Error("two runs of one seed have different traces")
			}
		})
	}
}

// In the first, a saved seating waited in a freeze, and the thaw needed the double-signer's vote.
// In the last two, two proposals of one removal each had a change behind them, and the clocks were wrong.
// In the others, liars' grants from before a change of vouchers took the place of honest ones at a relay.
func TestSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{4249, 101569, 103873, 104047, 73003293, 81022306} {
		for _, r := range []Result{runIn(3, seed), Run(seed, nil)} {
			if r.Failure != nil {
				t.Errorf("seed %d: %v", seed, r.Failure)
			}
		}
	}
}

func TestAToolCountsNoSignatureThatItsDeviceHasSeenSuperseded(t *testing.T) {
	if r := runIn(3, 81030981); r.Failure != nil {
		t.Error(r.Failure)
	}
}

func TestAnAdminWhoTookASignatureBackMaySuspendAgain(t *testing.T) {
	if r := Run(Accusing+9108400, nil); r.Failure != nil {
		t.Error(r.Failure)
	}
}

func TestSeedsThatOnceReordered(t *testing.T) {
	for seed, cause := range map[uint64]string{
		1090005908:       "an admin rejected a change that it had seen saved",
		Landing + 436983: "a voter who had not rejected a change helped to pass it",
		7109444:          "the same happened, and the rejecter's own vote was out of sight",
		7112996:          "new admins denied a removal that the old ones had saved",
		7116260:          "an opener carried the later of two proposals of a removal",
		1130025784:       "only a liar held the votes on an entry whose parent never had its own",
		1130002024:       "an entry that never had its votes counted as saved ahead of its child",
		130011132:        "a reseat adopted a cheat's entry that repeated a removal",
		Landing + 146733: "a tool saved a rejected change with a vote that it had seen withdrawn",
	} {
		if r := Run(seed, nil); r.Failure != nil {
			t.Errorf("seed %d, in which %s: %v", seed, cause, r.Failure)
		}
	}
}

func TestSeedsThatOnceStalled(t *testing.T) {
	for seed, cause := range map[uint64]string{
		7128126:          "an export held approvals of a change whose voters had all retired",
		90008201:         "a decided change may have landed in history that was lost",
		8219597:          "a restored device became the only voucher",
		8233967:          "the only voucher was a restored one",
		1008207436:       "a restored voucher waited for a convict's word",
		Landing + 96:     "earlier admins judged the change in the way",
		Landing + 156227: "an outvoted admin was shown what a lower quorum cuts off",
		Landing + 430004: "a change was saved at a removed device",
		Landing + 1047:   "two admins wanted different changes beside a seating",
	} {
		if r := Run(seed, nil); r.Failure != nil {
			t.Errorf("seed %d, in which %s: %v", seed, cause, r.Failure)
		}
	}
}

// runIn is Run with the log beginning in a format, unless the seed gives one.
func runIn(format, seed uint64) Result {
	w := newWorld(seed, nil)
	s := scenarioFor(seed, w.rng)
	s.Format = cmp.Or(s.Format, format)
	return w.run(s)
}
