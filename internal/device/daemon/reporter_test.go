package daemon

import (
	"testing"

	"qmesh/internal/base/wire"
	"qmesh/internal/core/chain/chaintest"
	"qmesh/internal/core/reports"
	"qmesh/internal/core/roster"
)

func TestAReportSaysThatItsReporterIsRemoved(t *testing.T) {
	org := chaintest.New(chaintest.Spec{Seed: 1, Admins: 1, Cheap: true, Devices: chaintest.Clinics(1, 3)})
	thief := org.Key("clinic-1-device-1")
	org.Append(org.Change(roster.Change{Remove: []wire.Key{thief}}))
	if got := describeReport(org.Head.Roster, reports.Claim{Reporter: thief}).Reporter; got != "clinic-1-device-1 (removed)" {
		t.Errorf("the reporter is %q", got)
	}
}
