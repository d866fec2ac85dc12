package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/base/store"
	"qmesh/internal/core/view"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// The disk hangs at each step of one removal's first writes in turn, and the device must still take the next removal.
func TestADiskThatHangsAtAnyStepDelaysNoRemoval(t *testing.T) {
	const victim, steps = "clinic4-gateway", 12
	l := labtest.Start(t, `{seed: 77, lease: 48h, admins: 1, quorum: 1, devices: [{on: spare, off: true}],
		sites: [{name: clinic, count: 4, devices: 2}, {name: spare, devices: 24, no_gateway: true}]}`)
	s := newCrashSeries(t, l, victim, scenario.Kill)
	s.Fault(scenario.Restart, victim)
	for s.recovers(); s.step <= steps; s.recovers() {
		s.rest(nil)
		sprung := s.trap.Set(s.step, s.ignored...)
		s.Remove(fmt.Sprint("spare-", 2*s.step-1))
		s.rest(sprung)
		s.Remove(fmt.Sprint("spare-", 2*s.step))

		service := s.Service(victim)
		s.Wait(fmt.Sprint("it takes both removals, held at step ", s.step), 20*time.Second, func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			devices, devicesErr := service.Devices(ctx)
			entries, logErr := service.Log(ctx, api.LogQuery{}) // which reads the database
			return devicesErr == nil && logErr == nil && len(devices) == 32-2*s.step && len(entries) > 0
		})
		_ = service.Close()
		if made, held := s.trap.Release(); held {
			s.cuts[made[len(made)-1].Call]++
		}
		s.step++
		s.KillHeld(victim, s.how)
	}
	s.covered("write", "sync")
	s.Finish(check.OneChain, check.Resume)
}

// The admin's key is on the disk that hangs, too. Nothing may show the bar there as if it would outlast a power cut.
func TestCommandsReturnFromAHungDiskAndSayWhatItLacks(t *testing.T) {
	const victim, unsaved = "clinic4-1", "not on this device's disk yet"
	l := labtest.Start(t, `{seed: 78, lease: 48h, admins: 1, quorum: 1, sites: [{name: clinic, count: 4, devices: 2}]}`)
	s := newCrashSeries(t, l, victim, scenario.Kill)
	key := filepath.Join(filepath.Dir(s.StateDir(victim)), "admin1")
	for _, suffix := range []string{"", ".votes"} {
		data, err := os.ReadFile(s.KeyFile("admin1") + suffix)
		if err = errors.Join(err, os.WriteFile(key+suffix, data, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	s.Fault(scenario.Restart, victim)
	s.recovers()
	watching, barred := make(chan struct{}), make(chan view.Event, 1)
	go s.Service(victim).Watch(t.Context(), func(e view.Event) error { //nolint:errcheck // it ends with the test
		switch e.Kind {
		case api.Watching:
			close(watching)
		case view.Barred:
			barred <- e
		}
		return nil
	})
	<-watching
	s.trap.Set(1, "api.sock", ".lock")

	var commands sync.WaitGroup
	commands.Go(func() {
		if r := s.Try(victim, "report", "clinic2-1"); r.Exit != 1 || !strings.Contains(r.Stderr, store.ErrHung.Error()) {
			t.Errorf("report gave %d: %s", r.Exit, r.Stderr)
		}
	})
	if r := s.Try(victim, "remove", "clinic3-1", "--key", key, "--yes"); r.Exit != 1 || !strings.Contains(r.Stderr, "was sent and counts") {
		t.Fatalf("remove gave %d: %s", r.Exit, r.Stderr)
	}
	commands.Wait()
	s.WaitStatus("the others have the order", 30*time.Second, func(s api.Status) bool { return len(s.Barred) == 1 }, "clinic1-gateway")
	if status := s.Status(victim); !rig.HasWarning(status, unsaved) || !rig.HasWarning(status, store.ErrHung.Error()) {
		t.Errorf("it warns %q", status.Warnings)
	}
	if e := <-barred; !strings.Contains(e.Detail, unsaved) {
		t.Errorf("its watchers were told %+v", e)
	}
	s.KillHeld(victim, s.how)
}
