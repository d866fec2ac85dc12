package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"qmesh/internal/base/store"
	"qmesh/internal/base/wait"
	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/machines"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// readyPatience is how long a machine waits for the others to get ready, and filePatience for a file that they have offered.
const readyPatience, filePatience = 15 * time.Minute, 2 * time.Minute

// Run plays a whole scenario, and returns its record and its report. With several machines, it is
// called on each and returns that machine's record. Only machine 0 then has a report, which covers all.
// Called again with the same directories after its machine has lost power, it
// starts its daemons from their disks and rejoins the run.
func Run(ctx context.Context, plan *scenario.Plan, o Options) (r *record.Record, report *check.Report, err error) {
	if len(o.Machines) > 1 {
		return runShared(ctx, plan, o)
	}
	if r, err = runAlone(ctx, plan, o); r != nil {
		report = new(check.Check(r))
		err = errors.Join(err, summarise(o, r, report))
	}
	return r, report, err
}

func runAlone(ctx context.Context, plan *scenario.Plan, o Options) (r *record.Record, err error) {
	l, err := Start(ctx, plan, o)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	if err := l.Play(ctx, time.Now()); err != nil {
		return nil, err
	}
	return l.End(ctx)
}

// A shared run is one machine's part of a run on several.
type shared struct {
	*Lab
	group *machines.Group
}

// A mark is what a machine keeps durably about a run that has begun.
type mark struct {
	Run      wire.Hash
	Zero     time.Time
	Requests map[string]string
}

func (l *Lab) markFile() string { return filepath.Join(l.options.State, "run.json") }

func runShared(ctx context.Context, plan *scenario.Plan, o Options) (r *record.Record, report *check.Report, err error) {
	described, err := json.Marshal(struct {
		Scenario scenario.Scenario
		Devices  []scenario.Device
		Machines string
	}{plan.Scenario, plan.Devices, fmt.Sprint(o.Machines)})
	if err != nil {
		return nil, nil, err
	}
	l, err := open(plan, o)
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	past, err := record.ReadJournal(l.path(journalFile))
	if err != nil {
		return nil, nil, err
	}
	s := shared{Lab: l}
	s.group, err = machines.Join(machines.Config{Machines: o.Machines, Index: o.Index, Run: wire.Digest("lab-run/1", described), Note: l.write})
	if err != nil {
		return nil, nil, err
	}
	defer func() { err = errors.Join(err, s.group.Close()) }()

	var m mark
	steps := plan.Steps
	switch text, readErr := os.ReadFile(l.markFile()); {
	case errors.Is(readErr, fs.ErrNotExist):
		m, err = s.prepare(ctx)
	case readErr != nil || json.Unmarshal(text, &m) != nil || m.Run != s.group.Run || slices.ContainsFunc(past, isEnd):
		err = fmt.Errorf("%s holds a run that is over, or another run; give an empty directory", l.options.State)
	default:
		steps, err = s.rejoin(ctx, m, past)
	}
	if err == nil {
		err = l.play(ctx, m.Zero, steps)
	}
	if err == nil {
		r, err = s.end(ctx)
	}
	if err != nil {
		return nil, nil, err
	}
	if !o.JudgeLater {
		s.stopDaemons(ctx)
		report, err = Judge(ctx, s.group, r, l.options.Progress)
		err = errors.Join(err, summarise(l.options, r, report))
	}
	if o.Index != 0 {
		return r, nil, errors.Join(err, s.group.Await(ctx, machines.Done, 3*judgePatience, 0))
	}
	s.fromEach(ctx, s.collectEvidence)
	l.options.Progress("the other machines are no longer needed")
	s.group.Enter(machines.Done)
	return r, report, errors.Join(err, wait.For(ctx, 2*time.Second)) // for the others to hear that
}

func isEnd(e record.Event) bool { return e.Kind == record.Ended }

// together waits until every machine has reached a phase.
func (s shared) together(ctx context.Context, phase machines.Phase) error {
	s.options.Progress("waiting for the other machines")
	s.group.Enter(phase)
	return s.group.Await(ctx, phase, readyPatience)
}

