package lab

import (
	"errors"
	"os/exec"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"qmesh/internal/proof/lab/proc"
	"qmesh/internal/proof/lab/scenario"
)

func TestABusyProcessGetsOnlyItsCoreAndItsShare(t *testing.T) {
	n, p := &node{Device: &scenario.Device{CPU: 0.05}, lab: new(Lab)}, &process{cmd: exec.Command("sh", "-c", "while :; do :; done")}
	n.cores = proc.AllowedCores()[:1]
	if err := n.launch(p.cmd); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = p.cmd.Process.Kill(), p.cmd.Wait() }()
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(p.cmd.Process.Pid, &set); err != nil || set.Count() != 1 || !set.IsSet(n.cores[0]) {
		t.Errorf("it may use %d cores: %v", set.Count(), err)
	}
	n.lab.begun.Store(true)
	n.live.Store(p)
	go n.throttle(p)
	// A busy machine may let it get ahead, and the debt is then paid off.
	for began := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		used, err := proc.Time(p.cmd.Process.Pid)
		if err != nil || time.Since(began) > 30*time.Second {
			t.Fatalf("it used %v in %v: %v", used, time.Since(began), err)
		}
		if used > 30*time.Millisecond && used < time.Since(began)/10 {
			return
		}
	}
}

func TestReservedCoresAreNobodyElses(t *testing.T) {
	all := proc.AllowedCores()
	owner, other := &node{Device: &scenario.Device{Cores: len(all)}}, &node{Device: &scenario.Device{}}
	l := &Lab{nodes: []*node{other, owner}}
	if err := l.shareProcessors(); !errors.Is(err, ErrNotRun) {
		t.Errorf("reserving every core gave %v", err)
	}
	if owner.Cores--; owner.Cores == 0 {
		return
	}
	if err := l.shareProcessors(); err != nil || len(other.cores) != 1 || !slices.Equal(slices.Concat(owner.cores, other.cores), all) {
		t.Errorf("they got %v and %v: %v", owner.cores, other.cores, err)
	}
}
