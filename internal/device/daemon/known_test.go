package daemon

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/time/rate"

	"qmesh/internal/core/reports"
	"qmesh/internal/device/api"
)

// This is expected to fail: it passes while the bug shows.
func TestKnownIssueAnyUserCanUseUpADevicesReports(t *testing.T) {
	t.Parallel()
	m := clinics(t)
	d := m.up("clinic-1-device-1")
	guest := reception{daemon: d.Daemon, limiter: rate.NewLimiter(rate.Every(guestEvery), guestBurst)}
	for i := range reports.Quota {
		_, err := guest.Report(t.Context(), api.ReportQuery{Device: fmt.Sprint("clinic-2-device-", 1+i%3), Reason: fmt.Sprint("a prank, ", i)})
		m.must(err)
	}
	if _, err := d.Report(t.Context(), api.ReportQuery{Device: "clinic-1-device-2"}); !errors.Is(err, reports.ErrQuota) {
		t.Errorf("the bug is gone: the owner's report gave %v", err)
	}
}
