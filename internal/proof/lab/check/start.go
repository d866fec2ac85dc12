package check

import (
	"fmt"
	"time"

	"qmesh/internal/proof/lab/record"
)

// A Start is how the mesh came up. Its times count from the first daemon's start.
type Start struct {
	LastDaemon time.Duration `json:"last_daemon"`
	LastLease  time.Duration `json:"last_lease"`
	// Waits holds the time from each daemon's start to its lease.
	Waits []time.Duration `json:"-"`
	// Unleased counts the members that started before the steps, and never got a lease.
	Unleased   int         `json:"unleased,omitzero"`
	Stragglers []Straggler `json:"stragglers,omitzero"`
}

func (s *Start) add(o Start) {
	s.LastDaemon, s.LastLease, s.Waits = max(s.LastDaemon, o.LastDaemon), max(s.LastLease, o.LastLease), append(s.Waits, o.Waits...)
	s.Unleased, s.Stragglers = s.Unleased+o.Unleased, lastOf(append(s.Stragglers, o.Stragglers...))
}

func (w *world) start(phases Phases) (s Start) {
	for _, d := range w.own {
		started, leased := d.first(record.Started, 0, nil), d.first(record.Leased, 0, nil)
		if started == nil || started.At >= w.run.from || d.Joining {
			continue
		}
		zero, done := w.events[record.Started][0].At, w.run.from
		if leased == nil {
			s.Unleased++
		} else {
			done = leased.At
			s.LastDaemon, s.LastLease = max(s.LastDaemon, started.At.Sub(zero)), max(s.LastLease, done.Sub(zero))
			s.Waits = append(s.Waits, done.Sub(started.At))
			phases.at(allLeased, d).note(done.Sub(zero), 0, Shares{})
		}
		phases.at(spawned, d).note(started.At.Sub(zero), 0, Shares{})
		s.Stragglers = append(s.Stragglers, Straggler{Device: d.Name, Time: done.Sub(zero), Doing: d.traceStart(leased, zero, phases)})
	}
	s.Stragglers = lastOf(s.Stragglers)
	for i, last := range s.Stragglers {
		done := w.events[record.Started][0].At.Add(last.Time)
		s.Stragglers[i].Why = w.why(w.byName[last.Device], period{done.Add(-3 * time.Second), done})
	}
	return s
}

// traceStart adds what a process spent until it was ready, and then until its lease, to the phases.
func (d *device) traceStart(leased *record.Event, zero record.Time, phases Phases) (facts []string) {
	var before record.Spent
	for i, e := range []*record.Event{d.first(record.Ready, 0, nil), leased} {
		if e == nil || e.Spent == nil {
			break
		}
		took, running, waited := max(0, e.Spent.Age-before.Age), max(0, e.Spent.Running-before.Running), max(0, e.Spent.Runnable-before.Runnable)
		phases.at(loaded+phase(i), d).note(took, 0, sharesOf(took, Shares{computing: running, runnable: waited}))
		facts = append(facts, fmt.Sprintf("%s at %s after %s (ran %s, waited %s for a core)", e.Kind, brief(e.At.Sub(zero)), brief(took), brief(running), brief(waited)))
		before = *e.Spent
	}
	return facts
}
