package admins

import (
	"strings"
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// A site is cut off while its admin grants what the others take away. The lab's checker
// works out the result from the commands, and holds the traffic and every device's standing to it.
func TestAStaleGrantFromADarkSiteUndoesNothing(t *testing.T) {
	l := labtest.Start(t, `{seed: 1, lease: 48h, admins: 3, traffic: [{kind: pairs, from: [clinic1-1, clinic1-2, clinic1-gateway], every: 50ms}],
		sites: [{name: clinic, count: 3, devices: 4}], devices: [{on: clinic1-3, joining: true}]}`)
	const desk, dark = "clinic1-gateway", "clinic3-1"
	change := func(args ...string) {
		l.Sign("admin2", desk, "approve", l.Sign("admin1", desk, args...))
		l.Settle("clinic1", "clinic2", "!clinic1-1") // which is removed in the end
	}
	change("rules", "add", "clinic1", "any -> device:clinic1-gateway any", "tag:it -> any any")
	l.Settle()
	l.Fault(scenario.Partition, "clinic3")
	stale := []string{l.Sign("admin3", dark, "edit", "clinic1-1", "--tag", "it", "--tag", "spare"), l.Sign("admin3", dark, "set", "lease", "72h")}
	change("edit", "clinic1-1", "--tag", "it")
	l.Settle("clinic1")
	rig.WantTunnel(t, l, "clinic1-1", "clinic1-2")
	change("edit", "clinic1-1", "--untag", "it")
	change("set", "lease", "24h")
	l.Fault(scenario.Heal)
	l.Sign("admin3", desk, "approve", "--all")
	if said := l.TrySign("admin1", desk, "approve", "--all").Stderr; strings.Count(said, "WARNING: not done, as a concurrent change is stricter") != 2 {
		t.Errorf("the approver was told:\n%s", said)
	}
	l.Wait("they land", 30*time.Second, func() bool { return strings.Contains(l.Run(desk, "devices"), "tag:spare") })
	if r := l.TrySign("admin2", desk, "approve", stale[0]); r.Exit == 0 || l.Reach("clinic1-1", "clinic1-2", time.Second) == nil {
		t.Errorf("the tag is back, or a latecomer is told that all was done:\n%s", r.Stderr)
	}
	change("add", l.Request("clinic1-3"), "--replace", "clinic1-1")
	l.WaitStatus("it hears that it is in", 30*time.Second, func(s api.Status) bool { return s.Member }, "clinic1-3")
	rig.WantTunnel(t, l, "clinic1-3", desk)
	l.Finish(check.OneChain, check.CutOff)
}
