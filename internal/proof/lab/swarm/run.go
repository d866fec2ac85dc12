//go:build linux

package swarm

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

// A run is the conductor's side of a swarm. It plays the steps of whole daemons and of the network, and the packs play their own.
type run struct {
	*cast
	Options
	worker    string
	stage     *lab.Stage
	board     *board.Board
	conductor *lockstep.Conductor

	running []*lockstep.Follower // the packs
	daemons map[string]*daemon
	hubs    []*daemon
	phases  []Phase

	began, measured, told time.Time // real
	collections           int64
	peak                  uint64
}

// A daemon is a whole one, over all its processes.
type daemon struct {
	part *board.Part
	// process is nil while it is killed. used is what the earlier ones took.
	process *lockstep.Follower
	used    time.Duration
	peak    uint64
	// counted is what the phases so far have been charged.
	counted Work
}

func (r *run) now() time.Duration     { return r.board.Clock.Now() }
func (r *run) elapsed() time.Duration { return r.now() - lockstep.Epoch }

func (r *run) play(ctx context.Context) error {
	r.began = time.Now()
	r.beginPhase(firstPhase)
	if err := r.launchAll(); err != nil {
		return err
	}
	leased := func() bool {
		return r.board.Leases.Load() == int64(len(r.plan.Devices)) || r.elapsed() > startSpread+r.Patience
	}
	if err := r.until(ctx, leased); err != nil {
		return err
	}
	// The workers need a moment to hear of it.
	began := r.now() + time.Second/4
	r.board.Began.Mark(began)
	for _, step := range r.plan.Steps {
		if err := r.until(ctx, func() bool { return r.now() >= began+step.At }); err != nil {
			return err
		}
		if err := r.do(step); err != nil {
			return fmt.Errorf("%s at %v: %w", step.Do, step.At, err)
		}
	}
	return r.until(ctx, func() bool { return r.now() >= began+r.plan.Duration })
}

func (r *run) launchAll() error {
	for _, part := range r.parts[:r.packs] {
		pack, err := r.launch(part, fmt.Sprint("pack", part.Index), 0)
		if err != nil {
			return err
		}
		r.running = append(r.running, pack)
	}
	for _, part := range r.parts[r.packs:] {
		d, device := &daemon{part: part}, &r.plan.Devices[part.Devices[0].Index]
		if r.daemons[device.Name] = d; r.plan.IsHub(device) {
			r.hubs = append(r.hubs, d)
		}
		if err := r.start(d); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) launch(part *board.Part, name string, cores float64) (*lockstep.Follower, error) {
	log, err := os.OpenFile(filepath.Join(r.Dir, "processes", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(r.worker, partFile(r.State, part))
	cmd.Stderr = log
	return r.conductor.Start(name, cmd, &r.board.Processes[part.Index].Slot, cores)
}

func (r *run) start(d *daemon) (err error) {
	device := &r.plan.Devices[d.part.Devices[0].Index]
	d.process, err = r.launch(d.part, device.Name, coresOf(device))
	return err
}

func (r *run) do(s scenario.Step) error {
	switch {
	case s.Rewires():
		return r.stage.Rewire(s)
	case s.Do == scenario.Sample:
		r.endPhase()
		r.beginPhase(s.Label)
	}
	for _, name := range s.On {
		switch d := r.daemons[name]; {
		case d == nil:
		case d.process == nil && s.Do == scenario.Start:
			if err := r.start(d); err != nil {
				return err
			}
		case d.process == nil:
		case s.Do == scenario.Kill:
			d.measure()
			r.conductor.Kill(d.process)
			d.process, d.used = nil, d.used+d.process.Used
		case s.Do == scenario.Pause || s.Do == scenario.Resume:
			d.process.Paused = s.Do == scenario.Pause
		}
	}
	return nil
}

// until moves the clock on.
func (r *run) until(ctx context.Context, done func() bool) error {
	for !done() {
		if err := cmp.Or(ctx.Err(), r.conductor.Tick(), r.watchMemory()); err != nil {
			return err
		}
		if asked := r.board.Collections.Load(); asked != r.collections {
			r.collections = asked
			for _, pack := range r.running {
				pack.Wake()
			}
		}
		if time.Since(r.told) > 10*time.Second {
			r.told = time.Now()
			r.Progress("%s played; %d devices have a lease; %.1f GiB", seconds(r.elapsed()), r.board.Leases.Load(), gib(r.peak))
		}
	}
	return nil
}

func (r *run) watchMemory() error {
	if time.Since(r.measured) < time.Second/2 {
		return nil
	}
	var total uint64
	for _, pack := range r.running {
		held, _ := proc.Resident(pack.Pid)
		total += held
	}
	for _, d := range r.daemons {
		total += d.measure()
	}
	if r.measured, r.peak = time.Now(), max(r.peak, total); total > r.Memory {
		return fmt.Errorf("its processes hold %.1f GiB, and may have %.1f", gib(total), gib(r.Memory))
	}
	return nil
}

// measure notes the daemon's peak, and returns what it holds now.
func (d *daemon) measure() (held uint64) {
	if d.process == nil {
		return 0
	}
	held, peak := proc.Resident(d.process.Pid)
	d.peak = max(d.peak, peak)
	return held
}

func (r *run) beginPhase(label string) {
	r.phases = append(r.phases, Phase{Label: label, From: r.elapsed()})
}

// endPhase charges the hubs' work since the last call to the current phase.
func (r *run) endPhase() {
	phase := &r.phases[len(r.phases)-1]
	phase.Until = r.elapsed()
	for _, d := range r.hubs {
		posted := &r.board.Processes[d.part.Index]
		total := Work{Processor: d.used, Messages: posted.Messages.Load(), Bytes: posted.Bytes.Load(), Copies: posted.Copies.Load()}
		if d.measure(); d.process != nil {
			total.Processor += d.process.Used
		}
		phase.Hubs, d.counted = append(phase.Hubs, total.since(d.counted)), total
	}
}
