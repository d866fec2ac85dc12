package storage

import (
	"testing"
	"time"

	"qmesh/internal/device/api"
	"qmesh/internal/device/daemon"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// With no daemon running, a command opens the database itself, and keeps it while its admin reads the prompt.
func TestADaemonRestartsPastACommandThatHoldsItsDatabase(t *testing.T) {
	l := labtest.Start(t, `{seed: 733001, sites: [{name: clinic, count: 4, devices: 2}], traffic: [{kind: probes}]}`)
	const desk = "clinic1-1"
	l.Fault(scenario.Kill, desk)
	command, err := daemon.Connect(l.StateDir(desk))
	if err != nil {
		t.Fatal(err)
	}
	closed := make(chan error, 1)
	time.AfterFunc(8*time.Second, func() { closed <- command.Close() })
	l.Fault(scenario.Start, desk)
	if err := <-closed; err != nil {
		t.Fatal(err)
	}
	l.WaitStatus("it runs again", 20*time.Second, func(s api.Status) bool { return s.Running && s.Lease == api.LeaseValid }, desk)
	l.Finish(check.Resume)
}
