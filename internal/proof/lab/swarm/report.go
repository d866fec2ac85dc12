//go:build linux

package swarm

import (
	"cmp"
	"slices"
	"time"

	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

// A Report holds a swarm's figures. Its times are on the swarm's clock, and its moments count from the first start.
type Report struct {
	Scenario              string
	Devices, Whole, Packs int
	// Played is the length of the run, and Took the real time for that. Memory is the most that all the processes held.
	Played, Took time.Duration
	Memory       uint64
	// Late is the latest of the packs' timers, and Dropped counts the datagrams for which the machine had no room.
	Late    time.Duration
	Dropped uint64

	// Leases counts from LastStart.
	LastStart time.Duration
	Leases    Spread
	Removals  []Removal
	Hubs      []Hub
	Phases    []Phase
	// Problems is empty if the run passed.
	Problems []string
}

// A Spread says how long the devices waited for something. One that still Lacked it at the end counts as waiting until then.
type Spread struct {
	// Most is for 99.9% of them.
	Half, Most, Last time.Duration
	Slowest          string
	Lacked           int
}

// A Removal counts from its deciding signature, and leaves out the time for which a device was killed, paused or cut off.
type Removal struct {
	Phase            string
	Signed           time.Duration
	Keys             int
	Barred, Accepted Spread
	// Within is the step's own limit.
	Within time.Duration
}

// A Hub's Peak is its largest resident set, in bytes.
type Hub struct {
	Name string
	Peak uint64
}

// firstPhase lasts until the first sample step.
const firstPhase = "start"

// A Phase lasts from one sample step to the next. Its Hubs are in the order of the report's.
type Phase struct {
	Label       string
	From, Until time.Duration
	Removals    int
	Hubs        []Work
}

// Work is what one hub did. It counts the Messages and Bytes both ways, and the Copies of orders that it sent.
type Work struct {
	Processor               time.Duration
	Messages, Bytes, Copies uint64
}

func (w Work) since(earlier Work) Work {
	return Work{w.Processor - earlier.Processor, w.Messages - earlier.Messages, w.Bytes - earlier.Bytes, w.Copies - earlier.Copies}
}

func (r *run) report() *Report {
	report := &Report{
		Scenario: r.plan.Name, Devices: len(r.plan.Devices), Whole: len(r.parts) - r.packs, Packs: r.packs,
		Played: r.elapsed(), Took: time.Since(r.began), Memory: r.peak, Phases: r.phases,
	}
	for i := range r.packs {
		report.Late = max(report.Late, time.Duration(r.board.Processes[i].Late.Load()))
	}
	for _, d := range r.hubs {
		report.Hubs = append(report.Hubs, Hub{d.part.Devices[0].Name, d.peak})
	}
	lastStart := lockstep.Epoch
	for i := range r.plan.Devices {
		lastStart = max(lastStart, r.board.Started[i].Time())
	}
	report.LastStart = lastStart - lockstep.Epoch
	report.Leases = spread(r.plan, r.board.Leased[:], lastStart, r.now(), make([][]board.Outage, len(r.plan.Devices)))
	r.reportRemovals(report)
	return report
}

func (r *run) reportRemovals(report *Report) {
	began, steps := r.board.Began.Time(), removals(r.plan)
	away := make([][]board.Outage, len(r.away))
	for i, outages := range r.away {
		for _, o := range outages {
			away[i] = append(away[i], board.Outage{From: began + o.From, Until: began + o.Until})
		}
	}
	for i, step := range steps {
		seen := &r.board.Removals[i]
		for _, name := range step.On { // nobody need tell a removed device anything more
			d := r.plan.Device(name).Index
			away[d] = append(away[d], board.Outage{From: cmp.Or(seen.Signed.Time(), board.Forever), Until: board.Forever})
		}
	}
	for i, step := range steps {
		seen := &r.board.Removals[i]
		signed := seen.Signed.Time()
		if signed == 0 {
			return
		}
		_, due := deciding(r.plan, step)
		phase := &report.Phases[min(phaseAt(r.plan, due), len(report.Phases)-1)]
		phase.Removals++
		report.Removals = append(report.Removals, Removal{
			Phase: phase.Label, Signed: signed - lockstep.Epoch, Keys: len(r.parts[0].Removals[i].Keys), Within: step.Within,
			Barred: spread(r.plan, seen.Barred[:], signed, r.now(), away), Accepted: spread(r.plan, seen.Accepted[:], signed, r.now(), away),
		})
	}
}

// phaseAt returns the place of the phase that holds a time in the scenario.
func phaseAt(plan *scenario.Plan, at time.Duration) (phase int) {
	for _, s := range plan.Steps {
		if s.Do == scenario.Sample && s.At <= at {
			phase++
		}
	}
	return phase
}

// spread sums up when each device had something that it waited for from one time, in a run that ended at another.
func spread(plan *scenario.Plan, had []board.Moment, from, end time.Duration, away [][]board.Outage) (s Spread) {
	waits := make([]time.Duration, len(plan.Devices))
	for i := range waits {
		awayAtEnd := slices.ContainsFunc(away[i], func(o board.Outage) bool { return o.From <= end && end < o.Until })
		if had[i].Time() == 0 && !awayAtEnd {
			s.Lacked++
		}
		if waits[i] = longestWait(from, cmp.Or(had[i].Time(), end), away[i]); waits[i] > s.Last {
			s.Last, s.Slowest = waits[i], plan.Devices[i].Name
		}
	}
	slices.Sort(waits)
	s.Half, s.Most = waits[len(waits)/2], waits[len(waits)*999/1000]
	return s
}

// longestWait returns the longest stretch between two times that no outage breaks.
func longestWait(from, until time.Duration, away []board.Outage) (longest time.Duration) {
	for _, o := range slices.SortedFunc(slices.Values(away), func(a, b board.Outage) int { return cmp.Compare(a.From, b.From) }) {
		longest, from = max(longest, min(o.From, until)-from), max(from, o.Until)
	}
	return max(longest, until-from)
}
