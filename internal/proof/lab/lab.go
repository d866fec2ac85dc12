package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/base/wire"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// ErrNotRun says that this machine cannot produce a fault.
var ErrNotRun = errors.New("not run")

// journalFile holds what the runner itself records.
const journalFile = "lab.jsonl"

// Options say where a run keeps its files, and which part of it is this machine's.
type Options struct {
	// Dir takes the records and logs. State takes the daemons' state
	// directories and the admins' keys, and defaults to Dir.
	Dir, State string
	// Machines lists every machine of the run, if there are several, and Index
	// is this one's place. A machine's daemons take the ports above its own.
	Machines []netip.AddrPort
	Index    int
	// Program, if set, is another build of qmesh-lab, on which every device begins.
	// It must read the databases that this one writes, of a log in Format.
	Program string
	Format  uint64
	// StartWithin, if set, is how long the daemons have to start and get leases. The steps then begin regardless, and the run fails.
	StartWithin time.Duration
	// JudgeLater ends a run on several machines with no report, once machine 0 has collected the records and summaries.
	JudgeLater bool
	// Profile has a few daemons write profiles, if the program heeds ProfileVariable.
	Profile bool
	// Progress, if not nil, is told what the lab is doing.
	Progress func(format string, args ...any)
}

// A Lab is one machine's part of a run. Its methods may be called concurrently.
type Lab struct {
	Plan *scenario.Plan

	options Options
	journal *record.Journal
	network *network
	org     *organisation
	doomed  func() map[string]wire.Key
	hubs    func() []hub
	// machine holds the machine of each device, and hosting those of each site, its gateway's first.
	machine []int
	hosting [][]int
	// stopWatching ends watchLoad.
	stopWatching func()
	// nodes holds this machine's devices, in the plan's order.
	nodes  []*node
	byName map[string]*node
	// replaying is true while a resumed run goes over past steps, and quiet for those that are on record already.
	replaying, quiet bool

	// begun is true once the steps have.
	begun atomic.Bool
	// lent is true once a test has an admin's key, with which it may remove any device.
	lent atomic.Bool
	// proposed holds the ids that each step's proposal printed, by its label.
	proposed sync.Map

	mu       sync.Mutex
	flows    int
	requests map[string]string
	signing  map[string]*sync.Mutex
	removing []string // the devices that an admin has asked to remove
}

