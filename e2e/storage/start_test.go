package storage

import (
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// A laptop is off while its gateway and a phone are stolen and removed. When it starts, the
// honest vouchers answer 2 s late. With three vouchers, the stolen one's grant is a whole lease.
func TestADeviceThatStartsHearsTheNewsBeforeAnyThief(t *testing.T) {
	t.Parallel()
	for _, sites := range []string{"3", "4"} {
		t.Run(sites+" vouchers", func(t *testing.T) {
			l := labtest.Start(t, `{seed: 58, admins: 1, quorum: 1, sites: [{name: clinic, count: `+sites+`, devices: 3}]}`)
			const laptop = "clinic1-1"
			thieves := []string{"clinic1-gateway", "clinic1-2"}
			l.Fault(scenario.Steal, thieves...)
			for _, thief := range thieves {
				l.Wait("the thief gets through", 10*time.Second, func() bool { _, heard := l.Probes(thief, laptop); return heard > 0 })
			}
			l.Fault(scenario.Stop, laptop)
			l.Do(scenario.Step{Do: scenario.Remove, On: thieves, Approvals: []scenario.Approval{{Admin: "admin1", Place: "clinic2-1"}}})
			others := l.Select("all", "!clinic1")
			l.Fault(scenario.Pause, others...)
			started := record.Now()
			l.Fault(scenario.Start, laptop)
			time.Sleep(2 * time.Second)
			l.Fault(scenario.Resume, others...)
			l.Wait("it bars both", 30*time.Second, func() bool { return len(rig.EventsOfKind(l, laptop, record.Barred)) == 2 })
			time.Sleep(time.Second) // for what it heard to be recorded
			for _, e := range rig.EventsOfKind(l, laptop, record.Heard) {
				if e.At > started {
					t.Errorf("it heard %s after its start: %+v", e.Peer, e.Span)
				}
			}
			l.Finish(check.OneChain)
		})
	}
}

// A laptop at a cut-off site has lapsed. It boots from a backup, with the backup's time on its clock.
func TestABackupDoesNotReviveALease(t *testing.T) {
	l := labtest.Start(t, `{seed: 59, lease: 20s, sites: [{name: clinic, count: 7, devices: 2}, {name: dark, devices: 3}], steps: [
		{at: 0s, do: steal, on: dark-2, rate: 20},
		{at: 1s, do: save-disk, on: dark-1},
		{at: 2s, do: partition, on: dark},
		{at: 3s, do: remove, on: dark-2},
		{at: 25s, do: power-loss, on: dark-1},
		{at: 25300ms, do: old-disk, on: dark-1},
		{at: 25500ms, do: clock, on: dark-1, by: -23s},
		{at: 26s, do: start, on: dark-1}], duration: 36s}`)
	l.Play()
	l.Finish(check.Lapse)
}
