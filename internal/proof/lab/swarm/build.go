//go:build linux

package swarm

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"qmesh/internal/base/lists"
	"qmesh/internal/proof/edit"
	"qmesh/internal/proof/lab/swarm/lockstep"
)

const workerPackage = "qmesh/internal/proof/lab/swarm/worker"

// sharedSteps has the ledgers of one process share their decoded authority entries, which would be most of a packed device's memory.
var sharedSteps = []edit.Edit{
	{File: "core/chain/steps.go", Old: "func (l *Ledger) step(", New: "func (l *Ledger) readStep("},
	{File: "core/chain/steps_shared.go", New: `package chain

import "sync"

var decodedSteps sync.Map // by the address of the stored bytes

func (l *Ledger) step(position uint64) (Step, bool) {
	stored, _ := l.disk.store.Get(stepKey(position))
	if l.shared == nil || len(stored) == 0 {
		return l.readStep(position)
	}
	if s, ok := decodedSteps.Load(&stored[0]); ok {
		return s.(Step), true
	}
	s, ok := l.readStep(position)
	if ok {
		decodedSteps.Store(&stored[0], s)
	}
	return s, ok
}
`},
}

// kernelStamps puts on the lockstep clock the time for which a datagram waited in its socket.
var kernelStamps = []edit.Edit{
	{File: "network/udp/bound_linux.go", Old: "time.Since(time.Unix(stamp.Unix()))", New: "sinceStamp(time.Unix(stamp.Unix()))"},
	{File: "network/udp/lockstep.go", New: "package udp\nimport \"qmesh/internal/proof/lab/swarm/lockstep\"\nvar sinceStamp = lockstep.Since\n"},
}

// shortcuts gives package links the stand-in for quic-go.
var shortcuts = lists.Map([]string{"link", "mesh", "serve", "tls"}, func(name string) edit.Edit {
	return edit.Edit{File: "network/links/" + name + ".go", Old: `"github.com/quic-go/quic-go"`, New: `quic "qmesh/internal/proof/lab/swarm/shortcut"`}
})

// forPacks fits Go's runtime to thousands of devices that take turns. A whole daemon keeps the usual one.
func forPacks(runtime string) []edit.Edit {
	const checkTimers = "(rnow, pollUntil int64, ran bool) {"
	return []edit.Edit{
		// No device finds anything of its own in the processor's caches, so the heap goes on huge pages.
		{File: runtime + "/mem_linux.go", Old: "if debug.disablethp != 0 {\n\t\tsysNoHugePageOS(v, n)", New: "if Packed {\n\t\tsysHugePageOS(v, n)"},
		// A timer that is brought forward causes a pass over all the others. So timers wait until there is no other work.
		{File: runtime + "/time.go", Old: checkTimers, New: checkTimers + "\nif Packed && !runqempty(getg().m.p.ptr()) {\nreturn now, 0, false\n}"},
		{File: runtime + "/packed.go", New: "package runtime\nvar Packed bool\n"},
		{File: "proof/lab/swarm/worker/packed.go", New: "package main\nimport \"runtime\"\nfunc init() { packed = &runtime.Packed }\n"},
	}
}

// overlay writes the edits that a worker is built with. It needs the go command, and this module as the working directory.
func overlay(ctx context.Context, dir string) (file string, err error) {
	out, err := goCommand(ctx, "list", "-f", "{{.Dir}}", "runtime", "qmesh/internal/proof/edit")
	if err != nil {
		return "", err
	}
	runtime, own, _ := strings.Cut(strings.TrimSpace(out), "\n")
	return edit.Overlay(dir, filepath.Join(own, "../.."), slices.Concat(lockstep.Edits(runtime), forPacks(runtime), kernelStamps, sharedSteps, shortcuts))
}

// build makes a program, in dir, that follows the lockstep clock.
func build(ctx context.Context, dir, pkg string) (program string, err error) {
	edits, err := overlay(ctx, dir)
	if err != nil {
		return "", err
	}
	program = filepath.Join(dir, filepath.Base(pkg))
	_, err = goCommand(ctx, "build", "-buildvcs=false", "-overlay", edits, "-o", program, pkg)
	return program, err
}

func goCommand(ctx context.Context, args ...string) (string, error) {
	var complaints strings.Builder
	cmd := exec.CommandContext(ctx, "go", args...)
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("a swarm builds its workers from qmesh's source, so run it there: go %s: %w: %s", args[0], err, &complaints)
	}
	return string(out), nil
}