// prepare brings the daemons up with those of the other machines, and returns at the scenario's start.
func (s shared) prepare(ctx context.Context) (m mark, err error) {
	counting, stopCounting := context.WithCancel(ctx)
	defer stopCounting()
	go s.count(counting)
	for _, stage := range []func(context.Context) error{s.seed, s.shareRequests, s.bringUp} {
		if err := stage(ctx); err != nil {
			return m, err
		}
	}
	if err := s.together(ctx, machines.Leased); err != nil {
		return m, err
	}
	m = mark{Run: s.group.Run, Requests: s.requests}
	if m.Zero, err = s.group.Zero(ctx, readyPatience); err != nil {
		return m, err
	}
	text, err := json.Marshal(m)
	if err := errors.Join(err, store.WriteFile(s.markFile(), text), wait.Until(ctx, m.Zero)); err != nil {
		return m, err
	}
	s.options.Progress("the run began at %s (%d)", m.Zero.Format(time.TimeOnly), m.Zero.Unix())
	if err := s.begin(); err != nil {
		s.note(record.Event{Kind: record.Failed, Text: fmt.Sprint("starting the traffic: ", err)})
	}
	return m, nil
}

// count tells the others how far this machine's daemons have come, and machine 0 prints the sum.
func (s shared) count(ctx context.Context) {
	for printed := (machines.Count{}); wait.For(ctx, 2*time.Second) == nil; {
		sum := s.group.Count(machines.Count{
			Started: len(s.where(func(n *node) bool { return n.live.Load() != nil })),
			Leased:  len(s.where(func(n *node) bool { return n.leased.Load() })),
		})
		if s.options.Index == 0 && sum != printed {
			s.options.Progress("of %d daemons, %d have started and %d have been seen with a lease", len(s.Plan.Devices), sum.Started, sum.Leased)
		}
		printed = sum
	}
}

// shareRequests takes the joining devices' requests to machine 0, where the admins are.
func (s shared) shareRequests(ctx context.Context) error {
	s.group.Offer(machines.Requests, wire.Encode(s.requests))
	if err := s.together(ctx, machines.Seeded); err != nil || s.options.Index != 0 {
		return err
	}
	for machine := 1; machine < len(s.options.Machines); machine++ {
		if !slices.ContainsFunc(s.Plan.Devices, func(d scenario.Device) bool { return d.Joining && s.machine[d.Index] == machine }) {
			continue
		}
		data, err := s.group.Fetch(ctx, machine, machines.Requests, filePatience)
		if err != nil {
			return err
		}
		requests, err := wire.Decode[map[string]string](data)
		for _, request := range requests {
			_, parseErr := roster.ParseRequest(s.org.Scope, request)
			err = errors.Join(err, parseErr)
		}
		if err != nil {
			return fmt.Errorf("the requests of machine %d: %w", machine, err)
		}
		maps.Copy(s.requests, requests)
	}
	return nil
}

// rejoin goes over the steps that are past without recording them, starts the
// daemons that should now be running, and returns the steps that are left.
func (s shared) rejoin(ctx context.Context, m mark, past []record.Event) ([]scenario.Step, error) {
	s.options.Progress("rejoining the run that began at %s", m.Zero.Format(time.TimeOnly))
	s.group.Enter(machines.Leased)
	maps.Copy(s.requests, m.Requests)
	lastAlive := record.Time(m.Zero.UnixNano())
	for _, e := range past {
		if e.Kind == record.Alive {
			lastAlive = max(lastAlive, e.At)
		}
	}
	lost := record.Fault{Effect: record.Down, Verb: "machine-lost"}
	for _, n := range s.nodes {
		lost.On = append(lost.On, n.Name)
		n.reboot()
	}
	s.note(record.Event{At: lastAlive.Add(-s.hold()), Kind: record.Faulted, Fault: &lost})
	if err := errors.Join(s.makeHistory(s.ListedHubs(), false), each(s.nodes, (*node).mount), s.startFlows()); err != nil {
		return nil, err
	}
	steps := s.Plan.Steps
	for ; len(steps) > 0 && steps[0].At < time.Since(m.Zero); steps = steps[1:] {
		s.replay(ctx, steps[0], record.Time(m.Zero.Add(steps[0].At).UnixNano()) > lastAlive)
	}
	if err := s.boot(ctx, everyNode); !errors.Is(err, errUnstarted) {
		return steps, err
	}
	return steps, nil
}

// replay restores what a past step did to the network and to the devices'
// settings. Of a step that the machine missed, that much goes on record.
func (l *Lab) replay(ctx context.Context, step scenario.Step, missed bool) {
	l.replaying, l.quiet = true, !missed
	l.step(ctx, step)
	l.replaying, l.quiet = false, false
	ours := len(l.local(step.On)) > 0
	if step.Signs() {
		ours = l.options.Index == 0
	}
	if missed && ours {
		l.notRun(step, fmt.Errorf("machine %d was down at %v", l.options.Index, step.At))
	}
}
