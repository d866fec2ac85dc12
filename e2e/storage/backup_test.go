package storage

import (
	"os/exec"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/record"
	"qmesh/internal/proof/lab/scenario"
)

// The backup has two days of lease left, and the device that is restored from it can reach only the thief.
func TestARestoredDirectoryServesNobodyUntilItRenews(t *testing.T) {
	t.Parallel()
	for name, restore := range map[string]string{
		"replaced": `rm -r "$0" && cp -a "$1" "$0"`,
		"in place": `cat "$1/state.db" >"$0/state.db" && cat "$1/barred" >"$0/barred"`,
	} {
		t.Run(name, func(t *testing.T) {
			l := labtest.Start(t, `{seed: 60, lease: 48h, sites: [{name: clinic, count: 4, devices: 4}]}`)
			const archive, control, thief = "clinic1-1", "clinic1-2", "clinic1-3"
			backup := t.TempDir()
			shell := func(script string) {
				if out, err := exec.Command("sh", "-c", script, l.StateDir(archive), backup).CombinedOutput(); err != nil {
					t.Fatalf("%s: %v: %s", script, err, out)
				}
			}
			l.Fault(scenario.Steal, thief)
			l.Wait("the thief gets through", 30*time.Second, func() bool { _, heard := l.Probes(thief, archive); return heard > 0 })
			l.Fault(scenario.Pause, archive)
			shell(`cp -a "$0/." "$1"`)
			l.Fault(scenario.Resume, archive)
			l.Remove(thief)
			l.Settle()

			l.Fault(scenario.Kill, archive, control)
			shell(restore)
			l.Fault(scenario.Partition, archive, thief)
			l.Fault(scenario.Partition, control)
			restarted := record.Now()
			l.Fault(scenario.Start, archive, control)
			l.WaitStatus("one that only crashed goes on with its lease", 30*time.Second, rig.LeaseValid, control)
			l.WaitStatus("the restored one says why it has none", 30*time.Second, func(s api.Status) bool {
				return s.Lease == api.LeaseLapsed && rig.HasWarning(s, "copied or restored")
			}, archive)
			time.Sleep(6 * time.Second) // the thief's next handshake
			l.Fault(scenario.Heal)
			l.WaitStatus("it renews", time.Minute, func(s api.Status) bool { return rig.LeaseValid(s) && !rig.HasWarning(s, "copied") }, archive)
			for _, e := range rig.EventsOfKind(l, archive, record.Heard) {
				if e.Peer == thief && e.At > restarted {
					t.Errorf("it heard the thief after the restore: %+v", e.Span)
				}
			}
		})
	}
}
