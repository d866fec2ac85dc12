package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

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
