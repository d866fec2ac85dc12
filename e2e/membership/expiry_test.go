package membership

import (
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// The locum's clinic is cut off with a liar before the end comes, and every clock there is a year slow.
func TestALocumsAccessEndsWhateverTheClocksSay(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 2m, sites: [{name: cut, devices: 4}, {name: liar, devices: 1}, {name: clinic, count: 3, devices: 1}]}`)
	const locum, archive, nurse = "cut-1", "cut-2", "cut-3"
	expire := func(when string) {
		before := l.Status("clinic1-gateway").Position
		id := l.Sign("admin1", "clinic1-gateway", "edit", locum, "--expires", when)
		for _, admin := range []string{"admin2", "admin3", "admin4", "admin5"} {
			l.Sign(admin, "clinic1-gateway", "approve", id)
		}
		l.Wait("the expiry to be accepted", 20*time.Second, func() bool { return l.Status("clinic1-gateway").Position > before })
		l.Settle()
	}
	l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"cut", "liar"}, By: -365 * 24 * time.Hour})
	l.Do(scenario.Step{Do: scenario.Clock, On: scenario.Selector{"clinic2"}, Year: 2099})
	l.Fault(scenario.Reboot, "cut", "liar")
	l.WaitStatus("leases", 30*time.Second, rig.LeaseValid)
	end := time.Now().Add(20 * time.Second).Truncate(time.Second)
	expire(end.Format(time.RFC3339))
	l.Fault(scenario.Lie, "liar")
	l.Fault(scenario.Partition, "cut", "liar")
	l.Fault(scenario.Restart, archive)
	rig.WantTunnel(t, l, locum, archive)
	time.Sleep(time.Until(end.Add(-3 * time.Second)))
	if err := l.Reach(locum, archive, 2*time.Second); err != nil {
		t.Fatalf("access ended early: %v", err)
	}

	time.Sleep(time.Until(end))
	rig.WantNoTunnel(t, l, locum, archive)
	rig.WantNoTunnel(t, l, archive, locum)
	rig.WantNoTunnel(t, l, locum, "cut-gateway")
	rig.WantTunnel(t, l, nurse, archive)
	for _, said := range []string{l.Run(locum, "status"), l.Try(archive, "why", locum).Stdout, l.Run(nurse, "devices")} {
		if !strings.Contains(said, "expired") {
			t.Errorf("nothing here says why:\n%s", said)
		}
	}

	l.Fault(scenario.Restart, "liar")
	l.Fault(scenario.Heal)
	expire("never")
	rig.WantTunnel(t, l, locum, archive)
}
