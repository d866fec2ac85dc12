package upgrade

import (
	"fmt"
	"slices"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// In format 4, the previous release counts a convict's signature, and this one does not. They must still bar the same keys.
func TestAHalfUpgradedMeshBarsTheSameKeysBesideAConvict(t *testing.T) {
	l := labtest.StartOn(t, builds.Release{Commit: builds.Sixth.Commit, Format: 4}, `{seed: 1, admins: 5, sites: [{name: clinic, count: 4, devices: 3}]}`)
	const upgraded, old, stolen, kept = "clinic1-1", "clinic2-1", "clinic3-1", "clinic3-2"
	remove := func(at, device string, admins ...int) {
		for _, admin := range admins {
			l.Sign(fmt.Sprint("admin", admin), at, "remove", device)
		}
	}
	remove(old, stolen, 5)
	remove(old, kept, 5, 1)
	remove(old, stolen, 1)
	l.Fault(scenario.Partition, "clinic2")
	l.Do(scenario.Step{Do: scenario.DoubleSign, Admin: "admin5", On: scenario.Selector{upgraded, "clinic4-1"}})
	l.WaitStatus("the log is frozen", rig.AdminPatience, func(s api.Status) bool { return s.Frozen }, "clinic1", "clinic4")
	l.Fault(scenario.Stop, "clinic1")
	l.Install("", "clinic1")
	l.Fault(scenario.Start, "clinic1")
	rig.WantText(t, l.Run(upgraded, "pending"), "signed by 1 of 3 (admin1)")

	// The site that has not heard of the conviction completes one order with the convict's signature.
	remove(old, stolen, 2)
	l.Fault(scenario.Heal)
	remove(upgraded, kept, 3)
	barred := func(devices ...string) {
		l.WaitStatus(fmt.Sprint("barred: ", devices), rig.AdminPatience, func(s api.Status) bool {
			return s.Frozen && slices.Equal(slices.Sorted(slices.Values(s.Barred)), devices)
		}, "all", "!"+stolen, "!"+kept)
	}
	barred(stolen)
	remove(old, kept, 4)
	barred(stolen, kept)
	l.Finish(check.Quorum, check.Freeze, check.CutOff)
}