// Start sets up a run on one machine, and returns once every daemon has a lease and traffic flows.
func Start(ctx context.Context, plan *scenario.Plan, o Options) (*Lab, error) {
	if _, err := os.Stat(filepath.Join(o.Dir, journalFile)); err == nil {
		return nil, fmt.Errorf("%s holds an earlier run; give an empty directory", o.Dir)
	}
	l, err := open(plan, o)
	if err != nil {
		return nil, err
	}
	if err = l.seed(ctx); err == nil {
		err = l.bringUp(ctx)
	}
	if err == nil {
		err = l.begin()
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

func open(plan *scenario.Plan, o Options) (*Lab, error) {
	o.State = cmp.Or(o.State, o.Dir)
	if o.Progress == nil {
		o.Progress = func(string, ...any) {}
	}
	l := &Lab{
		Plan: plan, options: o, machine: plan.Share(max(len(o.Machines), 1)),
		byName: map[string]*node{}, requests: map[string]string{}, signing: map[string]*sync.Mutex{},
	}
	l.doomed, l.hubs = sync.OnceValue(l.findDoomed), sync.OnceValue(l.findHubs)
	l.hosting = make([][]int, len(plan.Sites))
	for i, machine := range l.machine {
		d := &plan.Devices[i]
		if !slices.Contains(l.hosting[d.Site], machine) {
			l.hosting[d.Site] = append(l.hosting[d.Site], machine)
		}
		if machine == o.Index {
			n := newNode(l, d)
			n.program.Store(&o.Program)
			l.nodes, l.byName[d.Name] = append(l.nodes, n), n
		}
	}
	err := errors.Join(l.shareProcessors(), l.chooseProfiled(), os.MkdirAll(l.path("devices"), 0o700), os.MkdirAll(o.State, 0o700))
	if err != nil {
		return nil, err
	}
	if l.journal, err = record.OpenJournal(l.path(journalFile)); err != nil {
		return nil, err
	}
	if l.network, err = l.openNetwork(); err != nil {
		return nil, errors.Join(err, l.journal.Close())
	}
	l.stopWatching = l.watchLoad()
	return l, nil
}

func (l *Lab) path(elements ...string) string {
	return filepath.Join(append([]string{l.options.Dir}, elements...)...)
}

// note records something that the lab did or saw.
func (l *Lab) note(e record.Event) {
	if !l.quiet {
		l.write(e)
	}
}

func (l *Lab) write(e record.Event) {
	e.At = cmp.Or(e.At, record.Now())
	l.journal.Add(e)
}

// each calls f for every node, some at a time, and returns the first error.
func each(nodes []*node, f func(*node) error) error {
	return eachOf(nodes, max(4*runtime.NumCPU(), 32), f)
}

func eachOf(nodes []*node, atOnce int, f func(*node) error) error {
	var group errgroup.Group
	group.SetLimit(atOnce)
	for _, n := range nodes {
		group.Go(func() error {
			if err := f(n); err != nil {
				return fmt.Errorf("%s: %w", n.Name, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// local returns those of the named devices that are on this machine.
func (l *Lab) local(names []string) []*node {
	var nodes []*node
	for _, name := range names {
		if n := l.byName[name]; n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (l *Lab) where(keep func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(l.nodes), func(n *node) bool { return !keep(n) })
}

func (l *Lab) node(name string) (*node, error) {
	if n := l.byName[name]; n != nil {
		return n, nil
	}
	return nil, fmt.Errorf("no device %.70q runs on this machine", name)
}

// boot starts the daemons that should be running, and tries them all.
func (l *Lab) boot(ctx context.Context, which func(*node) bool) error {
	return each(l.where(func(n *node) bool { return n.wanted && which(n) }), func(n *node) error {
		return cmp.Or(ctx.Err(), n.locked(n.start))
	})
}

// bringUp starts the daemons and waits for their leases.
func (l *Lab) bringUp(ctx context.Context) error {
	if l.options.StartWithin == 0 {
		return l.startWaves(ctx, min(time.Minute+time.Duration(len(l.Plan.Devices))*100*time.Millisecond, 5*time.Minute))
	}
	limited, cancel := context.WithTimeout(ctx, l.options.StartWithin)
	defer cancel()
	if err := l.startWaves(limited, l.options.StartWithin); err != nil {
		l.note(record.Event{Kind: record.Failed, Text: fmt.Sprintf("machine %d did not start within %v: %v", l.options.Index, l.options.StartWithin, err)})
	}
	return ctx.Err()
}

// startWaves starts the gateways first, as in a real deployment, unless the scenario asks for a cold start.
func (l *Lab) startWaves(ctx context.Context, patience time.Duration) error {
	waves := []func(*node) bool{func(n *node) bool { return n.Voucher }, func(n *node) bool { return !n.Voucher }}
	if l.Plan.ColdStart {
		waves = []func(*node) bool{everyNode}
	}
	for _, wave := range waves {
		members := l.where(func(n *node) bool { return n.wanted && !n.Joining && wave(n) })
		l.options.Progress("starting %d members, and waiting for their leases", len(members))
		if err := l.boot(ctx, wave); err != nil {
			return err
		}
		if err := l.await(ctx, "a lease", patience, members, func(n *node, s record.Sample) bool {
			n.leased.Store(!s.Lapsed)
			return !s.Lapsed
		}); err != nil {
			return err
		}
	}
	return nil
}

func everyNode(*node) bool { return true }

// begin starts the scenario's time and its traffic.
func (l *Lab) begin() error {
	l.note(record.Event{Kind: record.Began})
	l.begun.Store(true)
	return errors.Join(l.enterPhase(firstSteps), l.startFlows())
}

// Close ends every process of the run and releases its disks. It leaves the files.
func (l *Lab) Close() error {
	err := each(l.nodes, func(n *node) error {
		return n.locked(func() error {
			n.kill()
			if n.disk == nil {
				return nil
			}
			return n.disk.Unmount()
		})
	})
	l.stopWatching()
	return errors.Join(err, l.network.close(), l.journal.Close())
}
