package upgrade

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab/check"
	"qmesh/internal/proof/lab/labtest"
)

// The daemons still run the previous release, so the log goes to format 5, which that reads.
func TestAnOldLogFinishesWhatWaitsAndSwitchesBesideThePreviousRelease(t *testing.T) {
	t.Parallel()
	for _, format := range []uint64{3, 4} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			l := labtest.StartOn(t, builds.Release{Commit: builds.Sixth.Commit, Format: format}, `{seed: 3, admins: 3, quorum: 2, sites: [{name: clinic, count: 2, devices: 3}]}`)
			const desk, old, stolen = "clinic1-1", "clinic2-1", "clinic2-2"
			listed := func(id string) {
				l.Wait(id+" is listed", rig.AdminPatience, func() bool { return strings.Contains(l.Run(desk, "pending"), id) })
			}
			waiting := l.Sign("admin1", old, "edit", desk, "--tag", "waited")
			removal := l.Sign("admin1", old, "remove", stolen)
			l.Install("", desk)
			listed(waiting)
			listed(removal)

			refused := l.TrySign("admin2", desk, "edit", desk, "--tag", "new")
			rig.WantText(t, refused.Stderr, "old-format", "qmesh set format 6", "qmesh set format 5")
			l.Sign("admin2", desk, "approve", removal)
			l.WaitStatus("the thief is cut off", rig.AdminPatience, func(s api.Status) bool { return slices.Contains(s.Barred, stolen) }, "all", "!"+stolen)
			l.Sign("admin2", desk, "approve", "--all")
			l.WaitStatus("both are logged", rig.AdminPatience, func(s api.Status) bool { return s.Position > 0 && s.Waiting == 0 }, desk)
			rig.WantText(t, l.Run(desk, "devices"), "tag:waited")

			l.Sign("admin2", desk, "approve", proposeTheSwitch(l, desk, builds.Sixth.Format))
			l.Wait("the log is switched", rig.AdminPatience, func() bool { return strings.Contains(l.Run(desk, "log"), "format 5") })
			l.Sign("admin3", desk, "approve", l.Sign("admin2", desk, "edit", desk, "--tag", "new"))
			l.Wait("the log goes on", rig.AdminPatience, func() bool { return strings.Contains(l.Run(old, "devices"), "tag:new") })
			l.Finish(check.OneChain, check.NeverLost, check.CutOff)
		})
	}
}
