//go:build linux

// Package swarm plays a scenario of up to 130,000 devices on one machine. Hubs are whole daemons. The other devices are
// packed into a few processes, and run the product's replica, links and port. All follow a lockstep clock.
//
// A device is also a whole daemon if the scenario pauses it, or gives it threads, cores or cpu. A whole daemon with none of
// those counts as having two cores. The clock waits whenever the machine falls 5 ms behind.
//
// The devices start within 2 s. The steps begin once all have a lease, or after --patience. The swarm plays remove, kill,
// start, pause, resume, sample and the steps that change the network. It ignores a thief's packets, and refuses any other
// step.
//
// The first phase is "start", and each sample step begins another. A run fails if:
//
//   - A figure passes one of those limits, a removal's within, the scenario's limits.cut_off, or the promised 30 s.
//   - A device never gets a lease, or a connected device never bars a key.
//   - A timer runs 20 ms late, or the machine drops a datagram on its way to a pack. The figures are then void.
//   - The processes hold more than --memory.
//
// # What it does not show
//
//   - Tunnels. No device carries traffic, so hubs relay none and look up no addresses for it. A packed device with a flow
//     only checks its neighbours as a busy one does.
//   - The promises. A cut-off ends when the device's view bars the key. No packet tests the gate, no device lies, and the
//     lab's checker does not run.
//   - Admins. A removal reaches one desk with all its signatures, in an entry that was made before the run.
//   - A packed device's costs. It shares its membership and its verified signatures with its pack, has no disk, and sends no
//     health reports. A slow laptop or an overloaded gateway needs cpu.
//   - QUIC on a LAN. Two packed neighbours link by a pipe, unless a step kills, moves or partitions one of them. Every other
//     link is the product's.
//   - Threads and disks. A hub runs one thread, and is charged as if its work spread perfectly over its cores. Its syncs seem
//     faster whenever the clock is slow.
//   - Small differences. Each hop may be up to 5 ms late. A hub's processor time includes the emulated network, and grows
//     when other work shares its core.
package swarm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/mapped"
	"qmesh/internal/proof/lab/scenario"
	"qmesh/internal/proof/lab/swarm/board"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

// Options say where a swarm keeps its files, and when it gives up.
type Options struct {
	// Dir takes each process's log, and State all else.
	Dir, State string
	// Memory is the most bytes that the processes may hold together.
	Memory uint64
	// Patience is how long the steps wait for the last lease.
	Patience time.Duration
	Progress func(format string, args ...any)
}

// Run plays a plan. If the run ends early, the report covers it that far and has the cause among its Problems.
func Run(ctx context.Context, plan *scenario.Plan, o Options) (_ *Report, err error) {
	c, err := newCast(plan, runtime.NumCPU())
	if err == nil {
		err = checkPhases(plan)
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(filepath.Join(o.Dir, "processes"), 0o700), os.MkdirAll(o.State, 0o700)); err != nil {
		return nil, err
	}
	r := &run{cast: c, Options: o, daemons: map[string]*daemon{}}
	if r.State, err = os.MkdirTemp(o.State, "swarm"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.State)) }()

	o.Progress("building the workers, and making a history for %d devices", len(plan.Devices))
	var preparing errgroup.Group
	preparing.Go(func() (err error) {
		r.worker, err = build(ctx, r.State, workerPackage)
		return err
	})
	if r.stage, err = lab.NewStage(plan, c.hosts, r.State); err != nil {
		return nil, errors.Join(err, preparing.Wait())
	}
	defer func() { err = errors.Join(err, r.stage.Close()) }()
	boardFile := filepath.Join(r.stage.Network, "swarm.board") // which lies in proc.MemoryDir
	if err := errors.Join(c.write(r.State, r.stage, boardFile, o.Memory), preparing.Wait()); err != nil {
		return nil, err
	}
	if r.board, err = mapped.Open[board.Board](boardFile, true); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, mapped.Close(r.board)) }()
	debug.FreeOSMemory()

	r.conductor = lockstep.Conduct(&r.board.Clock)
	defer r.conductor.Close()
	o.Progress("starting %d whole daemons and %d packs", len(c.parts)-c.packs, c.packs)
	stopped := r.play(ctx)
	r.endPhase()
	report := r.report()
	if report.Dropped, err = c.dropped(); err != nil {
		return nil, err
	}
	if stopped != nil {
		report.Problems = append(report.Problems, fmt.Sprintf("the run ended early, at %s: %v", seconds(r.elapsed()), stopped))
	}
	report.judge(plan)
	return report, nil
}
