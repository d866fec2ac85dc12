package lab

import (
	"fmt"
	"os"
	"slices"
	"time"

	"qmesh/internal/proof/lab/device"
	"qmesh/internal/proof/lab/proc"
)

// throttlePeriod is that of a Linux control group: a daemon may use its share of one at once.
const throttlePeriod = 100 * time.Millisecond

// shareProcessors gives each device the cores that it is to have to itself, and all other devices the rest.
func (l *Lab) shareProcessors() error {
	if _, err := proc.Time(os.Getpid()); err != nil && slices.ContainsFunc(l.nodes, func(n *node) bool { return n.CPU > 0 }) {
		return fmt.Errorf("%w: 'cpu' needs Linux: %w", ErrNotRun, err)
	}
	all := proc.AllowedCores()
	rest := all
	for _, n := range l.nodes {
		if n.Cores > 0 && n.Cores >= len(rest) {
			return fmt.Errorf("%w: the scenario reserves so many cores that none of the %d here is left for the other daemons", ErrNotRun, len(all))
		}
		n.cores, rest = rest[:n.Cores], rest[n.Cores:]
	}
	for _, n := range l.nodes {
		switch {
		case len(rest) == len(all):
			n.cores = nil
		case n.Cores == 0:
			n.cores = rest
		}
	}
	return nil
}

// throttle holds a daemon to its share of a core, by stopping it whenever it has used more. Unlike a control group, that needs no privilege.
func (n *node) throttle(p *process) {
	burst := time.Duration(n.CPU * float64(throttlePeriod))
	for credit, used, at := burst, time.Duration(0), time.Now(); !p.doomed.Load(); time.Sleep(time.Millisecond) {
		total, err := proc.Time(p.cmd.Process.Pid)
		if err != nil {
			return
		}
		credit = min(burst, credit+time.Duration(n.CPU*float64(time.Since(at)))-(total-used))
		if used, at = total, time.Now(); !n.lab.begun.Load() {
			credit = burst
		}
		if credit < 0 {
			n.rest(p, time.Duration(float64(burst/2-credit)/n.CPU))
		}
	}
}

func (n *node) rest(p *process, length time.Duration) {
	n.resting.Lock()
	defer n.resting.Unlock()
	if n.live.Load() == p && p.cmd.Process.Signal(device.PauseSignal) == nil {
		time.Sleep(length)
		_ = p.cmd.Process.Signal(device.ResumeSignal) // fails only if it has ended
	}
}

// leave takes the process from those that run, so that throttle does not wake it from a pause.
func (n *node) leave() *process {
	n.resting.Lock()
	defer n.resting.Unlock()
	return n.live.Swap(nil)
}
