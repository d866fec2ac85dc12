package reach

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"
)

func TestASeedReplaysExactly(t *testing.T) {
	t.Parallel()
	o := Options{Design: Shipped, Size: Small}
	digests := map[uint64]bool{}
	for seed := range uint64(3) {
		first, again := Run(seed, o), Run(seed, o)
		if !reflect.DeepEqual(first, again) {
			t.Errorf("seed %d: %d events and then %d", seed, first.Events, again.Events)
		}
		digests[first.Digest] = true
	}
	if len(digests) != 3 {
		t.Error("two seeds gave one run")
	}
}

// passes plays the first seeds, and fails the test for each that misses one of the checks.
func passes(t *testing.T, seeds uint64, o Options, checks ...Check) Summary {
	t.Helper()
	o.Design = Shipped
	return Batch(0, seeds, 4, o, func(r Result) {
		if slices.ContainsFunc(checks, func(c Check) bool { return r.Misses[c] != "" }) {
			t.Error(r)
		}
	})
}

func TestOrdersReachEveryConnectedDevice(t *testing.T) {
	t.Parallel()
	for size, seeds := range map[Size]uint64{Tiny: 150, Small: 10} {
		// journal/keeping-to-budgets.md lists the checks on load that seeds still miss.
		s := passes(t, seeds, Options{Size: size}, CutOff, Recovery, Leased, Sealed, NATEntries, NoCrash)
		if s.Waits[Searched][0].Count == 0 || s.Flows.Count == 0 {
			t.Errorf("%s: no route was searched for, or no tunnel timed", size)
		}
		for p := range purposes {
			if cost := s.Costs[Hub].Of[p]; cost.Bytes == 0 || cost.Work == 0 {
				t.Errorf("%s: %s cost the hubs %+v", size, p, cost)
			}
		}
	}
}

func TestOrdersReachEveryConnectedDeviceThroughListedHubs(t *testing.T) {
	t.Parallel()
	s := Batch(ListedFrom, ListedFrom+45, 4, Options{Design: Shipped, Size: Tiny}, func(r Result) {
		if r.Misses[CutOff]+r.Misses[Leased]+r.Misses[Sealed]+r.Misses[NATEntries]+r.Misses[NoCrash] != "" {
			t.Error(r)
		}
	})
	if s.Faults["gateways lie"] == 0 || s.Faults["gateways die"] == 0 {
		t.Errorf("the faults were %v", s.Faults)
	}
}

func TestTheMeshRecoversFromAStormAndAStall(t *testing.T) {
	for _, fault := range []string{"sites reboot", "hubs stall"} {
		for _, lease := range []time.Duration{2 * time.Minute, 48 * time.Hour} {
			t.Run(fmt.Sprint(fault, " ", lease), func(t *testing.T) {
				t.Parallel()
				const seeds = 2
				o := Options{Size: Medium, Fault: fault, Hubs: 4, Slowness: 4, Lease: lease}
				if s := passes(t, seeds, o, CutOff, Recovery, Leased, Sealed, NATEntries, NoCrash); s.Calms != seeds {
					t.Errorf("the traffic was checked after %d of %d faults", s.Calms, seeds)
				}
			})
		}
	}
}

func TestLargeSitesAreIdleSoonAfterTheyStart(t *testing.T) {
	t.Parallel()
	passes(t, 1, Options{Size: Crowded, Fault: "hubs stall"}, CutOff, Recovery, Leased, Sealed, NATEntries, NoCrash)
}

// The gateway is a hub too, and takes 1 ms over each packet.
func TestAStarvedGatewayOfALargeSiteCutsOffAndRenews(t *testing.T) {
	t.Parallel()
	passes(t, 1, Options{Size: Campus, Fault: "laptops die", Slowness: 40, Lease: time.Minute}, CutOff, Leased, Sealed, NoCrash)
}

// BenchmarkSeed gives the cost of one seed, of the sizes that seeds draw.
func BenchmarkSeed(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		Run(seed, Options{Design: Shipped})
	}
}

// Each once had a connected device wait too long, most of them behind lying hubs and a partial heal.
func TestSeedsThatMissedTheirCutOff(t *testing.T) {
	for _, seed := range []uint64{110429, 126082, 127008, 143845, 164704, 196052, 511114, 614931} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if r := Run(seed, Options{Design: Shipped}); r.Misses[CutOff] != "" {
				t.Error(r)
			}
		})
	}
}

// The vouchers retried for minutes without a quorum for one entry, so each round had come to last 20 s or more when the faults ended.
func TestASealFollowsSoonAfterALongStall(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{520146, 606172} {
		if r := Run(seed, Options{Design: Shipped}); r.Misses[Sealed] != "" {
			t.Error(r)
		}
	}
}

// All four hubs of 29 and of 38 sites are thinned to 256 kbit/s, which one removal fills for seconds.
func TestRemovalsCrossHubsWhoseUplinksAreThin(t *testing.T) {
	if testing.Short() {
		t.Skip("takes many seconds of processor time")
	}
	for seed, o := range map[uint64]Options{707443: {}, 19: {Size: Medium, Hubs: 4, Lease: 48 * time.Hour, Fault: ThinHubs}} {
		for draw := range uint64(3) {
			t.Run(fmt.Sprint(seed, "-", draw), func(t *testing.T) {
				t.Parallel()
				o := o
				o.Design, o.Draw = Shipped, draw
				if r := Run(seed, o); r.Misses[CutOff]+r.Misses[Leased]+r.Misses[Sealed]+r.Misses[Recovery]+r.Misses[NoCrash] != "" {
					t.Error(r)
				}
			})
		}
	}
}

func TestFlowsOutliveTheBestHubsAtPeak(t *testing.T) {
	t.Parallel()
	s := passes(t, 3, Options{Size: Small, Fault: BestHubsDie, Lease: 48 * time.Hour}, CutOff, Leased, Sealed, NoCrash)
	if s.Flows.Count == 0 || s.Flows.Late > 0 {
		t.Error(s)
	}
}
