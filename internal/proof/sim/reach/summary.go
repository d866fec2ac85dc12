package reach

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"text/tabwriter"
	"time"
)

// steps are the times by which Waits counts.
var steps = [...]time.Duration{500 * ms, time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Second, 15 * time.Second, 20 * time.Second, promised}

// Waits sums up how long some devices waited for orders, from the last change of the network or the last signature.
type Waits struct {
	Count, Late uint64
	// Within counts those that were in time, by the first of steps that they did not exceed.
	Within [len(steps)]uint64
	// Worst is the longest that was in time.
	Worst time.Duration
}

func (w *Waits) add(took time.Duration, inTime bool) {
	w.Count++
	if !inTime {
		w.Late++
		return
	}
	if i, _ := slices.BinarySearch(steps[:], took); i < len(steps) {
		w.Within[i]++
	}
	w.Worst = max(w.Worst, took)
}

func (w *Waits) merge(o Waits) {
	w.Count, w.Late, w.Worst = w.Count+o.Count, w.Late+o.Late, max(w.Worst, o.Worst)
	for i, n := range o.Within {
		w.Within[i] += n
	}
}

func (w Waits) write(table io.Writer, route, device string) {
	fmt.Fprintf(table, "%s\t%s\t%d\t", route, device, w.Count)
	for _, n := range w.Within {
		fmt.Fprintf(table, "%d\t", n)
	}
	fmt.Fprintf(table, "%v\t%d\t\n", w.Worst.Round(ms), w.Late)
}

// A Summary adds up the results of many seeds.
type Summary struct {
	Runs                              map[Size]int
	Faults                            map[string]int
	Waits                             [kinds][2]Waits
	Flows, SatelliteFlows, Recoveries Waits
	Calms                             int
	Costs                             [classes]Costs
	// Failed lists the seeds that missed any check, and Missed counts them by check.
	Failed []uint64
	Missed map[Check]int
}

// Summary returns that of this run alone.
func (r Result) Summary() Summary {
	s := Summary{
		Runs: map[Size]int{r.Size: 1}, Faults: r.Faults, Waits: r.Waits, Flows: r.Flows, SatelliteFlows: r.SatelliteFlows,
		Recoveries: r.Recoveries, Calms: r.Calms, Costs: r.Costs, Missed: map[Check]int{},
	}
	for check := range r.Misses {
		s.Failed, s.Missed[check] = []uint64{r.Seed}, 1
	}
	return s
}

// Merge adds another summary to s.
func (s *Summary) Merge(o Summary) {
	if s.Runs == nil {
		s.Runs, s.Faults, s.Missed = map[Size]int{}, map[string]int{}, map[Check]int{}
	}
	for size, n := range o.Runs {
		s.Runs[size] += n
	}
	for kind, n := range o.Faults {
		s.Faults[kind] += n
	}
	for kind := range s.Waits {
		for state := range s.Waits[kind] {
			s.Waits[kind][state].merge(o.Waits[kind][state])
		}
	}
	for check, n := range o.Missed {
		s.Missed[check] += n
	}
	for class := range s.Costs {
		s.Costs[class].merge(o.Costs[class])
	}
	s.Flows.merge(o.Flows)
	s.SatelliteFlows.merge(o.SatelliteFlows)
	s.Recoveries.merge(o.Recoveries)
	s.Calms += o.Calms
	s.Failed = append(s.Failed, o.Failed...)
}

// Batch runs the seeds from first up to end on some threads, and calls failed, one call at a time, for each that misses a check.
func Batch(first, end uint64, threads int, o Options, failed func(Result)) (s Summary) {
	var (
		mu      sync.Mutex
		next    atomic.Uint64
		running sync.WaitGroup
	)
	next.Store(first)
	for range threads {
		running.Go(func() {
			for seed := next.Add(1) - 1; seed < end; seed = next.Add(1) - 1 {
				r := Run(seed, o)
				mu.Lock()
				if len(r.Misses) > 0 {
					failed(r)
				}
				s.Merge(r.Summary())
				mu.Unlock()
			}
		})
	}
	running.Wait()
	slices.Sort(s.Failed)
	return s
}

func (s Summary) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d seeds missed a check.", len(s.Failed))
	for _, check := range slices.Sorted(maps.Keys(s.Missed)) {
		fmt.Fprintf(&text, " %s %d;", check, s.Missed[check])
	}
	text.WriteString("\nRuns:")
	for _, size := range Sizes {
		fmt.Fprintf(&text, " %d %s", s.Runs[size], size)
	}
	text.WriteString("\nChanges:")
	for _, kind := range slices.Sorted(maps.Keys(s.Faults)) {
		fmt.Fprintf(&text, " %s %d;", kind, s.Faults[kind])
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprint(table, "\n\nroute\tdevice\twaits\t")
	for _, step := range steps {
		fmt.Fprintf(table, "by %v\t", step)
	}
	fmt.Fprint(table, "worst\tlate\t\n")
	for kind, states := range s.Waits {
		for state, w := range states {
			w.write(table, Kind(kind).String(), []string{"idle", "busy"}[state])
		}
	}
	s.Flows.write(table, "tunnels", "")
	s.SatelliteFlows.write(table, "tunnels", "satellite")
	s.Recoveries.write(table, "recoveries", "")
	writeCosts(table, s.Costs)
	_ = table.Flush() // a strings.Builder never fails
	return text.String()
}

func (r Result) String() string {
	var lines []string
	for _, check := range slices.Sorted(maps.Keys(r.Misses)) {
		lines = append(lines, fmt.Sprintf("%s: %s", check, r.Misses[check]))
	}
	seed := fmt.Sprintf("seed %d (%s, %d sites, %d devices): ", r.Seed, r.Size, r.Sites, r.Devices)
	return seed + cmp.Or(strings.Join(lines, "\n"+seed), "within the bounds")
}
