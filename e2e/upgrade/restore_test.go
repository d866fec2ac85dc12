package upgrade

import (
	"testing"
	"time"

	"qmesh/e2e/rig"
	"qmesh/internal/device/api"
	"qmesh/internal/proof/builds"
	"qmesh/internal/proof/lab/labtest"
	"qmesh/internal/proof/lab/scenario"
)

// The admins sign at an upgraded laptop, while the other laptops run the previous release.
func TestAHalfUpgradedMeshGoesOnAfterItsVoucherIsRestored(t *testing.T) {
	const voucher, desk = "clinic-gateway", "clinic-1"
	l := labtest.StartOn(t, builds.Previous, `{seed: 5, lease: 48h, admins: 3, sites: [{name: clinic, devices: 5}]}`)
	for _, upgraded := range []string{desk, voucher} {
		l.Fault(scenario.Stop, upgraded)
		l.Install("", upgraded)
		l.Fault(scenario.Start, upgraded)
		l.Settle()
		l.Fault(scenario.EmptyDisk, voucher)
		l.Fault(scenario.Start, voucher)
		l.WaitStatus("it waits for the admins", 30*time.Second, func(s api.Status) bool {
			return rig.HasWarning(s, "quorum of admins") && len(s.Links) == 4
		}, voucher)
		id := l.Sign("admin1", desk, "rotate")
		l.Sign("admin2", desk, "approve", id)
		l.WaitStatus("it goes on", 30*time.Second, rig.LeaseValid, "all")
	}
	l.Settle()
}
