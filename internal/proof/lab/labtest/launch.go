package labtest

import (
	"testing"

	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/disk"
	"qmesh/internal/proof/lab/scenario"
)

// StartOn is Start for a mesh in which every device runs an earlier release, until Install.
func StartOn(t *testing.T, release builds.Release, text string) *Lab {
	t.Helper()
	t.Parallel()
	return start(t, decode(t, text), lab.Options{Program: release.Build(t, "qmesh-lab"), Format: release.Format})
}

// Install makes some devices' later daemons and commands those of another build
// of qmesh-lab, or with "" of the test's own program again.
func (l *Lab) Install(program string, on ...string) {
	l.t.Helper()
	for _, device := range l.Select(on...) {
		l.must(l.lab.Install(device, program))
	}
}

// Trap returns a trap for the write steps of a device's later daemons and
// commands. It skips the test if this machine can't set one.
func (l *Lab) Trap(device string) *disk.Trap {
	l.t.Helper()
	trap := must(l, l.lab.Trap, device)
	l.t.Cleanup(func() {
		trap.Close()
		trap.Kill()
	})
	return trap
}

// KillHeld kills what a device's trap holds. how is scenario.Kill or scenario.PowerLoss.
func (l *Lab) KillHeld(device string, how scenario.Verb) {
	l.t.Helper()
	l.must(l.lab.KillHeld(device, how))
}
