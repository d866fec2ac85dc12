package lab

import (
	"errors"
	"fmt"
	"os/exec"
	"sync/atomic"

	"qmesh/internal/proof/lab/disk"
	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// A launcher says how a node's daemons and commands are started.
type launcher struct {
	program atomic.Pointer[string]
	trap    atomic.Pointer[disk.Trap]
	// cores are those that its processes may use, or nil for any.
	cores []int
	// newest is the last daemon, from before it serves.
	newest atomic.Pointer[process]
}

func (l *launcher) launch(cmd *exec.Cmd) error {
	if program := l.program.Load(); program != nil && *program != "" {
		cmd.Path = *program
	}
	if trap := l.trap.Load(); trap != nil {
		return trap.Start(cmd)
	}
	return proc.StartAsService(cmd, l.cores)
}

// Install makes a device's later daemons and commands those of another build of
// qmesh-lab, or with "" of this program again.
func (l *Lab) Install(name, program string) error {
	n, err := l.node(name)
	if err == nil {
		n.program.Store(&program)
	}
	return err
}

// Trap returns a trap for the write steps of a device's later daemons and commands.
func (l *Lab) Trap(name string) (*disk.Trap, error) {
	n, err := l.node(name)
	if err != nil {
		return nil, err
	}
	trap, err := disk.NewTrap(n.home())
	if errors.Is(err, disk.ErrNoTrap) {
		return nil, fmt.Errorf("%w: %w", ErrNotRun, err)
	}
	n.trap.Store(trap)
	return trap, err
}

// KillHeld kills what a device's trap holds, which may be a daemon that is still
// starting. how is scenario.Kill or scenario.PowerLoss.
func (l *Lab) KillHeld(name string, how scenario.Verb) error {
	n, err := l.node(name)
	if err != nil {
		return err
	}
	s := scenario.Step{Do: how}
	n.fault(s, record.Down)
	if p := n.newest.Load(); p != nil {
		_ = p.call("Flush", true, nil) // fails if it has been stopped
		p.doomed.Store(true)
	}
	n.trap.Load().Kill()
	return n.locked(func() error {
		n.kill()
		return n.suffer(s)
	})
}
