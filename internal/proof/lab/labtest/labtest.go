// Package labtest is the lab for Go tests. Its methods fail the test instead of
// returning errors, except those whose names start with Try. The test binary's
// TestMain must call lab.Main first.
//
// An argument called on is a list of terms as in scenario.Selector.
package labtest

import (
	"context"
	"errors"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/roster"
	"qmesh/internal/proof/lab"
	"qmesh/internal/proof/lab/scenario"
)

// commandPatience bounds a command that is not in the background.
const commandPatience = 90 * time.Second

// A Lab is a running scenario.
type Lab struct {
	t   testing.TB
	lab *lab.Lab
}

// Start marks the test as parallel and starts a scenario, given as YAML that
// need not state its version. It returns once every daemon holds a lease and
// the traffic flows. The scenario's steps are left to Play.
func Start(t testing.TB, text string) *Lab {
	t.Helper()
	if test, ok := t.(*testing.T); ok {
		test.Parallel()
	}
	return StartScenario(t, decode(t, text))
}

func decode(t testing.TB, text string) scenario.Scenario {
	t.Helper()
	s, err := scenario.Decode([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// StartScenario is Start for a scenario made in Go, and leaves t.Parallel to the caller.
// If the test fails, its records and logs are kept.
func StartScenario(t testing.TB, s scenario.Scenario) *Lab {
	t.Helper()
	return start(t, s, lab.Options{})
}

func start(t testing.TB, s scenario.Scenario, o lab.Options) *Lab {
	t.Helper()
	l := &Lab{t: t}
	s.Name = t.Name()
	plan, err := s.Plan()
	l.must(err)
	dir, err := os.MkdirTemp("", "qmesh-lab-")
	l.must(err)
	t.Cleanup(func() {
		if l.lab != nil {
			if err := l.lab.Close(); err != nil {
				t.Error(err)
			}
		}
		if t.Failed() {
			t.Logf("the records and logs are in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	o.Dir = dir
	l.lab, err = lab.Start(t.Context(), plan, o)
	l.must(err)
	return l
}

func (l *Lab) must(err error) {
	l.t.Helper()
	if errors.Is(err, lab.ErrNotRun) {
		l.t.Skip(err)
	} else if err != nil {
		l.t.Fatal(err)
	}
}

func must[T any](l *Lab, f func(string) (T, error), name string) T {
	l.t.Helper()
	v, err := f(name)
	l.must(err)
	return v
}

// Select returns the names of some devices.
func (l *Lab) Select(on ...string) []string {
	l.t.Helper()
	names, err := l.lab.Plan.Select(on...)
	l.must(err)
	return names
}

// Try runs qmesh at a device.
func (l *Lab) Try(device string, args ...string) lab.Result { return l.TrySign("", device, args...) }

// TrySign runs qmesh at a device, with an admin's --key and --yes.
func (l *Lab) TrySign(admin, device string, args ...string) lab.Result {
	return l.TryCommand(lab.Command{Device: device, Admin: admin, Args: args})
}

// TryCommand runs qmesh with anything on its standard input.
func (l *Lab) TryCommand(c lab.Command) lab.Result {
	ctx, cancel := context.WithTimeout(l.t.Context(), commandPatience)
	defer cancel()
	return l.lab.Run(ctx, c)
}

// Run is Try for a command that must work. It returns the output, trimmed.
func (l *Lab) Run(device string, args ...string) string {
	l.t.Helper()
	return l.Sign("", device, args...)
}

// Sign is TrySign for a command that must work. It returns the output, trimmed.
func (l *Lab) Sign(admin, device string, args ...string) string {
	l.t.Helper()
	r := l.TrySign(admin, device, args...)
	l.must(r.Err())
	return strings.TrimSpace(r.Stdout)
}

// Background starts a command that runs until stop interrupts it, or the test ends. admin may be empty.
func (l *Lab) Background(admin, device string, args ...string) (stop func() lab.Result) {
	return l.start(lab.Command{Device: device, Admin: admin, Args: args}, func() {})
}

func (l *Lab) start(c lab.Command, ended func()) (stop func() lab.Result) {
	ctx, cancel := context.WithCancel(l.t.Context())
	result := make(chan lab.Result, 1)
	go func() {
		result <- l.lab.Run(ctx, c)
		ended()
	}()
	stop = sync.OnceValue(func() lab.Result {
		cancel()
		return <-result
	})
	l.t.Cleanup(func() { stop() })
	return stop
}

// Remove has a quorum remove devices, each admin at their desk.
func (l *Lab) Remove(on ...string) {
	l.t.Helper()
	l.Fault(scenario.Remove, on...)
}

// Add has a quorum add joining devices, to the networks of the first.
func (l *Lab) Add(on ...string) {
	l.t.Helper()
	l.Fault(scenario.Add, on...)
}

// Fault does a step that needs nothing but its devices.
func (l *Lab) Fault(verb scenario.Verb, on ...string) {
	l.t.Helper()
	l.Do(scenario.Step{Do: verb, On: on})
}

// Do does a step now. It skips the test if this machine can't.
func (l *Lab) Do(s scenario.Step) {
	l.t.Helper()
	l.must(l.TryDo(s))
}

// TryDo does a step now.
func (l *Lab) TryDo(s scenario.Step) error { return l.lab.Do(l.t.Context(), s) }

// Play does the scenario's own steps at their times, counted from now.
func (l *Lab) Play() {
	l.t.Helper()
	l.must(l.lab.Play(l.t.Context(), time.Now()))
}

// Request returns the line that `qmesh join` printed on a joining device.
func (l *Lab) Request(device string) string { return l.lab.Request(device) }

// KeyFile returns where an admin's key is, or would be. The checker then lets
// that admin be caught signing twice, as a test may put back an old vote record.
func (l *Lab) KeyFile(admin string) string {
	l.lab.LendVotes(admin)
	return l.lab.KeyFile(admin)
}

// AdminKey returns the key of one of the scenario's admins. The checker then
// also counts that admin as having approved every change.
func (l *Lab) AdminKey(admin string) wire.PrivateKey { return l.lab.LendKey(admin) }

// DeviceKey returns a device's key.
func (l *Lab) DeviceKey(device string) wire.PrivateKey { return l.lab.DeviceKey(device) }

// Endpoint returns a device's address in the emulated network.
func (l *Lab) Endpoint(device string) string { return l.lab.Endpoint(device).String() }

// StateDir returns a device's state directory.
func (l *Lab) StateDir(device string) string {
	l.t.Helper()
	return must(l, l.lab.StateDir, device)
}

// ListedHubs returns the hubs that the log's first entry lists.
func (l *Lab) ListedHubs() []roster.Hub { return l.lab.ListedHubs() }
